# A leader's wrong clock deleted versions and revocations

**Found by** an independent test of the operator's tools and of clocks, by a model. One commit with a clock 2 hours ahead ended a backup's lease; 40 days ahead, it deleted a daily version; months ahead, a renewal made a replaced key valid again.

**Cause.** All three were pruned by the leader's wall clock alone, and followers repeated a lost revocation only once.

**Fix.** A lease must also miss two renewals by the leader's monotonic clock. A future day uses no slot, and neither does a day that follows a gap, until it ends. Followers repeat a revocation until the state has it.

**Test.** Two tests of a wrong clock in `tests/coordinator/test_retention_state.py`, and `tests/replica/test_revocations.py`.
