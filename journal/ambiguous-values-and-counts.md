# Ambiguous edits and batch sizes are refused

## Constraints

**Problem.** If a version violates a site's constraint, projecting it lands near the site's earlier values, as a stale checkpoint does.
0.3.1 excused an inexact jump in a tensor's first edit if two more edits followed (`may_be_projection`). That missed a real checkpoint
among repeated edits, which undid other sites' training, and still raised for an orthogonalization in a round of one step.

| Option | Result |
|---|---|
| One by-value rule in place of the detector | Twelve variants, in the design's prototype, missed 4 to 9 of 99 stale cases, and raised in 46 to 53 of 93 valid ones. |
| Another exemption for each false error | Not tried: a checkpoint can have the values that an exemption describes. |
| **Delete the exemption; the program lists such tensors in `unchecked_tensors`** | Chosen. Two cases of `test_weight_copies.py` changed: the missed checkpoint raises, and so does an orthogonalization over five steps until it is listed. |

A listed tensor is not sampled, so its block's samples come from the other tensors, and a checkpoint of the whole block still raises.
A pattern that matches no parameter is an error, because a misspelling would otherwise show only rounds later.

## Example counts under Lightning

**Problem.** The callback guessed a batch's examples from its first dimension, or from `batch_size=1`. Tokens then reached the example
threshold early, and an item that was a whole batch reached it late.

The callback now raises before it trains on such a batch, and asks for `count_examples`:

| Loader | Condition |
|---|---|
| A batch sampler without `batch_size` | Its indexes are not observed: the loader has its own iterator, has `in_order=False`, or is one of several. |
| `batch_size=1` | The batch has several rows, and the items of all ranks are under half of the declared count, or of unknown number. |

Refusing every unwrapped item would stop programs that train on one slide's patches, whose count of 1 is right; their declared count is
near the item count. The first rule also refuses loaders whose first dimension did count examples, which no value distinguishes from tokens.
