# Batches that held the staging memory

## Problem

With lossless payloads, `tuvara` uploads 306 GB instead of 441, but the upload on 29 worker machines still took 68-71 s,
as before. The workers received 180 MB/s on average and 270 at the peaks, and were idle for a third of the time.

Timers in the leader showed why. A batch took 3-7 s, whether it had 2 updates or 60, and the fold itself needs a few
tenths of a second. The rest was the backup: one TCP stream beside about 20 upload streams gets a twentieth of the link.
A batch ends with its slowest worker, only then frees its memory, and only then are further sites admitted. An update
held its memory for the upload, half of the previous batch and its own batch.

## Options

Full size, 3 replica and 29 worker machines of 2 cores, and 5,000 MiB of staging each. All rows ran on the same machines,
once each, with [work stealing](work-stealing.md). Their speeds differed by a factor of 3 and changed within minutes,
so differences below 10 s mean little. Bare sockets needed 49 s for the float32 bytes on 32 of them.

| Option | Upload, s | What happened |
|---|---|---|
| 12 backup streams, and uploads limited to 65% of the memory | 83 | The median worker's batch took 1-3 s, but the slowest one's 4-8 |
| One batch for each wave of uploads (`alternatives/wave_batches.patch`) | 123 | Each wave ended with seconds in which only the slowest worker received. Two false suspensions add to this figure. |
| The leader routes uploads around workers with many open streams (`alternatives/upload_diversion.patch`) | 75 | A decision shows its effect one wave later, so the queues moved between workers and oscillated |
| Compaction with that routing | 68 | |
| **Compaction, and 8 backup streams** | 56 | The workers are 75-85% busy throughout |

Not built: a backup that lags, with several batches in flight. It would need the guard and the round to know updates that
are folded but not recorded. Compaction frees the same memory, and leaves the order of validation, backup and record alone.

## Wrong guesses

- That more streams would make the backup fast. They helped the median worker, which nobody waits for.
- That the slow workers' share of the bytes was the problem. Stealing had already moved those. Their latency remained.
- That a stalled connection means a broken link. Under this load one of many streams made no progress for 6 s in three of
  about ten rounds. Its worker was suspended, the compacted updates were sent again, and an upload took 104 s and 435 GB.
  The timeout between workers now grows with the shard, by at most 12 s.
- That workers should delete a group's chunks while they sum them. A reconcile does it a moment later, and a failed
  compaction then costs nothing.

## Cost

A sum cannot drop a member or move to another worker. If the placement or the leader changes, or a member is refused or
limited after the compaction, the group's sites send their whole updates again. Compaction therefore takes only fast
uploads, only while others wait for memory, only after the guard has passed them, and each update at most once.
