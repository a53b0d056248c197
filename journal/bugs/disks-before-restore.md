# Disks from before a restore were not exposed

**Found by** an independent test of the operator's tools, by a model. All replicas started on `data/` from before a restore. Workers and a site attested version 7, but `health` passed, and another version 7 committed.

**Cause.** An attestation with another cluster ID was ignored, and then replaced. The IDs have no order.

**Fix.** The claims include the first number above the lost ones. An attestation of another cluster is binding if that number is higher than the state's, and a witness keeps it.

**Rejected.** Binding every attestation above the lost numbers: after a restore with too low a number, one site would suspend the service instead of stopping with `forked_history`.

**A second cause.** `accept-loss` skipped a million epochs, but a restored cluster's epochs start at the Unix time in microseconds, and running workers refuse lower ones. It now skips at least to that time, which also covers two accepted losses from one snapshot.

**Test.** `test_disk_from_before_a_restore_suspends_the_service`.

**Two restores with one number,** found by an independent test of the operator's tools, by a model. A restore was repeated with the same `--highest-version`, and the replicas later started on the first one's disks. Both have the same first valid number, so no attestation was binding. The claims now include the leader's epoch, which a restore raises to the Unix time, and it orders such a pair. That trusts the clock, as the workers' check of the epoch already does. Test: `test_disk_from_an_earlier_restore_with_the_same_number_suspends_the_service`.
