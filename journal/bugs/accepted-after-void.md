# A void validated accepted updates again

**Found by** an independent check of client histories, and three other tests, by a model. After `site update`, a lower
`max_staleness` or the 17th registration at the mask service, an unrelated void dropped or reweighted accepted,
persisted updates.

**Cause.** A void deleted the batches, which were the only record of an acceptance and of the round's weight capacity.

**Fix.** Before a void or an extension, each accepted update is stored under `acceptances/` in etcd, because a restart
of all nodes is a failover between the void and the resend. A matching resend skips the permission checks and keeps its
multiplier, also in a later round, where only the staleness limit applies again. The record is a new key and not a
field, so it works at every feature level. The guard keeps a site's samples of the open round when the site loses a
modality, because its update still counts.

**Test.** `tests/deterministic/test_accepted_updates.py`: `test_later_change_does_not_apply_to_a_voided_update` and the
two tests after it.
