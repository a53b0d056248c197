# Code that assumed a narrow update

An independent test of secure aggregation, by a model, found four faults of [wide chunks](../wide-masked-sums.md), before their release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Persisted updates did not count after a restart with budgets of 1.5 times the model. | A worker's start checks the narrow size, and the admission skipped what exceeded the budgets. | Such an upload reserves all budgets, and a worker exceeds its disk budget while it stages no other. | `test_wide_updates_count_after_a_restart_with_budgets_for_a_narrow_one` |
| An update failed with `storage_full` if the budgets exceeded it by less than a chunk. | The selection added memory and disk, but a chunk is in one of them. | It deducts one wide chunk from the memory. | `test_selection_counts_the_memory_that_no_chunk_fits` |
| After a restore to 0.3.0, an update stayed in the outbox without an outcome. | That release cannot parse `wide_chunks`. | The site reports it as a fault, without that field, and the leader records a refusal. | `test_wide_update_is_refused_and_removed_below_feature_level_3` |
| `site check` named half of the upload. | The leader's figure is for narrow chunks. | The site adds the chunks that are now wide. | `test_site_check_counts_wide_chunks` |

Requiring the wide size at a worker's start was rejected: budgets that are valid in 0.3.0 would stop an upgrade.
