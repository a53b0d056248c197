# A leader that accepted no connection kept its term

**Found by** an independent test of the operator's tools and of clocks, by a model. With the forwarder in front of the leader dead, every call timed out while it committed empty versions.

**Cause.** A leader resigned only if its own calls to the workers failed.

**Fix.** Replicas call each other every 2 s. One whose peers answer, but that gets no request from a replica or a site for 12 s, ends its term and does not stand until it gets one. A takeover by followers would let one broken link depose a working leader.

**Test.** `test_leader_that_accepts_no_connection_is_replaced`.

The first attempt counted the calls of `check_peer`, and passed in the simulation. It failed on real processes, whose transport also checks
the server of each outgoing call with that function.

Another independent test found that a healthy leader resigned beside followers of 0.3.0, which send no probes. The bundled etcd's identity exchanges had hidden that. An answer now counts only from a peer with protocol version 3: `tests/coordinator/test_reachability.py`.
