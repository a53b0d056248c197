# A leader's blocked disk stopped all commits

**Found by** an independent test of etcd and file systems, by a model. With an external etcd, a late evaluation read an old ledger under the state's lock, behind the blocked writes of a vote.

**Cause.** A read of the local disk had no timeout.

**Fix.** After 3 s the peers supply the record, and they are asked first for the next minute. The leader keeps its term, as it does with a full disk.

**Test.** `test_peer_supplies_a_record_while_the_disk_blocks`.
