# An external etcd was trusted too far

**Found by** a model's reading of the journal and the source. Neither was run on a real etcd of those releases.

**Cause.** Only the bundled binary's release was checked. A replica registered its process once, so after a restore of etcd every commit with its vote failed.

**Fix.** The periodic status check refuses 3.5.0 to 3.5.5, and follows each write with a read before 3.4.21. A replica checks its registration at each vote.

**Test.** `tests/metadata/test_external_release.py`, and `test_replicas_register_again_after_etcd_has_lost_their_processes`.
