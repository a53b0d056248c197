# A region that could not reach the mask service stopped all rounds

**Found by** an independent test of the core, by a model.

**Symptom.** With secure aggregation, the mask service's firewall admitted no worker of one region. No round committed, although the other region reached it.

**Cause.** The leader suspended the machine that got no mask sums, but a group's last machine always serves, and the group remained the root of its share of the chunks.

**Fix.** That failure now counts in the choice of roots, before any failed link between groups. Another group adds and unmasks the sums, so nothing is voided or resent.

**A regression.** At first it counted like a failed link, for 30 minutes. An independent test of the fix, by a model, ended the fault and then cut the link between the other two regions.
The three roots tied, the link failed again, and healthy regions were suspended and voided: 145 s until the commit, and with crashed sites the sealed round was lost.
Now each failure of a link discards the recorded mask failures, so such a group is tried again before the link is. Ranking only earlier rounds' mask failures lower would miss a fault that ends within the round.

**A second regression.** An independent test of that change, by a model, cut the link first, and then failed the third region's mask requests for one attempt.
The link got its second attempt, and that failure both discarded the mask failure and suspended an end: 151 s until the commit, and the sealed round was lost.
Now, once per round, an attempt whose roots were chosen with a recorded mask failure suspends nothing for a link. Exempting every such attempt was rejected on paper: if both faults last, no round would commit.
So a mask failure that also fails the retry still gets an end of the link suspended.
A first fix exempted one link failure instead of one attempt, and failed one of two runs with real processes: both directions can fail in the same attempt.

**Cost.** If both faults last, attempts alternate between them until an end of the link is suspended, and the retry adds one attempt of each. For up to 30 minutes after such a failure, the other groups compute that group's share of each version. Then the group is tried again, which delays one commit.

**Test.** `test_other_region_unmasks_the_sums_of_one_that_cannot_reach_the_mask_service` and the three tests after it in `tests/deterministic/test_region_blame.py`.

## Still open

Another model's test cut a link while the third region missed the mask service for 70 s. The retry failed too, so an end of the link was voided after about 50 s, and the crashed sites' updates were lost.
Before these fixes, the leader waited out that outage, but a lasting one stopped all rounds without any cut link, which is worse.
With running restricted sites, no round commits while both faults last, before and after these fixes. No fix has been tried for either.
