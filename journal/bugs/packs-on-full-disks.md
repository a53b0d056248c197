# Packs kept a full disk full

**Found by** an independent test of storage, by a model.

**Symptom.** With small blocks that rarely train, a lower retention freed nothing, and no round committed. Separately,
one unreadable pack stopped all deletions after a rollback.

**Cause.** One live chunk keeps a pack, whose compaction waited for nine further versions, needed space outside the
reserve, and did not run after a failed write. With an unreadable pack, deletions waited for every listed step, also one
that no replica has.

**Fix.** With under 10% of the disk free, or under 1/32 of a pack live, a sparse pack is compacted at once: the smallest
first, within the reserve, and also after a failed write. Deletions wait only for chunks.

**Cost.** On a disk that is over 90% full, steps may be copied that would soon have died. Elsewhere at most 1/31 more is
written.

**Test.** `test_full_disk_or_almost_dead_pack_is_compacted_at_once` and
`test_unreadable_pack_and_a_step_that_no_replica_has_stop_no_deletion`.
