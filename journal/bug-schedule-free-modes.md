# A schedule-free optimizer's mode switches lost training

**Found by** an independent test of the connectors, by a model. `train()` moves the weights toward the optimizer's iterate, and `eval()` moves them back. The distance
grows over all rounds.

| Symptom | Cause | Fix |
|---|---|---|
| In `join_federation`, held rounds were dropped: 0.1355 for 0.1505 after 3 of 30. 0.3.0 was exact. | `train()` before the first step moved toward the progress, and passed for a checkpoint or for unobserved steps. | The switch moves each element by the same share of its distance to the iterate. Such elements count as unedited, and keep their move. |
| A Hugging Face run that ended with an evaluation raised `StaleWeightsError`. A smaller distance was sent as a backward step. | Loads happened in training mode, and the exit read the weights in evaluation mode. | Snapshots, merges and the exit enter training mode, and restore the mode before the private blocks' last save. |

Only the optimizer that last stepped a parameter is switched. An earlier one's iterate lacks the later training.

**Tests.** `tests/torch_adapter/test_schedule_free.py`.
