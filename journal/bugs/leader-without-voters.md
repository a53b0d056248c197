# A leader without a majority of voters kept its term

**Found by** an independent test of partitions, by a model. With the leader cut off from three of five replicas, or from one of three with its own disk full, nothing committed in 100 s.

**Cause.** Its etcd writes still succeeded through one follower, and a failed vote was repeated without limit.

**Fix.** `VoteMonitor` ends the term once votes have failed for 12 s, each with an unreachable replica among the causes. Declines alone do not count, because no other leader would get those votes.

**Test.** `test_leader_that_reaches_etcd_but_no_majority_of_voters_is_replaced`.
