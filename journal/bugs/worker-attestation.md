# An old disk erased committed versions and actions

**Found by** an independent test of the documented limits, by a model. After a power loss of all nodes, a majority with one old disk served version 1 after version 4, and committed another version 2. A snapshot of all replicas undid `config set` and `version name` while the workers ran.

**Cause.** Workers kept their attestation only in memory, and it named only a version.

**Fix.** `worker/attestation.py` stores it after each new version or action, and every 5 s for the disks' generations. The claims include the audit log's length, and a shorter log suspends the service like a missing version.

**Test.** `tests/deterministic/test_witnesses.py`: `restarted workers`, and `test_lost_action_suspends_the_service`.

A commit does not wait for the workers' files, so a power loss within the time of one reconcile and one sync leaves no evidence on them. Three tests restarted a worker to remove it as a witness; they now erase its disk.

Another independent test found that the length alone misses a lost action once the old disks have logged as many others. The claims now include the last action's digest while no ledger has it, and the leader compares it with the action of that sequence number: `test_late_witness_exposes_a_lost_action_after_as_many_others`.

A read error of the file ended the worker at its start, and no attestation superseded one with a corrupt version number. The worker's file now has a checksum, and an unreadable one is ignored with a warning: `tests/worker/test_attestation.py`.
