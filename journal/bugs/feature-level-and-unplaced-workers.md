# The feature level overlooked workers

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The level rose beside an old worker that was suspended or had just died when the leader changed, or that
started late after a restore. Conversely, a restored cluster at level 3 never left it if every worker had a region.

**Cause.** A new leader knew only the placed workers and the checkpoint's lost ones. A worker with a region registers
only at level 4, which needed a registered worker.

**Fix.** Below its own protocol version, a leader stores each older worker under `old-workers/`, and replaces the entry
once that node is upgraded. A worker that is refused for its region counts with its version. A restored cluster waits 30
s for its workers, or until it is resumed, because an older leader's backup lists none.

**Cost.** Two writes for each worker node in an upgrade. After a restore, the level rises up to 30 s later.

**Test.** `tests/coordinator/test_old_workers.py`.
