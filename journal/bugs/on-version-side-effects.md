# An evaluation in `on_version` changed the training

**Found by** an independent test of the trainers' integration, by a model.

| Evaluation | Effect | Cause |
|---|---|---|
| `model.eval()` with `loralib` or LeViT | A frozen weight was off by 1.49 in version 3; stale cached biases | `training` was assigned, and `train()` never called |
| `optimizer.eval()` of a schedule-free optimizer | 22% of the training counted again | The second load shifted `z` by the difference between the modes |
| A forward pass under FSDP2 | A false `StaleWeightsError` | The root stayed unsharded, and one zero bias matched another as its flat master |
| A cast to 16 bits and back | `ConfigurationError` for frozen statistics | The cast replaced the buffers that the load writes |

**Fix.** `preserve_training_state` surrounds the first load and `on_version`. It reshards, puts the original buffers back,
calls `train` with parents first, and restores the optimizers' modes. Binding the new buffers instead would have left
non-persistent buffers rounded. Schedule-free optimizers enter in evaluation mode, so their `eval()` no longer moves the
module away from the version. A flat master that matches only in a constant prefix is no master.

**Tests.** `tests/torch_adapter/test_on_version.py`, and `test_zero_tensor_is_no_flat_master_of_a_smaller_zero_bias`.

**Regression.** A later independent test, by a model, found that this fix raised `AttributeError` for a TorchScript module with a
buffer: its `_buffers` has no `get`. Test: `test_torchscript_module_keeps_its_buffers`.
