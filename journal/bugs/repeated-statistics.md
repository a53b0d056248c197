# Statistics revealed one patient's value, or a suppressed cell

**Found by** independent tests of the data check and of the site's policy, by a model.

**Symptom.** A site filled in one missing value and reported again: the two means gave that value. Moving a bin edge by one example gave a cell of 1.
The exact mean of whole numbers gave its denominator, and so a suppressed count of missing values. A site with 20 values in 2,000 rows and only small bins
weighed as 2,000 in the pooled mean. A float32 value of 0.7 fell below the edge 0.7.

**Cause.** The site compared only the row count with that of its last report. The missing cell could be the complement of a small bin.

**Fix.** The site stores, with each of a feature's last 32 summaries, the counts of its present values' hashes in 4,096 buckets. Their difference bounds the
changed values from below, and under `min_cell_count` the earlier summary is sent again. New edges need identical values, and no small bin together with an earlier summary's edges.
If a count is concealed, the moments are rounded to the power of two above the standard error. A large missing cell is no complement, and edges are compared in float32
if every value is one.

**What failed.** A second independent test, by a model, broke the first version in three ways:

- Only gaps between an old and a new edge were checked, so removing the edge of a suppressed bin revealed it. Every bin of both sets of edges now counts.
- Eleven rows without a value skipped that check. It now covers every summary of the same present values.
- A summary of release 0.4.0 took the hashes of the next values, so a corrected unit was never sent. It is now replaced if its categories or moments prove 11 changes:
  the old sum of squared deviations must cover the unchanged values, and the removed ones that balance them. Comparing the means would not do, since one value can move a mean any distance.

A third test, by a model, found that 11 further rows counted as that proof, although 10 had no value, so the two means gave the eleventh.
The proof now uses the count of present values, which the old cells bound. Suppressed cells give no lower bound, so removing their rows proves nothing, and the old summary stays.

**Not chosen.**

- Comparing with the last summary alone: a return to earlier data with one change passes it.
- Counting missing values as changes: 30 empty rows would uncover one new value.
- Keyed hashes: the key would lie in the same directory, and losing it would make every value look changed.
- Always rounding the moments: with a published count, they conceal nothing more.

**Cost.** Up to about 45 KB for each stored summary. If two categories share a bucket, 1 pair in 4,096, moves between them are not seen, and the old summary stays.
A summary of release 0.4.0 has no hashes, so without that proof it stays until 11 values change after the upgrade. A histogram with a small bin keeps its edges until 11 values change.
[Other names and types](statistics-under-another-name.md) have further rules. Two summaries that differ by 11 values can still differ by 1 in a cell.

**Tests.** `tests/privacy/test_repeated_statistics.py`, and the last three of `tests/privacy/test_small_cells.py`.
