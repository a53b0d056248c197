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
second upload. It bypasses admission and the driver: a slow or full disk delays only the exiting site.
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

## Not covered

A process that a signal kills, or that cannot reach the cluster for 30 s as it exits, persists nothing.
Its update stays in the outbox until the site's next start. A persisted chunk whose machine is lost is not
copied again: the other copy and the accumulators remain. A replay of hundreds of full-size updates was
not measured; those that miss the round's extension count in the next round.
