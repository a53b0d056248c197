# Hugging Face's `count_examples` counted the wrong batches

**Found by** an independent test of [the fix that added the parameter](estimates-of-sorted-rows.md), by a model. No release had it.

| Symptom | Cause |
|---|---|
| At a minimum of 20, a block of one example was accepted with the trained count 141. | The forward hook counted another callback's call in training mode, instead of the training batch. |
| Trained counts were 0 if `compute_loss` called `model.forward`. | That call runs no hook. |
| `torch.save(model)` raised during training. | The hook was a local function. |

**Fix.** The parameter is removed from this callback. A `TrainerCallback` receives no batch, and a call of the model does not show which batch is trained on.
The error for an unshuffled loader names the remedies that remain: a map-style data set with the default sampler, or `join_continuously` with `example_count`.

**Not chosen,** without a trial. A test for gradient mode would repair only the first symptom, and not for a callback that computes gradients. Wrapping the loader would count
batches that the Trainer prefetches or skips. Exact counts need an override of `Trainer.training_step`, which is a new interface.

**Cost.** With `min_example_count` above 1, this callback refuses a streamed data set in which more rows than the minimum lack a modality or label.

**Test.** `test_partial_modality_reaches_the_minimum_only_in_shuffled_rows`.
