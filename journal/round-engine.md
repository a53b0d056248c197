# One round engine under both PyTorch loops

## Problem

The rules for keeping, carrying and dropping a block existed twice: in `Merger`, for a merge of `join_continuously`, and in `Resumption`, for a new round or job.
Their state had four forms: `KeptBlocks`, `_UnsentProgress`, loose attributes, and the stored `ProgressRecord`. `join_federation` also had a second class for several ranks,
`ShardedRound`, which repeated each method and replaced five attributes of the first rank's round. The copies had drifted apart:

| Subject | One copy | The other |
|---|---|---|
| Progress that a refused update had omitted | Kept | Dropped |
| Progress of a block that was frozen meanwhile | Dropped with a warning | Dropped silently |
| An interruption with a schedule-free optimizer | Read in the mode of the load | Under DDP, the modes were closed before the first rank saved. This was read in the code, not reproduced. |
| `finish_step` without a due limit, on several ranks | One collective for the decision | Three |

No test could reach the rules without PyTorch and a cluster.

## Design

| Module | Job | Runs on |
|---|---|---|
| `round_state.py` | `ProgressRecord` with its three transitions (unsent training, an offer, later training), and `plan_merge` | No tensors, no I/O |
| `site_progress.py` | Awaits outcomes, fetches, applies a plan to values, and saves at the exit | The rank with the client |
| `snapshot_progress.py` | The same with a snapshot buffer. A merge describes the live module as saved progress, and resumes that. | Likewise |
| `round_runner.py` | Connection, loads, boundaries, limits, and the gather at an exit | Every rank. One process is a group of one. |
| `federation.py`, `continuous.py`, `schedule.py` | The two interfaces, and the timing of the second | |

A plan keeps the surviving part of its input, with the old base. Saving the merged values instead would be simpler, but each round or job that only evaluates would halve them again.

`plan_merge` needs two more arguments than the record, outcome, version and status: the blocks that the site may send, and whether an earlier job's update is still pending.
The first is also the rule for [a new modality](bugs/steps-after-new-modality.md).

## Checks

| Check | Result |
|---|---|
| The adapter's 1,272 tests and the cluster tests of differential privacy, unchanged | The first run had two new failures, both because a kept block lacked its empty entry in `trained_examples`. The stored form was restored. |
| `test_round_state.py`: 100 seeded histories of 25 rounds, with holds, refusals, lost outcomes, rollbacks and resumed jobs | No step is repeated, undone or lost without a cause. Removing the rule for changed blocks, or that for rollbacks, fails it. |
| Stored progress of 0.3.0 and 0.3.1 | Counts once |
| `benchmarks.interrupted_jobs`, 48 jobs, seed 301 | No violation |
| `benchmarks.loop_faults`, 240 s, seed 5, without and with `max_local_epochs = 0.15` | No violation in 98 and 97 versions. The first run removed and returned a modality three times. |

## Ctrl-C in `submit` under FSDP2

A job of `benchmarks.interrupted_jobs` dropped a round's steps. Both ranks got SIGINT while the first selected its blocks. Sharing its error takes three collectives, and the
second rank raised its own `KeyboardInterrupt` after the first of them. The exit then found the ranks in different collectives, and could not gather the shards.

Every rank now defers signals throughout `submit` and each load, except for the first rank inside its own work, whose waits must stay interruptible. That rank also completes
the following broadcast after an interrupt, as it did after an `Exception`. `test_sigint_in_submit_keeps_the_steps_of_every_shard` ran into a timeout of 100 s with the old code.
A signal that reaches one rank before the call and another inside it still drops the steps, with a warning.

## Size: the target is missed

| State | Lines in `torch/` |
|---|---|
| 0.3.1, the target | 11,458 |
| Before | 12,211 |
| One engine | 11,848 |
| The rule for a new modality, and packages without import cycles | 11,872 |
| Fewer device transfers | 11,929 |

The estimate of 10,000 lines assumed that the boundary rules would leave 10,900. They left 12,211. It also took the five replaced files, of 1,196 lines, for mostly duplicates,
but timing, the snapshot buffer and the rounding of 16-bit progress existed only once. Further duplicates are small: two registries of open trainer runs,
two host hashes, and the registration of observers, an estimated 70 lines together. Moving the modules that use no tensors to `site/` would meet the number without removing anything,
so it was not done. A real reduction needs a feature to go, such as a part of the 1,100 lines that detect stale weights.

Later features brought the package to 12,648 lines at 1dc52d3, by `git log --numstat`:

| Addition | Net lines |
|---|---|
| The frozen base | 414 |
| Steering: hyperparameters and the study's end, then requested evaluations | 124 + 145 |
| Details that moved from the manual to docstrings | 36 |
| Ternary uploads | 0 |

Without them, it still exceeds the target by 471 lines. A search for repeated runs of four lines found 16 pairs, nearly all of them signatures, imports and `Mapping` methods.

## Device transfers

No GPU was available. `tests/torch_adapter/device_trace.py` marks a module's memory as a device's and counts the crossings, here for 576 tensors. Times are unmeasured.

| Phase | Before | After | Change |
|---|---|---|---|
| Entry | 1,738 | 588 | `RunSampler.read_values` concatenates on the device. |
| The first step after the entry or a snapshot | 586 | 11 | The gradient flags are stacked. |
| 64 further steps | 386 | 8 | So are the pending samples. |
| Snapshot | 597 | 583 | Likewise |
| Merge | 3,483, with 4.13 model copies | 1,751, with 3.13 | 1,150 by `read_values`, and 576 by `MergedTensors` |

A merge used to compute every tensor into the snapshot's buffer, and then load that buffer. A carried tensor on a device is now computed when the load reads it, and goes to the module directly.
That costs a temporary of one tensor. Tied tensors would merge twice, and `on_version` overwrites the module first, so both keep the old order, as do kept blocks.

Until the last tensor is computed, a part of the buffer still has the snapshot, whose training may have counted. A merge that fails then saves nothing.

The roofline is two copies: the version and the snapshot. The third returns the result to the host, where an exception's exit saves it, so it stays. Each copy still takes one transfer
per tensor, because the parameters are separate allocations.
