# One site's tensor crossed regions, and two policies held a block for all

**Found by** independent tests of regions and of the recorded server bugs, by a model.

**Symptom.**

- If only one of a region's K sites changed a layer, its exact weighted delta reached the workers of excluded regions.
- One site each of two disjoint policies held a block in every round, beside K unrestricted sites.
- Subgroups split a region's sites into sums below K, with the same hold.
- An abandoned upload made the leader refuse another region's update for good.
- A worker that moved to an excluded region kept a restricted update's persisted files.

**Cause.** The roots counted the sites that declared a block, and ignored `unchanged_mask`. A conflict had no outcome but the hold,
and the check before an upload took pending uploads for certain. Each worker was told to keep every persisted update.

**Fix.** `rules/residency.py` counts, for each tensor, the sites of a group that changed it, and restricts each chunk's root on its own.
At the close, a conflict that holds a block moves one side to the next round, if the block then has K contributors: that group is voided,
and its other sites resend. The newest bases wait, so two sites take turns. Restricted, unmasked updates of a region share one subgroup.
Only accepted updates cause a refusal, and a worker keeps only the files that its region may have.

These options were rejected on paper:

| Option | Reason |
|---|---|
| Refuse the later update | A region's first site is always below K. With staggered arrivals, most rounds would lose updates that count today. |
| Let the later update wait before its acceptance | `submit_update` would block until K sites of its region have uploaded, also in rounds that end without a conflict. |
| Count by region, over its subgroups | Each subgroup's sum travels alone, so one below K would cross. |
| Pass a sum from region to region | Each could subtract what it has passed on from the version. |

**What failed.** Our first choice of the waiting side counted only the contributors of the block in conflict. An independent test, by a model, deferred a site that was
also another block's K-th contributor, so two sites lost their training of that block. The side that keeps the most blocks at K now stays, before the age of the bases counts.
One site can therefore wait in several rounds, up to `max_staleness`. If each side that can wait is needed by another block, one of those blocks is held.

**Cost.** In a round with a conflict, one group resends, and the round is [extended](slow-resend.md) for it. The deferred site's next update waits for that outcome.
Restricted sites no longer spread over subgroups. If both sides are at `max_staleness`, a deferral would end an accepted update, so **the block is still held**.

Four later runs of 12 sites under faults had nine such holds in 246 versions. In each, the block's parameters had at most K contributors, so the others could not have
advanced them. In one, the policies shared only a region that was down. In two, the others could have advanced the block's buffers alone.

## The remaining holds

Three rules for two sides at `max_staleness` were built as prototypes, and ran ten rounds of the deterministic simulation with S = 0 and 7 sites.
The first federation has one conflict in each round. In the second, both regions have K restricted sites, so no round ends with a conflict.

| Rule | Holds, and lost updates, with the conflict | Lost updates without it |
|---|---|---|
| **Hold the block** | 10, 0 | 0 |
| Defer one side anyway | 0, 10, all of them accepted | 0 |
| Refuse the later update in its batch | 4, 6 | 6 |
| Keep the later update out of batches while it conflicts | 7, 3 | 0 |

The last two still hold the block if two groups fold at once. That race can be closed, but neither rule knows whether the region's other sites will arrive. So one refuses updates that count today,
and the other blocks `submit_update` until the deadline, and keeps staging memory that those other sites need. Deferring ends an accepted update in all of its blocks, to save one block's round.

If each side is another block's K-th contributor, no rule advances all three blocks: the two sides cannot share a round, and an update counts in all of its blocks or in none.
The block that is held then has fewer than K contributors without the deferred side, so its other sites could not have advanced it.

**Test.** `tests/coordinator/test_tensor_residency.py` and `tests/deterministic/test_region_conflicts.py`. The remaining holds are in `tests/known_issues/test_regions.py`.
