# A repaired link's failures got a healthy region voided

**Found by** an independent test of regions, by a model. Release 0.4.0 does the same.

**Symptom.** One round committed beside a cut link eu-asia, which was then repaired. A later cut of eu-us voided eu, although asia reached both ends.
With secure aggregation and crashed sites, every block was held as `sealed_update_lost`.

**Cause.** `select_roots` counted the repaired link's failures for 30 minutes, so asia ranked no better than the ends of the cut link.
That link got its second attempt of the round, after which an end is suspended, before asia had been tried alone.

**Fix.** The failures of the open round rank first. Earlier ones break ties, so each round's first attempt still avoids a link that stays cut.
Discarding the earlier ones was rejected on paper: the choice of the end to suspend needs them if two links stay cut.

**Cost.** Failed transfers in the simulation, for each round that had any, with links that stay cut (one seed):

| Cut links | Before | After |
|---|---|---|
| One of three | 2 | 2 |
| The only one of two regions | 3, 3, 3, 3, 3 | 3, 3, 3, 3, 3 |
| Two of three | 5, 5, 5, 5 | 5, 5, 4, 5 |
| All three | 7, 2, then 3 | 7, 4, then 3 |

With another seed and two cut links, one round had 5 instead of 2, because every root is now tried before a suspension.

**Test.** `test_third_region_adds_the_sums_although_its_link_failed_in_an_earlier_round` in `tests/deterministic/test_region_blame.py`.
