# A deferral made an unrestricted site's update stale, and stalled a finish

**Found by** an independent test of the core, by a model. The first two came from [the deferral of conflicting updates](region-tensors.md).

| Symptom | Cause | Fix |
|---|---|---|
| Without a fault, a slow site in a deferred site's region lost its accepted update as `stale_base_version`. At a lower age, it missed the round. | A deferral voids the whole group, but only the deferred sites' ages were checked, and the round waited only 10-120 s for the others. | The round waits up to its duration while such a resend is active. So it does after any void for an update at `max_staleness`. Of two sides that keep the same blocks, that without such a member is voided. |
| `study finish` waited for the round's deadline. | The finish kept the round open for a site that this round could not accept. | The round closes once every awaited site is deferred, or already has an update in it. The next round is the final one. |
| After a new mask key, a voided site's refused resend still extended the round, by 119 s. | Only a withdrawal ended the wait. | Any refusal does, if the site has nothing else to resend. |

These rules need no void, or no wait, and were rejected on paper:

| Option | Reason |
|---|---|
| Refuse the later update, or let it wait before its acceptance | A region's first site is always below K, so it would be refused or blocked in rounds that end without a conflict. |
| A separate accumulator for restricted updates | One more model of memory and backups in each region, and that sum would be below K more often. |
| Hold the block if both sides have a member at `max_staleness` | Every site then loses that block's training, although the resend nearly always completes. |
| Wait as long as the resend progresses | One site could stop all rounds. |

A site can be deferred in consecutive rounds, if the other side keeps more blocks at K or has an older base. It is never deferred at `max_staleness`.

**Cost.** A round with a deferral, or with a voided update at `max_staleness`, can last one more duration. A resend at `max_staleness` that takes longer is [awaited while it progresses](resend-beyond-duration.md).

**Test.** `tests/deterministic/test_voided_resends.py` and `tests/coordinator/test_tensor_residency.py`.
