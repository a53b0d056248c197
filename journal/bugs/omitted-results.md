# Guesses from a metric's name and scale hid true results

**Found by** independent tests of a whole study and of an upgrade, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| An `hd95` of 80 beside 2.7 was in neither the mean nor the worst site | Any value above 20 medians counted as another unit | Only a score above the range of most sites is omitted. A score of 0.8 among percentages is possible, and now counts. |
| The card did not state an omission | Each command had its own text | `format_omissions` |
| `graft_loss_auc` was a loss, and `top_1_accuracy` had no direction | Any word of the name counted | The last word decides the kind, and `1` inverts only as in `1-auc` |
| `--best` refused the loss that had ended the study | Two rules for one choice | `resolve_sign` reads `[stopping]` |
| Equal reports gave unequal means | A running mean depends on the order | `math.fsum`, over halves, because it raises at an overflow |
| `--by-site` ranked the best site as the worst | It compared values of different versions | It ranks within one version |
| The card merged `1` with `1.0`, and lacked the rounds before an upgrade | `==`, and a count that starts at feature level 4 | It compares JSON, and counts the lineage's ledgers |

`--best` no longer fails if an omission decides: that check guarded against the deleted guess, and neither retention nor the plateau had it.

**What failed.** Our first pattern for `1-auc` also matched `top1-acc` and `1yr_auc`. Decoding checks that `stopping.metric` has a direction, so no server
of such a 0.4.0 study started after the upgrade. An independent test of the upgrade, by a model, found it before the release. The pattern now matches only
`1` as a whole word, which 0.4.0 also treated as inverting. Of 333,333 generated names, none loses its direction of 0.4.0.

**Cost.** A site that reports an unbounded metric in another unit now shifts the mean of every version, until `version exclude-report`. It shows as the worst or the best site.

**Test.** `tests/aggregation/test_evaluation_means.py`, `tests/control/test_best_version_lineage.py`, `tests/control/test_model_card.py`, `tests/cli/test_site_tables.py`, `tests/model/test_best_versions.py`.
