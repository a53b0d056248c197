# The adapter's work in each step

The last section has the current design. The ones before it are the earlier attempts, which did not reach their target.

With [boundary checksums](boundary-checksums.md), `benchmarks.step_overhead` kept 89.5% of the bare step rate, against a target of 95%.
**The target is still missed.** The one adopted change saves 0.14 of about 5 ms.

`alternatives/step_overhead_parts.py` runs that workload for several source trees, alternating single steps on one core of an AMD EPYC
at load averages of 100 to 160. Times are CPU milliseconds for each step, means of 150. Two processes with the same code
differed by up to 1.1 ms in the whole step, so only the parts can be compared. For the same reason, the 91.0, 91.8 and 92.5% that the benchmark
gave with the first and third changes below show no gain over 89.5%.

## Profile and floor

Seven processes at 4c374e8 in four runs, with a bare step of 49 to 57 ms, which allows 2.6 to 3.0 ms:

| Part | Milliseconds |
|---|---|
| XXH3 of 14.3 MB | 1.14-1.64 |
| Listing 96 tensors in 97 modules | 0.42-0.46 |
| The rest of `finish_step`: counts, limits, signal handlers | 0.54-0.66 |
| Stale weights: 4,096 elements of 8 matrices, before and after the optimizer | 0.83-1.03 |
| Stale weights: 32 elements of every tensor, likewise | 0.79-0.95 |
| Stale weights: selecting the samplers | 0.20-0.29 |
| Other threads | 0.27-0.64 |
| Whole overhead, with the other hooks and evicted cache lines | 5.1-6.1 |

One core read 14.3 MB at 14.4 GB/s with NumPy's `max`, and at 12.0 GB/s with XXH3, which hashes 72 GB/s from its L2 cache. So a complete checksum
takes at least 1.0 ms, or 2% of the step, and a faster hash function gains nothing. That floor alone
does not exclude 95%. But all other parts would have to shrink from about 4 ms to 1.5 ms. They are many short Python calls on objects that
the step has probably evicted from the cache, and all the gains below add up to 0.9 ms.

## Options

| Change | Part | Before | After | Decision |
|---|---|---|---|---|
| **Skip the schedule-free checks without iterates** | `OptimizerModes.record_step_start` | 0.16-0.19 | 0.03 | Adopted |
| Sample all CPU tensors in one NumPy gather over raw addresses | `RevertCheck.record_step` | 2.02 | 1.61 | See below |
| Judge the runs in batches of 64, as on an accelerator | The same | 1.84-1.89 | 1.79-1.86 | No gain alone |
| The gather and the batches | The same | 2.02, 2.15 | 1.41, 1.48 | See below |
| With both, judge a block's sample at the next step's start | The same | 1.41 | 1.41 | No gain |
| Hash in reverse order, for the optimizer's last writes in the cache | `compute_checksums` | 1.42 | 1.45 | No gain |
| Cache the `ctypes` array types | The same | 1.50, 1.60 | 1.53, 1.55 | No gain |
| Compare samples as bytes, measured with the batches | `_BlockSampler._take_sample` | 1.02, 1.01 | 1.13, 1.19 | No gain |
| Skip `Tensor.to` on a single device | `_BlockSampler.read_sample` | 0.65, 0.65 | 0.65, 0.69 | No gain |
| Look up only buffers among the non-persistent names | `_list_records` | 0.46, 0.45 | 0.42, 0.46 | No gain |
| `_signal.getsignal`, without the conversion to an enum | `_wrap_handlers` | 0.12, 0.13 | 0.02 | A private module, for 0.2% |

The last five are in `alternatives/step_micro_optimizations.patch`. The batches first seemed to save 0.2 ms, but the block sampler, which runs next,
slowed by nearly as much, presumably because it then pays for the first use of the same PyTorch kernels.

The gather with the batches, `alternatives/host_reader.patch`, gains 1.1% of the step rate, and only on a CPU. It adds a second sampling path of 60 lines in which
a mistake is a segmentation fault, and still misses the target, so it was rejected. Sampling less often would weaken the check for stale weights.
Not built: one native call for each hook, which would list, sample and hash the tensors.

## A second attempt, and a bound

After the [round engine](round-engine.md), three more runs at load averages above 100 compared two ways to sample without PyTorch's dispatch, in `alternatives/byte_views.patch`,
with a tree that checks no stale weights at all. The bare step took 54.4, 59.9 and 57.2 ms.

| Tree | `RevertCheck.record_step` | `finish_step` | Share of the bare rate |
|---|---|---|---|
| Unchanged | 2.55, 2.70, 3.06 | 2.81, 3.19, 3.51 | 88.9, 92.7, 87.5% |
| The runs of all tensors joined from cached byte views | 2.39, 2.65, 2.69 | 2.77, 3.17, 3.41 | 89.5, 89.6, 86.2% |
| Also the blocks' samples through NumPy's `take` | 2.14, 2.46, 2.61 | 2.69, 3.43, 3.45 | 89.1, 88.6, 85.7% |
| No check for stale weights | 0.02, 0.01, 0.02 | 2.84, 3.98, 3.52 | 91.9, 93.6, 91.0% |

The guess that dispatch dominates the samples was wrong: both changes together save 0.2 to 0.5 ms in their part, and nothing that shows in the whole step. Neither was adopted.
Even a free check would miss 95% on this machine, so a native sampler alone cannot reach it. The checksum took 1.6 to 2.6 ms of the 2.9 to 3.2 ms that the target allows. It cannot be skipped, because an edit
through `.data` changes no version counter, and it cannot move to another thread, because the program may edit as soon as `finish_step` returns.

## The floor inside a step

At 1dc52d3, the benchmark gave 89.1, 89.3 and 89.4%, with 6.1 to 6.4 ms of overhead where the target allows 2.7. The load average was at most about 30.
The guess was that XXH3 uses one memory stream badly. So a C loop only summed the 14.3 MB, directly after a real optimizer step (medians of 15 wall times):

| Read | Milliseconds |
|---|---|
| `compute_checksums` | 1.80 |
| XXH3 of cached views, forward and in reverse | 1.58, 1.22 |
| The sum, with 1, 4 and 8 interleaved streams | 2.22, 1.56, 1.47 |
| The sum, with one stream and a prefetch 4 or 16 KiB ahead | 1.15, **1.01** |

Reverse order again gained nothing in the adapter: 1.76 to 1.85 ms against 1.78 to 1.81, in three alternating pairs. In that run, the checksum took 1.8 ms, the check for stale weights 2.0,
listing the tensors 0.4, the rest of `finish_step` 0.5 and other threads 0.6. A native hash at the floor would give about 91%, and a free check for stale weights as well just under 95%.
So the target needs native listing, sampling and hashing together, each with a Python fallback. That was not built.

## The broadcast in `RoundBoundary._exit_if_due`

It runs once in each step, and only on several ranks: in `finish_step`, or under FSDP2 after the optimizer step of a program without that call.
It sends one byte through Gloo. `alternatives/exit_broadcast.py` gave 0.21 to 0.31 CPU ms on the sender and 0.30 to 0.69 ms on the receiver,
over loopback. It stays: all shards must stop at one step, and an asynchronous broadcast would send as much and delay the exit by a step.

## Dead code

Vulture, a search for repeated lines, and a scan for unread attributes and for parameters that no call passes found one unused parameter in `torch/`.
`ShardedRound._model` looked unused too, but `use_training_mode` reads it, as two failed tests showed.

## Copies of the blocks

Each `finish_step` reads every parameter once: 0.14 s for 604M on one core of an AMD EPYC. On an accelerator, that takes a fixed number of
operations, no synchronization, and a temporary of a sixteenth of the parameters. `copy_progress` took 2.5 s for that model, and a limit's copy up to 1.4 s.
A snapshot moves one copy of the trained blocks from the device, and a merge moves three; `on_version` adds two.

## Native sampling, listing and hashing

The targets became 97% for a real model with steps of 50 ms or more, and 90% for the perceptron. The sections above had each tried one part, whose gain the noise hid.
This time all parts changed together, in one optional C file with PyTorch code as its fallback. The same elements are read at the same points.

Medians of one thread's CPU milliseconds, with a joined and a bare perceptron of width 256 in turn, on a Xeon at load averages of 50 to 65. The bare step took 14.9 ms before and 11.3 ms after, so about a quarter of each gain is the machine's.

| Part | Before | After | Change |
|---|---|---|---|
| Samples for stale weights | 1.62 | 0.32 | One native call gathers a sample, or reports that no bit has changed, which is the usual result before a step. Routine samples are judged in batches. |
| Other hooks and cache misses | 1.36 | 0.12 | `GradientLog` skips settled parameters at once, and the fewer PyTorch operations evict less. |
| Boundary checksums | 0.93 | 0.49 | One native call, which prefetches 8 KiB ahead of XXH3 |
| `record_batch` | 0.43 | 0.12 | A native fingerprint of float32 rows. For 32 images of 64 x 64 it takes 0.10 ms, not 1.86. |
| Listing the tensors | 0.36 | 0.08 | The list is kept while a native walk finds the same members. In Python, that walk left 0.18. |
| The rest of `finish_step` | 0.30 | 0.18 | Repeated counts are validated once, and the signal handlers are read without an enum. |

| `benchmarks.step_overhead` on that busy Xeon, three pairs each | Release 0.4.1 | Now |
|---|---|---|
| Without arguments | 83.9, 85.0, 85.3% | 91.7, 91.8, 91.9% |
| `256 60` | 75.9, 76.8, 77.2% | 88.6, 89.2, 89.8% |
| `--model bert` | 95.1, 95.3, 95.6% | 96.7, 96.9, 97.6% |
| `--model resnet` | 92.4, 92.9, 93.8% | 95.2, 96.2, 96.9% |

There, only the perceptron at its default width meets its target, and the others miss by up to a point. **On an idle AMD EPYC, all four meet theirs,** in three runs that alternated with 0.4.1. Nothing was measured on a GPU.

| Median of each run | Release 0.4.1 | Now |
|---|---|---|
| Without arguments | 89.5, 90.3, 89.4% | 93.6, 93.8, 93.7% |
| `256 60` | 81.5, 82.2, 80.4% | 91.8, 91.9, 92.2% |
| `--model bert` | Not run | 98.3, 97.6, 98.2% |
| `--model resnet` | Not run | 97.3, 97.8, 97.8% |

- The prefetch alone took the hash of 14.3 MB from 0.94-0.98 ms to 0.72-0.75. A bare sum with that prefetch takes 0.62-0.68, so little remains there. Blocks of 512 bytes took 0.82-0.91.
- A first test of the prefetch showed no gain. It had bound XXH3's baseline build, not the one that selects the instruction set.
- The first native fingerprint took 0.24 ms, because it mixed 16-bit and 32-bit lanes.
- Stopping the fingerprints once they reach the declared count would have helped only the benchmark, whose count is far below its rows.
- The rest is about a hundred short Python calls on a cold cache, and in a job's first 64 steps the search for orthogonalized matrices, at 0.25 ms for the ResNet.
