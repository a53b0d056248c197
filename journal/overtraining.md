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
| While an update is pending, the copy is in an unnamed file | The snapshot's buffer, as at other times | That buffer holds the pending update, so steps between the snapshot and the limit would be lost. A third host copy breaks the memory bound. |
| The check for stale weights remembers the discarded values | Record the restore as a step | Its large norm would hide a stale copy's jump after the merge. |
| The key is in a new `[training]` table | `[rounds]` | Scripts append `[rounds]` to the draft, and TOML forbids a table twice. |
| Only the draft sets a limit | A built-in default | It would discard training in running federations after an upgrade. |

At first, every copy went to the file. Seconds for 36 float32 tensors with 604M elements in all, in three alternating
runs on one core of an overloaded AMD EPYC virtual machine, without a GPU or a cluster:

| Copy | Write | Restore |
|---|---|---|
| A file, with a new buffer and one write or read for each tensor | 13.5, 7.9, 6.9 | 2.5, 2.6, 2.7 |
| **A file, with one buffer, writes of 256 KiB, and mapped reads** | 1.1, 1.4, 1.2 | 0.3, 0.6, 0.3 |
| **The snapshot's buffer**, in a separate series in which the first row wrote for 13.7, 5.6 and 6.0 s | 0.4, 0.5, 0.3 | 0.3, 0.5, 0.3 |

A background thread could write the file only from a third host copy, so none was built.

## The cluster benchmark

Test accuracies for seeds 0 / 1 / 2 after 60 rounds, on 8-core AMD EPYC machines. The baselines ran earlier, on another one.

| Task and method | Rare modality, best version | Common modality, last version |
|---|---|---|
| MNIST, alone | 0.398 / 0.450 / 0.442 | |
| MNIST, pooled | 0.888 / 0.902 / 0.887 | |
| MNIST, 2 epochs | 0.882 / 0.894 / 0.868 | 0.932 / 0.939 / 0.933 |
| MNIST, 15 epochs | 0.870 / 0.890 / 0.875 | 0.944 / 0.948 / 0.950 |
| MNIST, 100 epochs | 0.873 / 0.889 / 0.873 | 0.944 / 0.948 / 0.951 |
| MNIST, 100 epochs, a limit of 1 | 0.890 / 0.902 / 0.884 | 0.916 / 0.931 / 0.926 |
| The same after 100 rounds | 0.892 / 0.890 / 0.875 | 0.940 / 0.949 / 0.947 |
| MNIST, 2 epochs, fixed work | 0.871 / 0.882 / 0.871 | 0.886 / 0.910 / 0.898 |
| MNIST, 2 epochs, 0.2.0, last version | 0.670 / 0.727 / 0.694 | 0.914 / 0.939 / 0.931 |
| MNIST, 15 epochs, 0.2.0, version 10 | 0.668 / 0.730 / 0.694 | 0.890 / 0.931 / 0.912 |
| The same, version 20 | 0.675 / 0.725 / 0.702 | 0.844 / 0.902 / 0.881 |
| Textures, alone | 0.428 / 0.426 / 0.438 | |
| Textures, pooled | 0.767 / 0.740 / 0.768 | |
| Textures, 2 epochs | 0.752 / 0.736 / 0.783 | 0.927 / 0.944 / 0.931 |
| Textures, 15 epochs | 0.743 / 0.746 / 0.791 | 0.946 / 0.954 / 0.947 |
| Textures, 100 epochs | 0.749 / 0.744 / 0.786 | 0.947 / 0.951 / 0.947 |
| Textures, 100 epochs, a limit of 1 | 0.741 / 0.737 / 0.775 | 0.917 / 0.936 / 0.928 |
| The same after 100 rounds | 0.748 / 0.734 / 0.797 | 0.946 / 0.952 / 0.946 |
| Textures, 2 epochs, fixed work | 0.744 / 0.714 / 0.765 | 0.885 / 0.911 / 0.896 |
| Textures, 2 epochs, 0.2.0, last version | 0.608 / 0.622 / 0.683 | 0.941 / 0.936 / 0.933 |

**The draft has 2 epochs.** It first had 1, because 1, 2 and 4 epochs peaked at 0.892, 0.886 and 0.868 in memory, with one
seed. On the cluster, 1 ends up to 0.014 higher on MNIST and no higher on textures, but needs about twice the rounds.
After 30 rounds its common modality was 0.05 below that of 0.2.0 at 2 epochs. With 2, it is 0.12 below after 10 rounds of
2 epochs, 0.02 after 30, and equal after 60. The frozen statistics' share of that was not isolated. Both tasks' results were
known at this choice, and both limits close over 97% of the distance on textures. A limit of 4 was not completed on a cluster.

A first attempt ran 15 federations of 60 rounds on 32 cores, and none finished in 700 s. A round took about 20 CPU
seconds, several times the estimate from the in-memory runs. The 18 sites of a federation are threads of one process, so
they competed for the GIL, and each one's global hooks saw every other's calls. Each site now has a process.
Rounds also closed as soon as every site was at its limit, so no loop could have taken its excess steps. They now close
once every site has used its step budget.

## Excess steps in the optimizer's state

All first results came from a loop that skips its `limited_blocks`. We assumed that the README's loop, which does not,
learns the same, because the block's values are restored. That was wrong: AdamW's moments were not restored. MNIST, with a
limit of 1, after 10 rounds:

| Loop | Accuracy |
|---|---|
| Skips limited blocks | 0.558 / 0.610 / 0.540 |
| Takes every step of 15 epochs | 0.348 / 0.282 / 0.353 |
| **The same, and the optimizer skips limited blocks** (`torch/step_mask.py`) | 0.568 / 0.619 / 0.551 |

After 20 rounds, seed 0 had 0.798, 0.599 and 0.800. With every step of 100 epochs and the mask, it had 0.569 after 10 rounds,
which took 29 minutes. The optimizer skips a block because its gradients are removed during `step`.

| Alternative, not built | Reason |
|---|---|
| Save and restore the optimizer's state | It triples the file, and every rank would need one. |
| Remove the parameters from `param_groups` | `zero_grad` in a closure would miss them, and an exception would leave them out for good. |
| Clear `requires_grad` | DDP expects every gradient, and `backward` raises once all blocks are limited. |

Not solved: other packages' optimizers may read every gradient, so they get all of them. `join_federation` has no mask,
because it also runs on one rank of several, whose optimizers would then differ. Its caller chooses the step count.

## Sites that are seldom reachable

At first, kept and carried examples shared one limit, so that a block held for 12 rounds could not offer 12 times the limit.
That was the wrong concern. With K = 5 and 14 sites that are reachable in 20% of the rounds, the block advances about 7
times in 60 rounds, and so got about 7 epochs in all. The limit now applies once for each held or missed round. An
unreachable site counts missed rounds by its clock. The cost is that all sites carry more than the limit after an outage
of the cluster; that was not measured.

| `benchmarks.learning.slow_sites --reachable-share 0.2` | Pathology AUC after 60 rounds |
|---|---|
| 1 epoch in all | 0.644 / 0.768 / 0.824 |
| 1 epoch for each round | 0.851 / 0.789 / 0.854 |
| 2 epochs for each round | 0.858 / 0.823 / 0.880 |
| The same after 100 rounds | 0.878 / 0.882 / 0.897 |
| No limit | 0.862 / 0.856 / 0.876 |
| **2 epochs for each round, and every site gets the first version** | 0.861 / 0.829 / 0.879 |
| The same, seeds 3 to 6 | 0.874 / 0.879 / 0.899 / 0.868 |
| The same, seeds 0 to 2, with `max_staleness = 36` | 0.872 / 0.835 / 0.890 |

In the first five rows, a site started to train in its first reachable round. Up to three runs shared a machine.

The target of 0.87 is missed by three of seven seeds; their mean with the other four is 0.870. It came from the
[earlier simulation](continuous-training.md#the-merge-rule), which has 0.887 with the same seven schedules of reachable
rounds. It keeps a held block's progress however long the site was away, whereas a site drops it after `max_staleness`
rounds. That was a wrong guess, as the next section shows.

Two other merge rules gained nothing in that simulation, over eight seeds with a mean of 0.884, and were not built.
Also carrying half of a held update to a block that has changed since gave 0.885. Carrying all progress after a missed
round, that update included, gave 0.851.

## Why the cluster learns less

`journal/alternatives/intermittent_sites.py` runs that benchmark's data and reachable rounds in memory, without the loops' or the servers' code. Each row keeps the
changes of the one above, except where it says otherwise.

| Simulation | Seeds 0 / 1 / 2 | Mean of seeds 0 to 6 |
|---|---|---|
| The documented rules. A site merges, trains and submits when it is reachable. | 0.885 / 0.853 / 0.897 | 0.888 |
| No expiry, in this row only | 0.886 / 0.865 / 0.902 | 0.893 |
| 20 steps at the other sites instead of 8, and less time before a snapshot | 0.877 / 0.843 / 0.891 | 0.881 |
| A limit of 2 epochs; in this row only, the other sites also carry steps | 0.880 / 0.847 / 0.893 | 0.882 |
| **A site merges as its round closes, and then goes offline** | 0.837 / 0.826 / 0.875 | 0.865 |
| The cluster | 0.861 / 0.829 / 0.879 | 0.870 |

A trace of the real sites showed the last pattern: the benchmark cuts a site off only after its reader has fetched the new version, and the site has that version by then.
Its next snapshot has a few new steps, waits in the outbox for the whole absence, and counts with a stale weight. The steps of the absence arrive one visit later,
or with half their size. Replacing an unsent update with a newer snapshot might recover that, and was not tried.

A rerun of seed 0 on an overloaded machine, with rounds of 8 s, gave 0.845. Its 164 reachable rounds of a pathology site gave 163 updates, and the block advanced 7 times, as in memory.
The first four rows were run before the script let a site replace an update that is refused as stale.
