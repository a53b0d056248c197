# `health` passed while a replica lacked the latest version

**Found by** an independent test of storage, by a model.

**Symptom.** The runbook then permitted erasing one of that version's two copies.

**Cause.** A replica exempts the latest version from `is_caught_up`, because it is briefly behind after each commit.

**Fix.** The check reads the replica's latest version once, and waits up to 5 s for that one to be stored. Later commits
do not prolong the wait.

**Cost.** Up to 5 s for each replica that lags.

**Test.** `tests/control/test_health.py`.
