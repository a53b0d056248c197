# An adapter that evaluation mode had merged corrupted the frozen base

**Found by** an independent test of the trainers' integration, by a model. With `loralib`, a body that validated after
`submit` left the frozen weight off by 1.10 after three rounds. SIGTERM in a validation committed the merged weight.

**Cause.** `eval()` adds the adapter to the weight, and `train()` subtracts it. The loops read and wrote the tensors in either mode.

**Fix.** Every load, update and save runs inside `enter_training_mode`, which calls `train(True)` on each layer that has
parameters and overrides `train`, and restores the modes afterwards. Containers are left alone, because their overrides
may freeze or unfreeze layers.

**Test.** `test_merged_adapter_enters_no_update` in `tests/torch_adapter/test_on_version.py`.
