# An old disk erased committed versions and actions

**Found by** an independent test of the documented limits, by a model. After a power loss of all nodes, a majority with one old disk served version 1 after version 4, and committed another version 2. A snapshot of all replicas undid `config set` and `version name` while the workers ran.

**Cause.** Workers kept their attestation only in memory, and it named only a version.

**Fix.** `worker/attestation.py` stores it after each new version or action, and every 5 s for the disks' generations. The claims include the audit log's length, and a shorter log suspends the service like a missing version.

**Test.** `tests/deterministic/test_witnesses.py`: `restarted workers`, and `test_lost_action_suspends_the_service`.

A commit does not wait for the workers' files, so a power loss within the time of one reconcile and one sync leaves no evidence on them. Three tests restarted a worker to remove it as a witness; they now erase its disk.
