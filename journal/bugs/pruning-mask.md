# An attached pruning mask ends the job and drops its steps

**Found by** an independent test of the trainers, by a model. Under Lightning's `ModelPruning`, the next snapshot raised `ModelMismatchError`, and the private blocks were not saved.

**Cause.** `torch.nn.utils.prune` renames `weight` to `weight_orig` and adds the buffer `weight_mask`. Each snapshot, merge and save matches the module's names again.

**A failed attempt: binding the parameter under its earlier name.** With [this patch](../alternatives/attached_pruning_mask.patch), a mask that the federation's model lacks stayed at the site, with one warning.
Averages, the copy before a validation and a schedule-free iterate used the path before pruning. `ModelPruning`'s default rewind to copies from before the first load raised `StaleWeightsError`, so those
copies restarted at each load and snapshot. Under differential privacy, a mask raised `PolicyError`. Its own tests passed, and a convolutional network trained for four rounds with a peer.

It was undone, because another independent test, by a model, got three wrong results from programs that raise without it:

| Program | Result with the patch | Cause |
|---|---|---|
| A pruned encoder, whose calls are not visible, reads zeros for a missing modality | It was published, and its bias moved by 0.03. Without a mask, it raises `AmbiguousTrainingError`. | The placeholder check looks up `weight` and `bias` in four functions. |
| A frozen `TransformerEncoderLayer` is pruned before a load | It kept its random `out_proj`, and the head's delta was -0.0038 instead of -0.0241. | Attention reads `out_proj.weight` without calling that layer, so no hook recomputes it after the load. |
| An optimizer with a step hook trains beyond `max_local_epochs`, with a mask from after the round's first step, and an edit before `submit` | 6 steps counted instead of 4. | `StepTracker` caches the paths from before the pruning. |

The wrong guess was that the binding and three lookups by path were all that depends on a parameter's name. Each result has a local remedy, but nothing shows that the list is complete, and an error is safer than a wrong update.

**Rejected by reasoning.** An error at the first masked step would stop programs that call `prune.remove` in time. Sending the masked values would subtract whole weights from
the version in every round, and the merge would need a second set of values.

**A second attempt: plain names during blockfed's calls.** `alternatives/detached_pruning_mask.py` renames each pruned parameter back around the callback's `finish_step` and exit, and then recomputes the masked weights.
One site's layer trained for six epochs, to a loss of 0.13, also beside `WeightAveraging`, and to 0.21 with the default rewind. An evaluation in `on_version` raised `AttributeError`, because it runs inside that call, without the masks.
It was not adopted: `copy_progress` and the exit after a signal would need the same renaming, the hooks in a step still see the other names, and the three programs above were not run again.
The rewind passed only because that site joined at the weights that Lightning had copied. It is the most promising lead.

**No error at the start.** `FederationCallback` could refuse Lightning's own `ModelPruning` before any training. But two jobs with that very class and constant arguments are exact today: one whose module calls
`prune.remove` in `on_train_epoch_end`, and one of a single epoch that lists it first (`test_model_pruning_works_if_no_snapshot_sees_a_mask`). Nothing shows before training whether a hook will remove the mask, so it was left out.

**Fix: save, then refuse.** The error stays, and names `prune.remove`. The private blocks and `unsubmitted.safetensors` are written under the names of the last valid binding, with unmasked values.
No update or progress file uses that binding, so the three results above cannot return by themselves. Any other mismatch that leaves those tensors in the module, such as a new buffer, is saved alike.

| Rejected by reasoning | Why |
|---|---|
| Reading the last binding's tensor objects | A buffer that the program has replaced, or FSDP2's host copy of a renamed parameter, would be older than the other tensors. Each name is looked up again, also with `_orig`. |
| Leaving the steps to the next job | That sends them, without the checks that a mask defeats. |
| A file at a continuous job's merge | Its values would contain the pending update, and could count twice. The shared steps since that snapshot are dropped. Held and carried blocks are left out of the file for the same reason. |

**Still open.** A job under `ModelPruning` submits nothing. No small rule was found: an update needs the binding that failed above, and removing the mask at each snapshot would write the program's tensors and change its training.

**Tests.** `tests/torch_adapter/test_pruning.py` and `test_steps_under_model_pruning_are_saved_and_refused`. `test_steps_under_model_pruning_are_submitted` is an expected failure.
