# Updates that undid a version, or had no training

**Found by** independent tests of the PyTorch adapter, by a model.

| Symptom | Cause | Fix | Test in `tests/torch_adapter/` |
|---|---|---|---|
| A LoRA adapter was merged into a bfloat16 base and reset. The zeroed adapter undid the previous version. | The merge was below the tolerance for an undone one. | An undone merge leaves its adapter intact, so a drift raises if a trainable matrix became zero in that round. | `test_peft_base.py` |
| The `torch.distributed.checkpoint` recipe restored a schedule-free iterate, which undid half of another site's step. | The check compared identities, and that recipe writes in place. | Samples of 16 iterates are compared between steps. They are registered as weight copies, so each load shifts them too. | `test_replaced_training.py` |
| A count in a buffer became -0.80. | A plain state dict does not mark buffers, so stale deltas were added. The loop only warned. | It raises if the buffer's block is declared. The first fix also raised for a block that is not sent. | `test_tensor_kinds.py` |
| Under DeepSpeed, Adam's momentum moved an unused encoder, which was committed. | Gradients of master weights are not observed. | A block with master weights is left out if a complete record has no call of its layers, and [its masters' gradients are read](master-weight-gradients.md). | `test_untrained_blocks.py` |
| Under ZeRO, 4 steps with 24 parameter groups were declared as 96, which widened the norm guard's limit. | ZeRO steps each group in turn. | One optimizer's calls on disjoint parameters are one step. | `test_steps.py` |
| With `min_example_count = 20`, the ledger had one slide's exact loss. | The policy was applied to the update's count, and the metric is one step's. | A metric is omitted unless its step's count reaches the minimum. | `test_step_metrics.py` |

**What was rejected.** Raising for a drift beside any edit would refuse master weights with a merged validation. The check for stale weights already
samples every tensor, but skips `unchecked_tensors`, which is where a program that resets its adapter lists it. A mean of a metric over the steps would
still reveal one example if a trainer repeats its last logged value.

**What failed in the rule for resets.** A second independent test, by a model, found two faults. Their tests are in `test_peft_base.py`.

- A learning rate finder zeroed the adapter again, and an undone merge later in the round raised. A reset now has the whole base read at the next check: after
  step 1, 2, 4 and so on, or in `copy_progress`. Without a drift it is forgotten. A drift that preceded that check still raised, until [a reload was recognized](reload-as-merge.md).
- IA3's reset writes ones, and scales near 1 change no bit of a bfloat16 base. Looking for a write failed, because PEFT's `.data.copy_` changes neither the address
  nor the version counter. Ones now count as a reset, and raise even without a drift if the version has other scales and their layer has constants.
  Such a merge in a round that began with ones is not found: it equals a reload, and undoes no version.

**What failed in the rule for iterates.** The first check took one changed element for a checkpoint, so clamping or pruning `z` raised, as a second independent test by a model
found. Now most of one sample must change, apart from elements that are zero in the parameter too, and `unchecked_tensors` applies. A checkpoint that differs
in under half of every sampled iterate is missed.

**Cost.** With a frozen base, two reads of 32 elements of each trainable matrix in each step, in one operation each. With a schedule-free optimizer, two reads of 16 samples.
Neither synchronizes a device. A site whose batches are smaller than its `min_example_count` reports no training metrics from a continuous loop, with a warning.

A later independent test showed that any matrix that reached all ones counted as IA3's reset, as a saturated gate does.
Only a tensor under `ia3_l` now does.
