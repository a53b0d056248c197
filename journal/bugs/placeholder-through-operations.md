# An operation between two layers makes a placeholder look like data

**Found by** a model, which ran nine models of timm and Transformers against the README's open cases. An independent test, by a model, found the last three layouts too. All are in 0.4.0.

**Symptom.** After a round of blank images or empty reports, in eager code, the encoder is committed:

| Program | State |
|---|---|
| Functional dropout or a constant scale between two layers; the whole batch as the argument; a frozen encoder with dropout | Open |
| `forward_features` of a transformer with a class token, or its head or norms in another block | `AmbiguousTrainingError` |
| Transformers' `DynamicCache` as an argument | Fixed: the result is that of `use_cache=False` |
| Another cache object; LoRA in a block beside its base's, whose scale is an operand | Open |
| Private norms between shared layers | Fixed, unless the norms' block also reads data. BERT with private norms is still committed. |

**Cause.** An activation is constant only if its autograd graph leads to recorded calls alone. The graph does not distinguish a random mask or a scalar from data, and a frozen layer has none.
The parameters of any other block in that graph also counted as data.

**Fix of the private norms.** A block is no source of data if each of its calls was of a layer that read only observed activations. The graph then shows those activations' own sources.
Under FSDP2 with sharded layers, the graph has gathered parameters, which belonged to no block and so counted as data; each now has its layer's block.
Hooks also read tensor subclasses as plain tensors, because a slice of one row of MONAI's raised. A dtype whose values cannot be compared, such as `complex32`, counts as data instead of raising.

**Fix of the class token.** A trained parameter outside the recorded calls turned off every check of its block. The graph of each argument without data now shows which parameters were its operands.
If those are the only such parameters, and the modality's layers read only constants, `submit` raises. It cannot omit the block, because learned queries that pool data after the last layer look the same.
So a ViT in these layouts needs the count 0 in a round without its modality, also after rounds with data. The ViTs of timm and MONAI raised in each round of placeholders, and in none with data.
wav2vec 2.0 in two blocks is still committed. FSDP2 and frozen stems needed [a further fix](class-token-placeholder.md).

**Fix of the cache.** A `DynamicCache` whose length after a call equals the call's positions holds nothing that the other arguments lack, so it is not read. A longer one has a prefix, and stays data.
That closed Llama with frozen embeddings and a constant text. With trained embeddings in their own block and an attention mask, Llama, GPT-2 and Qwen2 are still committed after empty reports, with or without a cache. [Their table's fixed indexes](class-token-placeholder.md#attempts-on-the-other-layouts) are no sign of a placeholder.

## A trace was built and removed

`alternatives/constant_flow.patch` followed a constant in a `TorchFunctionMode`, from the layer that read it to the next optimizer step: a tensor that was computed only from constants, the model's tensors
and random numbers was a constant. It closed every row above, and 25 further architectures had bitwise equal losses. An independent test, by a model, then found these regressions in right programs:

| Program | Effect | Cause |
|---|---|---|
| A compiled Dice loss with a graph break in a loop | **Another loss:** 0.199 for 0.801 | PyTorch 2.13 compiles the mode's handler without a guard on the method, so one operation reuses another's graph |
| A frozen `nn.TransformerEncoder` with a padding mask | **Another loss:** 0.602 for 0.684 | Any mode disables the fast path, which returns zeros for padding |
| Data written into `torch.zeros` by integer indexes, NumPy or `.data`, or into a buffer | **The trained block was omitted** | The trace did not see the write as data |
| FSDP2 with sharded inner layers | `RuntimeError` | A NumPy view of an operand made its storage unresizable. The hooks now hash a copy. |
| Learned queries from a table | `AmbiguousTrainingError` | They looked like an empty text |
| `Tensor.unflatten` with `fullgraph=True` | `Unsupported` | The compiler cannot trace it under a mode |
| Zeros with the count 0 | A step took 66 ms for 26 ms | Every step was traced |

Narrower traces were rejected by reasoning, and not built:

| Restriction | Why it is insufficient |
|---|---|
| Only inside the call that read a constant | That call may contain the compiled function or the frozen transformer. Dropout between two calls would not be traced. |
| Not for a count of 0, nor after data | A round's first batch of one row is still traced, and so is a round without a rare modality. |
| Not in compiled or frozen code | A compiled function reports no call to the hooks. Any library may branch on `has_torch_function`. |
| Raise instead of omitting | An unseen write then fails a right program, and so does each round without a rare modality. |

Replaying the call with other rows would hang under FSDP2, and repeat the module's side effects. A `TorchDispatchMode` was not tried.

**No rule exists** for these cases, because each has a right program with the same calls and values:

| Placeholder | The right program |
|---|---|
| Beside varying positions | An encoder of diagnosis codes, whose optional side input is absent |
| Beside a varying mask, also one that NumPy or a loader draws, as in wav2vec 2.0 | A graph without node features, whose edges are that mask |
| One patterned row that one step reads | A round with one real example |
| Beside a class token that is used outside any call | Learned queries beside an absent side input, which pool real features after the last layer |

Remembering that a layer read data in an earlier round would refuse the first of those programs, and misses a job's first round. It was not built.

**Cost.** Until a block has read data, one walk of the graph for each of its layers' calls, as far as the previous recorded call. With private norms, a round of placeholders now keeps its hooks, like any other.

**Tests.** `tests/torch_adapter/test_placeholder_layouts.py`, and the program with dropout in `test_rank_equivalence.py`. The open cases are in `tests/known_issues/test_placeholder_operations.py`.

## A test of the rules for class tokens and caches

Another model's test found five cases.

- **Fixed.** With `attention_mask=` first, the mask's length was taken for the call's, so a prefix of real data looked like the call's own cache, and its block was omitted. The shortest argument now gives that length. That first counted a layer's mask of shape (B, 1, T, T) as one position, and so declared a placeholder; such masks are now ignored.
- **Fixed later.** A class token's placeholder under FSDP2, whose gathered parameters are not matched, and beside a frozen stem, whose output has no graph. See [that fix](class-token-placeholder.md).
- **New errors, kept.** A continuous loop raises in a ViT's round without images, and so do learned queries that pool data after their last layer. Before, the first committed the placeholder, which is worse.
