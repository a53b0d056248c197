# A revision grew although no value changed

**Found by** an independent check of client histories, by a model. Zero deltas, or a block of constants, got a new
revision with the same bytes.

**Cause.** Every advancing block got one, and a rollback also compared steps and optimizer state.

**Fix.** Both compare the digests of the values.

**Test.** `tests/control/test_model_changes.py`: `test_revision_stays_if_no_value_changes`.
