# A failed first read cost a leader timeout

**Found by** the rolling restart test, which failed in 1 of 15 runs with a round of 37 s.

**Cause.** The successor's first read failed while etcd elected its own leader. It ended the term but kept the leader key, and then deferred to the others, which waited for the leader timeout.

**Fix.** It starts the next term at once. After three such failures in a row it defers as before, so that a replica whose reads keep failing does not hold the key. Resigning would need a write while etcd has no leader.

**Test.** `test_failed_read_at_the_start_of_a_term_costs_no_leader_timeout`.
