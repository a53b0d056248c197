# One absent site ended an improving study

**Found by** an independent test of a study in the field, by a model.

**Symptom.** The site with 77% of the examples and the lowest accuracy skipped version 1. That mean stayed the best, and the study ended on a plateau while every site improved.

**Cause.** Coverage counted sites, and 3 of 4 is enough.

**Fix.** A comparable version also needs 75% of the typical example count, and retention keeps the optimum for each pair of minimum counts.

| Typical example count | Fault |
|---|---|
| `sum(n ** 2) / sum(n)`, as for sites | A large site that evaluated only version 0 makes it the only comparable version |
| The median | A large site that returns after a long absence is outvoted |
| The geometric mean of the versions with enough sites (chosen) | |

That left the same bug for one of four equal sites, which has exactly 25%. So for `stopping.metric`, the leader keeps each site's value, and a later version replaces
the best if it is better at the common sites. A site that the best version lacks can object with its last earlier value: our first rule selected a version that had failed at that site.

| Rejected, by reasoning | Why |
|---|---|
| A coverage of 90% | Discards many versions under ordinary attendance, and still allows a tenth |
| Only delay the plateau | The version from which it counts would leave the comparison, and the study would never end |
| Impute each absent value from the site's offset | The best version would rarely have the best mean shown |

**Still open.** Other metrics are compared by their means, so an absent site with up to 25% of the examples can decide. Each site's value of 120 metrics would
be 3.8 million values in each comparison at 400 sites.

**Cost.** One value per site and compared version, in the leader's memory and in `version compare`'s reply.

**Test.** `test_absent_site_does_not_end_an_improving_study`, and `tests/model/test_best_versions.py`.
