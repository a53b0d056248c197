# A leader's blocked disk stopped all commits

**Found by** an independent test of etcd and file systems, by a model. With an external etcd, a late evaluation read an old ledger under the state's lock, behind the blocked writes of a vote.

**Cause.** A read of the local disk had no timeout.

**Fix.** After 3 s the peers supply the record, and they are asked first for the next minute.

**Test.** `test_peer_supplies_a_record_while_the_disk_blocks`.

At first the leader kept its term. On real processes with a blocked `fsync`, rounds, settings, pins, exports, a backup, a rollback, an enrollment, a revocation and restarted workers then worked. `model extend` timed out after 25 s, which we took for a hang; with a longer timeout it took 27 s. `authority rotate` fails, because it needs every replica's disk, whoever leads. By the code, the dashboard and the resolution of host names also need one of the occupied threads; we did not run those. So the leader now resigns once its probe has blocked for 30 s and a majority is healthy: `tests/deterministic/test_blocked_leader_disk.py`.

That rule first counted every alert, so a follower that only lacked old records kept the blocked leader in office. A replica's status now has `has_disk_alert`, and only that or a missing quorum counts. A replica of an earlier release must still have no fault at all.
