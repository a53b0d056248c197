# The norm guard

[Final verdicts](final-verdicts.md) have since replaced the review of accepted updates and the correction for drift.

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
| 100 clip(r / 5, 1, 5), the rule of 0.1.0 | Refused in the last row | Always refused, if the site's honest norm is over half the median |

The last row of measurements and a faulty large site look the same to the server: equal example
counts and equal norms. One of the two must be misjudged. A wrong refusal names its reason, and the
operator can raise `max_norm_ratio` while the cluster runs. A wrong acceptance of the heaviest site
destroys the block. So the allowance is capped below 1,000. The remaining case needs most sites to
take a single step: with 10 and 1,000 steps, the same optimizer's ratio is 107-118.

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
None of them was adopted: the server lacked information, not a rule.

## Sites report their steps

A site with 100 times the data and the usual steps, whose delta is 1,000 times too large, differs from
the last row in one number: its step count. Updates now carry it. `s` is that count over the median.

| Limit, in medians | Honest, s = 100 (measured: 14 to 1,873) | A 1,000-fold fault |
|---|---|---|
| 100 sqrt(s) | Refused above 1,000 | Refused |
| 100 s | Passes | Refused with a margin of only 1.4 for SGD at rate 0.1 |
| **100 max(1, s / 2)** | Passes | Refused with a margin of 2.8 |

`python -m benchmarks.learning.norm_guard --rounds 10` now refuses no honest update in any of its 21
runs. The last row's ratio is 948 / 1,116 / 1,195 for seeds 0 / 1 / 2.

A site that reports steps gets no allowance for its example count. For one that does not, the cap rose
from 5 to 9.5: with a constant gradient and momentum 0.9, 100 steps go 910 times as far as one. The
cost is a narrow margin: at such a site, with over 47 times the median data, a 1,000-fold fault passes
if its honest norm is below 0.95 medians.

The adapter counts with PyTorch's global optimizer hook. A hook on the model would break pickling.

## Inflated example counts

A count of 1e12 among counts of 1,000 had 0.99999999 of the weight. These were compared by arithmetic.

| Rule | Fault |
|---|---|
| Cap at 3 medians | Changes 14% of log-normal weights |
| Refuse above a multiple of the median | A site with 70% of the examples of 400 equal sites has 931 medians |
| Cap the share at 90% | The site still decides the block, and the share is unknown at the fold |
| Refuse above 9 times the others' total | Refuses 1,600 examples beside five sites of 16; two inflated sites excuse each other |
| **Refuse above both 200 medians and 9 times the others' clipped total** | Up to 200 medians pass, which is most of a small block |

A refusal also leaves every weight exact, so the history checker and the references need no new rule.

Small sites finish first, so a first round's early median is too low. The first guess was to allow 200
times the limit until all sites have reported. A test with 400 log-normal sites in ascending order
refused the site with 70%. Each site that has not reported is now assumed to hold 200 medians.

## Limiting instead of refusing

That rule refused honest sites. With heavy-tailed sizes and many small heads, 6 of 400 hospitals each
dwarfed the few other sites of one head, and lost all their blocks. Two continuous sites that exit after
one step had the same effect on a third. The options were compared by arithmetic, for one site of 60,000
examples beside three of 150, and for a count of 10^12 beside twelve of about 1,000.

| Above the limit | Share of the honest site | Share of the faulty site |
|---|---|---|
| Refuse the update (0.2.0) | 0, in every block | 0 |
| Drop that block only | 0; the block may fall below K | 0 |
| Clip to the limit, 200 medians | 98.5% | 94% |
| Give it 4 times the others' total | 80% | 80% |
| **The same, but refuse 1,000 times the largest other site of any block** | 80% | 0 |

The costs: the weight is not monotonic, since a count just below the limit has 98.5%. Two sites with the
same fault hide each other from the refusal, and then share 80%. A fault between 200 and 1,000-fold is
counted at 80%, with an alert, where 0.2.0 refused it.

The first version let any step ratio explain a count. A test with 10^9 examples and 10^8 steps was then
accepted, so the ratio is capped at 1,000. A limited site also needs a norm allowance: without one, the
site beside two one-step sites is refused for its norm instead.

Evaluations keep the exclusion. Giving 80% to a count of 10^6 among counts of 1,000 was built and
dropped, because one report then selects the best version. They are never refused for it, since the
other sites' reports decide it.

A refusal stated its limit, which is 200 times one other site's exact count, or 100 times its norm. It now
has only the site's own values. The reference of the count refusal is rounded to a power of two, because
a site could otherwise search for it. A search for the median norm remains possible.

A zero delta removed the site from the block's counts, while the limit still subtracted its count from
their total. Ledgers now keep a norm of 0 for such a site, which 0.2.0 ignores.

## Deciding before the fold

Keeping an update staged until it can be judged would avoid every voiding. But any of a block's first
two updates may be the outlier, so `submit_update` would block until a third site reports, and a staged
update has no backup and holds staging space that the third may need. They are still accepted. Three
changes bound the cost:

- The third update is measured before its fold, so its site does not resend.
- The samples outlive the voiding. Before, they were dropped with the batches, so a resubmitted outlier
  was first again: four outliers made every honest site upload five times.
- A site that has voided the round is afterwards judged only before the fold.

A new leader has only the samples of a voided round's [accepted updates](bugs/guard-after-void.md), so it may allow one more restart.

## Buffers and the median

Buffers have their own norm, because they are values and would hide a delta. One norm for each tensor
would find more, but multiplies the ledger's size by the number of layers. Bounds that need no median
are checked by the workers. Integer buffers are constants, which no site uploads.

The median is the lower one, so that two faulty sites of four are refused. It omits zero norms, which
turned the guard off, and sites that were revoked or lost the block's modality.

## LoRA at the defaults

`test_peft_base.py` turns the guard off, which suggested that it refuses adapters. It does not: those 44 tests also pass with it, in file order. They keep the setting,
because they share a cluster with K = 1 and use different optimizers. `alternatives/lora_norms.py` trains a small BERT's adapter at six sites, with the drafted configuration:

| Recipes, with AdamW | Largest norm / median, in four rounds | Refused, of 24 |
|---|---|---|
| Equal | 1.1 to 1.3 | 0 |
| 500 warm-up steps, and 2 to 64 steps in a round | 40 to 46 | 0 |
| Learning rates from 0.00005 to 0.001 | 18 to 22 | 0 |
| Five of the sites use SGD instead | 14 to 24 | 0 |
| Only one site has no warm-up | 181, 54, 31, 19 | 1 |

That site's learning rate was over 100 times the others' in round 1, which has no limit yet. It was refused in round 2, against the median of round 1. The default stays.
