# The commit's time, and the workers' memory

## Problem

After [packs](packs.md), an int4 commit was 1.8 times as fast as in 0.3.1, against a target of 5. The workers held up to 5.7 M, against a target of 3,
where M is the model's float32 size. Both improved, and both targets are still missed.

Figures are from `python -m benchmarks.commit_cost --encoding int4`, on 32 shared cores at a load of 17-89. CPU seconds are more reliable than wall times.

## The roofline

The vote took 90% of a commit. It must read 1.42 M from the disk, hash M and write 0.13 M.

| For each GB | Seconds | CPU seconds |
|---|---|---|
| Direct reads of 2 MiB, into small pages | 0.60-0.99 | 0.33-0.39 |
| Into huge pages | 0.45-0.56 | 0.19-0.28 |
| Direct writes with a sync | 1.55 | 0.67 |
| BLAKE3 | | 0.23 |
| Bare reads of the chains of 1 GB of chunks | 0.48-0.69 | 0.3-0.5 |
| The vote, with full chains | 1.9-2.1 | 3.0-3.8 |

So this disk allows about 0.75 s for each GB of M, a third of 0.3.1's 2.3. A factor of 5 needs a faster disk, or a vote that does not read it, which P1 forbids.
The vote was 2.7 times slower than the disk. Its profile had 37% in Python and 24% in futexes, against 10% in BLAKE3 and the fold: a chunk made about 24 system
calls, each of which passed the GIL between 16 threads. Several were `access` calls under the index's lock.

## Changes of the vote

At 300M parameters with eight workers; medians of versions 2-4, one run each:

| | Replica's CPU s | Commit, s | Load |
|---|---|---|---|
| Before | 3.0, 3.8 | 2.3, 2.7 | 17-25 |
| One native call reads a chain, which is found without a system call | 2.4, 2.2 | 1.9, 2.2 | 42, 73 |
| That, and four chunks for each thread job | 1.9 | 2.1 | 76 |
| That, and one malloc arena, so that threads get huge pages | 1.8 | 1.8 | 89 |
| **All three** | 1.7 | 1.9 | 84 |
| All three, with 8 threads instead of 16 | 1.8 | 2.0 | 75 |

Both runs of the first row were partly profiled. The native call handles only success. After any failure, the Python path reads each extent again and locates the fault.
Lossless votes use the same path. Not tried: reading the bases while the workers finalize, which is 3-10% of a commit.

## The workers' memory

| Held | Before | Now |
|---|---|---|
| Values, an accumulator and its backup | 3 M | 3 M |
| The candidate's values, until the next finalization | M | None. A lossy step is added to its base when a reader asks, and for good at the next finalization. |
| Steps | Up to 1.06 M | 0.27 M: the last one and the candidate's. Older ones come from a replica on demand. |
| The cache of other chunks | Up to M | Up to twice a step's size |
| Measured with one site, staging and the interpreters included | 5.7 M (500M, 8 workers) | 3.5 M (400M, 2 workers; 1B, 4 workers) |

The first column's processes account for about 0.3 M of the difference. The first two changes alone left 4.8 M at 300M with eight workers. That run was not
repeated with the third; the likely cause is that alternates kept the whole chunks of the first download.

A round with several batches needs 2 M more, because a fold keeps the parent accumulator and its backup until etcd has recorded the batch. Folding in place would
save that, but an abandoned fold would then void the round. Even so, the first row leaves nothing for a step, so 3 M also needs backups on disk. Neither was built.

| At 400M, four workers | Written for each version | Workers' memory | Commit, s for each GB of M |
|---|---|---|---|
| int4 (at 1B) | 0.28 M | 3.5 M | 1.3 |
| int4 with Nesterov | 1.28 M | 5.7 M | 3.3 |
| ternary, with its residual | 1.19 M | 5.5 M | 3.8 |

## `foundation`

`blockfed simulate foundation --scale 0.25 --rounds 2 --workers 8 --site-processes 4 --staging-memory 512MiB --staging-disk 1536MiB` has 1B parameters and
rounds of 150 s. All 100 sites counted in both rounds, 55-66 s before the deadline, and the versions were verified. Each round moved 26.3 GB each way.
The commit ended 13.4 and 9.6 s after the deadline, with three replicas on one disk. The largest worker peaked at 3.4 GB, so all held at most 5.8 M
beside staging. The first version's copy took longer than a round, so the sites joined round 2. The full 4B did not fit the machine.

## A wrong guess

Batching seemed to need only a list. Its first form took the list before waiting for a thread, so a cancelled stream would have dropped chunks
that other streams had delivered. Jobs now leave the list only when their thread starts, and a test cancels a stream at that point.
