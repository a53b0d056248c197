# Replicas that started again on their initial directories used version numbers twice

Found by an independent test of the operator's tools, by a model. Release 0.3.0 has it too.

**Symptom.** Every replica lost its disk, and was set up again from `federation/nodes/` without a restore. A worker still attested version 3,
but `health` passed, and the cluster committed version 1 with another digest.

**Cause.** Each first start creates a grant key, and so a cluster ID. An attestation with another ID counted only if it came from a later restore.

**Fix.** A cluster that has had no restore and no accepted loss also counts the attestations of other IDs, if they are above version 0.
Every release records its restores, and only this federation's replicas can sign an attestation. Version 0 is left out, so that a first set-up can be repeated.

**Tried and removed.** Workers kept their higher attestation against such a cluster's. A worker whose volume is reused for a new federation would then
be no witness until that one had passed the old number. It is not needed either: the worker reports first, and the suspension is stored.

**A wrong test set-up.** My first test repeated the set-up under a running worker, which refused the new cluster's grants in one of two runs. By the code, it ignores
a leader until that one's stamps pass the old leader's. The manual now says to restart the workers.

**A second case,** found by an independent test of this fix, by a model. After `accept-loss`, a witness of a still higher version has no effect. The state does not tell an accepted loss
from a restore, after which other IDs must not count. [A new stored field](../majority-on-old-disks.md) fixed it later.

**Test.** `test_replica_that_starts_again_at_version_0_suspends_the_service`.
