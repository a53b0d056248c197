# The guard compared with the wrong sites

**Found by** independent tests of the servers, by a model, as regressions since release 0.3.1.

**Symptom.** One of four counts, inflated 250-fold at equal steps, had 98.5% of a block. An honest site with 200,000 examples and matching steps held its first round.
Beside absent sites, a 1,000-fold fault passed after a decay, and a restart was refused for 25 rounds. Revoked sites' norms got the enrolled ones refused.
A site that was large only in a rare block held that block's first round. A refusal for a buffer's norm named no tensor.

**Cause.** Absent and revoked sites set the median norm, and the count limit ignored steps and the other blocks.

**Fix.** Only the references change. A verdict still does not depend on the order of arrival, and an accepted update stays accepted.

| Reference | Now |
|---|---|
| Norms, upward | The limit is 300 medians instead of 100 if the newest sites (the newest rounds with three) and half of the active ones (the last four rounds) exceed 100, and most of the newest are within 300. |
| Norms, downward | A norm that would hold a round of the newest sites is refused. Another site's must also exceed 100 times its own sample. |
| Counts, with steps | 9 times the larger of the others' total and the count that the steps explain. Only steps raise it above the former limit. Refusals and norm allowances keep that one, or inflated steps would escape. |
| Samples | Those of sites that are no longer enrolled are omitted at once. |
| A first round's counts | One within 9 times the median of all the round's sites holds nothing. |

Rounds with a committed fault (F), a refused honest update (R) or a hold (H), with K = 3. "Prototype" replaced the median by the newest sites' norms, and "third" is the third version below.

| History | 0.4.0 | Prototype | Third | **Now** |
|---|---|---|---|---|
| 1,000-fold fault at 5 of 10 sites, the others absent, 20 rounds | | 19 F | 19 F | |
| The same, the others in every second round | | 10 H | 10 H | |
| 1,000-fold fault at 3 of 10, the others in every sixth round | | 13 F, 3 H | | |
| The same, in every twentieth | | 18 F, 1 H | 6 F, 1 H | |
| 200-fold fault at 3 of 10, the others in every fourth round | | 15 F | | |
| The same, in every sixth | | 16 F | 6 F | 6 F |
| 200-fold fault at 5 of 10, the others in every second round | | 10 F | 10 F | 10 F |
| 200-fold restart at 3 of 6, the others absent | 25 R | 1 R | 1 R | 1 R |
| 200-fold restart at 4 of 9 | 25 R | 1 R | 4 R | 4 R |
| 1,000-fold restart at 4 of 9 | 25 R | 1 R | 13 R | 25 R |
| 200-fold restart at 3 of 6, then a returning site's 1,000-fold fault | 4 R | 1 R, 1 F | 1 R, 1 F | 1 R |
| 1,000-fold fault after a 20-fold decay, beside absent sites | 1 H | 1 H | | |
| Four honest sites with 500 times the norm of three faster ones, in every sixth of 25 rounds | | 4 R | 4 R | |
| Five with 200 times, one in each of 20 rounds | | | 16 R | |
| 1,000-fold fault at a site with 1,000 times the steps and examples, 3 rounds | 1 H (its first) | 3 F | 3 F | |

| `norm_histories 20000 300` | Honest updates refused | Honest contributions held | Versions with a fault | Of a minority |
|---|---|---|---|---|
| 0.4.0 | 1,078 | 234 | 480 | 81 |
| Prototype | 1,051 | 238 | 536 | 79 |
| Third | 1,072 | 215 | 512 | 80 |
| **Now** | 1,067 | 217 | 470 | 79 |
| With a downward limit of 100 medians of the newest sites, not 300 | 1,151 | 213 | 468 | 77 |

One of the 300 histories has one more version with a fault than with 0.4.0: a refusal replaces a hold, which would have expired the absent sites' samples.

The rule was chosen on those seeds. On new ones, `norm_histories 30000 500`, it commits more faults than 0.4.0:

| | Honest updates refused | Honest contributions held | Versions with a fault | Of a minority |
|---|---|---|---|---|
| 0.4.0 | 2,137 | 441 | 587 | 126 |
| Third | 2,159 | 411 | 649 | 122 |
| **Now** | 2,124 | 418 | 600 | 121 |

Three histories have more. In each, all of the newest sites have a lasting fault, which is the cost below.

**What failed.** Raising the reference after any growth admitted a 1,000-fold fault. The first count rule ignored `max_count_ratio`, so `inf` did not turn it off,
and it limited counts below 2,000, which the simulation reported. A refused fault among the newest samples restored the old median, so its repetition held the block.

A second independent test, by a model, found three regressions in the first version of this fix:

| Regression | Cause | The next version |
|---|---|---|
| Three small, fast sites got four large, slow ones refused for good. | The norm came from the newest sites, and the median step count from all. | The lower reference has the newest sites' steps and counts, and is not below a slower active site's own sample. |
| A fault at three fast sites of ten was committed, or held every round of the others. | One missed round made the other seven absent. | The growth must include half of the active sites. |
| A site with 78% of the examples was limited. | The others' total omitted the largest sample, also another site's. | It omits the site's own. |

Requiring growth at all active sites refused a restart at three of six for four rounds. Counting a site's own sample at any age raised the held honest contributions
of 40 histories from 56 to 66, above their bound, because a refused fault then excuses its repetition.

A third independent test, by a model, found that two of them remained beside sites that submit in every fifth round:

| Regression | Cause | The next version |
|---|---|---|
| Four sites with 1,500 steps were refused beside three with 5. | Their steps counted as inflated against the newest sites' median. | The bound on steps comes from the median of all sites, if that is higher. |
| A 1,000-fold fault at three sites of ten was committed, or held every round of the others. | Four missed rounds made the other seven absent. | A growth that would hold a round, above 300 medians, must include half of the sites of the last S + 1 rounds. |

A review, by a model, found that the third version still admitted faults that 0.4.0 refused, and refused slow sites for good. All three versions *replaced* the median, so each
exception needed another. Now the median of all samples stays. It can only be tripled, which is below a 1,000-fold fault, and the newest sites only turn a hold into a refusal.
That deleted the window of S + 1 rounds and the second bound on steps.

A fourth independent test, by a model, found a cosine restart that 0.4.0 counted: three of seven sites submit in every round, and the others in every tenth or twelfth.
The downward reference refuses the three for one round, in which the block may then have too few contributors. All histories were rerun on five versions; these differ between the last three:

| History | 0.4.0 | Third | **Now** | No downward reference | It also needs 10 medians of all samples |
|---|---|---|---|---|---|
| That restart, with either period | | 1 R | 1 R | | |
| 1,000-fold fault after a 20-fold decay, beside absent sites | 1 H | | | 1 H | |
| The same after a 100-fold or 1,000-fold decay | 1 H | | | 1 H | 1 H |
| `norm_histories 20000 300`, in the columns above | 1,078, 234, 480, 81 | 1,072, 215, 512, 80 | 1,067, 217, 470, 79 | 1,069, 237, 480, 81 | 1,062, 218, 471, 80 |

Every version, 0.4.0 too, refuses that restart for one round if all seven sites submit in every round. The rule was left unchanged, because no version is best in every row, and none can be:
the restart has 2 to 3 medians of all samples and 650 of the newest, and the fault after a 1,000-fold decay has 1 and 1,000. Only the round's other updates separate them, and a verdict cannot use those.
The refusal's message now names both references.

**Cost.** A lasting fault of 100 to 300 medians at all of the newest sites passes once half of the active sites have it: it has the norms of the two 200-fold restarts above.
A restart of over 300 medians of the newest sites is refused for one round, also where absent sites' high samples used to admit it.
An honest growth of over 300 medians beside an absent majority has the norms of a 1,000-fold fault, and is refused for 25 rounds, as in 0.4.0.
With step counts, each site has its own count limit, so a site whose count jumps can outweigh an already limited, larger one for a round.
An honest site with over 90% of a block's examples, and no more
steps than the others, is limited to 90% unless `max_count_ratio` is raised. A count that is inflated together with its steps keeps its weight up to the refusal.

**Still open.** A true fault in a block's first round holds it once: no earlier sample exists, and the update is accepted and folded before the others arrive.
The first update of a round may be the faulty one, and a model whose first honest update has those values exists: only the later updates separate them.
So each remedy breaks a rule. Judging by the updates so far depends on the order of arrival, and a void at the close ends an accepted update.
A fixed bound, or the base's own buffers as a reference, would stop a count of 10^12 and a variance of 10^30, but no 1,000-fold fault: unnormalized inputs give an honest variance of 10^6 beside the initial 1.
[The void at the close](../alternatives/outlier_void.patch) was built, with these results for four sites on real processes:

| First round | Now | With the void |
|---|---|---|
| One count of 10^12, or one 10,000-fold norm | The block is held. | That update is accepted and then refused. The others upload twice, and count. |
| One honest site with 30,000 examples, which counts from its second round on | The block is held. | Likewise, although it has no fault. |
| `python -m tests.deterministic --combined --count 40` | No seed fails. | 13 fail, with "was accepted, then refused". |

It passes `test_other_sites_count_in_the_first_round`, but was not kept. Both loops offer a held block's training again, so a hold costs one round, whereas a site that exits after its acceptance relies on P7.
By reasoning, voiding only what the next round would refuse spares the honest large site, but still ends accepted updates.

A restart is refused for one round, and an inflated count without steps gets 200 medians.
A 1,000-fold fault at a site with 30 times the steps passes, as in 0.4.0: honest sites with 100 times the steps reach 1,195 medians, and a refused fault becomes its site's sample.

**Tests.** `tests/coordinator/test_guard.py` and `test_guard_samples.py`, which also asserts that `norm_histories` has no more errors than with 0.4.0; `tests/known_issues/test_first_round_faults.py`.
