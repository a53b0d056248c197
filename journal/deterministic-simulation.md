# Deterministic simulation

## Problem

Real processes give a few faults a minute, and a failure rarely repeats. The bugs that matter need
two or three faults at exact protocol steps. `tests/deterministic` runs the production `Replica`,
`Worker` and `Site` unchanged in one process, so that a seed reproduces a failure.

    python -m tests.deterministic --count 1000
    python -m tests.deterministic --first-seed 82 --trace

A seed names a schedule only on one commit, so every regression test is a scripted scenario.

## Choices

| Question | Chosen | Not built, and why |
|---|---|---|
| Crashes and pauses | One event loop per process on one scheduler. A crash discards its callbacks. | Cancelling tasks runs cleanup code, which a crash does not. |
| Disks | Real files on tmpfs, and a model of what `fsync` made durable | A fake file system would follow every change to the storage code. |
| Fault timing | Each seed enables a random subset of faults and aims 80% of node faults at protocol steps | Random times alone rarely hit a window of a millisecond. |
| Mutations | Wrappers around named functions, which fail if the name is gone | Source patches break on every edit. |

A schedule injects faults for 12 virtual seconds. Some then keep a minority of replicas and one
worker faulty, and all must commit a new update from every site. Finally every update must have an
outcome, the workers must be empty, and each replica must hold exactly the retained versions. The
history checker then checks P1-P9. Each commit is also audited against the disks' durable content.

Determinism needed a fixed hash for tasks (asyncio keeps them in sets), no garbage collection during
a schedule, and replacements for `secrets`, temporary names, `listdir` order and free disk space.

## Bugs found

| Bug | Fix |
|---|---|
| `asyncio.gather` raised a child's error in place of a simultaneous cancellation. A deposed leader's driver ran forever, and its replica never campaigned again. One schedule in 3,000. | `run_all` uses `asyncio.wait`. Every schedule checks that cancelled tasks end. |
| A replica that could not catch up, on a full disk, answered "still copying" forever. One lost vote from another replica then stopped all commits. 8 schedules in 100,000. | It declines, so the coordinator starts a new vote. |
| A rollback that waited behind a commit restored a version whose retention had ended, after the operator was told `not_found`. | The driver checks retention again. |
| A retried rollback ran again after another rollback. Found by reading the code for the previous bug. | The handler searches every version since the request. |
| A former leader doubled its election timeout forever. Once all had led, each failover took twice as long, and a leader without workers could win every election. | It defers for 30 s. |
| A first leader that reached no worker never resigned. | It resigns like any other. |
| A site that could not reach one worker spent six timeouts, 60 s, on each fetch. | After one timeout with unchanged routing it reads from the replicas. |
| A write whose caller had disconnected left an unretrieved exception. | `run_to_completion`. |

## The 100,000 schedules

Seeds 0-99,999 on commit c46d820 took 24 minutes on 32 AMD EPYC cores, 0.45 CPU seconds each,
against an aim of 0.3. The profile is flat: polling loops, JSON and file operations. They contained
668,939 node faults and 639,851 commits. **21 failed:**

| Seeds | Cause |
|---|---|
| 8 | The vote that never ends, above. |
| 11 | The disk audit blamed the system for a bit flip that the schedule had injected: it forgot the flip once the committed versions were intact. The traces suggest flips in a candidate or in a restored old disk. It now excuses a flipped file that was on that replica's disk during the vote. |
| 2 | The injector tried to corrupt an empty file. |

All 21 pass on that commit with these three fixes. The other seeds were not run again.

The 11 also show a limit: a vote does not read back the chunks that its replica already has, so a
silently corrupt chunk counts until a read or the scrub finds it.

## Wrong guesses

- The first network delivered an upload's frames while all replies were blocked, so a worker looked
  healthy and was never evicted. The real transport sends no frame before an interim reply, and the
  model now does the same.
- Removing the comparison of incarnation IDs was detected in 1 schedule of 96, because a third
  replica normally stores the version too, and the fault was often aimed at a replica that had
  declined. With one replica's disk full and faults aimed at real votes, it is 5 of 64.
- Collecting only the youngest generation of garbage leaked file descriptors between schedules.

## Not covered

etcd's own membership and recovery, TLS and HTTP, revocation, changes of settings, and a site's full
disk. With int8 downloads, weights are checked to 1/127 only.

## A flipped bit that a step rounds away

Masked seed 7310116 at 1dc52d3c reported a version on one replica only. One bit of a voter's base chunk had been flipped
before the vote. The first guess was a vote that did not read its disk. In fact the damaged base plus the step still had the right
digest, as P1 requires, and the auditor had discarded the file. It now applies steps to the damaged bytes, and counts a result only by
its computed digest. Hashing each base in a vote would only find the damage earlier than the scrub does.
The auditor still discards a damaged payload inside a pack, which could raise the same false alarm.
