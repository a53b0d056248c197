# Packs of steps, and periodic snapshots

## Problem

A vote wrote and synced a file for each changed chunk, whatever the encoding. With int4, a replica received 0.13 M and
wrote 1.13 M, where M is the model's float32 size. With thousands of small blocks, the files themselves were the cost.

All figures are from `python -m benchmarks.commit_cost`: one real client that checks each version, one replica and four workers. The machine
had 32 cores at a load average of 45-200, so CPU seconds and bytes are more reliable than wall times. "Old" is release 0.3.1.

## The roofline

| For each GB, in files of 2 MiB, three runs | Seconds | CPU seconds |
|---|---|---|
| Direct write and sync, 16 threads | 1.47-1.99 | 0.74-0.80 |
| Direct read, 4 or 16 threads | 0.54-0.78 | 0.20-0.40 |
| BLAKE3 | | 0.22-0.28 |
| Adding four int4 steps in one pass | | 0.16-0.18 |

P1 requires that the vote reads from the disk whatever the version depends on. Reading earlier has already
[failed a seeded schedule](early-votes.md#a-wrong-guess). So at 0.55 s for a read and 1.5 s for a write, the disk needs for each GB:

| | Reads, writes, in M | Seconds |
|---|---|---|
| Old, int4 | 1, 1.13 | 2.25 |
| **A snapshot for every 7 steps** | 1.40, 0.13 | 0.97 |
| A snapshot after every commit, which writes 1.13 M in all | 1, 0.13 | 0.75 |
| Old, lossless | 1, 1 | 2.05 |
| **Lossless steps** | 1, 0.72 | 1.63 |

**The target of a commit 5 times as fast is therefore missed.** On this disk the limit is 2.3 within the budget for writes, and 3.0
without it. A prototype of the disk phase had gained a factor of 19, because it neither read a base nor checked a result.
Bases in the replica's memory would reach that, but then no vote proves anything about a disk.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Files for a vote | Packs of 16 MiB, each written once and renamed | One pack for the vote: a cancelled early vote would lose its work, and a compaction would copy gigabytes. |
| Large snapshots | A file each, as before | In packs, held blocks and daily versions would force compactions. |
| The index | In each pack, with the digests of base and result | From manifests: a restore and a collection would need the records of expired versions. |
| When a snapshot is due | When the block's revision plus the chunk's index is a multiple of the period | All at once: every seventh round would write M, and the vote before it would read 1.8 M. By chain length alone, replicas would disagree after a catch-up. |
| The period | As many steps as fit in the chunk's size, at most 8 | For int4, 6 writes 0.300 M before the records, and reads only 5% less. |
| Daily, named and best versions | Stored whole once they are not recent | As chains they take 1.4 M, and keep seven packs alive. |
| Verification | Only the result is hashed. After a mismatch, each part is. | Hashing the parts costs 1.4 M more. |
| Compatibility | Packs from feature level 4 | Format version 2: no stored file changes its meaning, so nothing needs a migration. |

These were decided by arithmetic, and the next one by measurement.

### Lossless: snapshot in the vote, or after it

100M parameters; medians of three rounds, in three alternating runs:

| | Commit, s | Replica's CPU s in the commit | In the whole round | Written, M |
|---|---|---|---|---|
| Old | 1.36, 1.80, 1.30 | 1.26, 1.34, 1.33 | 1.33, 1.43, 1.43 | 1.00 |
| [In the vote](alternatives/snapshots-in-the-vote.patch) | 1.22, 1.33, 1.20 | 1.23, 1.31, 1.42 | 1.34, 1.44, 1.54 | 1.00 |
| **After the commit** | 1.00, 1.23, 1.09 | 0.97, 0.99, 0.97 | 2.15, 2.08, 2.15 | 1.72 |

This is a real trade-off: a quarter less CPU time while every site waits, for half as much again while the replica is otherwise
idle. An early vote delays nobody, so it writes its snapshots at once, as does any vote for chunks below 64 KiB.

## Results

Medians of the last rounds of each run; old, then new.

| Model | Commit, s | Replica's CPU s in the commit | Written, M |
|---|---|---|---|
| 100M, int4, one run | 1.38; 0.79 | 1.93; 0.99 | 1.13; 0.28 |
| 400M, int4, one run, at loads of 65 and 112 | 4.70; 3.95 | 6.91; 4.75 | 1.13; 0.28 |
| 1B, int4, 8 workers, new only, the first two rounds at a load of 160 | 6.6, 8.3 | 7.9, 8.6 | 0.28 |
| 100M, int4 with Nesterov, one run at a load of 200 | 5.81; 3.79 | 3.21; 2.27 | 2.14; 1.28 |
| 3,000 blocks of 256 values, lossless | 4.40, 3.62, 3.82; 1.83, 1.78, 3.79 | 2.51, 2.80, 2.68; 1.08, 0.85, 1.37 | 5.0; 1.7 |
| The same with int4 | 8.74, 10.0, 13.7; 4.91, 5.93, 7.08 | 7.69, 6.44, 7.44; 3.39, 3.52, 3.28 | 13.0; 2.1 |

A separate machine with 32 cores ran 1B parameters with int4 three times, alternately. Commit seconds of versions 1-4; * marks a contended run:

| | Run 1 | Run 2 | Run 3 | Median | Written, M |
|---|---|---|---|---|---|
| Old | 9.1, 7.7, 9.3, 7.5 | 9.8, 7.6, 7.6, 7.3 | 12.6, 13.6, 10.3, 12.0* | 9.2 | 1.134 |
| 66aa415 | 4.2, 4.3, 4.6, 4.9 | 4.8, 5.9, 6.5, 7.2* | 3.7, 5.6, 6.5, 5.3* | 5.1 | 0.276 |

That is 1.8 times as fast, before the chains have their full length. The workers held 4.3-4.8 M in both.

A profile of the replica with int4 then had 26% in switches of threads, 34% in Python, 7% in BLAKE3 and 4% in the fold. Each system call
releases the GIL, and reading a step took seven or eight. With three, one pair of runs gave 0.94 CPU seconds instead of 1.07.
One native call that reads a whole chain [came later](commit-cost.md), as did a smaller cache at the workers.

The part of a full `tuvara` commit that overlaps no transfer was **not measured**, because it needs separate machines. Its lossless floor is
[the transfer of the last blocks](direct-io.md#the-floor), 1.7-2.5 s, beside a read of the whole model. A quarter less CPU time
suggests 5 s instead of 7, not the target of 4.

**The workers' memory is unchanged, and misses the target of 3 M.** They hold the values, 0.93 M of steps, an accumulator and its backup.
A commit adds the candidate, but a fold adds two new accumulators. So keeping a candidate only as steps would not lower the peak,
and was not built. Reaching 3 M needs folds in place and no steps for late sites.

## Wrong guesses

- **Exact steps first formed chains too,** if they were small. Two endurance tests failed: an expired version stayed on disk as a base, and
  disk use oscillated by 19%. Real lossless steps take 0.66-0.72 M and never form a chain, so the rule only gave test models another behavior than real ones.
- **A restore resolved each chain inside one directory.** An independent test, by a model, flipped a byte in a survivor's snapshot that the backup had
  intact, and lost two versions. The survivor's store now also starts chains at the backup's files.
- **Traversing every chain in each maintenance pass seemed cheap.** With 40 versions it took 0.3 CPU seconds for 1,200 chunks and 9.4 for 15,000, every 5 s.
  A collection now returns if nothing has changed, and digests count as present until a read or a listing finds a loss.
- **The seeded schedules seemed to cover collection.** A mutation that deleted the bases of steps passed 15 of 16. They were too short for a snapshot to
  expire, and in longer ones each replica repaired itself from a peer that had not collected yet. `test_step_chains.py` compares a disk at each sync.

## Limits

- A peer sends whole revisions, so one replica must have a chunk's entire chain intact. Parts from several replicas were [combined later](bugs/chain-damaged-on-every-replica.md).
- Optimizer state is not a sum of lossy steps, so each state costs M for each version.
- Backups hold whole chunks.
