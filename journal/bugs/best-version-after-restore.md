# The numbers that a restore skips changed the best version

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After a restore without a survivor that skipped 40 numbers, `--best` selected version 19 instead of 27, although no report was lost.

**Cause.** The leader compares the retained versions and the 33 newest numbers. The skipped ones filled that range, and a backup lacks the recent versions' tensors, so only
its archived versions remained. They had another typical site count, and the best version then had too few sites. The stopping rule uses the same comparison, and could end a study early.
Retention also took every metric for discontinued, so with too few slots it deleted the best version of a current one.
The count of recent versions and the stopping rule's count of rounds already ignored skipped numbers.

**Fix.** The newest versions are counted without the copies of each restore or accepted loss. The rollback index gives the copies' source, and the next record shows that it is no ordinary rollback.
A metric with a mean in those versions is current.

Counting the latest version's 33 ancestors was rejected by reasoning: it would also change the selection after each ordinary rollback.

**What failed.** An independent test, by a model, rolled back to an earlier restore's source. After a second restore, that rollback passed for a copy, and `--best` changed from 63 to 1.
The previous record must now be a copy too. Two consecutive rollbacks to that source would still pass for copies.

**Not changed.** `version compare` lists 33 numbers, and computes its `few sites` marks from that list. The alert starts again after 33 skipped numbers, and an absent site has no previous value from before them.

**Cost.** Two records for each restore among the newest versions, once for each leader, and the ledgers of the compared versions, as after a restore with a survivor.

**Test.** `tests/control/test_best_version_after_restore.py`.
