# A leader that was cut off from most workers voided the round

**Found by** an independent test of partitions, by a model. The leader reached one of four workers, and the followers
reached all. It voided the round, could not replay a persisted update, and kept its term until that update was stale.

**Cause.** A leader resigned only if it reached no worker. It took any state that it could not find for lost.

**Fix.** During the 3 s before a void, the leader has each follower list the accumulators, on the known workers and on
those that try to register with that follower. If one finds all of them and the leader still does not, it resigns. A
replay that cannot find its chunks does the same. A replica resigns for this reason at most three times in a round,
because the follower may be unable to lead. A follower with 0.3.0 does not answer, and the round is voided as before.

**Rejected, without building them.** Comparing the numbers of reachable workers would depose a leader whenever workers
restart, or one is refused for its release. Copying the accumulators from workers that the leader does not reach would
leave the persisted chunks unreachable.

**Test.** `tests/deterministic/test_partial_faults.py`: `test_leader_that_reaches_*`, and the two tests after them.
