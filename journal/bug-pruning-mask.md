# An attached pruning mask ended the job and dropped its steps

**Found by** an independent test of the trainers, by a model. Under Lightning's `ModelPruning`, the next snapshot raised `ModelMismatchError`, and the private blocks were not saved.

**Cause.** `torch.nn.utils.prune` renames `weight` to `weight_orig` and adds the buffer `weight_mask`. Each snapshot, merge and save matches the module's names again.

**Fix.** If a pruning hook owns a mask that the federation's model lacks, the mask is not bound, and its parameter is bound under the earlier name. Every such module raised before.
The mask only stops the site's gradients for its elements, so the update is what the site trained. One warning says that the mask stays at the site.

| What the error had hidden | Treatment |
|---|---|
| Averages, the copy before a validation, and a schedule-free iterate at a limit are found by path | They use the path before pruning. |
| By default, `ModelPruning` rewinds layers to copies from its `setup`, before the first load. With the binding alone, that raised `StaleWeightsError`. | Those copies restart at each load and snapshot, like an average. |
| Under differential privacy, a mask from before the `PrivateTrainer` may depend on patients | Joining raises `PolicyError`. The trainer's checksums already refuse a later mask. |

**Rejected by reasoning.** An error at the first masked step would stop programs that call `prune.remove` in time. Sending the masked values would subtract whole weights from
the version in every round, and the merge would need a second set of values.

**Tests.** `tests/torch_adapter/test_pruning.py`, and two tests in `tests/privacy/test_dp_cluster.py`. The earlier expected failure demanded the steps that the default rewind discards,
so it now turns the rewind off. A convolutional network also trained for four rounds with a peer under `ModelPruning`: global and structured, in both callback orders, with
`StochasticWeightAveraging`, and for two rounds until SIGTERM. Two DDP ranks stayed equal in both loops. `EMAWeightAveraging` raised in its own update, which pairs tensors by position.
FSDP2, DeepSpeed and a GPU were not run with a mask.
