# `is_paused` stayed true after the study's end

**Found by** an independent test of the PyTorch adapter, by a model.

**Symptom.** A script that waits while `site.is_paused` never ended after `study finish`.

**Cause.** A finished study reports a pause, which is all that a site of 0.3.1 reads.

**Fix.** Both loops report a pause only if the study is not finished. It costs nothing.

The same kind of loop never ended under a privacy budget that two copies of a directory had exceeded: it started a round to send its saved steps, and
`submit` raised in every job. It now ends if the ledger is above the budget (`tests/privacy/test_overspent_budget.py`).

**Test.** `test_update_that_the_study_end_refuses_is_kept_for_its_resumption` in `tests/torch_adapter/test_replaced_training.py`.
