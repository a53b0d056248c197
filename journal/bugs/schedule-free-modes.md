# A schedule-free optimizer's mode switches lost training

**Found by** an independent test of the connectors, by a model. `train()` moves the weights toward the optimizer's iterate, and `eval()` moves them back. The distance
grows over all rounds.

| Symptom | Cause | Fix |
|---|---|---|
| In `join_federation`, held rounds were dropped: 0.1355 for 0.1505 after 3 of 30. 0.3.0 was exact. | `train()` before the first step moved toward the progress, and passed for a checkpoint or for unobserved steps. | The switch moves each element by the same share of its distance to the iterate. Such elements count as unedited, and keep their move. |
| A Hugging Face run that ended with an evaluation raised `StaleWeightsError`. A smaller distance was sent as a backward step. | Loads happened in training mode, and the exit read the weights in evaluation mode. | Open |
| With a momentum of 0.6, 55% of the training was committed. | Only shares up to 0.3 passed for a switch. | A larger share passes if the optimizer's `train_mode` and momentum imply it. |
| With `ScheduleFreeWrapper`, 36% was committed when 3 of 6 rounds were held. 0.3.0 was exact. | During its base optimizer's step, the parameter holds the iterate, and `z` holds the average. | The weights of both modes are computed from those two, and the nearer is compared with the version. |
| With that wrapper and a momentum of 0.5, `submit` raised a false `StaleWeightsError`, in 0.3.0 too. | Its writes around the base optimizer's step counted as edits between gradient steps. | A block is sampled after the backward pass instead. |

A fix entered training mode for snapshots, merges and the exit, and was undone. An independent test, by a model, showed that each job that resumed a checkpoint in
evaluation mode then sent the lead again: 55 units for 5. After Lightning's restore of a validation, it also undid `eval()` twice. The first load would need the switch
too, but cannot tell a resumed optimizer from a replaced one. Removing the lead at the optimizer's first step was not tried.

A second fix, only in Hugging Face's callback, entered training mode before the first load, and before the exit unless a checksum showed an edit since `on_evaluate`.
It was undone too, because another such test found silently wrong values in jobs that were exact in 0.3.0:

- A resumed job that pruned a row in `on_train_end` started in training mode and ended in evaluation mode. Successive jobs committed -4.95 and -5.45 units for +5.
- `predict` calls `eval()` without `on_evaluate`, so a later merge of an adapter went unnoticed, and `train()` partly undid its reset: 20 units counted twice.

Only the program knows where its edit is, so the documented workaround is its own callback, which `TrainingModeCallback` tests.
An independent test, by a model, found that it needs a `finally` clause too: SIGTERM in an evaluation skips `on_train_end`, and a resumed job sent -4.95 units for +5.25. With that clause, it sent the expected value.

Keeping the last snapshot, or raising, if the exit's mode differs from that snapshot's was rejected by reasoning, without a run. A job that resumes in evaluation mode
sends the lead with its first snapshot, and its exit in evaluation mode retracts it. Without that exit, every such job would add the lead once.

The test for a wrapped step raised `TypeError` if the first entry of `optimizer.state` was a counter. It now checks for a dictionary.

**Open, also in 0.3.0.** A resumed job raises a false `StaleWeightsError` if its checkpoint is ahead of the version and its first snapshot follows its first step.
By reading, that step moves toward the module's initial values, and there is no adjacent change yet with which to compare it.
Treating each step of `AdamWScheduleFree` as a gradient step passed `test_first_step_toward_a_resumed_checkpoint_is_not_stale`, and was left out. A stale optimizer state that is
loaded after joining makes the same first step: it then undid 25 to 50% of a version without an error, where it raises today. With five steps before the snapshot, the check misses
that state either way, as a gradual pull from inside a custom step: 62 to 83% were undone if the state had 1 or 3 steps, and 2% if it had 200.
That is open too. In `test_stale_optimizer_state_does_not_undo_a_version`, 40 of a peer's 100 steps remain; all do if the state is loaded before joining.

**Tests.** `tests/torch_adapter/test_schedule_free.py`.
