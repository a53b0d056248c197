# Updates with an outdated scale waited for the round's end

An independent test of secure aggregation, by a model, found both faults.

| Fault | Cause | Fix |
|---|---|---|
| A registration changed the scale during an upload, and another site was accepted first. The update stayed `complete` until the round or the pause ended. | No batch takes an update with another scale than the round's, and only a new declaration was checked. | A running upload is checked too, and refused at once, so `submit_update` masks it again. |
| A compaction could sum uploads with two scales, which a batch takes together. In 3 of 6 runs, the round then accepted both, and refused accepted updates at its seal. | The selection ignored the scale. | A group has one scale, and an earlier leader's mixed one is dissolved. |

**Tests**, each failing without its fix. In `tests/cluster/test_secure_aggregation.py`: `test_running_upload_is_masked_again_once_its_round_has_another_scale`.
`tests/coordinator/test_compaction_selection.py`.
