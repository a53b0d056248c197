# A class token hid a placeholder under FSDP2 and beside a frozen stem

**Found by** an independent test of [the rule for class tokens](placeholder-through-operations.md), by a model. Release 0.4.0 commits these placeholders too.

**Symptom.** After a round of blank images, a ViT that is entered by `forward_features` raises in one process. It was committed in these programs:

| Program | Cause | Fix |
|---|---|---|
| FSDP2. Also Transformers' ViT and DINOv2 with norms in another block, which one process omits. | The graph has the gathered token, which was no parameter of the model. Only those of layers had a block. | A gathered parameter stands for the one with its name in the observed model (`gathered_parameters.py`). |
| DDP, if only another rank than 0 calls the encoder | Only rank 0's operands counted. | The ranks' records list them by path. |
| A frozen stem, with dropout after the positions or any batch of one row | Its output has no graph, so it was an unknown operand. | A check by value (`frozen_stem.py`) |

Rank 0 observes a host copy, and a module that `register_fsdp_forward_method` enters reports no call. The live modules therefore come from FSDP2's private registry. Without it, only layers' parameters are matched, as before.

**The check by value.** A frozen call had only constant arguments. The next call's first argument, or the input of a dropout layer before it, has exactly one operand without a graph.
That operand is the frozen output if each row ends with that output's row, bit for bit, plus at most one position parameter, and the other parameters fill the rest. A checksum shows that the output was not overwritten.
Counting the operands alone was rejected by reasoning: real features that are added to the frozen output give the same graph.

**Results.** Small models with random weights ran rounds of data, zeros, blanks, and zeros with one real batch: in one process, under autocast, and under FSDP2 on one rank.
They were timm's ViT (plain, with registers, a first norm, attention pooling or dynamic sizes), DeiT, BEiT and EVA, and Transformers' ViT and DINOv2. None declared a placeholder, and each declared every round with data.
Seven encoders with learned tokens and real features beside a constant stem had the same result as before in each round with data. The features entered as an addend, in place, as a prefix, in the token, alone, by cross-attention, or after a layer.

**What remains.** A frozen output is not matched if it is scaled or transposed outside its module, as a bare `Conv2d`'s is, or if the stem runs under `no_grad`.
Nor is it with frozen, sliced or interpolated positions, a frozen token, prompts before the positions, or in-place dropout. A reentrant checkpoint's recomputation reads a detached input, which hides the token beside any stem.
Programs that meet their data [only after the last layer](data-outside-calls.md) read the same values as a placeholder. Under FSDP2 and beside a frozen stem they now raise or are omitted, as they already were in one process with a trained stem.

**Cost.** None once a block has read data. CPU time for a step of a tiny encoder with a frozen stem, in ms, in three alternating runs on a busy machine:

| Batches | Before | After |
|---|---|---|
| 4 real rows | 2.6, 2.3, 2.8 | 3.7, 2.4, 2.8 |
| 1 real row | 2.4, 2.3, 3.1 | 3.2, 2.0, 2.6 |
| 1 row of zeros | 2.5, 1.9, 3.6 | 4.9, 2.9, 4.8 |

Under FSDP2, each parameter that is not yet known costs one pass over the model's parameters in a round. That was not timed, and nothing ran on a GPU.

**Tests.** `tests/torch_adapter/test_class_tokens.py`, with two ranks for DDP and FSDP2.

## Attempts on the other layouts

Each rule closed its layout and broke a right program, so none was kept. The expected failures are in `tests/known_issues/test_placeholder_architectures.py` and `test_placeholder_operations.py`.

| Layout | Rule | Result |
|---|---|---|
| BERT with private norms, a decoder in two blocks | A table that reads one index at several positions has a constant input. | A type embedding that is added to real features raised in 4 of 4 programs. With a start token in the empty text, the decoder was still declared. |
| LoRA in a block beside its base's | A factor without dimensions is no data, and blocks of one modality may be each other's sources. The first half alone did not close it. | Data that enters as a number was not declared, in 2 of 2 tests. |
| wav2vec 2.0 in two blocks, with dropout after its feature projection | An index or a mask is no data. | 12 tests with data in an index or a mask failed. |
| A parameter that is used after the last layer | Any parameter outside the calls permits the error, like a class token. | A matrix that is applied to real features, beside a constant side input, raised. |
