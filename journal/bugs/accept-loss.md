# `accept-loss` reused numbers, and did not survive a returning replica

**Found by** an independent test of backups and restores, by a model, and an independent test of the operator's tools and of clocks, by a model. Without an attested lost version, the command left the cluster running at version 1. `version export 4` later gave a copy of version 1. A returning replica made the accepted one wait for a quorum for good.

**Cause.** The number applied only to an attested loss. The copies that skip numbers counted as recent versions. The accepted disk kept the ID under which the absent replica had seen it newer.

**Fix.** The operator's number is itself a loss, and each replica remembers it for a term that is about to start. Retention omits the copies. The accepted disk takes a new ID and records an unreachable generation for each absent disk, which must therefore rejoin.

**Test.** Two tests of an accepted loss in `tests/faults/test_outdated_disks.py`, and `test_copies_that_skip_lost_numbers_are_not_retained`.

Another independent test found that a witness that was absent during `accept-loss` later stopped a healthy majority, if all replicas had returned on old disks. They had kept their IDs and low generations. A running disk now raises its generation to a bound that follows from the accepted number. A new ID would need a durable marker for a replica that is absent at the time. The test is `test_witness_of_an_accepted_loss_does_not_stop_a_majority`.

A third independent test found that the command never finished after a rollback of an external etcd. The replicas' disks had the lost versions, so none voted for the copies. The command now asks each replica first, and names `restore --survivor` if those disks leave no majority. A refusal by each replica would come after an earlier one had accepted. The test is `test_replica_keeps_the_versions_that_its_etcd_data_lacks`.
