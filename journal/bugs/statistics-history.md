# A flag that returned to an earlier name revealed one value

**Found by** an independent test of the data check, by a model. Each sequence sent two counts of one column that differ by 1:

- `hiv` = 40, `hiv_status` = 55, `hiv` = 56
- `hiv` = 40; `smoker` = 40; `smoker` = 40 and `copd` = 41; `hiv` = 41
- 40 from this release, 70 after a return to release 0.4.0, and 71 after the second upgrade

**Cause.** Only a name without a history was compared with other names. A name with equal counts [took over](statistics-under-another-name.md)
another's summaries, and preferred them to its own. `statistics.json` was ignored once the new history existed.

**Fix.** One rule replaces the takeover and `former_features`. A summary stays under the name with which it was sent, and only that name sends it again.
A new summary is compared with all others, except those that the reports show to be of another column:

- Both names were in one report, with different values. That does not count for a name's first summary, which may have the other's earlier values.
  A new name with exactly the last values of an absent one inherits those facts, but no summary.
- Another column of this report still has exactly that summary's values. One column does not account for two names that are known to be distinct.

Every report imports the summaries of `statistics.json` that the history lacks. They do not count towards the limit of 32, or they would be imported again.

**Cost.** Omitted features in 10 tables of 14 flags with 10% to 50% positives, over 6 reports. Except in the first case, there are always 300 rows, and 3 flags are corrected each time.

| Reports | Before | Without the inheritance | Now |
|---|---|---|---|
| Growing table, corrected table, or subsets after one whole report | 0 | 0 | 0 |
| Two halves of the flags, never together | 120 of 420 | 138 | 133 |
| One flag renamed each time | 20 of 840 | 76 | 19 |
| All renamed once, while 3 are corrected | 102 of 840 | 274 | 97 |

A report of 60 features with 3,000 values and about 10 earlier reports took 0.49 to 0.57 CPU seconds, against 0.54 to 0.59, on a loaded machine.

**Still open.** Counts cannot identify a column. If an unrelated flag has exactly the old counts of a renamed one, or a name moves to another column that it was reported with,
the renamed flag's change is sent. Omitting it would also omit every flag that is added beside an unchanged one with similar counts. Comparing rows fails once they are reordered.
Release 0.4.0 keeps only its last summary of a name, and reads no later history.

**Tests.** `tests/privacy/test_summary_history.py`. Its property test failed before for 91 of 100 seeds, by a small difference or a moved summary.

## Equal counts, copies and a return to release 0.4.0

**Found by** a later independent test of the data check, by a model. The first two were regressions from the rule above.

| Symptom | Cause | Fix |
|---|---|---|
| Two equal columns of a growing table were omitted in each later report. | A copy was distinct from no column. | A known name is not compared with a name that has other values in the same report. In 8 tables with 12 monthly reports of 40 further rows, 0 instead of 38 summaries of the two copies are omitted. |
| `smoker` = 41 and `hiv` = 40, then `SMOKER` = 41 and `HIV` = 41, sent 41. | Both new names inherited the distinct names of `smoker`. | Only a name whose values are unique in its report inherits. Both are now omitted. |
| This release reported 300 ages and release 0.4.0 then 301, so the means gave one age. | `statistics.json` was never updated. | Each report also writes each name's last summary there, after the history. That costs one more durable write. |

**Not chosen.** Storing the distinct names of copies: a new name would inherit them, and `{a: 40, b: 40, k: 41}` followed by `{c: 41}` would send 41.
So a copy that is later reported without a similar column can be omitted until both are reported together.

**Still open.** If the second report has only `HIV` = 41, it is sent: its counts are exactly those of a renamed `smoker`. Only removing the inheritance would prevent that,
which was measured above at about three to four times the omissions after a rename. After a return, release 0.4.0 applies only its own rule, which compares row counts.

**Tests.** The last three sequences of `test_summary_is_compared_with_each_that_may_be_of_its_column`, of which two failed before, `test_release_040_can_read_the_last_summary`,
and the expected failure `test_renamed_flag_with_the_counts_of_an_absent_one_reveals_no_value`.

## Still open: a copy is omitted without a similar column

`{edema: 40, copy: 40, smoker: 47}` followed by `{edema: 55}` omits `edema`. Without `copy`, it is sent.

**Cause.** `_find_distinct_names` stores nothing for a copy, so `edema` is compared with the summary of `smoker`.

**Suggested fix, untested.** Store the distinct names of copies separately, and use them only for a known name, so that no new name inherits them.

**Test.** The expected failure `test_copied_flag_is_sent_without_a_similar_one`.

## A changed copy in the same report

**Found by** a seeded fuzz, by a model: `python -m tests.privacy.report_sequences 0 4000`. Each sequence has six reports of three flags, scores from 0 to 11, or measurements,
which are renamed, copied, corrected and extended. A leak is two sent summaries of one column that differ in 1 to 10 rows. Each is shrunk, and then classified.

| Class | Before | Now | Expected failure in `tests/known_issues/test_statistics.py` |
|---|---|---|---|
| One report has a column and its changed copy | 100 | 0 | `test_changed_copy_in_another_order_reveals_no_value`, which the fuzz does not generate |
| A name moves to another column | 43 | 48 | `test_name_that_moves_to_another_column_reveals_no_value` |
| Two columns have equal counts | 10 | 9 | The two tests of a renamed flag |
| After a report with two names of one column, one gets almost the other's earlier values | 1 | 3 | `test_computed_feature_in_a_later_report_reveals_no_small_cell` |

A sequence counts in one class, so removing the first exposed others. No measurement leaked, because a feature with 44 distinct values is compared with every summary.

**Cause.** `score` and `score_corrected` were two columns of one report, so neither was compared with the other. Without bins they have no nested cells, but their means gave the one corrected value.

**Fix.** A new summary is omitted if its column differs from another of the report in 1 to 10 rows, appended ones included. Equal counts are exempt, and so is a summary without a category, a bin or a standard deviation above 0.

An independent test of the first version, by a model, found a regression and six more leaks.

- **Rare flags omitted other features.** Only wholly suppressed summaries were exempt, and the cost was measured only on Booleans without missing values. A rare 0/1 number keeps the cell `(present)`, and a rare Boolean can keep `(missing)`.
  Exempting those two cells was not enough: constant columns with a few missing values each still omitted one another, 28 of 280 at 60 rows. A constant's changed copy has a rare value, and so no moments.
- **Three copies had another type:** float32, 0/1 for Booleans, and strings for numbers. A category is now compared with a number as the number that it spells, and at the precision of float32 if either column has it.
  Rounding every column would miss a correction of large integers.
- **One copy preceded a feature whose summary from 0.4.0 was sent again.** That summary now counts as sent from the start, as the others do.
- **Two copies lacked rows,** one in the middle or those with missing values. They stay open, because rows are compared by index. An alignment of the rows was not tried.

**Cost.** Omitted features of 280, in 20 tables of 14 columns, with the first version's in parentheses. Without the rule, none is omitted.

| Rows | 24 | 30 | 40 | 60 | 100 | 200 | 1,000 |
|---|---|---|---|---|---|---|---|
| Independent 0/1 numbers, prevalences of 0.2% to 18% | 0 (210) | 0 (230) | 0 (226) | 0 (213) | 0 (168) | 0 (115) | 0 (7) |
| The same, each with 3% missing | 0 (157) | 0 (138) | 0 (105) | 0 (57) | 0 (19) | 0 | 0 |
| The same as Booleans, with 30% of the rows missing | 0 | 0 (8) | 0 (144) | 0 (230) | 0 (187) | 0 (145) | 0 (17) |
| Sparse Poisson counts | 0 (233) | 0 (203) | 0 (182) | 0 (135) | 0 (72) | 0 (20) | 0 |
| Ages, measurements, scores, categories and constants | 0 (19) | 0 (20) | 0 (20) | 0 (18) | 0 (13) | 0 | 0 |
| Independent Booleans, prevalences of 20% to 60% | 12 (12) | 20 (20) | 3 (3) | 0 | 0 | 0 | 0 |
| 0/1 thresholds of normal variables with a correlation of 0.5 | 0 (227) | 0 (229) | 7 (211) | 5 (162) | 1 (98) | 0 (21) | 0 |

The remaining ones differ from another flag in under 11 rows, as a copy does.
With 60 rare flags of 30,000 rows, the summaries took 1.6 instead of 0.9 CPU seconds for Booleans, and 0.6 instead of 0.4 for numbers, in one run each.

**A cost, found by** an independent test, by a model. A summary that would be sent again may have a cell that is now small, and that cell counts as nested with every other feature, so new features are omitted.
That was so before, but now applies to the summaries of 0.4.0 too. It fails closed, and is listed; no fix was attempted.

**Still open.** The other classes need the history to identify a column. `{a: 40, k: 70}` followed by `{k: 41}` has the same counts whether `k` has changed or now names the first column.

**Tests.** `test_changed_copy_in_the_same_report_is_omitted` and `test_only_known_issues_reveal_a_small_change` failed before.
`test_rare_flag_omits_no_other_feature` and `test_changed_copy_beside_a_summary_of_release_040_is_omitted` fail with the first version.
The copies without some rows are the expected failures `test_copy_without_a_middle_row_reveals_no_value` and `test_changed_copy_without_the_missing_values_reveals_no_value`.
