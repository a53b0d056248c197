# The update of a site that has exited

## Problem

`submit` returns at acceptance, and a batch job then exits. If its round was voided later, nobody resent
the update. Three things void a round: the loss of an accumulator with its backup (which includes every
restart of the whole cluster), the revocation of an accepted site, and the norm guard's refusal of one.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| Option | Verdict |
|---|---|
| Write the accumulators to disk, when a site is about to exit | The first guess, and wrong. It survives a restart for one model's bytes, but an accumulator that contains a revoked or refused update is useless, and nothing can be subtracted from it. |
| The same, and count the revoked site's accepted update | A site is usually revoked because its updates are not trusted. It also leaves the norm guard's void. |
| Write every upload to disk before accepting it | 441 GB twice in each `tuvara` round, on the critical path, although nearly every site stays connected. |
| The process waits for the commit | Covers every cause, but holds a batch job's GPU for up to a round, and without limit while rounds are paused. It remains as the fallback for full disks. |
| Hand the update to the replicas | Each would receive every such update, on two cores, beside the votes. |
| **Persist the update on the workers at exit, and replay it** | One mechanism for every cause. It costs nothing while sites stay connected, and spreads over all workers' disks. |

The client cannot know at `submit` that it will exit, and staging is freed by the fold, so persisting is a
second upload. It bypasses staging and the driver: a slow or full disk delays only the exiting sites.
A replay is an ordinary upload whose chunks come from other workers, so the checksum, the guard and the
rule of one update for each site apply unchanged.

The first replay gave each owner one random holder for each attempt. With one corrupt disk, the retries
outlasted the round's extension in the deterministic simulation. An owner now tries every holder in turn.

The second copy first went to the owner's backup. The loss of that pair is exactly what voids a round, so
until one of the two returned, nothing could be replayed. The copy now goes to a mirror outside the pair,
at the same cost. With three machines, every two are a pair; a third copy would cover that, and was not built.

`atexit` does not work for the exit hook. It runs after `concurrent.futures` has shut down, when asyncio
can no longer resolve a name, and not at all in a child of `multiprocessing`. The hook uses
`threading._register_atexit`, as `concurrent.futures` does. `tests/cluster/test_exited_sites.py` covers it.

## Cost

`benchmarks/persisted_update.py`: one update of 240 MB, four workers on one disk, three rounds, each
verified. The machine was a 32-core virtual machine with a load average of 25-50 from other work.

| Step | Seconds |
|---|---|
| `submit_update` | 3.09, 0.84, 1.03 |
| `close`, which persists two copies | 1.47, 1.06, 0.87 |
| From the void until the replay is accepted | 3.82, 1.26, 1.00 |

Sites that stay connected pay nothing measurable. `blockfed simulate tuvara --scale 0.005 --sites 100
--workers 3 --site-processes 2` sent the same 557 MB before and after ca1a61a. The versions alternated on the
same loaded machine, and every run was verified.

| | Turnaround p99, s | Server CPU, s |
|---|---|---|
| Before | 1.29, 1.33, 1.11 | 3.47, 2.93, 3.03 |
| After | 1.07, 1.19, 1.92 | 2.74, 2.82, 2.95 |

## Confirming only what exists

The leader answered a second `close` from its record in etcd, and a first one from the site's word. Both are wrong once
a disk is lost. It now asks the workers each time, and requires two machines for each chunk. Right after the streams
it reads only the files' footers; for an earlier record, the workers read every chunk back. Uploading again at every
`close` needs no listing, but each `blockfed fetch` beside a pending update would then resend a gigabyte.

## Thousands of exits at once

`benchmarks/simultaneous_exit.py`: 4,000 sites, 64 KiB each, three replicas and two workers, all on 8 cores of a
32-core virtual machine with a load average of 40-100 from other work. The counts mean more than the times. The first
and the last row alternated; the two between are one run each, and each row includes those above it.

| Design | Persisted, of 4,000 | What failed |
|---|---|---|
| As in 0.2.0 | 19, 189, 353 | Streams and calls timed out. |
| A window of 64, shared etcd transactions, and an index of the workers' files | 296 | The leader lost its term. Queued sites polled every 5 s. |
| Polls of 20 s, as for uploads | 684 | The leader was saturated: about a fifth of its samples in TLS handshakes, and stalls of 1.3-2.5 s at single allocations, probably garbage collections. |
| **The request reuses the connection of the site's poll** | 4,000, 4,000, 4,000 | Nothing. The last `close` took 75, 105 and 96 s, and the replay of all 38, 41 and 44 s. |

The first guess was the workers: each stream listed and measured every file, and each removal searched a tuple of all
IDs for each file. Both were quadratic, but fixing them was not enough. A site's only connection to the leader holds its
poll, so each exit opened another, and admitted sites' completions queued behind 4,000 handshakes. Waiting for the poll
to end needs no connection and spreads the arrivals. It costs up to one poll, so only federations with lengthened
polls do it.

A fixed window would serialize sites on slow links. A transfer therefore leaves the window after 2 s, unless a worker
reports a queue at its disk. Sites with 0.2.0 give up after 30 s without a plan, so they get one after 20 s in any case.
In one run each, 1,460 such sites were all persisted within 42 s, and 96 current sites with 32 MiB each within 13 s.

The plan was to merge persistence into the staged upload and shrink the code. It grew from 659 to 926 lines instead.
The fold frees staging before a site knows that it will exit; a site can have several persisted updates but one upload;
and the endpoints, the etcd record and the files of 0.2.0 must keep working. The two paths share the limits on batches
and completions, the poll interval and the grouping of chunks.

## Not covered

A process that a signal kills, or that cannot reach the cluster for 30 s as it exits, persists nothing.
Its update stays in the outbox until the site's next start. A persisted chunk whose machine is lost is not
copied again: the other copy and the accumulators remain. A replay of hundreds of full-size updates was
not measured; those that miss the round's extension count in the next round.

## 4,000 simultaneous exits

In `benchmarks/simultaneous_exit.py`, 4,000 sites with updates of 64 KiB needed
75 to 105 s, on 8 cores that they shared with the servers.
