# `node reissue` raised the feature level beside an older worker

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** During an upgrade, the last older worker was stopped and reissued. The level rose at once, so that worker was refused at its start, and no node could return to its release.

**Cause.** A worker holds the level until its credential is revoked, and `node reissue` sent the same revocation as `node revoke`.

**Fix.** `node reissue` first tells the leader that the node returns with the next credential ID. The worker then holds the level until it is upgraded, or that ID is revoked.
It is a new endpoint, because a request may have no new field below the new level. Deferring the revocation was rejected on paper: the old key may be stolen.

**What it missed.** An independent test of this fix, by a model, followed the manual for a copied key: `node revoke`, then `node reissue`. The level rose between them.
The leader cannot tell that revocation from a retirement, and it was needed because `reissue` deferred the revocation of a key in use. `reissue --revoke-running` now does both, and the manual names it instead.
A delay after each revocation was rejected on paper, because no duration covers the time between two commands.

**Cost.** Below the leader's protocol version, one read of etcd each second. A reissued worker that never starts needs `node revoke`.
A leader of 0.4.0 stores no reissue, and a backup of 0.3.0 lists no workers, so those cases remain.
Such a leader stores the same bytes for a reissue and for a retirement, so no later one can tell them apart. The command could only refuse or defer the revocation, which leaves a lost machine's key valid.

**Test.** `tests/operations/test_reissue_in_upgrade.py`, and `tests/coordinator/test_old_workers.py`.
