# A leader that accepted no connection kept its term

**Found by** an independent test of the operator's tools and of clocks, by a model. With the forwarder in front of the leader dead, every call timed out while it committed empty versions.

**Cause.** A leader resigned only if its own calls to the workers failed.

**Fix.** Replicas call each other every 2 s. One whose peers answer, but that gets no request from a replica or a site for 12 s, ends its term and does not stand until it gets one. A takeover by followers would let one broken link depose a working leader.

**Test.** `test_leader_that_accepts_no_connection_is_replaced`.

The first attempt counted the calls of `check_peer`, and passed in the simulation. It failed on real processes, whose transport also checks
the server of each outgoing call with that function.

Another independent test found that a healthy leader resigned beside followers of 0.3.0, which send no probes. The bundled etcd's identity exchanges had hidden that. An answer now counts only from a peer with protocol version 3: `tests/coordinator/test_reachability.py`.

## Still open: the only replica that could commit does not stand

**Found by** an independent test of the core, by a model. One of three replicas' disks was full, another's port was closed for its peers, and no site called that one.
Nothing committed for 200 s. It is a regression of this fix: release 0.4.0 recovered after 86 s, in one run.

**Cause.** The other two cannot call the closed replica for its vote, so only that one can collect a majority. It waits in `wait_until_reachable` for a request that never arrives.

**Suggested fix, untested.** Let it stand, and keep its term, once no version has committed for several terms of the others.
Without that condition, a leader that no site reaches would commit empty versions again.

**Why it was not built.** In the simulation, if sites can connect to that replica, they call it, and 48 versions with 192 updates commit in 200 s.
If they cannot, and the rule is disabled, 48 versions commit with only 4 updates. Such empty versions make the sites' waiting updates stale, which is worse than no commit.

**Test.** The expected failure `test_replica_that_nobody_calls_leads_if_no_other_can_commit`. Versions commit in it if the rule is disabled.
