# A feature under another name revealed one value, or a small cell

**Found by** a review of the documented limits of the data check, by a model.

**Symptom.** A site renamed a column, replaced one value and reported again: the two means gave that change. One column that was reported twice,
with the edges 60 and 61, gave a cell of 1.

**Cause.** The [history of summaries](bug-repeated-statistics.md) was searched by the feature's name.

**Fix.** A feature with at least 44 distinct values, and four times `min_cell_count`, is also compared with the summaries of all other names. It is then omitted,
and never answered with the other name's summary, which would be wrong after a chance match.

**A wrong guess.** 22 distinct values seemed to identify a quantity. Of 20 independent scores from 0 to 24 with 40 examples, one matched another.

**Still open.**

- Flags, categories and scores with few values: a renamed flag with 15 and then 17 examples has the same counts as two unrelated flags.
- A feature that is computed from another, such as `age >= 61` beside the edge 60. Comparing the cells' rows would find it within one report, but also every pair of
  nested cells, such as two features that are missing in 0 and in 3 rows. The site cannot know which relations the reader knows.
- Two summaries between which 11 values changed can differ by 1 in a cell. The reader learns that only if it knows where the other 10 went.

Only noise bounds every such difference. A site with differential privacy sends no features.

**Cost.** With 60 features of 3,000 values and 8 earlier reports, a report took 0.62 instead of 0.29 CPU seconds, in one run.

**Tests.** The last three of `tests/privacy/test_repeated_statistics.py`, and the expected failure in `tests/known_issues/test_statistics.py`.
