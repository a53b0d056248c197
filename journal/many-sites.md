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
itself. With all of them, on 32 idle cores, 400 sites cost 0.59 and 0.45 server CPU s each in two rounds, in 36 GB.
4,000 cost 0.50 in a first round of 190 s, and had reached 58 GB when the run was stopped in round 2.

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
There is also a feedback: a leader without enough CPU time makes calls time out, and
their sites then reconnect to all three replicas.

OpenSSL's `MODE_RELEASE_BUFFERS` shrank a session from 90 to 56 kB, but raised a transfer from 0.43-0.50 to 0.58-0.69
CPU s per GB in three alternating runs. It is not used.

## Memory, cycles and handshakes

A run with 1,100 sites and 12 workers at `--scale 0.03`, sampled by role, gave the unit costs:

| Unit | Memory | With 4,000 sites and 24 workers |
|---|---|---|
| A connection | 0.11 MB at the site, 0.08 at the worker | Up to 19 GB |
| A download stream | 1.3 MB of frames, 1.7 of socket buffers | 12 GB |
| Staging | 140 updates | 15 GB |

| Option for the connections | Verdict |
|---|---|
| Close each after its transfer | Not built: twice the handshakes of the next row |
| **Keep 48,000 idle ones in the federation** | The workers had at most 41,000 sockets, and round 1 peaked at 47 GB |
| Fewer simultaneous downloads in the simulator | Not built: it would hide load from the servers |

`gc.DEBUG_SAVEALL` showed these reference cycles in the servers. Each kept the TLS session of a closed connection.

| Left by | Cycle |
|---|---|
| Every request | The handler, its body reader, and the reader's callback |
| Every error reply | The error, and the frame that had it in a variable |
| A close by the peer | The failed future, through the socket waiter and through `measure_steps` |
| An abandoned poll | The task and its `CancelledError` |

With 200 sites that reconnect all the time, a worker's garbage fell from 65,000 objects in three rounds to 29 in two.
The leader also had a cycle between a compacted group and its uploads, about 40 objects for each update. An accepted
upload now leaves its group; only a dissolved group still waits for a collection.

Two runs of 4,000 sites on 12 overloaded cores followed, and neither completed. The one with 9 workers lost a term, and was
stopped in its first download at 38 GB. The one with 24 verified round 1 at 0.68 server CPU s for each site, peaked at
47 GB, and lost three terms.

| Observation | Change |
|---|---|
| The first guess was that pauses would be short without garbage. Live objects alone made them 1-2.3 CPU s. | The interval is 500 times the expected pause, up to 15 minutes. |
| In the first run, the replicas held 21,000 sockets after a lost term, handshakes ended after 48 s or more, and two more terms were lost. Both steps of a handshake waited in one queue. | The second step has its own queue, and retries slow down with the site count. In the second run, the successor kept its term and committed after 3 minutes. That run also had fewer processes. |
| In the second run, the term ended during the only full collection, of 1.55 CPU s. | One that is expected to exceed 0.4 s waits until the process is idle. |

`find_missing_versions` seemed quadratic in one profile, but a collection had only started inside it.

Open: just above 1,000 sites, a call's timeout exceeds its poll by only 4 s. 1,100 sites on 4 cores timed out
repeatedly, and then relayed their calls.

## The leader's scans

The leader limited both runs' uploads, at about 0.1 CPU s for each site. Requests took 38% of its time, the guard's
review of the whole round after each batch 15%, and admission 13%. Each change was timed by itself with 4,000 sites, in
three alternating runs on a shared machine:

| Work | Change | Before | After |
|---|---|---|---|
| The guard, for one block in 200 batches: round 1 | An update within half of the limits is not reviewed again until a limit halves. Medians use a partition instead of a sort. | 1.21-1.54 CPU s | 0.26-0.36 |
| The same, round 2 | A settled update is examined once. | 2.00-2.49 CPU s | 0.20-0.34 |
| One admission without new uploads | The priorities and their order are cached. | 16-23 CPU ms | 1.0-2.9 |

Both still grow with the site count. Sorted sample lists would make the medians incremental, and were not built: they
would save at most 8% of the leader's time. Requests now take 56% of it, collections of young objects 16%, and
admission 3%. Higher collection thresholds were not tried, as they would lengthen each pause.

`--sites 4000 --scale 0.0005 --workers 2 --site-processes 2` on 4 shared cores then ran two rounds of 97 and 85 s, at 43
and 34 server CPU ms for each site. The leader's longest collection took 0.72 CPU s. 2,000 sites had cost 38 ms each before.

A sampling profile attributes 10-16% to `time.thread_time` in `measure_steps`. A call takes only 0.7 µs, so those samples
are probably waits for a core.

On 32 idle cores, the whole benchmark then completed twice; [Scaling](../docs/scaling.md#site-count) has the figures.
A site still costs 70-80 ms more among 4,000 than among 400. That is twice the cost with a tiny model and two
workers, so most of it is probably the workers': a site keeps only 12 idle connections to 24 workers, and repeats the
other handshakes in each direction. This was not profiled.

## Small blocks

Each replica rebuilt 3,000 chunks from cold bases, and synced each in its own call to a thread. It now takes many small
chunks whole, and writes 128 before it syncs them. Writing 3,072 files of 1 kB, one run each:

| Method | Seconds | CPU s |
|---|---|---|
| One at a time, 16 threads | 2.42 | 3.18 |
| 128 at a time, 1 thread | 2.65 | 1.36 |
| 128 at a time, 4 threads | 1.71 | 2.61 |
| 32 at a time, 16 threads | 2.98 | 4.65 |

The commit still misses 1 s. These variants ran alternately, twice each, with the whole simulation on 4 cores of a busy
AMD EPYC virtual machine, and all replicas on one ext4 file system without a journal:

| Variant | Seconds of three commits | The second run |
|---|---|---|
| **128 files at a time** | 3.1, 2.6, 2.9 | 2.9, 3.7, 3.6 |
| 512 at a time, without `mkstemp` | 2.4, 2.0, 2.4 | 3.7, 3.7, 2.7 |
| The same with [one `syncfs`](alternatives/small-chunks-syncfs.patch) | 1.8, 1.9, 2.0 | 1.9, 1.8, 2.0 |

The larger batch's gain is within the noise. `syncfs` was rejected because it promises less than `fsync`: it reports no
write error before Linux 5.8, and does not reach most FUSE file systems. It also waits for other processes' writes.

The guess that the files alone cause the miss was wrong: on tmpfs, a commit took 1.5-1.6 s. On the disk, one of 2.0 s had:

| Phase | Seconds |
|---|---|
| Seal, finalize and build the record | 0.35 |
| Send and decode the record, and plan the copy | 0.19 |
| Receive the chunks, while the first are written | 0.73 |
| Finish the writes and syncs | 0.55 |
| Write to etcd and open the next round | 0.17 |

So 1 s needs both one file for many chunks, which is a new stored format, and less work for each block in every phase.
