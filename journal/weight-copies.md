# Copies of the weights

## Problem

A load writes the module in place. A trainer with its own copy then wrote the old values back, and the update
subtracted the other sites' training: under DeepSpeed ZeRO a committed 100 became 0. Lookahead, schedule-free
optimizers, weight averages and a checkpoint restored after joining did the same in part.

## Moving the copies

| Option | Result |
|---|---|
| Shift every copy by the load's change | Rejected for averages and slow weights. They lag the module, so a shifted one still undoes the site's own counted steps. |
| Set every copy to the loaded values | Rejected for schedule-free's `z`, which would lose its lead in every round, and for anchors such as MADGRAD's `x0`, from which the whole sum of gradients would be applied again. |
| Restart the copies that lag, and shift the others | Chosen |
| Restart at loads only | Wrong guess. `test_trainer_matrix.py` failed for Lookahead and EMA in jobs that ended with an update pending: the copy pulled the module behind the snapshot, and the carried difference lowered committed values. Snapshots now restart them too. |
| Search the heap for every tensor near the weights | Rejected. It would also move a teacher or a personalized model. Only optimizers' tensors are searched, and never another module's parameters. |

Master weights are matched by value, and equal tensors, such as fresh layer norms, by order. That can be wrong, so
each update verifies the match. At first this raised falsely for an earlier run's optimizer that was still in memory;
only optimizers that have stepped since the load are now verified.

## The check

| Option | Result |
|---|---|
| Project the whole update on the load's change | Rejected without a trial: a site that converges to its own optimum has the same update as a stale copy. |
| Add a random mark to the loaded values, and look for it | Rejected without a trial: it changes the version, and training erases it. |
| Sample at each step, and raise for a jump toward an earlier state that is over twice the adjacent changes | Passed on quadratic losses, but raised falsely on real data: "Jump alone" below |
| The same, unless the jump fits the gradient better than that state, has a cosine below 0.75 with the way there, or is inside an L-BFGS step | Chosen. The three conditions were measured only together. |

`python -m benchmarks.learning.stale_weights` trains three sites on digits split by label, for 12 rounds. These are the
errors in 36 updates, with 4 and 50 steps per round. In 33 updates a stale copy can have an effect.

| Optimizer | Should raise | Jump alone | Chosen |
|---|---|---|---|
| Adam; schedule-free; handwritten SGD at 0.1 | No | 0, 0 | 0, 0 |
| L-BFGS | No | 4, 0 | 0, 0 |
| Handwritten SGD at 1.0 | No | 2, 4 | 0, 0 |
| Master weights | No | 4, 5 | 0, 0 |
| Lookahead | No | 0, 3 | 0, 0 |
| Hidden master weights | Yes | 33, 33 | 33, 33 |
| Hidden Lookahead | Yes | 12, 32 | 12, 32 |

A jump is compared with two changes on each side. With one, a Lookahead step made the preceding ordinary step look
like a jump. A checkpoint of an earlier process is near no state that this process has seen, so a separate rule
raises if a block is overwritten before its first gradient.

`python -m benchmarks.revert_check`, with 1,536 tensors on one thread of an overloaded CPU, took 5.2-7.2 ms for each
step, 17-19 ms for each load, and 74-84 ms for joining. A step's cost does not depend on the tensors' sizes.

## Wrappers and a program's own average

Published optimizers and averages ran for three rounds of 14 steps, beside a site that alone moved some columns. The
error is that of those columns' committed values, over the norm of the other site's change.

| Set-up | At first | Cause | Now |
|---|---|---|---|
| TRAC; Mechanic | Errors of 128 and 12, without a message | They rescale the distance from a reference in `state[name][parameter]`, which amplifies a load. The check looks only for a return. | Nested dictionaries of `state` are searched: 0.00 |
| `pytorch_optimizer.Lookahead` | Raised | Its `param_groups` is a property, which the discovery ignored. | 0.00 |
| An EMA of 0.8 or 0.9, copied into the module | Errors of 0.01 and 0.06, without a message | The jump mostly retracts the site's own steps. | Raises, with shares of 4% and 23%, which equal `decay ** 14` |
| The mean of a round's own steps, with conflicting labels | Raised falsely | It can be nearer an earlier state than the last step is. | Passes for 30 rounds |

The last two use one fact: an average or a checkpoint of the steps since a load leaves each element within its range
since that load. A jump without an excess over that range passes, and an excess on the side of an earlier state raises.

Pruning, clipping or shrinking the weights at the end of each round raised falsely, because the site's earlier states
had the same edit. Requiring the jump to retract the site's own steps did not help: in a steady state these edits do.
A change that enlarges no element now passes, if a jump to the state would have enlarged some. That still raised
for a head of 132 elements that was scaled by 0.9, so a change also passes if it is far closer to a scaling than that jump.

## Old checkpoints, gradual pulls and limits

A second independent check ran further trainers beside a site that moved the model.

| Fault | Cause | Now |
|---|---|---|
| Early stopping restored a previous job's checkpoint, or one over 8 loads old, and undid the site's whole share | The samples covered 8 loads of one process. | They are saved, and thinned by age. Weights move like a random walk, so a state of similar age lies in a similar direction. |
| An EMA with a lag below two steps undid 0.4% | Copying it is no jump. | The excess after the last step is judged at any size, from a share of 0.1%. |
| A pull toward a stale average after each step | Likewise | The excess of changes between steps is summed. It must fit an earlier state better than the site's own steps, which handwritten momentum follows. |
| `max_local_epochs` discarded noise or a merged adapter that followed the last step | `submit` restored the values at the limit. | Only blocks with further steps are restored, unless checksums show an edit. |
| Steps beyond the limit returned at about half weight under a schedule-free optimizer | Shifting `z` preserves the lead that those steps gave it. | `z` is saved and restored with the weights. |

For an edit after excess steps, adding the edit to the limit's values would break a clipping bound, and an error would stop
the site in every round. The block therefore counts as it is, like one in a loop without `finish_step`.

A pull inside a custom step is still missed. Momentum from the previous round points toward the same state, and a proximal
term in the loss is a real gradient.

## Buffers

Spectral normalization's vectors cannot be constants, because the weights move, and normalizing their mean does not
make it a singular vector of the mean weight. Each load therefore runs 64 power iterations, unless the vectors already fit.

Files get the same iterations in NumPy. Metadata from `write_initial_model` would have missed existing federations and
published checkpoints, so PyTorch's stored names select the vectors, and the shapes must agree. No file records the output
axis. The mean vectors identify it, because `v` is linear in `u`. No tensor shows a quantizer's integer range, so that
does come from metadata.

## The replicas of DDP

Release 0.2.0 told users to run `join_federation` on rank 0 and broadcast. Without that, the replicas differed silently,
and even with it, a held block's progress returned to rank 0 only. The options were reasoned about, not measured:

| Option | Verdict |
|---|---|
| Require every rank, as FSDP2 does | A released program would pair blockfed's collectives with its own. |
| Compare the replicas by value | Impossible while the other ranks run no blockfed code. |
| **Meet in the process group's store; alone after 20 s, count the collectives before DDP's forward pass** | Chosen. As many unrelated collectives would also pass. |
