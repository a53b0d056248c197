# An outage or an operator's command ended a running loop

**Found by** independent tests of the loops and of recovery, by a model: `TimeoutError` from `finish_step` with a pending evaluation, `ModelMismatchError` after a new
modality, and `KeyError` after a restore from before `model extend`.

**Cause.** Background reports had the loop's `timeout`. Each rebinding required the blocks of the current modalities, and each load those of the schema at entry.

**Fix.** Background reports have no timeout. Blocks that the module omitted at entry, and appended blocks that a version lacks, are absent, with a warning. The session
keeps its schema, so the program's `example_counts` stay valid, and updates omit the keys that the cluster no longer knows.

**Tests.** `tests/torch_adapter/test_loop_outages.py` and `test_pending_evaluation_has_no_timeout`.
