# Pooled results

In a study on ECGs, the card's mean of the sites' AUCs was 0.940, and the AUC over all patients 0.903. Two X-ray sites with one class could report nothing.

## The histogram

Options, in the order of their rejection. Only the last was built.

| Option | Fault |
|---|---|
| Fixed bins, merged until each has k examples, with exact counts | A known total, from `report_evaluation` or another finding, less the sent class is the omitted class. Two reports on equal scores with other edges, as of a rollback, differ by small cells. |
| The same, with each bin's mean, or the site's own AUC to fit the tails | With scores of only 0 and 1, either gives the number of false positives. |
| Outer edges at the lowest and the highest score | Each is one patient's score. |
| **Quantile bins whose counts are multiples of k** | A site's weight is up to k - 1 examples too low in each class. |

When a class is omitted, the other one counts as the subgroup's size, in bins of two units. With one unit, the number of bins would depend on the omitted count.
A subgroup needs 2k examples, whatever its labels: if one of 20 had both classes omitted, each would have exactly 10. For the same reason no flag tells of an omitted subgroup.

The first build selected edges in ascending order, with equal widths. One tie on the grid then shifted every later edge, and doubled the top bin: the sensitivity's binning range began at 0.
Edges are now selected from both ends, and the widths double toward the middle. With 10 sites of 300 examples in each class, the error's 95th percentile fell from 0.009 to 0.003
for heavy tails, and from 0.007 to 0.001 for wrong labels. With 3 sites of 80 and normal logits, it fell from 0.013 to 0.007.

The grid is even in the logit, because a rare finding's scores all fall into the first bin of an even grid from 0 to 1.
The site stores its first report. The leader also refuses a second one, but only after it has seen it.

## The estimate

Within a bin, the logits are interpolated against a link function of the cumulative fraction. The 95th percentile of the AUC's error, with 10 sites of 80 to 159 examples in each class, in 100 trials with the first edges:

| Link | Normal logits | Student's t, 3 degrees | 5% wrong labels |
|---|---|---|---|
| **Normal** | 0.006 | 0.020 | 0.019 |
| Logistic | 0.013 | 0.012 | 0.012 |
| Twice the logistic less the normal | 0.019 | 0.008 | 0.013 |

The guess that one link would meet the target of 0.01 for every shape was wrong: each only moves the bias. With 80 examples, the lowest bin has 14% of the positives,
and their positions are exactly what the minimum cell conceals. The normal link is the usual model of ROC curves. The manual has the error by size, and its direction.
Fitting the tails of small sites to those of large ones is untried.

## On the leader

A report of scores is an `EvaluationReport` with a placeholder value, so limits, exclusions, revocations, restores and the cache need no second path.
The pooled AUC is a `MetricSummary`, so `--best`, retention, the alert and stopping apply. Ledgers store the reports, but no pooled figure.

With 400 sites of 500 to 1,000 negatives, a report takes 0.5 kB. For one finding and version, decoding takes 13 ms of CPU and pooling 21 ms, on a loaded machine.

A pooled AUC can be written as a weighted mean of terms by site, but each term depends on the other sites' scores: when a shifted site is absent, every other term rises.
So the leader keeps 32 quantiles of each histogram, and pools the common sites of two versions again. The rule that fills in an absent site's value does not apply.

## An independent attempt to recover a small cell

It succeeded. A site reported one finding in total and, under a second name, by subgroup. One patient's subgroup was omitted, so only the histogram of that patient's class
differed: the label was recovered in 230 of 300 trials. With known subgroup sizes, the two reports also showed an omitted count to be nonzero in 49% of 2,878 cases.
The rule of one report was keyed on the name. Now the same examples' scores leave at most once for a version.

| Option | Fault |
|---|---|
| Send the total if the omitted subgroups have under 2k examples together. Built, and removed. | One patient cost a site all its subgroups, and the omitted counts were still bounded. |
| Merge them into the smallest sent subgroup, or drop further rows at random | The first mislabels that subgroup, and the second averages out over the versions. |
| Store a digest of the sorted scores and labels | It misses a subset, and one rounding error. |
| Store counts by label and 1/4,096 logit. Refuse if under k examples of the smaller set are absent from the larger, and 16 distinct scores are shared. | Beside 3,000 examples, it refused 100 of 100 unrelated findings with 40 scores in bfloat16, or with 300 of two decimals. |
| **The same counts, compared with the number that would be absent by chance** | The site keeps 3 kB for a report of 300 examples, 16 kB for 10,000 and 62 kB for a million, and deletes none. |

That number is Good and Turing's estimate, from the larger set's unique values. Below 10, the scores are tied, and only nested sets of nearly equal size are refused.
Equal histograms of tied scores pass, since an untrained model can give two findings the same constant.
With synthetic scores in float32, bfloat16, two decimals and 0 or 1, and 40 to 3,000 examples, the site refused 0 of 1,600 unrelated findings, and all 1,600 repeats by subgroup.
This rule has had no independent attempt yet.

The same attempt found the AUC 0.010 to 0.019 too high on average for scores with few distinct values, at 5 sites with 80 examples of each class. That is open, with expected failures in
`tests/known_issues/test_pooled_auc.py`: a value with under k examples of a class shares a bin with its neighbour, and the minimum cell conceals how they divide it.
