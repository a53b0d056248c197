# `is_paused` stayed true after the study's end

**Found by** an independent test of the PyTorch adapter, by a model.

**Symptom.** A script that waits while `site.is_paused` never ended after `study finish`.

**Cause.** A finished study reports a pause, which is all that a site of 0.3.1 reads.

**Fix.** Both loops report a pause only if the study is not finished. It costs nothing.

**Test.** `test_update_that_the_study_end_refuses_is_kept_for_its_resumption` in `tests/torch_adapter/test_replaced_training.py`.
