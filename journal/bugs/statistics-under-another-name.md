# A feature under another name revealed one value, or a small cell

**Found by** a review of the documented limits of the data check, by a model.

**Symptom.** A site renamed a column, replaced one value and reported again: the two means gave that change. One column that was reported twice,
with the edges 60 and 61, gave a cell of 1.

**Cause.** The [history of summaries](repeated-statistics.md) was searched by the feature's name.

**Fix.** A feature with at least 44 distinct values, and four times `min_cell_count`, is also compared with the summaries of all other names. It is then omitted,
and never answered with the other name's summary, which would be wrong after a chance match.

**A wrong guess.** 22 distinct values seemed to identify a quantity. Of 20 independent scores from 0 to 24 with 40 examples, one matched another.

**Cost.** With 60 features of 3,000 values and 8 earlier reports, a report took 0.62 instead of 0.29 CPU seconds, in one run.

## Flags, types and computed features

The first fix left three cases open.

| Symptom | The earlier objection | Fix |
|---|---|---|
| A flag with 15 examples was renamed and had 16. | Two unrelated flags have the same counts. | The report separates them: a renamed flag's old values are gone. A new name is compared with each summary whose values the report no longer has under their name. With identical values, it takes over the history. |
| A column was a category, and then a number with bins. | Equal hashes would keep a mistaken `--category` for good. | Categories that spell numbers have a second fingerprint. The other type is omitted only if 1 to 10 values changed, a bin has 1 to 20 of the suppressed examples, or exact moments were sent. Later moments are rounded. |
| `age` had the edge 60, beside `age > 60`; a chapter's count gave a suppressed code's. | The site cannot know which relations the reader knows. | It assumes that the reader knows which pairs of cells are empty. The counts then determine exactly the bridges of the graph of the other pairs, which a test confirms by linear algebra. A small bridge omits the new feature. |

A bridge to a missing cell is ignored, or two laboratory values that are missing in 20 and in 23 rows would exclude each other.
These are the features that the last rule omits, in one random sample of each size, for edges at the median, at the 20th percentile, and at four percentiles:

| Data | 60 rows | 150 rows | All rows |
|---|---|---|---|
| scikit-learn's breast cancer, 30 features, with radii, perimeters and areas | 3, 4, 3 | 1, 2, 2 | 0, 0, 1 |
| Its diabetes, 10 features | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Its wine, 13 features | 1, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 20 tables of 14 independent flags; the last column has 1,000 rows | 0 | 0 | 0 |

**Cost.** A new flag is omitted if its counts are within 10 of a flag that the report has dropped; the warning says to report both. In three alternating runs, a report of 60 features with bins took
0.46 to 0.56 instead of 0.19 CPU seconds for 3,000 rows, and 4.6 to 4.8 instead of 2.9 to 3.1 for 100,000. Two tests had nested flags as their example of unrelated ones, and now permute them.

**A regression,** found by an independent test, by a model. `hiv` was reported, and then only `smoker`, which had equal counts and so took over its history. One corrected value of `hiv` was then sent.
The former name now keeps its summaries in `former_features`. A plain copy would not do: that name would no longer be compared with the later summaries of the new one.
`test_flag_keeps_its_history_after_another_with_equal_counts` failed before. [One rule](statistics-history.md) has since replaced the takeover.

**Still open.**

- A new flag is omitted if its counts are within 10 of an earlier summary of a flag that has since changed, even if both are reported. Ignoring the summaries of reported names would
  send the old column under a new name with one change. Comparing both columns by row could separate them only after at most 10 corrections; that was not built.
- A computed feature that is sent without its source, or whose cell follows only from several features or from moments. The history has no rows, and they may be reordered between reports.
- A feature that release 0.4.0 reported has no fingerprint until it is reported again under its name.
- Two summaries between which 11 values changed can differ by 1 in a cell. Requiring 0 or 11 in every cell would stop each update of a table with a rare category, whatever else was corrected.

Only noise bounds every such difference. A site with differential privacy sends no features.

**Tests.** `tests/privacy/test_repeated_statistics.py` and `test_related_features.py`, and the expected failure in `tests/known_issues/test_statistics.py`.
