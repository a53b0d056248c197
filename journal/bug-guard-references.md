# The guard compared with the wrong sites

**Found by** independent tests of the servers, by a model, as regressions since release 0.3.1.

**Symptom.** One of four counts, inflated 250-fold at equal steps, had 98.5% of a block. An honest site with 200,000 examples and matching steps held its first round.
Beside absent sites, a 1,000-fold fault passed after a decay, and a restart was refused for 25 rounds. Revoked sites' norms got the enrolled ones refused.
A site that was large only in a rare block held that block's first round. A refusal for a buffer's norm named no tensor.

**Cause.** Absent and revoked sites set the median norm, and the count limit ignored steps and the other blocks.

**Fix.** Only the references change. A verdict still does not depend on the order of arrival, and an accepted update stays accepted.

| Reference | Now |
|---|---|
| Norms | The newest rounds with three sites lower the median. They raise it if they and half of the active sites, those of the last four rounds (S + 1 above 300 medians), exceed its limit. |
| Counts, with steps | 9 times the larger of the others' total and the count that the steps explain. Refusals keep the former limit, or inflated steps would escape. |
| Samples | Those of sites that are no longer enrolled are omitted at once. |
| A first round's counts | One within 9 times the median of all the round's sites holds nothing. |

| `norm_histories 20000 300` | Honest updates refused | Versions with a fault | Of a minority |
|---|---|---|---|
| Before | 1,078 | 480 | 81 |
| **Now** | 1,072 | 512 | 80 |
| With every site absent after four missed rounds | 1,072 | 524 | 80 |
| With every site absent after one missed round | 1,077 | 537 | 80 |
| With refused faults among the newest samples | 1,051 | 536 | 79 |
| The newest samples alone | 930 | 663 | 91 |

**What failed.** Raising the reference after any growth admitted a 1,000-fold fault. The first count rule ignored `max_count_ratio`, so `inf` did not turn it off,
and it limited counts below 2,000, which the simulation reported. A refused fault among the newest samples restored the old median, so its repetition held the block.

A second independent test, by a model, found three regressions in the first version of this fix:

| Regression | Cause | Now |
|---|---|---|
| Three small, fast sites got four large, slow ones refused for good. | The norm came from the newest sites, and the median step count from all. | The lower reference has the newest sites' steps and counts, and is not below a slower active site's own sample. |
| A fault at three fast sites of ten was committed, or held every round of the others. | One missed round made the other seven absent. | The growth must include half of the active sites. |
| A site with 78% of the examples was limited. | The others' total omitted the largest sample, also another site's. | It omits the site's own. |

Requiring growth at all active sites refused a restart at three of six for four rounds. Counting a site's own sample at any age raised the held honest contributions
of 40 histories from 56 to 66, above their bound, because a refused fault then excuses its repetition.

A third independent test, by a model, found that two of them remained beside sites that submit in every fifth round:

| Regression | Cause | Now |
|---|---|---|
| Four sites with 1,500 steps were refused beside three with 5. | Their steps counted as inflated against the newest sites' median. | The bound on steps comes from the median of all sites, if that is higher. |
| A 1,000-fold fault at three sites of ten was committed, or held every round of the others. | Four missed rounds made the other seven absent. | A growth that would hold a round, above 300 medians, must include half of the sites of the last S + 1 rounds. |

S + 1 rounds for every growth would refuse a 200-fold restart beside departed sites for 13 rounds instead of 4. Two tests required that a 1,000-fold growth at three sites of ten
passes after four missed rounds, which is the same history as that fault. They now require that of a 300-fold growth, and S + 1 rounds of a 1,000-fold one.

**Cost.** A lasting fault of half of the active sites, if no other is among the newest, looks like a restart, and passes after 1 round instead of 25.
A site that misses four rounds looks absent: a fault of all the others then passes if it is up to 300-fold, and a norm over 100 times theirs needs step counts.
A larger fault passes after S + 1 missed rounds, and an honest growth of that size is refused for as long after most sites have left.
With step counts, each site has its own count limit, so a site whose count jumps can outweigh an already limited, larger one for a round.
An honest site with over 90% of a block's examples, and no more
steps than the others, is limited to 90% unless `max_count_ratio` is raised. A count that is inflated together with its steps keeps its weight up to the refusal.

**Still open.** A true fault in a block's first round holds it once: no earlier sample exists, and the update is accepted and folded before the others arrive.
A restart is refused for one round, and an inflated count without steps gets 200 medians.

**Tests.** `tests/coordinator/test_guard.py` and `test_guard_samples.py`, which also asserts the bounds of `norm_histories`.
