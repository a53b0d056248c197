# Overtraining at small sites

## The problem

With pretrained ResNet-18 encoders, label noise and the continuous loop, a trial's rare task reached 0.30 at a site
alone, 0.53 federated and 0.69 pooled. A site with 200 examples passed over them 15 times in a round, and
`steps_per_round=20` gave updates of 106 steps, because half of all steps after a snapshot were carried.

A simulation of 390 runs preceded this work. On Fashion-MNIST, these shares of the distance from a site alone to
pooled training were closed at 2, 15 and 100 epochs per round:

| Option | Shares |
|---|---|
| No change | 94, 71, 85% |
| Count at most 1 epoch | 95, 98, 103% |
| Count at most 2 epochs | 100, 101, 101% |
| Count at most 4 epochs | 97, 85, 86% |
| Scale the delta to 2 epochs | 99, 84, 59% |
| Restore the block after each step beyond 2 epochs | 99, 97, 91% |
| FedNova | 101, 56, 73% |
| SCAFFOLD style | 97, 59, 79% |
| Server Adam | 78, 60, 76% |
| Export the mean of 10 versions | 95, 72, 85% |

## Why batch norm costs so much

`benchmarks.learning.rare_encoder.in_memory`, seed 10, 20 rounds of 2 epochs. It has no merge and no carried steps.

| Statistics | Sites differ in | Accuracy | With statistics measured again on the pooled data |
|---|---|---|---|
| Batch | Stain and class mix | 0.737 | 0.770 |
| Batch | Stain | 0.682 | 0.715 |
| Batch | Class mix | 0.779 | 0.777 |
| Batch | Nothing | 0.775 | 0.775 |
| Frozen | Stain and class mix | 0.875 | |

Pooled training reached 0.867 with batch statistics and 0.894 with frozen ones. These runs built the encoder with other
code than today's, so a rerun has other initial heads.

- **Wrong guess: the merge's treatment of buffers.** The loss of 0.14 appears without any merge, and training mode never
  reads the running statistics.
- **Wrong guess: label skew.** It cost nothing.
- Stains cost 0.04 to 0.09, and exact pooled statistics recovered 0.03. So a better average on the servers, such as one
  with the variance between sites, would gain about a quarter of what freezing does.
- About 0.10 remains with identical sites, against 0.03 in pooled training. Its cause was not isolated. The accuracy stops
  rising near round 14, which suggests that the model fits the noisy labels sooner.

Freezing is wrong for a layer without pretrained statistics, and changes the stable learning rates, so it is a setting.
The draft proposes it by value, for layers whose variance is not 1. The statistics become constants of the schema, which
needs no protocol change.

| Keeping a layer in evaluation mode | Result |
|---|---|
| Set `training` after each load and step | Hugging Face's `Trainer` calls `train()` before every step. Not built. |
| A forward hook | Changes what `torch.compile` compiles. Not built. |
| **Replace `train` on the instance** | Survives `deepcopy`, `torch.save`, TorchScript and compilation. |

## The limit

At the limit, a block's values are copied. They return to the module before a snapshot, a merge or an exit, so
declaration, held blocks, saved progress and the trainers' weight copies need no second path.

| Decision | Alternative, not built | Reason |
|---|---|---|
| The copy is in an unnamed file | The snapshot's buffer | That buffer holds the pending update, so steps between the snapshot and the limit would be lost. A third host copy breaks the memory bound. The write's pause was not measured on a large model. |
| The check for stale weights remembers the discarded values | Record the restore as a step | Its large norm would hide a stale copy's jump after the merge. |
| Kept and carried examples count toward the limit | A new limit in each round | A block held for 12 rounds would offer 12 times the limit. |
| The key is in a new `[training]` table | `[rounds]` | Scripts append `[rounds]` to the draft, and TOML forbids a table twice. |
| Only the draft sets a limit | A built-in default | It would discard training in running federations after an upgrade. |
| The draft has 1 epoch | 2 | In memory, 1, 2 and 4 epochs peaked at 0.892, 0.886 and 0.868, in 60, 35 and 18 rounds. The earlier simulation's ResNet had 0.782 with 1 and 0.722 with 2 after 40 rounds, but its perceptron favored 2. The evidence is weak, and 2 was not completed on a cluster. |

## The cluster benchmark

Test accuracies for seeds 0 / 1 / 2, with `--max-seconds 1440` (1400 in the last row) on an overloaded 32-core machine:

| Task and method | Rare modality, best version | Common modality, last version | Rounds |
|---|---|---|---|
| MNIST, alone | 0.398 / 0.450 / 0.442 | | |
| MNIST, pooled | 0.888 / 0.902 / 0.887 | | |
| MNIST, 2 epochs | 0.871 / 0.888 / 0.870 | 0.892 / 0.910 / 0.913 | 50-51 |
| MNIST, 15 epochs | 0.888 / 0.892 / 0.872 | 0.893 / 0.920 / 0.908 | 46-47 |
| MNIST, 100 epochs, seed 0 | 0.888 | 0.897 | 47 |
| Textures, alone | 0.428 / 0.426 / 0.438 | | |
| Textures, pooled | 0.767 / 0.740 / 0.768 | | |
| Textures, 2 epochs | 0.735 / 0.718 / 0.758 | 0.889 / 0.925 / 0.916 | 52-54 |
| Textures, 15 epochs | 0.715 / 0.732 / 0.764 | 0.899 / 0.926 / 0.915 | 48-49 |
| MNIST, 2 epochs, neither setting | 0.699 / 0.760 / 0.710 | 0.852 / 0.887 / 0.895 | 23-24 |

The last row's common modality was still improving, so it does not show what the limit costs after equally many rounds.
A loop that ignores `limited_blocks` (`--no-skipping`) was not run; its optimizer state would differ.

A first attempt ran 15 federations of 60 rounds on 32 cores, and none finished in 700 s. A round took about 20 CPU
seconds, several times the estimate from the in-memory runs. The 18 sites of a federation are threads of one process, so
they competed for the GIL, and each one's global hooks saw every other's calls. A lock around training, and larger
batches at the four sites without the rare modality, brought it to about 13 s.
