# A loop on rank 0 alone guessed the other ranks' inputs

**Found by** independent tests of the PyTorch adapter, by a model.

**Symptom.** With `join_federation` on rank 0 alone of a DDP job, a block was declared after a placeholder that varied across positions, and after zeros
if it started with a normalization or the loss penalized its weights. A linear encoder behind a scalar head was left out although another rank had trained it, which 0.4.0 did not do.

**Cause.** The other ranks run no blockfed code, so `FixedGradients` and `_has_remote_data` inferred their inputs from the averaged gradients. No such inference exists:
for every gradient of a linear layer there is data that gives it, and a penalty gives one without data.

**Fix.** Both are deleted. Rank 0 decides from its own calls, as one process does. If those would exclude a block that a gradient has changed, or no layer of its modality was called,
the update raises `AmbiguousTrainingError`, in every round. A block that rank 0 saw read data, one that is named in `example_counts`, and one without a gradient on any rank need no other evidence.
The same rule applies to an exit that cannot read a rank's record from the store.

**Rejected.** Leaving a block out if the layers that read rank 0's zeros had no averaged gradient: another rank may have called another layer, and LoRA's first matrix has no gradient in its first step.
Raising for every block without a call refused a model that uses its parameters outside any layer, whose inputs no rank can see.

**Cost.** A right program in which only other ranks had a modality or a head's labels for a whole round now raises, until it names the block or runs the loop on every rank.
The manual of 0.4.0 allowed the loop on rank 0 alone, and promised nothing about the other ranks' inputs. One read of a gradient and one of an input in each step are gone.

**Tests.** `test_placeholder_beside_an_unknown_rank_raises` and the next three in `tests/torch_adapter/test_evidence.py`. They replace those of the inference, and three expected failures.

**Rechecked** by another model, with two DDP ranks and the loop on rank 0, at a site of each release:

| Slides | 0.4.0 | 0.4.1 |
|---|---|---|
| On both ranks; or on rank 1, with the block named | Declared | Declared |
| On rank 1 only | Declared | Raises |
| Zeros on both ranks, with an L2 term in the loss; or a mean image on both | **Declared** | Raises |

Rank 0 has the same calls in the last two rows, and a nonzero gradient in each, so the error is what prevents the wrong value.
