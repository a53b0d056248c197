# A move between devices dropped steps, and a merge omitted a tensor

**Found by** an independent reading of the accelerator's branches, by a model. The cases failed on a simulated device. **Neither they nor the fixes have run on a GPU.**

| Symptom | Cause | Fix |
|---|---|---|
| `model.cpu()` before an exit dropped the finished steps. A moved frozen base gave a false warning or error. | The host and a device have different checksums. | Checksums record each tensor's device, and a comparison after a move computes the recorded kind on the host. |
| A merge omitted the steps of a two-class bias that lacked `requires_grad` at the snapshot. | Opposite changes cancel in an integer sum. | The snapshot uses the boundary's column sums. |
| A metric from a CUDA graph could be overwritten before the snapshot read it. | The loop kept the tensor. | It keeps a clone. |

**Cost.** One more list of the tensors' devices in each step. Only a comparison after a move copies tensors to the host.

**Test.** `tests/torch_adapter/test_device_transfers.py` and `test_step_metrics.py`.
