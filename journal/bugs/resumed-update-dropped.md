# A local error ended a resumed update

**Found by** independent tests of the client and of recovery, by models.

**Symptom.** With a typing error in `policy.toml` or a full disk, a resumed update left `pending_submissions` with a
message at INFO. After a return to 0.2.0, its declaration made every job fail with `bad_request`.

**Cause.** Any exception ended the task, and the stored declaration ignored the feature level.

**Fix.** The task retries after a local error, with a warning. Below feature level 2 it omits the later fields, so that
the leader can judge the update. A schema change no longer deletes the entry.

**Test.** `tests/control/test_update_delivery.py`: `test_resumed_update_is_retried_after_a_local_error` and
`test_resumed_update_omits_the_fields_of_a_higher_feature_level`.

**Notes.** The first attempt let `wait()` block during the retries. An existing test showed that a caller needs the
error at once, so waiting calls raise it while the update stays pending.
