# Ties, ranks, statistics and dtypes in model files

Scenarios from other projects' bug reports gave three wrong models without an error at 0.3.1. nnU-Net's encoder, which its
state dict lists twice, became two tensors in two blocks. Keras's `moving_variance` was a parameter, so a stale update took it
from 1 to 0.1 to -0.8. One rank's safetensors file became a model with half of each tensor. Extra state and a float8 base
were refused without a usable remedy. Each kind now has one rule.

## Tensors that share an element are in one block

| Test for sharing | Result |
|---|---|
| Equal address and element count, as the loops had | Misses a slice of another tensor |
| One storage | Refuses flat buffers, and the three parts of a fused projection |
| Intersecting address ranges | Still refuses parts that were split by columns |
| `numpy.shares_memory` on those candidates (chosen) | Exact. It gets addresses and strides only, so it needs no copy from a device. |

`init` stores identical views once, with the alias metadata of safetensors. The reader must not drop the aliases itself: a schema
from 0.3.1 may store both names, and `submit` and `model extend` then need both. `submit` does not fill a missing tensor from
the aliases of the trained file, because `safetensors.torch.save_model` also lists a transposed view as an alias.

## A name like a statistic's needs a declared kind

A file does not say which tensors are buffers. More default patterns would guess, and `mean` and `var` are also names of
parameters. So `init` refuses, and `model.parameters` is the new answer for a false alarm. The main test is structural: a name with the word
`var` or `variance` whose counterpart with `mean` exists. It covers Keras and MindSpore (`moving_variance`), Flax (`var`), Haiku
(`var_ema/average`), Paddle (`_variance`) and MXNet (`bn0_moving_var`). The names come from public code that uses or implements those
libraries; none of them was run. Every `mean` or `std` would be too wide: fixed input normalizations have those names, and their deltas are zero.

`write_initial_model` knows the kinds, but used them only in a draft. With an existing configuration, an unlisted buffer became a
parameter. It now records them in the metadata, with one key for each tensor, so that extensions merge them without further code.
No name reveals a buffer such as `prototypes` in another file. The loops warn when one changes. They do not refuse,
because a running federation cannot change a kind.

## One rank's part is refused

Merging would need each library's partitioning rules, and Megatron's depend on the architecture. `DCP_SHARDING_INFO` has offsets but no
whole shape, so rank 0's file looks complete. Refusing every file with that key would be wrong too: a single process writes it as well.
Only that process writes an index, which is the test. A rank in a path counts only if ranks 0 and 1 both exist, because of names such as `lora_rank8.pt`.
The tests run PyTorch's three remedies on two real ranks. They check DeepSpeed's and Megatron's layouts by name only.
In one run of ZeRO stage 2 on two ranks, each of the three files was refused, and the output of `zero_to_fp32.py` was read exactly.

## Schemas gain no dtype

| Option for float8 and float4 | Cost |
|---|---|
| New dtypes in the schema | A 0.3.1 site has no entry for them, and packed float4 has another shape in PyTorch than in safetensors |
| Widen float8 to a bfloat16 constant | Exact, but twice the download, and no answer for float4 |
| Store the bytes as uint8 | `load_state_dict` would convert an export's bytes as numbers |
| Omit them, like other quantized bases (chosen) | Each site supplies the base. It is compared only if the federation has unquantized values. |

The two common float8 dtypes later entered the [frozen base](constants.md), which refuses 0.3.1 sites anyway.

complex128 is refused instead: it is no quantized base, and omitting it would let sites differ unnoticed.
These options were compared by reasoning; only the chosen ones were built.
