# Continuous training

A site did a fixed amount of work, and then waited for its upload, the deadline and the download. Its training on a
held block was discarded, so a rare block whose sites seldom arrive together barely learned.

## The merge rule

The rule comes from a discrete-event simulation that preceded this code and is not in this repository. It had 600 s
rounds, links of median 300 Mbit/s and 1.1 GB transfers; figures are means of three seeds. L is the live module, Z the
snapshot and G the next version. This comparison has not been repeated on a real cluster.

| Rule | Duty cycle | Reference task: minutes to AUC 0.88 | Text loss at a high site learning rate |
|---|---|---|---|
| Fixed work | 40% | 162 | 2.694 |
| Train until the last safe moment, then wait | 78% | 101 | 2.515 |
| `(L + G) / 2`, which resends counted progress | 99% | 113 | 2.524 |
| `G + (L - Z)` | 99% | 80 | 2.542 |
| **`G + (L - Z) / 2`** | 99% | 86 | 2.487 |

With pathology sites reachable in 20% of the rounds, keeping a held block's progress at the site raised the AUC from
0.61-0.84 to 0.88-0.89. Keeping it at the server would change a block with fewer than K contributors in that round.

## Decisions

These options were reasoned about, not measured.

**The deadline has its own long poll.** A field in the version offer arrives once a round, and misses an early close,
a rollback and a changed duration. A site also needs the last rollback's number, read after the version: a rollback can
restore the very revision that a held block had, and can lie between two fetched versions. The cost is a second idle
poll for each site. A paused round keeps its nominal deadline, so that the update is there when it resumes.

**The declaration rule runs twice a round.** At the snapshot it compares with the base, and at the merge with the
snapshot. Without the second, half of an untrained block's weight decay or zero-input training would be carried, and
would then have to be declared. A block with kept or carried progress is declared without checks, because the
gradient log of the new period knows nothing about it.

**The merge writes into the snapshot's buffer, and then loads that.** In place, a tensor with two names would merge
twice, and an interrupt would leave a mixture. It also lets `on_version` see the whole version without a third copy.
The price is one more transfer in each direction. The base's tensors are released at the snapshot, since the encoder
reads its file, so the next version takes their place. PyTorch's pinned allocator rounds each size up to a power of
two, so the buffer is registered with CUDA instead.

**`join_federation` restores kept progress late.** Its users evaluate the version at the start of a pass.

| When the progress returns | Verdict |
|---|---|
| At the start of the pass | An evaluation would be filed under a version that the module does not hold |
| In `submit` | Every round trains from the same point, so the sum of up to S + 1 deltas overshoots |
| **After the first optimizer step** | One gradient is computed at the version |

Where steps are invisible but reported, as under FSDP2 or a CUDA graph, the new training replaces the kept progress.

**A restart does not wait for the outbox.** That could idle the site for a round. The loaded version serves as the
snapshot of an exchange that sends nothing, so no update starts before the resumed one is final.

**A reader of a lookup table claims the examples of its steps.** The data set's size would pass the example threshold
after one step, and a required count would change every loop. The forward hook counts the table's rows instead, from
the largest call of a step: a sum would count a recomputation or a second view twice.

**Ranks share a decision on the host at every step.** A broadcast over NCCL would synchronize the GPU. Entry and exit
wait on a thread of the first rank, which broadcasts a heartbeat, so no timeout needs to be raised.

## Counting once

In the tests, step `i` adds 1 to element `i`, so a committed value is the number of times that the step counted. It must
be 0, 0.5 or 1, through a kill, SIGSTOP, a refusal and a rollback. The history checker cannot follow this yet: it
identifies an update by one pattern, and kept or carried progress mixes two.

## Measurements

[docs/continuous.md](../docs/continuous.md#cost) has the duty cycle. The slow-site benchmark ran on an overloaded machine,
where the pathology encoder advanced in only 34 to 39 of about 62 versions. The first run of seed 1
crashed as its sites exited: 16 share a process, and PyTorch calls a global forward hook without keyword arguments
if another thread removes it during the call. The hook now ignores such a call.

## Time to a given quality

`benchmarks/learning/time_to_auc.py` ran once for each loop and seed, at a load average of 70-220 on 32 cores.

| Rounds to a pathology AUC of 0.88 | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| Fixed work, rounds of 15 s | 15 | 22 | 17 |
| Continuous, rounds of 30 s | 8 | 11 | 10 |

The ratio is 0.54. Joining was slow: the first fixed-work round of seeds 1 and 2 had no update, and the first continuous
rounds had half their steps. Without the two empty rounds the ratio is 0.56, against a target of 0.55. A first continuous
run, with rounds of 15 s and 16 sites in a process, learned little faster than fixed work, and was stopped. Its processes
were short of CPU time; every site's global hooks run for every other site's calls. The benchmark now prints the step count.

It then ran on 8-core machines without other work, with rounds of 20 s and four sites in a process:

| Rounds to a pathology AUC of 0.88 | Seed 0 | Seed 1 | Seed 2 | Ratio |
|---|---|---|---|---|
| Fixed work | 15 | 21 | 17 | |
| Continuous, no limit on local epochs | 8 | 11 | 10 | 0.547 |
| With the draft's limit of 2 | 9 | 12 | 10 | 0.585 |
| **The same, with a scaled margin** | 8 | 11 | 10 | 0.547 |

The margin before the deadline had been 10% of these short rounds, whereas it is 1.7% of a round of 600 s. We scaled it
after seeing the third row. One more round in any seed would miss the target.

## The cost of a step

The check for stale weights at first read 4,096 elements of 24 tensors four times in a step. That was most of a step's overhead.

| One sample of 24 matrices | CPU time |
|---|---|
| `take` of independent elements | 3.1 ms |
| `index_select` of independent elements | 1.8 ms |
| `take` of runs of 16 | 2.0 ms |
| `index_select` of the runs' elements | 1.2 ms |
| **`index_select` of whole runs** | 0.9 ms |

Runs reach only 256 rows, so a tensor with over 4,096 rows keeps independent elements. `benchmarks.learning.stale_weights`
gave the same counts as before. Skipping a sample while `_version` is unchanged was rejected without a trial: a write
through `.data` does not change it.

With the old and the new code on one core at the same time, sampling took 17.3-20.0 and 6.8-8.3 ms a step, and the
step rates were 67, 79 and 78% against 75, 94 and 104%. Run one after the other, they did not differ: 79, 92 and 92% against
82, 92 and 90%. The machine's load changed between those two runs. No quiet machine or GPU has been measured.

A second pass changed these, measured only in groups, at a load average of 50-80 on 32 cores:

| Changes | Reference model, 12 blocks, steps of 2-4 ms | 97 modules, steps of 42-59 ms |
|---|---|---|
| Before | 4.2-6.3 ms more | About 6 ms more, by the earlier method |
| Forward hooks removed once all blocks have read data; two samples of 12 tensors; cached views | 1.9-4.3 ms | |
| No gradient sample in routine steps; cached block counts | 1.4-2.1 ms | 1.2-2.9 ms |
| 8 tensors, in runs of 32 | | 1.1-1.5 ms |

Two processes that merely shared a core gave 91-105% for the same code. They now alternate single steps, with equal
allocator settings. Merging 640 MiB on a CPU took 2.0-3.0 s with whole tensors and a restored limit, and 0.5-0.9 s in chunks
without one.

## The simulator and the demo

A simulated continuous site uses `UploadTimer` and the round poll. On `tuvara-day` with 40 sites, a scale of 0.001 and
rounds of 30 s, the median upload started 7.6 s before the deadline, and all 36 on-time sites counted in three rounds.

The demo applies the merge rule to its stacked sites. 64 real sites needed over 30 CPU seconds a round, so 400 would take
hours of CPU time. One site in each process therefore runs the real loop, and a test compares the two kinds. In memory, five carried steps changed the pathology AUC of three seeds from 0.910, 0.898 and 0.913 to
0.910, 0.907 and 0.917, and the rounds to 0.88 from 18, 28 and 18 to 15, 21 and 14. FedAvg went from 0.532 to 0.543 (seed 0).

With 100 sites and 25 rounds, two real sites left the pathology AUC at 0.892. The run took 136 s, against 131 s without
them, at the same time on the same four cores of a busy machine.

## Not solved

- A block whose buffers advance while its parameters are held has a new revision, so its progress is not kept.
- A block that has a threshold only through `min_examples.BLOCK` claims the whole data set, even after few steps.

## A regression that was the benchmark's

After the limit on local epochs, `benchmarks.learning.slow_sites` gave a pathology AUC of 0.82-0.84 instead of 0.88-0.91.
We suspected the limit, and then a commit: but a run without the limit was as low, and nine commits gave no clean boundary.
The ledgers showed the cause. Sixteen sites shared each interpreter, so most updates missed their round of 3 s.
Seeds 0 to 2, each run on its own machine of 8 cores:

| Code | Processes | `max_local_epochs` | Stale updates | Pathology AUC |
|---|---|---|---|---|
| 0.2.0 | 4 | None | 90-95% | 0.818, 0.866, 0.852; earlier 0.887, 0.850, 0.912 |
| 0.3.0 | 4 | None | 81-97% | 0.810, 0.743, 0.811; earlier 0.840, 0.836, 0.811 |
| 0.3.0 | 16 | None | Below 1% | 0.906, 0.893, 0.912 |
| 0.3.0 | 16 | **1** | | 0.906, 0.894, 0.914 |
| 0.3.0 | 16 | 2 | | 0.908, 0.898, 0.910 |
| 0.3.0 | 16 | 4 | | 0.908, 0.896, 0.914 |

The benchmark now uses 16 processes; 0.2.0 was not run with them. One difference is real: on a saturated interpreter, an
update had 3-4 steps against 6-7 in 0.2.0, so the adapter costs a tiny model more CPU time than it did.

## Results of release 0.3.1

These figures are from a 32-core AMD EPYC, without a GPU. Each command is `python -m benchmarks.NAME`.

| `NAME` | Result |
|---|---|
| `duty_cycle`, without boundary checksums | At 100 to 600 Mbit/s, a site trains 98.7% of the time, against 61 to 77% with `join_federation`. |
| `merge_pause cpu 10` | The version and the snapshot are two host copies: 640 MiB of blocks peaked at 1,394 MiB. |
| `learning.time_to_auc` | 64 continuous sites reach a [pathology AUC](../docs/learning.md#results) of 0.88 in 8 to 11 rounds. Sites that train for 40% of each round need 15 to 21. |
| `learning.slow_sites` | That AUC is 0.90 to 0.91 after 60 rounds, or 0.83 to 0.88 if its sites are reachable in 20% of them. `max_staleness = 36` recovers 0.01. |
