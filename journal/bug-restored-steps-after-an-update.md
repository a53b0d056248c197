# Saved steps count again after a restored directory has sent an update (open)

**Found by** an independent test of the connectors, by a model, in the code. A test then showed it.

**Symptom.** A backup has saved steps that the original directory later sends. The restored directory sends an update through `Client`, and its next loop resumes those steps.

**Cause.** `_has_foreign_update` compares only the site's last counted base with the directory's egress log. The `Client`'s update hides the earlier one.

**What failed.** Requiring a logged declaration for every base since the saved steps passes the test. It also drops the steps of a directory that was never restored, if
it skips a round and then uses `Client`. A fix needs the site's counted bases from the server, or the last one in the log at each update.

**Test.** `tests/known_issues/test_unproven_training.py`, an expected failure.
