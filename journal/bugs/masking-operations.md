# Three small faults of masked federations

**Found by** independent tests of secure aggregation, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a site crashed in its upload, `round set-capacity` was refused for two round durations. | A stalled upload counted as pending, and `round close` does not end it. | The command removes stalled uploads, which are not accepted. | `test_upload_of_a_crashed_site_prevents_no_change` |
| Mask nodes kept release 0.3.1, which refuses an accepted update after a lower weight limit. | The upgrade had no step for them, and nothing showed their release. | They report it, `status` names older ones, and the manual has the step. | `test_sums_of_both_releases_survive_a_void` |
| A declared block of only constants was held despite K contributors. | It has no masked section, and so no weight. | The ledger counts it as it does without masking. | `tests/coordinator/test_constant_blocks.py` |

**Cost.** A site whose upload had only stalled must submit again after the change of the capacity.
