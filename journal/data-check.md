# The data check

## The problem

In a trial study, statistics had to be sent as evaluations. A site with pixels in 0-255 moved the mean without being named, standard deviations were
averaged instead of pooled, the values entered the model card, and `min_example_count = 20` let a label count of 1 through. Four of nine blocks were
held in every round, which nobody could see before round 1.

## Who summarizes

The library takes the values, not finished counts. Only then can it see that a mean of 1/144 is a cell of 1. Bin edges are the caller's, because edges from
the data would be the minimum and the maximum, which are single patients. No minimum or maximum is sent.

## Suppression

The total is known, from the example counts of every update. So suppressing the small cells alone does not conceal them. The default of 11 is that of the
cell suppression policy of the US Centers for Medicare & Medicaid Services.

| Rule, for a minimum of k | Result |
|---|---|
| Suppress cells below k | One small cell is the total minus the others. |
| Also the smallest large cell, as is usual | That cell is at most the next one, which bounds the small one from below. With k = 11, (10, 20, 20) gives a remainder of 30 beside a 20, so the 10 is determined. |
| Also one large cell, by position | (1, 11) gives a remainder of 12, which only 1 + 11 explains if the rule shows which cell was large. |
| **Large cells by position, until the remainder is at least 2k - 1** | No small count is determined, in an enumeration of all tables of 2 or 3 cells below 44 with k = 11, and of 4 cells below 16 with k = 4. |

The first three rows are counterexamples found by hand; the last is `tests/privacy/test_small_cells.py`. Its first version assumed that the reader knows
that no cell is empty, and then a total of 4 in 4 cells determines each. Empty and suppressed cells are therefore indistinguishable in a report.
The cost: a histogram with a thin tail loses its first large bin, and a binary label with a rare class shows only its total.

Moments are two more equations, which solve for the counts of a feature with few distinct values, so they are withheld there. A script that reports at each start
would reveal every new patient by the difference of two reports, so the site repeats its last summary until the count has changed by k.
Not covered: replacing a patient with another, and differences between two features.

## Differential privacy

Noisy histograms would need a second kind of charge in the ledger, its copy in the cluster and its accountant, and moments would need public bounds.
Metrics are already refused under a budget, and features follow that rule. The policy's public counts still give the forecast of holds.

## Storage and the forecast

Each report is one etcd key, which a backup copies like any other. The leader keeps none in memory, so neither a round nor a failover reads them; the operator's
process pools them. The forecast builds the update that each site would declare, and runs the commit's own `find_smallest_cohorts`. A test compares it with a
real round on both sides of the threshold.

## The pilot

`python -m benchmarks.pilot_recipes REVIEWS.csv --seeds 0 1 2` runs 8 sites of 144 movie review sentences through `join_federation` on a local cluster, for 12 rounds.
The frozen all-MiniLM-L6-v2 gives 384 features, and the shared block is a ReLU layer and a classifier. 36 planted words are scored as in
[the other measurements](privacy-measurements.md#measured-recovery). A cell is the most words that either of two scores recovers from any of the 12 versions, or from all together.
One ranking recovers 0.1 by chance, so the best of 24 is usually 1. Accuracy is on 2,000 other sentences.

| Recipe | Accuracy, by seed | Words from one version | From all |
|---|---|---|---|
| The defaults | 0.507, 0.501, 0.486 | Held | |
| Each site alone, in memory, as with a private block | 0.657, 0.659, 0.667 | | |
| A threshold of 1,008, with 64 hidden units | 0.721, 0.734, 0.717 | 12, 13, 13 | 11, 16, 14 |
| With 384 | 0.715, 0.720, 0.707 | 16, 11, 15 | 10, 14, 15 |
| With 8 | 0.726, 0.725, 0.722 | 5, 6, 3 | 2, 9, 3 |
| **With 64 and DP-SGD at epsilon 8** | 0.703, 0.703, 0.713 | 1, 1, 1 | 0, 0, 0 |
| At epsilon 3 | 0.676, 0.701, 0.659 | 1, 1, 0 | 1, 0, 0 |

DP-SGD used SGD with a learning rate of 1, a sample rate of 0.25 and 4 steps in a round; nothing was tuned. Two guesses were wrong: that 144 examples would be too few
for it, and that a narrow layer would be enough. The narrow layer still gives up to 9 words. These are lower bounds from one model, whose fusion block has no second modality.
