# Expired held progress counted half after SIGTERM

**Found by** the checker of [`benchmarks/loop_faults`](../loop-fault-run.md), with seed 5 and masking: 6 expired steps counted half, and 5 new ones were lost.

**Cause.** When a hold ends, the next job carries half of the difference between a block's saved values and its snapshot. After SIGTERM, `join_federation`
saved the base as that snapshot, so the difference included the held progress. So did the example counts.

**Fix.** A held block's snapshot is now its held progress, as in a file of `join_continuously`, so the format is unchanged.

| Case | Handling |
|---|---|
| The program has reset a tensor, or unobserved training has replaced its progress | Its snapshot stays the base. Otherwise the next job would subtract progress that the tensor lacks. This relies on the [detection of resets](held-progress-restore.md). |
| The round has not trained the held block, or has only decayed it | It is saved as held only. As a carried block it would be declared without training. |
| Several jobs are terminated on one version | The first one's snapshot remains, so the steps of all of them are carried. On a newer version they have joined the held progress, as at a merge. |

**Rejected by reasoning.** Choosing the nearer of the two snapshots by value. It keeps expired progress whenever the round's steps oppose it.

**Open.** `join_continuously` also saves the base as the snapshot if its last update never entered the outbox. That update's snapshot has overwritten the only copy of the
held values by then. A fix needs a further copy of the held blocks in every round, or drops new steps with the held ones. Neither was built.

**Open, and caused by this fix.** An independent test, by a model, reset only some elements of a held tensor before SIGTERM. Resets are detected for whole tensors, so the next job carries
minus half of those elements' held progress. Taking the base as the snapshot wherever an element equals the base fixed that case, but lost a step that returned an element to the base.
Such steps should be common in 16 bits, so that was not kept. The fix stays, because the earlier bug needed no edit.

**Tests.** `tests/torch_adapter/test_progress_expiry.py`.
