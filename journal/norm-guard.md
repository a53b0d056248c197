# The norm guard

## Problem

The guard must refuse a site whose deltas are 1,000 times too large, and never an honest site, even
if data sizes differ 100-fold. The first rule was: refuse above 100 times the median of the sites'
latest norms, and refuse nothing while there are fewer than three norms.

## Arriving first

In round 1 there is no median, so a faulty site passes by being among a block's first two. That is
likely in a block with 14 sites. Making the first sites wait for a third would block
`submit_update` in a small federation. So they are accepted, and judged again when the round closes.
An outlier found then voids the round's batches, and the other sites resend from their outboxes.

## Large honest sites

The guess was that 100 times the steps gives at most 100 times the norm. It was wrong. With one epoch
per round, 18 sites of 16 examples and 2 of 1,600 (seed 100, 5 rounds, on a cluster):

| Site optimizer | Largest norm / median | Honest refusals of 10, first rule |
|---|---|---|
| AdamW, 0.00001 | 86 | 0 |
| SGD, 0.001 | 114 | 1 |
| SGD with momentum 0.9, 0.01 | 178 | 10 |
| SGD with momentum 0.9, 0.0001 | 1,274 | 10 |

A site's gradient can be larger than the median site's, and momentum makes 100 steps go about 900
times as far as one. The options below were compared by arithmetic on these ratios. `r` is the site's
example count over the median.

| Limit, in medians | Honest sites at r = 100 | A 1,000-fold fault with the usual step count |
|---|---|---|
| 100 | Refused in three rows | Always refused |
| 500 for every site | Refused in the last row | Always refused, but a 400-fold fault passes everywhere |
| 100 r | All pass | Passes from r = 10, which is 1% of log-normal sites |
| 100 sqrt(r) | Refused in the last row | Passes from r = 100 |
| **100 clip(r / 5, 1, 5)** | Refused in the last row | Always refused, if the site's honest norm is over half the median |

The last row of measurements and a faulty large site look the same to the server: equal example
counts and equal norms. One of the two must be misjudged. A wrong refusal names its reason, and the
operator can raise `max_norm_ratio` while the cluster runs. A wrong acceptance of the heaviest site
destroys the block. So the allowance is capped below 1,000. The remaining case needs most sites to
take a single step: with 10 and 1,000 steps, the same optimizer's ratio is 107-118.

`python -m benchmarks.learning.norm_guard --rounds 10` measures the current rule.

## Is there a safe default for the last row?

These were compared by arithmetic on the ratios above; none was built.

| Rule | The honest sites of the last row | What it lets through |
|---|---|---|
| Weight the median by example count | Pass | Any fault at a site with over half of a block's examples, which also controls the result |
| Compare with the site's own earlier norms | Refused in round 1, or pass unchecked | A fault that is present from the site's first round |
| Compare with the median of at least three sites of similar size | Still refused: there are two | A fault at two of the three largest sites |
| Accept if one other site of similar size agrees | Pass | One bug in a script that two large sites share; a lone large site is still refused |
| Accept a delta that is small beside the block's own norm | Pass | The 1,000-fold fault in the same regime |
| Scale the delta down to the limit | Counted, with a silently wrong weight | A fault at up to 500 medians, in every round |

Each replaces a refusal that names its reason with a possible wrong version that nothing reports.
The default stays.
