# Repeated refusals reveal the median norm

**Found by** a review of the manual's limits, by a model. It stays open.

**Symptom.** A site lowers its norm until an update is accepted. That norm is a known multiple of the median, which is another site's norm.

**What failed.** Rounding the median to a power of two conceals it to a factor of 2, as for counts. On `norm_histories 20000 300`:

| Median | Honest updates refused | Honest contributions held | Versions with a fault | Of a minority |
|---|---|---|---|---|
| **Exact** | 1,067 | 217 | 470 | 79 |
| Rounded down | 1,377 | 278 | 458 | 67 |
| Rounded up | 776 | 165 | 556 | 125 |

Each trades a leak of one unattributed number for lost updates or committed faults.

**No verdict from the update and the parent ledger conceals it.** A site with 100 times the examples and no step count must be accepted at 910 medians, which 100 steps with momentum
reach, and refused at 1,000. Any site can declare that count. So the boundary that it finds gives the median to within 10%, whatever the rounding or secret noise.

**Not built.** A coarser limit after a site's first refusal in a round would make a verdict depend on the order of updates, and on a void, which drops the refused ones.
It would also leave one exact comparison in each round, and an absent site's sample stays for 24 rounds.

**Test.** `test_refusals_do_not_reveal_the_norm_of_other_sites` in `tests/known_issues/test_bad_sites.py`, a strict expected failure.
