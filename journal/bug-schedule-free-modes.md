# A schedule-free optimizer's mode switches lost training

**Found by** an independent test of the connectors, by a model. `train()` moves the weights toward the optimizer's iterate, and `eval()` moves them back. The distance
grows over all rounds.

| Symptom | Cause | Fix |
|---|---|---|
| In `join_federation`, held rounds were dropped: 0.1355 for 0.1505 after 3 of 30. 0.3.0 was exact. | `train()` before the first step moved toward the progress, and passed for a checkpoint or for unobserved steps. | The switch moves each element by the same share of its distance to the iterate. Such elements count as unedited, and keep their move. |
| A Hugging Face run that ended with an evaluation raised `StaleWeightsError`. A smaller distance was sent as a backward step. | Loads happened in training mode, and the exit read the weights in evaluation mode. | Open |

A fix entered training mode for snapshots, merges and the exit, and was undone. An independent test, by a model, showed that each job that resumed a checkpoint in
evaluation mode then sent the lead again: 55 units for 5. After Lightning's restore of a validation, it also undid `eval()` twice. The first load would need the switch
too, but cannot tell a resumed optimizer from a replaced one. Removing the lead at the optimizer's first step was not tried.

**Tests.** `tests/torch_adapter/test_schedule_free.py`.
