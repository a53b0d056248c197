# Final verdicts

## Problem

The guard of 0.3.1 compared an update with samples that included the open round's. So a verdict depended on who had arrived
first, and on the leader's memory. Early updates were accepted and reviewed later, and a review could refuse a persisted update
and void the round. Each fix added a rule: provisional limits, a mask of unsettled quantities, restored samples, and a
[correction for drift](bugs/absent-site-norms.md). At 744 lines, five tests still showed a lost update or a committed fault.

## Decision

[Three rules](../docs/learning.md#the-norm-guard) replace all of that, in about 310 lines.

1. Limits come from the parent ledger and the settings, so no order, void or failover can change them.
2. What only the open round can show is decided once, at the seal, from the set of accepted updates. It holds a block, and refuses nothing.
3. Samples expire by age.

| Other option | Why not |
|---|---|
| Keep the review, and store more of the guard's state | The verdict still depends on the order, and an accepted update can still be refused. The code is at f8bb5e4. |
| Clip a large delta | At 100 medians it still dominates 14 sites, and no server can clip a masked update. Not built. |
| In a first round, hold only for a count that would be refused, and not for one that would be limited | An honest large site would not cost its block one round, but a 900-fold count would decide that block. Not built. |

## New random histories

A prototype's constants were chosen on seeds 0-1,999. These are seeds 10,000-11,999, with 601,838 honest updates and 39,000 faults:
`python -m tests.coordinator.norm_histories 10000 2000`. The old guard ran on the same histories, at f8bb5e4.

| | 0.3.1 | New |
|---|---|---|
| Versions with a 1,000-fold fault | 2,796 | 2,715 |
| Those in which a minority of the reporting sites was faulty | 851 | 503 |
| Honest updates refused | 6,566 | 8,868 |
| under a constant rate | 0 | 0 |
| under a decay or a step down | 16 | 21 |
| under cosine restarts | 433 | 1,132 |
| under a 1,000-fold growth or a 150-fold step up | 6,117 | 7,715 |
| Honest contributions held | 0 | 1,520 |

The new guard is not more accurate overall: it commits 41% fewer faults of a minority, and refuses 35% more honest updates.

Each constant alone, on seeds 20,000-20,499:

| Hold ratio | Lifetime | Versions with a fault | Of a minority | Honest refused | Honest held |
|---|---|---|---|---|---|
| **300** | **24** | 717 | 126 | 2,060 | 316 |
| 100 | 24 | 706 | 109 | 2,147 | 1,222 |
| 200 | 24 | 709 | 115 | 2,086 | 456 |
| 500 | 24 | 754 | 145 | 2,012 | 154 |
| 300 | 12 | 911 | 126 | 1,786 | 304 |
| 300 | 48 | 493 | 113 | 2,731 | 314 |

No row is better in every column, so both constants stay.

## Real training

`python -m benchmarks.learning.norm_guard NAME`: 18 sites with 1 step and 2 with 100, for 40 rounds, with seeds 0 / 1 / 2. The rate warms up
for 4 rounds, and then follows a cosine to 0. One site has a 1,000-fold fault in 10 rounds, including the first. The model has 12 blocks.

| Name | Honest refused, 0.3.1 | New | Blocks held, 0.3.1 | New |
|---|---|---|---|---|
| `warmup-adamw` | 0 | 0 | 0 | 12 |
| `warmup-momentum` | 0 | 0 | 0 | 12 |
| `warmup-adamw-absent`: 14 sites leave after round 10 | 0 | 0 | 0 | 12 |
| `warmup-adamw-restarts`: three cosines | 0 | 34 | 0 | 36 |

All three seeds gave these numbers, and neither guard counted a fault. The 12 holds are the first round's.
In the seven experiments with a constant rate and no fault, the new guard refuses and holds nothing in 10 rounds, with honest ratios of up to 1,195.

**The restarts are a regression.** At each, the norms grow over 100-fold at all sites at once, and that round is lost. 0.3.1 refused
none of these updates, because the open round's samples moved its median. That is the dependence that rule 1 removes.

**The first version counted a fault**, in `warmup-momentum` with seed 0. In round 1 it had 663 to 1,246 medians in 11 blocks, but only 198 in one
head, which advanced. The random histories have one block, so they could not show this. A refusal covers a whole update, and a hold did not.

| Remedy | Cost |
|---|---|
| Hold above 100 medians | Four times the honest holds, in the table above |
| Hold every block of that site | One noisy head holds the trunk for all sites |
| **Hold that site's other blocks above 100 medians** | A fault still enters a block in which it has less |

## CPU time

One round of 400 sites and 58 blocks, in batches of 20, after a first round. CPU seconds of three alternating runs, on a loaded machine:

| | 0.3.1 | New |
|---|---|---|
| All batches | 0.40 / 0.51 / 0.53 | 0.14 / 0.07 / 0.11 |
| The seal and the ledger | 0.09 / 0.09 / 0.11 | 0.13 / 0.08 / 0.14 |

The seal first took 0.37-0.44 s, in one step of the leader's event loop. It now checks in full only the samples above their lowest limit.

## A monotone weight

A count above the limit first got 4 times the others' total. Beside three sites of 10, a new site with 1,900 examples kept its count,
and one with 2,500 got 120. The open round's counts would explain both, but rule 1 forbids them.

| Weight, from the parent's counts alone | Fault |
|---|---|
| Limit every count to 4 times the others' total | Changes the weight of 1,600 honest examples beside five sites of 16 |
| Clip to the site's own limit, which omits its previous count | A new site has a higher limit than a larger old one |
| **Clip to one limit for all sites**, whose total omits one excessive sample | A 200- to 1,000-fold fault beside twelve sites has 94% instead of 80%. A 200-fold one had that already. |

## What remains

- A 1,000-fold fault passes at a site with 30 times the median steps. The hold has the same allowance, because honest ratios reach 1,195.
- Two sites with 5,000-fold counts are limited and not refused, once each is among the other's samples.
- Updates with only buffers have their own count limit, and the only site with a sample has none. The weight is monotone within each kind.
- A large honest masked update holds its block's first round, and is then refused, because no server can lower its weight.
- A sudden growth beside absent sites is refused for 25 rounds, and then accepted. So is a lasting fault of all active sites.
- If all counts grow over 200-fold at once, they are limited for one round, or refused above 1,000-fold without more steps.
- A void drops the samples of refused updates, and so does a failover below feature level 4. That affects only later rounds' limits.
- A revoked site's samples set the limits until the open round commits.
