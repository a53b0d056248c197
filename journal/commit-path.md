# A commit in the time of its step

## Problem

In 0.4.1, each voter read the whole model from its disk, added the steps and hashed the result. For `tuvara` with int4 that was 3.4 GB read and 2.4 GB hashed, for 305 MB of
steps, on 2 cores, while 29 workers were 90% idle. Below, M is the model's float32 size.

That rebuild detected two faults, and both checks had to stay: a base that has decayed on the voter's disk, and a step that does not give the chunk's digest.
Merely deferring the rebuild until after the commit drops both, so it was not built.

**The limit** is the steps' bytes on one replica's link, because every voter stores all of them: 305 MB at 310 MB/s, or 1.0 s, on the first cluster below.

## The base: verified while the sites train

After a version's snapshots, each replica rebuilds its chunks from the disk on two threads, and remembers each chain with its files' change times.
The next vote stores a step over such a base unread. It rebuilds any other chunk as before, so a short round or a restart costs time and no safety.

[early-votes.md](early-votes.md#a-wrong-guess) had rejected an earlier read. The difference is now stated in P1: a sector that decays silently between a round's check and its
commit is found in the next round. A file that any process has changed or deleted is still noticed in the vote, and steps from an early vote are still read back.

## The step: who rebuilds the digest

| | A replica, from verified memory | **A second worker** |
|---|---|---|
| Time for 2.4 GB | At least 0.5 s on 2 idle cores, and 1.0 CPU s on each voter, which already needs 1.0 for the steps ([script](alternatives/rebuild_from_memory.py)) | 0.12 s in the median and 0.22 s at most, measured on 29 workers beside the vote |
| For 4B parameters | 6.4 CPU s on each voter | 0.2 CPU s on each of 32 workers, by the same rate |
| Memory | M on each replica, which has needed about 0.5 GB | M over all workers |
| Bytes | None | The steps once more, and M when the workers start |
| If it fails | The vote reads the disk | The voters rebuild that shard |

The second worker is the owner's backup. The replica's variant was only timed as a kernel, since that bound already loses.
It would win with one or two workers beside large replicas. With one worker, or with all of them on one machine and the replicas elsewhere, the voters still rebuild from disk.

The leader runs the verification and the vote at once, and commits only with both. If a verifier fails, it asks for new votes without that shard's exemption.
A verifier gives up on its owner after 2 s without progress, and the leader has that link probed. At first it waited 6 s and reported nothing, so a cut link delayed every commit; an independent test, by a model, found that.

0.4.1 did not stop for every wrong step: a voter that could not rebuild a chunk downloaded it whole, so a base that had changed in a worker's memory was committed.
Now a mismatch stops the commit, and the owner hashes its inputs and computes again. A second mismatch suspends one of the two workers.

## Streaming

The leader tells the replicas when a finalization starts, and they read each step as it is computed. The vote then only compares their packs with the manifest.
Across regions the replicas still wait for the vote, because they read from their own region's workers.

The finalization is one native pass. Seconds for each GB on one core, before and after, on a loaded machine:

| | int4 | Ternary | int4, Nesterov | Ternary, Nesterov |
|---|---|---|---|---|
| Separate passes | 0.45 | 0.96 | 1.00 | 1.51 |
| One pass | 0.28 | 0.35 | 0.34 | 0.42 |

Lossless steps keep their two passes (0.6), and the hashes stay separate (0.17 for each array).

## At full size

`tuvara`, 3 replicas and 29 workers of 2 cores, from the start of the finalization to the commit. One run for each row, not alternated; every version was verified.

| int4 | Cluster | Seconds | The followers have the steps | The leader sends the vote |
|---|---|---|---|---|
| 0.4.1 | 1 | 3.8, 3.6, 3.3 | 2.4-3.6 | 0.2-0.4 |
| Verified bases, a second worker, streaming, one pass | 1 | 1.9, 1.9, 1.8 | 1.2-1.4 | 1.5-1.6 |
| That, with the streams on threads | 1 | 2.3, 2.1, 2.4, 2.1, 2.1 | 1.7-2.1 | 0.6-1.3 |
| **Without threads, at a low priority on the leader** | 2, with faster links and CPUs | 2.0 (the first round), 1.3, 1.3, 1.2, 1.3 | 0.8-1.7 | 0.8-1.3 |

In two more rounds of the last row, only about half of the steps remained, and the commit took 0.9 and 1.2 s. 0.4.1 needed 2.8, 2.6 and 2.5 s on cluster 2.
So the commit takes **about half of its former time, which misses the target of a third.** On cluster 1, the limit itself is 0.28 of it.

Lossless took 3.45 s in one round, with the threads, against 5.5 s in an earlier run of 0.4.1. That also misses its target of half. Ternary [waits for its residual's second copy](late-residuals.md#the-residual), and Nesterov did not run at full size.

What remains:

- **The replica's link.** Only fewer bytes help: early votes on complete blocks, or a different majority for each chunk, which P1 does not allow.
- **The leader's own stream.** It still delays the vote by 0.6 s, although that is mostly hidden behind the followers' streams. Not tried: starting it only once a follower lags. That would gain about 0.2 s.
- **The barrier after the fold.** Each worker could finalize when its own fold ends, 0.35 s before the last one's in the median. Not tried.

## Each change by itself

`python -m benchmarks.commit_cost --parameters 100e6 --workers 3 --rounds 4`, with one replica. All processes shared 4 cores of a machine at a load of 50-100, so the sum of
the CPU times decides the wall time, and work that moves to the workers gains nothing here. Three alternating runs; the other columns are medians, during the commit.

| | Commit, s | Replica, CPU s | Workers, CPU s | Read, written, M | Workers' memory, M |
|---|---|---|---|---|---|
| int4: 0.4.1 | 0.46, 0.44, 0.47 | 0.38 | 0.47 | 1.23, 0.13 | 4.3 |
| + verified bases and the second worker | 0.45, 0.56, 0.36 | 0.15 | 0.76 | 0.01, 0.13 | 5.5 |
| + streaming | 0.39, 0.36, 0.45 | 0.15 | 0.82 | 0.01, 0.13 | 5.5 |
| + one pass | 0.48, 0.45, 0.36 | 0.17 | 0.78 | 0.01, 0.13 | 5.5 |
| All changes | 0.49, 0.39, 0.32 | 0.17 | 0.72 | 0.01, 0.13 | 5.5 |
| Ternary: 0.4.1 | 1.61, 1.23, 1.16 | 1.00 | 1.18 | 1.13, 1.07 | 6.2 |
| + bases, second worker and streaming | 1.08, 0.95, 1.34 | 0.77 | 1.53 | 0.02, 1.07 | 7.2 |
| + one pass | 0.86, 1.06, 1.14 | 0.70 | 1.19 | 0.02, 1.07 | 7.2 |
| + [late residuals](late-residuals.md) | 0.56, 0.62, 0.83 | 0.16 | 1.44 | 0.01, 0.07 | 8.3 |
| Lossless: 0.4.1 | 0.66, 0.60, 0.77 | 0.64 | 0.75 | 1.00, 0.72 | 7.4 |
| All changes | 0.60, 0.68, 0.74 | 0.43 | 1.49 | 0.00, 0.72 | 9.2 |
| int4 with Nesterov: 0.4.1 | 0.82, 0.99, 1.43 | 1.01 | 1.26 | 1.24, 1.13 | 6.3 |
| All changes | 0.79, 0.61, 0.88 | 0.78 | 1.18 | 0.01, 1.13 | 7.5 |

A replica's CPU time for a whole round is about the same as before: the read has moved, not gone.

**A model of 1B parameters or more was not timed,** because no idle machine was free. To find the costs that grow with the chunk count, 125M parameters were cut into 7,600 chunks, as many as 4B have.
The leader then needed 3.4-4.3 CPU s for a commit. It now needs 1.7-2.1, after three changes that were only measured together: it keeps the manifest that it has built, collects no
garbage between its vote and the commit, and its threads handed over steps in batches. That floor of 2 s, on a loaded machine, comes on top of the bytes.

## A replica's cores and disks

| Option | Verdict |
|---|---|
| Several storage processes for each replica | Not built. Packs are already written on 16 threads, and on the measured replicas the link is the limit. |
| **Threads that decrypt and hash the streams** | From 8 cores on. They take 1.3 times the CPU time, and on 2 cores they lost, as above. A replica stores about 0.7 GB for each CPU second here, so they can only help on links of several Gbit/s. Their gain is not measured. |
| **Further directories `chunks-*`, one for each disk** | Built and tested, but not timed: the test machines have one disk. |

## Wrong guesses

- **That streaming could only help.** The leader is a replica too. Each iteration of its event loop served 29 streams, and a commit takes dozens of iterations, so the vote left 0.85 s late.
- **That threads would cure that.** They did start the vote earlier, but the switches between them cost every replica a third of its rate. The transport's low-priority queue, which uploads already use, was the better tool.
- **That the benchmark had no early votes.** With one enrolled site, every block is complete at its acceptance. It now enrolls an idle second site.
- Applying the previous step to the verifier's copy right after the commit seemed worthwhile. It is 0.11 s for each GB, or 10 ms at full size, so it stays in the next verification.
