# Suspicions about the trainers and differential privacy

Independent tests, by models, left these leads.

| Suspicion | Verdict |
|---|---|
| The accountant is too low at delta 1e-11 | Reproduced and [fixed](bugs/dp-small-delta.md) |
| DeepSpeed's expert parallelism is overwritten | Reproduced and [refused](bugs/deepspeed-experts.md) |
| A newer checkpoint is not recognized at another world size | Reproduced on `PrivateHistory` alone, and [fixed](bugs/displaced-private-blocks.md) |
| A trained constant output layer gets no warning | Reproduced and fixed. The site looked only at the tables that it detects itself, and now also at the schema's. |
| Tokens count as examples under Lightning | Reproduced, 400 for 8, and [fixed](bugs/packed-tokens.md) for a single `DataLoader` |
| A loop's Gloo groups are never destroyed | Reproduced and [fixed](bugs/gloo-group-leak.md) |
| SIGKILL before `record_update` drops a finished private update | True, as an existing test asserts. The update was not stored yet, so this is a crash before `submit` has returned. Its message named a wrong cause, and now names both. |
| A pickled module with frozen statistics needs blockfed | True by design, and now documented: a copy in another process must stay frozen. |
| `--adapter` exports invalid spectral-norm vectors | Ruled out: after two sites' random updates, the exported layer had the norm 1. Every fetch recomputes them. |
| Wrong per-patient rows with a `ParameterList`, `layer.forward`, a functional tie, a broadcast input, a gather or sequence-first input | Ruled out: each clipped sum equaled autograd's for one patient at a time. |
| A retry is persisted under its first mask's envelope | Already fixed: the envelopes are compared. |
| PEFT's merge and unmerge; a sampler of a subset; an extension's `lora_alpha`; steps of master weights; charges of private blocks | Already fixed, each with a test |
| DeepSpeed's layout in `optim_fragment`, snapshots and private loads; a process group that appears in the continuous loop | Ruled out by reading: every `TensorWriter` validates the layout, and every update checks the group. |
| A constraint that a peer ignores raises `StaleWeightsError` | Reproduced. [Fixed](bugs/partial-revert.md) for normalizing and centering, and open for symmetrizing, orthogonalizing, and rounding to a grid in the continuous loop. Each of those does return a peer's change to the site's earlier values. |
| A schedule-free optimizer's `eval` raises under differential privacy | Reproduced and [fixed](bugs/dp-schedule-free.md) |
| A `WeightedRandomSampler` gives a rare modality 0 examples | True by reading, if it draws fewer rows than the data set has. It is the documented lower bound, with a warning; a Hugging Face callback sees no batch to count. |
| `DataLoader(in_order=False)` miscounts a batch sampler's examples | Reproduced and [fixed](bugs/packed-tokens.md) |
| With `in_order=False`, a short last batch is undercounted | Reproduced, 2 examples for 5, and [fixed](bugs/packed-tokens.md) |
| Lightning's `ModelPruning` raises `ModelMismatchError` and drops the steps | Reproduced, and open. [A fix was undone](bugs/pruning-mask.md). |
| The accountant takes 11 s for 60 mechanisms | Not run. It costs time only. |

Nothing was run on a GPU, or on Python 3.12 or later.
