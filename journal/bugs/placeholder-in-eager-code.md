# An encoder that read only blanks or zeros was committed in eager code

**Found by** an independent test of the connectors, by a model. Release 0.4.0 has the bug too.

**Symptom.** After one round with slides, a round with only placeholders committed the encoder at its full weight, without a warning, if a batch
had one row, if the encoder also got a number or the whole batch, if its input required a gradient, or if a layer outside the joined module ran last.

**Cause.** Whatever could not be classified counted as data: one row, a number, an argument that no layer read, and any tensor with a gradient.
The checks for ambiguity, which caught some of those, end once a block has trained on data. A call of a foreign layer made the record incomplete.

**Fix.** `declarations/layer_inputs.py` accepts only an observed difference as evidence of data. It compares what each layer reads, between
rows, calls and ranks, apart from the axes along which it is constant. A tensor is an activation only if its autograd graph has a parameter.
A modality whose layers read a constant and nothing that varied is left out with a warning, or raises until it has trained on data.
A foreign call now matters only if the round's single step had no parameter of the model.

| Variation that is no evidence | Why |
|---|---|
| Inside a call whose arguments were all constant, or in that call's recomputation by a checkpoint | It is dropout, or a position |
| Of an activation after dropout, unless its graph has a parameter outside the modality | A shared stem still counts as data |
| Of an output beside a layer that read zeros | It may be a length |

**What failed or was rejected.**

| Option | Result |
|---|---|
| Compare a single row in the record of the blocks' calls | A projection in its own block gets one row of activations, which differs in each step. Not built. |
| Leave out a block whose first layer had no gradient | Misses blanks and frozen first layers, and takes a zero side input for the first layer. Not built. |
| Ignore all variation of activations | A graph without node features reads its data through no layer. Not built. |
| The integer sum of a row as its digest | It is equal for all one-hot rows, so the row is also hashed. |
| The first version | Under Transformers' gradient checkpointing, it declared 32 rounds of placeholders. A recomputed layer looked like an outermost call, and a non-reentrant one never finished its call. |

**Regression.** An independent test of this fix, by a model, found that it raised for real data that meets a layer's output before any layer reads it: a position MLP,
a DETR decoder, a GCN without features, a handwritten RNN. With dropout or one row, an activation's variation proved nothing, and the lack of proof counted as a constant.
Now an activation is constant only if its autograd graph leads to recorded calls alone (`observed_graph.py`). An operand without an edge, an index or a mask is unknown, and counts as data.
Taking every varied argument for data was simpler, but would commit zeros that an encoder with dropout selects from a whole batch.
The graph does not tell a scalar or a padding mask from data, so a placeholder beside one is declared, as in 0.4.0. A single float8 row also raised `NotImplementedError`.

A further independent test, by a model, raised for such data in a reentrant checkpoint inside a non-reentrant one. The outer recomputation ends with an exception, so its call stayed open and hid
the layers of the inner one. The hook now also runs after an exception, which replaces the comparison of backward passes. Following the reentrant node's arguments fixed only half of the cases, and was removed.

**What remains.** One row that is not blank may be a real example, so it is declared if one step read it or the count is 1. An input that varies
beside the placeholder is data if a layer reads it. So is the noise of functional or frozen dropout; [a trace](placeholder-through-operations.md) that closed those cases was removed.

**Cost.** Only the first step of a round, or two with batches of one row; no difference showed in later ones. For a tiny ViT on one thread of a busy CPU, three
alternating runs gave 16-23 ms before and 16-21 ms after for that step with 8 rows, and 14-21 ms and 18-27 ms with one row. A round of placeholders reads each
layer's input in every step. On an accelerator each read synchronizes; that was not measured.

**Tests.** `tests/torch_adapter/test_layer_inputs.py`: 11 styles with three placeholders, three sequences of batch sizes and dropout, and the right programs
that the rule could break. Nine small architectures of Transformers, with LoRA and checkpointing, were also run with batches of 4 and 1.
