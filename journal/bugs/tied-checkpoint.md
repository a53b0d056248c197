# `blockfed submit` refused a tied model

**Found by** an independent test of the connectors, by a model.

**Symptom.** `save_model` kept the other name of a tie than the schema, and the tensor was reported as missing.

**Cause.** `TrainedFile` dropped every second name.

**Fix.** It reads the second name if the file lacks the first.

**Test.** `test_file_may_have_only_the_second_name_of_a_tie` in `tests/client/test_file_changes.py`.
