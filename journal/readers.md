# Readers must not stall a round

## Problem

On 0.2.0, one site that fetched by number twice a second kept a round with a 384 MiB model open 39 s
after its deadline, with no alert. Each lease replaced the cluster state, and a batch was abandoned
whenever that happened during its fold.

## Every way from a repeatable request to the round's work

These were found by reading each handler that a site or a reader can call.

| Request | Effect | Change |
|---|---|---|
| Lease, certificate renewal | Discarded the fold, and dropped a rollback request | A batch compares only what its validation read |
| A fault reported for the site's own complete upload | Its refusal discarded the fold of the whole batch, up to 256 times in a round | The batch decides a complete upload |
| Leases, refusals, evaluations, joins, snapshots | Any number queued ahead of the driver at the write lock | They queue at a second lock, so at most one is ahead |
| Leases | One write of the whole state each | One write for all that arrive within 0.1 s |
| Leases | Each made every replica list its chunks, under a lock that a vote needs | Only a change of the retained versions does |
| Chunks of an old version | A worker's read of its own shard queued behind them | Separate queues |
| Downloads and calls | Share the event loops, threads and disks with the commit | The throttle |
| Reports of an unreachable worker | Two sites can suspend an idle worker, which moves accumulators | None: only sites can detect that fault |

Leases stay in the state's record. Keys of their own would need a new feature level and a second read by
every replica, and would save at most ten writes per second.

## The throttle

From the cutoff to the commit, and during the early vote, each process lets a caller make one request, or
receive one chunk, per 2 s and endpoint, after a burst of 8. Options that were not built:

- Stopping all readers would delay ordinary polls, and cause timeouts in a long commit.
- Refusing with `rate_limited` makes a fetch move to the replicas, which are voting.
- Throttling during every fold would slow the sites that still download while others upload. So an update
  still takes longer under load: 18-21 s against 2-3 s below.
- A worker could throttle while a replica reads from it, with no new field. But the last replica reads after
  the commit, when the sites' downloads are the critical path.

## Measurements

`python benchmarks/reader_load.py --repeats 1`: 2 GB, 16 readers, a backup and an export, on 32 virtual AMD EPYC
cores. Each cell has the seconds from `round close` to the commit in three runs. Rows 1 and 2 alternated on one
machine, and rows 3 and 4 on another.

| Code | No load | Calls | Calls and downloads |
|---|---|---|---|
| 1. All changes but the throttle and the worker's queues | 12.5 / 3.6 / 12.9 | 6.2 / 4.2 / 6.5 | run timed out / 27.1 / 27.0 |
| 2. With those | 3.5 / 4.1 / 3.5 | 3.6 / 4.1 / 3.6 | 3.9 / 4.5 / 5.5 |
| 3. The same, after replicas began to apply lossless steps | 5.5 / 6.8 / 6.2 | 14.6 / 6.8 / 7.2 | 6.8 / 5.5 / 5.9 |
| 4. A worker reads 4 old chunks at once, not 16 | 6.1 / 6.0 / 6.8 | 6.5 / 6.0 / 7.0 | 4.9 / 5.3 / 5.8 |

- The host withheld 12-17 s of CPU time in the first run of rows 1 and 3 and the last of row 2, and under 3 s
  in the others. The 12.9 s without load has no known cause.
- The gain of row 4 is within the noise. It was kept because no reader had an error, against 0-39 per run.
- In rows 3 and 4, downloads make the commit faster. The probable cause, not tested, is that they keep the
  previous version in the replicas' page cache, from which a step's base is read. Row 2 has no such effect, and
  shows the throttle's own residual: 10%, 12% and 58%. It includes the two calls of `round close`, which
  precede the throttle.
- No call was refused for its rate: 16 readers saturate the leader first. Link probes were part of "Calls" in
  rows 1 and 2, and of the downloads in rows 3 and 4.
