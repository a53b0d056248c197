# An operation between two layers made a placeholder look like data

**Found by** a model, which ran nine models of timm and Transformers against the README's open cases. An independent test, by a model, found the last three rows too.

**Symptom.** After a round of blank images or empty reports, in eager code, the encoder was committed in far more programs than the README named:

| Program | Models with a wrong declaration, before and after |
|---|---|
| Functional dropout or a constant scale between the encoder and its projection | 9, 0 |
| The encoder gets the whole batch as a dictionary | 9, 1 |
| A frozen encoder with dropout, before a trained projection (batches of 4) | 5, 0 |
| `forward_features` of a transformer with a class token; private norms between shared layers; a decoder's cache as an argument | Each, none |

**Cause.** An activation was constant only if its autograd graph led to recorded calls alone. The graph does not tell a random mask or a scalar from data, and a frozen layer has none.

**Fix.** One rule: a tensor that was computed only from constants, the model's tensors and random numbers is a constant. `constant_flow.py` follows it in a `TorchFunctionMode`, from a layer that reads
a constant to the next optimizer step. Any other tensor or float operand is compared by value between rows and calls, as a layer's input is. What the trace does not see has no mark, so the earlier rules decide.
A replay of a compiled module uses the same record; it had shown the placeholder of a BERT with dropout, but nothing read that. Hooks now read tensor subclasses as plain tensors: a slice of one row of MONAI's raised.

| What failed | Why |
|---|---|
| Starting the trace inside `with torch.device(...)` | That block's exit pops the top mode, which was the trace. It now starts only on an empty stack, or above the default device. |
| Comparing operands between ranks | LayerDrop shifts their order. Only the calls' arguments are compared. |
| Tracing beside compiled submodules | Each compiled twice. Such a model is not traced. A compiled function in it can still compile twice. |
| No trace from a first row | An empty report in batches of one row was declared. |
| Replaying the call with other rows (by reasoning) | A replay on one rank hangs under FSDP2, and repeats the module's side effects in right programs. |

**No rule exists** for the remaining cases, because each has a right program with the same operations and values:

| Placeholder | The right program |
|---|---|
| Beside varying positions | An encoder of diagnosis codes, whose optional side input is absent |
| Beside a varying mask, also one that NumPy or a loader draws, as in wav2vec 2.0 | A graph without node features, whose edges are that mask |
| One patterned row that one step reads | A round with one real example |

Remembering that a layer read data in an earlier round would refuse the first of those programs, and misses a job's first round. It was not built.
Stochastic depth outside any module's call is such a mask too: there, random numbers may be a program's synthetic data.

**Right programs.** 50 encoders of the earlier tests, and 37 in six modes, gave no new error or omission. Of 25 further architectures (Transformers, timm, torchvision, MONAI) that got the whole batch, all were declared
with data, and had bitwise equal losses under the trace. All were left out with placeholders, except for Mixtral with empty reports.

**Cost.** None for a step whose layers read varying rows. For a tiny ViT on one thread of a loaded CPU, the medians of 7 rounds in one run each: a round's first step with one row took 16 ms before and 25 ms after,
and each step of a round of placeholders 15 and 22 ms. During a trace, PyTorch's fused attention for inference is off. It has not run on a GPU.

**Tests.** `tests/torch_adapter/test_constant_flow.py`, and the program with dropout in `test_rank_equivalence.py`.
