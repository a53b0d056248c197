# 4,000 sites, and 3,000 blocks

## Problem

`simulate tuvara --sites 4000 --scale 0.1` exhausted 125 GB, 6% of the streams timed out on separate machines, and the
leader lost its term. The first two causes below were computed, and the others observed.

| Cause | Change |
|---|---|
| 32,000 download streams each held a 2 MB frame and about 2 MB of socket buffers. The kernel limits all sockets to 12 GB, which probably explains a first download of 586 s. | About 4,000 streams in all |
| The simulator gave half of the memory to staging. | At most 140 updates |
| Fixed timeouts expired in long queues, and each cost more handshakes. | They grow with the site count, like the timeout of an idle connection. |
| Full garbage collections took up to 1.55 CPU s each, and a fifth of the leader's CPU time. | Survivors are frozen, and examined again when idle or after 30 s. |

Admission of downloads at the workers was not built: a waiting stream would need heartbeats. No change was measured by
itself. [Scaling](../docs/scaling.md#site-count) has the result of all on an idle machine.

## On an overloaded machine

`--scale 0.002 --workers 3 --site-processes 4` on 8 of 32 shared cores, one first round each. The loads differ, so the
rows do not isolate the changes.

| Code | Load average | Round, s | Server CPU, s | Longest collection, CPU s |
|---|---|---|---|---|
| Before | 93 | 102 | 172 | 1.55; the leader lost its term in round 2 |
| Changed, with collections deferred for up to 300 s | 90-160 | 653 | 966 | 6.9; two terms lost |
| **Changed, with 30 s** | 65-70 | 111 | 209 | 1.68; no outage |

The pauses are rarer, but no shorter, and this round is not cheaper than before.
Deferring for 300 s was a wrong guess. Closed connections leave reference cycles, and 670,000 objects had accumulated.
Removing those cycles remains open, and so does the feedback: a leader without enough CPU time makes calls time out, and
their sites then reconnect to all three replicas.

OpenSSL's `MODE_RELEASE_BUFFERS` shrank a session from 90 to 56 kB, but raised a transfer from 0.43-0.50 to 0.58-0.69
CPU s per GB in three alternating runs. It is not used.

## Small blocks

Each replica rebuilt 3,000 chunks from cold bases, and synced each in its own call to a thread. It now takes many small
chunks whole, and writes 128 before it syncs them. Writing 3,072 files of 1 kB, one run each:

| Method | Seconds | CPU s |
|---|---|---|
| One at a time, 16 threads | 2.42 | 3.18 |
| 128 at a time, 1 thread | 2.65 | 1.36 |
| 128 at a time, 4 threads | 1.71 | 2.61 |
| 32 at a time, 16 threads | 2.98 | 4.65 |

The commit still misses 1 s. One file for many chunks would be the next step, and is a new stored format.
