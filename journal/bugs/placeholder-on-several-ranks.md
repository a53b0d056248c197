# An encoder that read only zeros was committed under DDP and FSDP2

**Found by** an independent test of the PyTorch adapter, by a model.

**Symptom.** After one round with a slide, a round with only zeros on every rank committed the encoder at its full weight, without a warning.
Under FSDP2, so did a round whose gradients were all zero, through the optimizer's momentum. One process left the encoder out.

**Cause.** With other ranks, `find_exclusion` gave up: their logs covered the whole job instead of the round, and lacked the output gradients.
The only remaining check, for ambiguity, ends once a block has trained on data. `GradientLog` ignored `DTensor` gradients.

**Fix.** Every rank starts a numbered record when the owner's selector does. The owner merges the records into its own log, and the code for one
process decides. An exit can use no collective, so each rank also writes its record to the group's store whenever it gains evidence, which is
before the gradient's reduction and so before the owner's step. A record that is missing, or has another number, makes that rank unknown. Fixed inputs
are compared across ranks by digest: two ranks that each repeat their own image had data. Under FSDP2, each rank logs its shards' gradients.

The same mistake had two more triggers, both after a block's first round with data: compiled code, also in one process, and a loop that only rank 0 runs.
There the inputs are not visible, so the block is now left out, with a warning, if the layers that read its input had a zero gradient in every step.

**What failed.** `_has_remote_data` could not be deleted: a loop on rank 0 alone has no other rank's record. Taking a modality's first layer in
module order missed a model that registers its projection before its encoder, so any block of the modality now counts, unless the compiled
graph shows another first layer with a gradient.

A second independent test by a model found two ways in which that rule left out real training:

| Trigger | Cause | Fix |
|---|---|---|
| A zero side input, in TorchScript or beside a compiled layer with weight normalization | The first layer that read data was unknown, so the first registered one decided. | Both graphs name every parameter from which a first layer's matrix is computed. Declaring for any unknown matrix with a gradient was rejected: a position table has one. |
| A loop on rank 0 alone, which had a blank image while another rank had data | A nonzero placeholder trains its layer as data does. | The block is left out only if its first averaged gradient was a matrix of rank 1 in every step. The weight's change cannot show that, because it contains the momentum of earlier rounds. A placeholder that varies across positions may be declared. |

**Cost.** On several ranks, a block with only fixed inputs has one gradient read in each step. No work in a step once every block has read data. Before that, a rank writes about four records for each block and round. Each snapshot
and merge has one more broadcast. Without a compiled graph's data flow, as under FSDP2, a block whose first layer read zeros beside another input
with data is left out of that round; its name in `example_counts` declares it.

**Test.** `tests/torch_adapter/test_rank_equivalence.py`: seven kinds of rounds, two optimizers, both loops and compiled code, alone, under DDP and under FSDP2. The later triggers are in `test_evidence.py`.

The inference from averaged gradients failed in both directions, and [is deleted](loop-on-one-rank.md), with `_has_remote_data`.
