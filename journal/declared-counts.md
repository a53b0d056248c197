# Counts as a contract, and exclusion by evidence

Release 0.2.0 (commit 2a565c7) inferred two things, and both inferences harmed sites whose counts were right.
[pytorch-adapter.md](pytorch-adapter.md) has the earlier designs.

- `torch/zero_input.py` derived data flow from names, widths and registration order. It dropped a CT-only site's fusion
  block in every round, because the PET projection was registered first.
- A text block's weight was the number of rows that a hook saw. Compilation, several ranks and accumulation reduced it
  8 to 32 times.

## Weight and examples

The weight is now the declared count, and the examples of the steps travel as `trained_counts`. These options for a
step without `example_count` were reasoned about, not measured:

| Option | Verdict |
|---|---|
| Use the declared count | One step on 32 reports would pass a threshold that exists to prevent just that |
| Keep counting the table's rows | Overcounts the passages of one report, and depends on the execution mode |
| Raise | Stops a working site although the other sites meet the threshold, or the threshold is off |
| **Count 0, and warn once** | Chosen |

A trainer knows batch sizes, but not modalities. Giving each modality the whole batch would overcount 100 reports among
10,000 patients 100 times, so each gets its declared share of the data set.

## Exclusion

| Option | Result |
|---|---|
| Counts alone | A wrong count drags an encoder toward zero input |
| Exclude on recorded zeros; otherwise raise if the first registered weight did not train | Still depends on registration order, and misses penalties and nonzero placeholders |
| **Record each block's outermost inputs and its outputs' gradients; raise on indirect signs** | Chosen |
| **Run a compiled module's first batch again eagerly** | At first rejected, because it runs user code in `submit` and can hang on collectives. A compiled DETR-style encoder then raised with right counts. It now runs where `submit` would otherwise raise, and only without other ranks. |
| Declare if every input of the compiled module was data | Not built: a model may create the zeros for a missing modality itself. |

The gradient of a block's *output* separates a masked head under FedProx or L2 from a trained one. Its parameters'
gradients cannot, because they are real.

`python -m journal.alternatives.declaration_matrix` trains small ViT, CLIP, Swin, ConvNeXt, ResNet, BERT and Llama
encoders, with and without LoRA, before a pooled projection and beside a second modality. Each has a positive count.
Cells are declared / excluded / error, for one seed. The rules were corrected against this matrix, so it is no estimate
for other models.

| Mode | Input | 0.2.0 | Now |
|---|---|---|---|
| Eager | Data | 52 / 0 / 0 | 52 / 0 / 0 |
| Eager | Zeros | 0 / 52 / 0 | 0 / 32 / 20 |
| Eager | Nonzero placeholder | 52 / 0 / 0 | 0 / 28 / 24 |
| Compiled | Data | 13 / 0 / 0 | 13 / 0 / 0 |
| Compiled | Zeros | 6 / 7 / 0 | 0 / 8 / 5 |
| Compiled | Nonzero placeholder | 13 / 0 / 0 | 0 / 7 / 6 |
| Values only | Data | 52 / 0 / 0 | 52 / 0 / 0 |
| Values only | Zeros | 25 / 27 / 0 | 31 / 0 / 21 |
| Values only | Nonzero placeholder | 52 / 0 / 0 | 52 / 0 / 0 |

The eager errors are encoders with dropout: after pooling, the projection's input cannot be told from data.

Wrong guesses:

- **A trained bias beside an unchanged weight shows zero input.** By values alone, that raised for 6 of 28 runs on real
  data. It took three conditions to reach 0: the bias's step must dwarf the weight's unexplained step and its
  resolution, and a norm scale that moved as far as its shift shows nothing. They cost the six further declared runs
  on zeros above.
- **A block that received data has read it.** An encoder may receive the whole batch and select its own zeros, so one
  of its layers must have read data too.
- **A fixed input is a placeholder.** Position and view tables have one on real data. A fixed input other than
  floating-point zeros therefore counts only if no block of the modality had anything else.

## Evidence in compiled code

With gradients and one repeated call, the two compiled rows were 6 / 0 / 7 and 13 / 0 / 0, and a compiled function with a
zero side input raised with right counts. Only the chosen options were built.

| Option | Verdict |
|---|---|
| The rank of a weight's change, which is 1 if all examples are equal | Dropout and position embeddings raise it on zeros too. |
| Run one step eagerly | Changes what is compiled, and the memory that a step needs. |
| Evaluate the traced graph on its real inputs | Updates batch-norm statistics, and fails in a checkpointed subgraph. |
| **Read the traced graph's data flow** | Chosen. A weight whose input depends on no tensor of its own block trains only on a nonzero input. |
| **Classify the arguments of each call of a compiled module, and repeat one call of each kind** | Chosen; it gives the rows above. |

A repeated call stands for the round only if its fixed input is an argument, since one that the module slices or masks may
have had data in another batch. The first version trusted a kept batch, which a loader that reuses its buffer overwrites.
Each is now classified again.

## Hooks and compilation

An assignment in the forward hook was a side effect inside activation checkpointing, and Dynamo fell back to eager
execution. The hooks now do nothing in traced code, except to call a `comptime` function, which runs
once during tracing. Frame and operation counts were equal with and without such hooks in 20 combinations of graph
breaks, checkpointing and ways to compile, and an already compiled model did not recompile (PyTorch 2.13; measured
with `assume_constant_result`, which cannot read the graph).

## One classifier

`blockfed submit` cannot import PyTorch, so the classifier of values moved to NumPy. `benchmarks/declaration_cost.py cpu`,
604M float32 parameters, one thread of a busy AMD EPYC, two alternating runs of three repetitions, in seconds:

| Version | All trained | All frozen | All decayed |
|---|---|---|---|
| 0.2.0, PyTorch | 0.004-0.010 | 0.56-0.89 | 10.0-18.9 |
| NumPy | 0.000-0.009 | 0.42-0.68 | 4.5-5.8 |

On an accelerator each compared tensor is now copied to the host, instead of its reference to the device. That was not
measured.

## The demo

Pathology AUC on a cluster with 400 sites after 40 rounds, one run each for seeds 0, 1 and 2: release 0.2.0 reached
0.9103, 0.8981 and 0.9129, and commit 067406d reached 0.9103, 0.8981 and 0.9127.
