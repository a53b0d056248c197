# The PyTorch adapter

## Which blocks does a site declare?

A block that a site declares without having trained it pulls the average toward a zero delta, or
toward weight decay. That is the failure that block-wise aggregation exists to prevent. The example
counts are the first guard, but a site can state them wrongly, so the adapter also looks at what
training did. The third and current design is in [declared-counts.md](declared-counts.md).

### First design: hooks on the module

Release 0.1.0 used this design; its code is in `alternatives/hook_probes.py`. The first guess was "any nonzero gradient". It is wrong for the case that matters most. An encoder
that is fed zeros has a zero gradient only in its first weight matrix. The first bias, or the
batch-norm shift, gets a real gradient and outputs a nonzero constant, so every later layer gets a
real gradient too. `alternatives/declaration_rules.py` runs six rules on six small cases:

| Rule | Zeros, biases | Zeros, batch norm | First LoRA step | Data in one of two stems |
|---|---|---|---|---|
| Any nonzero gradient | wrong | wrong | | |
| Any weight matrix has one | wrong | wrong | | |
| Every weight matrix has one | | | wrong | wrong |
| The first weight matrix has one | | | wrong | wrong |
| No layer has a gradient in its bias only | | | | wrong |
| **Any gradient, and some nonzero input** | | | | |

All six are right on real data and on zeros without biases. The errors in the last two columns are
the worse kind: the block is never declared by anyone, so it never leaves its initial value. No rule
on gradients alone was right everywhere, so a forward hook checks the input of the smallest module
around the block. It vetoes only if every argument of every call was zero, which cannot happen to a
block that saw data. The veto extends to the other blocks of the modality when the zeros entered its
first block, because a projection after such an encoder reads a nonzero constant.

What it cannot see: zeros that were normalized to a nonzero constant before the call, zeros beside a
mask of ones, and calls inside a compiled graph. There the example counts are the only guard.

Three more conditions came from going through real training loops:

- **The parameters must have changed.** Leaving an encoder out of the optimizer is a common way to
  freeze it, and it still gets gradients. Changed batch-norm statistics do not count.
- **The gradient must be finite.** `GradScaler` overflows on purpose in its first steps, and
  `0 * inf` makes the gradient of a masked head NaN, which is "nonzero".
- **Gradients are read by tensor hooks**, not from `.grad` at submission, which `zero_grad` has
  cleared by then. Frozen parameters get hooks too, for gradual unfreezing.

The hooks remove themselves at the first evidence. On a 6-layer transformer (one thread of a shared
AMD EPYC, CPU time, 7 alternating runs of 10 steps) a step took a median 161.7 ms without probes
(141-213), 163.1 ms with them (145-216) and 156.5 ms when all gradients were zero and the hooks
stayed (148-217). The cost is below that noise. On an accelerator each read of a flag is a
synchronization, so flags are read at calls 1, 2, 4, 8 and so on; no accelerator was available to
measure that. Under `torch.compile` the forward hook is a no-op that stays registered; a test
checks that three rounds compile once with `fullgraph=True`.

### Second design: the values decide

The hooks discarded every change that they did not see: an EMA teacher, a merged LoRA adapter, a
replaced submodule, another DDP rank's modality and every replay of a CUDA graph. They also broke
`torch.save`, TorchScript and `vmap`. The burden of proof is now reversed: a change counts unless it
is shown to have another cause.

| Cause | Signature |
|---|---|
| Decoupled decay, L2 in SGD | Every element shrinks by one factor, within accumulated rounding |
| L2 in Adam or RMSprop | Elements further than one step from zero move toward it by similar, ordered amounts |
| Zero input | The first bias trains and its weight does not, or the first running variance shrinks by one factor |
| A second input in that block | A later trained layer outside one `nn.Sequential`, whose input width no earlier layer produces |

`python -m journal.alternatives.value_rule_errors 3` runs 10 encoders, 8 optimizers, 1, 4 and 30
steps and 3 seeds. Wrong decisions, and in brackets `AmbiguousTrainingError`, in 720 runs per cell:

| Evidence | Real data | Zero input | Zero loss |
|---|---|---|---|
| Values only, float32 | 0 | 0 | 0 |
| Values only, bfloat16 | 0 | 85 (2) | 0 |
| Values and the optimizer's gradients, float32 | 0 | 0 | 0 |
| Values and the optimizer's gradients, bfloat16 | 0 | 0 (6) | 0 |

The rule was tuned on these encoders, so the table is no estimate for others. Small, randomly
initialized ViT, Swin, ConvNeXt and ResNet models of transformers, MONAI's U-Net and DenseNet, and
a ViT with LoRA were not used for tuning. In 84 runs with 4 optimizers, no training was lost, and 5 runs
counted what they should not: the LoRA model on zeros (4), whose frozen first layer shows nothing, and
ConvNeXt under Adam with L2 (1), probably because its layer scales of 1e-6 overshoot zero.

Wrong guesses:

- **Values alone are enough.** They are from a few dozen elements on. But the first Adam step of a
  4 x 2 layer whose weights all happen to shrink is identical to a step of L2 alone. On layers of 5
  to 20 values, up to 10 of 96 real runs were taken for decay, and up to 54 of 96 runs without a
  gradient were counted or raised. Old momentum looks like training at any size. So a global
  optimizer hook records whether each parameter had a nonzero gradient, and those errors fell to 0.
  It can exclude a change that looks like training only if the same parameter was stepped in an
  earlier round, and never after a graph capture. For 400 parameters it costs 8 ms in a round's first
  step and 0.06 ms in later ones (CPU, one run).
- **Shrinking means decay.** Regression toward zero shrinks every weight too. In bfloat16 that
  dropped 5 of 240 real runs, until the test also required that the elements keep their order.
- **A proportional running variance means zero input.** After one bfloat16 step, real variances that
  are similar in all channels are proportional within rounding: 24 of 720 real runs were dropped.
  The factor must now also be a power of `1 - momentum`.
- **A rank-one weight change shows a constant input.** A scalar loss gives the same, so this only
  chooses between counting and raising for a possible second input. Zeros behind a frozen layer
  without batch norm therefore go unnoticed by the values; see the next section.

The comparison stops at the first trained window of 4,096 elements. `benchmarks/declaration_cost.py`,
604M float32 parameters in 4 blocks, three runs, in seconds:

| Device | All trained | All frozen | All decayed |
|---|---|---|---|
| One thread of a shared AMD EPYC | 0.005-0.007 | 0.65-0.70 | 7.3-7.6 |

With windows of 2^20 elements and masks over whole windows, the decayed case did not finish three runs in 50 s.

### Zeros behind a frozen layer

With LoRA or a constant lookup table, the first trained layer reads a nonzero constant, so the second
design counted an encoder that 0.1.0 had excluded. Square layers outside `nn.Sequential` raised.

| Option | Verdict |
|---|---|
| Test the rank of the first trained weight's change | Positions and dropout raise the rank, and a scalar loss lowers it. Reasoned about only. |
| Run the encoder on zeros at `submit` | Needs its input's shape, and runs the user's code. Reasoned about only. |
| Hooks on the module | They broke `torch.save`, TorchScript and `vmap` |
| **A global forward hook, as further evidence** | Chosen. A pre-hook would not receive keyword arguments, and this one does from PyTorch 2.6. |

The first design failed by trusting what its hooks saw. This hook's record is ignored after a graph
capture, with several ranks, or if a matrix that saw only zeros has a gradient. The guess that a
backward pass through the recorded calls is enough was wrong: a warm-up on zeros, followed by the
training of a copy, lost that training. Each optimizer step now needs a recorded call too. A warm-up
with a backward pass, followed by exactly one unrecorded step behind a frozen layer, still passed for
zero input, so a compiled call or a call of another module between the backward pass and the step also
voids the record. The rank test also missed a projection after dropout under Adam, so the hook records
whether a layer's input has a gradient function.

### A round without `submit`

There are no example counts, so nothing can be declared. Raising would break a documented use, such
as fine-tuning for a local evaluation or skipping a diverged round. The changed values are saved in the
format of `blockfed submit` instead, at the cost of one file of the shared blocks' size.

### A frozen encoder's statistics

Dropping them gave a committed model that scored 0.398 where the site's scored 0.684. Declaring the
block whole dilutes the sites that train it, puts a zero into the norm guard's median, and lets one
training site advance the parameters although K is 3. These options were reasoned about, not measured:

| Option | Verdict |
|---|---|
| The server ignores deltas of norm 0 | Uploads the frozen parameters, and changes the meaning of a `Client`'s honest zero |
| Declare buffers only; hold the whole block if 1 to K-1 sites trained it | One training site would discard everyone's statistics |
| **Declare buffers only; apply K to parameters and buffers separately** | Chosen. The training sites learn that the block was held. |

## Private blocks with two processes

A process used to save whatever differed from the file, so one that only evaluated wrote its old
head over the trained one. An exclusive lock would refuse a legitimate evaluation job. Each process
now compares with the values that it last loaded or saved, under a file lock. Nothing is written at
the start, since an evaluator's random head would become the trainer's initial one.

## Sharded modules

Every DTensor reports the address 0, so FSDP2's tensors of equal size were reported as tied.

| Option | Verdict |
|---|---|
| Refuse with a clear error | Leaves the gathering and the loop's control flow to each site |
| Compare and upload each rank's shards | Needs a collective in every step of the declaration rule, and a client on each rank |
| **Run the ordinary loop on an unsharded copy at rank 0** | Chosen. It costs one copy in host memory, and the copy has no gradients as evidence. |

These options were reasoned about, not measured. The other ranks wait in a Gloo group of their own,
since a round outlasts a process group's usual timeout. After `break` they meet in a second group with a
timeout of 30 s, because an exception on one rank looks the same and the others then never arrive.

## When does the next round start?

After a submission, the loop waits for the update's outcome and only then loads the latest version.
Starting on any version above the base would keep a site busy, but one late update would then make
all of its later ones stale: the second update waits for the first to commit, and by then its own
base is one round old. Waiting also means that a restart only has to wait for the outbox, since a
counted update is always in a version above its base.

Leaving the loop with `break` does not wait. Python cannot tell `break` from an exception or Ctrl-C
there, and the wait can be a whole round. But `accepted` is not final, so closing the client at once
would lose the update if the round were voided. A daemon thread keeps the client open until the
outcome is final, and if the process exits first, the outbox has the update for the next start.
`round_count` is the way to stop that does wait.

A second `submit` in one round first went through to the client, on the guess that it would be
refused as a duplicate. It blocked instead, until the round closed, because a site's second update
waits for its first. It now raises.

## Loading

An undo for an interrupted load would need a second copy of the model. Instead everything that can
fail is checked first, and an interrupt completes the load before it is raised.

A module in bfloat16 may join a float32 federation. Subtracting the float32 base from its trained
values would upload the rounding error of the load as if it were training (for 1.001, an error of
0.001 against a typical step of 0.0001), so the adapter subtracts the rounded value.

The published all-MiniLM-L6-v2 file has 104 tensors and its module saves 103: `position_ids` is no
longer persistent. The first version reported it as missing. Constants are never uploaded, so a
module may now lack them.

## Site memory

The limit is one copy of the site's blocks plus 256 MiB. Peak resident memory beyond the model and
its gradients, over three rounds through a real cluster, eight 4096 x 4096 layers, one run each:

| Blocks | Base mapped twice | Base read by chunk |
|---|---|---|
| float32, 512 MiB | 1,037 MiB | 589 MiB |
| bfloat16, 256 MiB | 781 MiB | 302 MiB |

The client first mapped a version's file once for the user's tensors and once, read-only, for the
deltas. Both mappings share the page cache, but each counts as resident. For bfloat16, rounding the
float32 masters through the mapping made twice the model's size resident as well. The delta encoder
and the rounding now read one chunk at a time with `pread`.

## The base of `blockfed submit`

A delta needs the base's values, hours later and perhaps after a newer fetch replaced the cache.

| Option | Verdict |
|---|---|
| Subtract the values in the `--base` file | Always needs the file, and a modified one gives a wrong delta without an error |
| Keep each fetched base in the site directory | Up to S+1 copies of the model, and a pruning rule, although a site does not know S |
| **Use the cache, or download the base again** | No extra disk; verified by digest; by default a base that is no longer retained is stale anyway |

So `--base` only supplies the version's identity. These options were reasoned about, not measured.

## Evaluation reports

A version's ledger is immutable, and its evaluations arrive later. Keeping them in etcd would grow
without bound, and scanning every later ledger on each query would be slow. A report is written to
etcd, filed in the next ledger like an audit entry, and added to running means that the ledgers carry
for 33 versions. One ledger then answers any query. A set of reporting sites per version would have
repeated every site's name up to 33 times in each ledger; requiring that a site's evaluated versions
increase needs one number per site, like the rule for counted bases.

## Checks against a real cluster

**all-MiniLM-L6-v2**, in four blocks, three sites with weights 1:2:3, embeddings frozen, one round.
Every site declared the two encoder blocks, and neither the frozen embeddings nor the unused pooler.

| Initial model | Tensors | Unchanged | Largest error against float64 | `load_state_dict(strict=True)` |
|---|---|---|---|---|
| From `write_initial_model` | 103 | 7 | 2.4e-7 | passes |
| The published file | 104 | 8 | 7.9e-8 | rejects `position_ids`, as it does for the published file itself |

Both exports load in `AutoModel.from_pretrained` with no missing, unexpected or mismatched key, and
encode text in `SentenceTransformer` (transformers 5.27.1, sentence-transformers 6.3.0).

**ResNet-18** (`benchmarks/finetune_resnet.py`; timm/resnet18.a1_in1k, digits at 64 x 64, six sites
with label skew and staleness 0, 0, 0, 1, 2 and 3; 17 stale updates per seed). Test accuracy:

| Seed | Version 0 | 2 | 4 | 8 | 12 | 16 |
|---|---|---|---|---|---|---|
| 0 | 0.147 | 0.149 | 0.253 | 0.758 | 0.942 | 0.978 |
| 1 | 0.111 | 0.133 | 0.338 | 0.736 | 0.969 | 0.980 |
| 2 | 0.104 | 0.158 | 0.153 | 0.762 | 0.856 | 0.909 |

Every version was finite and no running variance was negative (the smallest was 5.6e-45). The first
run had 8 rounds and was still climbing, so the default became 16; its values for versions 0-8
repeated exactly. The slow start may be the running statistics catching up with the new data at about
seven steps per round; that was not isolated.

**The examples**, one run each: plain PyTorch went from 0.64-0.69 to 0.91-0.93 at the sites with both
modalities, MONAI from a Dice score of 0.20-0.24 to 0.94-0.95, and Hugging Face from 0.44-0.52 to
1.00 on generated sentences. Two rounds each also ran with a traced TorchScript module, float64 and
float16 modules, `torch.compile` with Inductor, and two-rank `DistributedDataParallel` over Gloo.
Nothing ran on an accelerator. The CPU cases of `tests/torch_adapter/test_accelerator.py` pass with
PyTorch 2.11 and 2.13. Its case that records a graph during a round found that the forward hook read
a value under `make_fx`, which raises; a trace now counts as a capture.

**Outgoing bytes.** A test records everything that a site hands to TLS during a round. It finds the
shared head's delta and the metrics, and no pair of adjacent values of a private tensor, its delta or
the training inputs. The search for the shared delta has already mattered: when the transport
replaced aiohttp's client, the capture was empty, and only that assertion failed.
