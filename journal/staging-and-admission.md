# Staging and admission

## Problem

No machine can buffer a round, yet an update must count in all of its blocks or in none, so it has to be
whole on every worker before any of it is folded.

## Keeping staged chunks stable

| Option | Verdict |
|---|---|
| Key by update ID, let a chunk be overwritten, and pin it in `prepare` | Needs pin and unpin messages, and both can be delayed or lost. |
| **Key by a unique upload ID, and write each chunk once** | `prepare` is a pure read. A checksum mismatch gets a new ID. |

The site's checksum is a sum of per-chunk hashes, so each worker returns one number for each upload. A
digest over the list of hashes would send the coordinator 420,000 values in a `tuvara` round.

Payloads are ordinary reference-counted buffers in a heap that is not trimmed. A pool was rejected unbuilt:
a buffer that is reused while a cancelled fold or a socket write still reads it gives a wrong sum silently.

## Who is admitted

Memory alone admits about 17 updates of 1.1 GB on 16 workers with the default budget. That suits a burst on fast
links. At 300 Mbit/s each takes 30 s, so 400 would need 700 s. Slow uploads therefore draw on the disk
budget. A site reports the rate of its last upload, but its first has none.

**Wrong guess:** move any upload that is older than 10 s to the disk account. In the first full-size run the
machine was overloaded, so uploads were slow because of the workers. Each move admitted another upload,
which made all of them slower. The spill files filled a disk with about 70 GB free within three minutes, and
the round never finished. The default disk budget of 8 GiB for each of 16 workers did not stop it.

Two changes followed. An upload moves only while the workers ingest less than 100 MB/s each, which removes the
feedback, and the default disk budget is a share of the free space. With them, and 2 GiB of memory for each worker,
the same round committed with all 400 sites in 228 s on an otherwise idle machine. That commit, 2d6acbd, is
tagged `baseline`.

Using the worker's CPU share as the signal was rejected: on a machine that it shares, a starved
worker looks idle.

## Staging memory and throughput

With an earlier transport, staging memory for 8 mean updates gave 54 MB/s per core, for 17 gave 81, and for 35 gave 87.

## Starvation in the queue

The [order of admission](turnaround.md#the-order-of-admission) was: rare blocks, then longer transfers. An upload without a
measured rate counted as 0 s long, so a replay or a new client waited behind every later upload, for as long as any
waited. A fault run with 400 sites, 1 MiB of staging memory for each worker and S = 3 refused 9 accepted and persisted
updates as stale, while it accepted 208 later ones.

A default rate would only move the problem to the fastest link: any fixed order starves its last member. So uploads now wait in
cohorts, and the old order applies within each. Accepted and persisted updates form the first cohort, since their sites
may have exited. `alternatives/admission_cohorts.py` runs the real `Admission` on `tuvara` with `tuvara-day`'s
links, with half of the budget on disk. It is deterministic. The times are those of the last upload over the slowest site's own.

| Cohort | One round at 40, 55, 70, 100 GB | At 70 GB, if 90% of the bases are a round older | Longest wait in 20 rounds at 20 and 12 GB | Pathology sites in a round at 12 GB, of 14 |
|---|---|---|---|---|
| None (0.3.1) | 1.95, 1.41, 1.11, 1.01 | 1.11 | Never admitted | 14 |
| The base | The same | 1.25-1.46 (3 seeds) | 1 and 2 rounds | 7-14 |
| The round of the declaration | The same | 1.11 | 1 and 2 rounds | 0 or 1 in every second round |
| **The same, and rare blocks one round earlier** | The same | 1.11 | 1 and 2 rounds | 7-14 |

The third column was run for the second and the fourth rule; the other two ignore the base, like the fourth.

- The base needs no state, and with 10% or 50% of older bases it cost almost nothing (1.09-1.16), which was a surprise. It
  loses when the few current sites include a slow one. A new leader still uses it in its first round, because
  it cannot know how long an upload has waited, and a failover in each round would otherwise bring the starvation back.
- The cost: once the backlog exceeds a whole round, as at 12 GB, a rare block loses sites in some rounds. At 20 GB it loses none.
- An upload that exceeds the memory needs the disks, which smaller, slow uploads could take without end. Later cohorts now wait for it.
- Not covered: an upload that takes longer than a whole round reserves nothing, so smaller ones of that kind can precede it.

## A failover moved chunks

`place_chunks` rebalanced whenever no worker was lost, and each new leader calls it. Its result is no fixed point, and sites
usually enroll after the workers have joined, so a failover moved chunks and the old owners deleted their staged copies.
Now only a new worker or weight takes a chunk from a remaining owner.

The alternative was to rebalance if no upload is in progress. It gains little: with 1,892 chunks placed before any enrollment,
the busiest of 4, 16, 64 and 128 workers has 1.005, 1.024, 1.091 and 1.052 times the mean load, and after a rebalancing 1.000, 1.008,
1.027 and 1.046, for 6, 21, 109 and 253 moved chunks. A cluster without a fault never had that gain.
