# Runs on many machines, up to release 0.3.1

The full results behind [the manual's summary](../docs/scaling.md).

## The machines

Virtual machines on shared AMD EPYC hosts, with 4 GiB for each core. Their traffic passes through a
user-space tunnel on the same cores, which takes more CPU than blockfed does. Their speeds differ by a
factor of 2 and change from minute to minute.

| Limit of one 2-core machine | |
|---|---|
| Bare TCP, both cores busy | Receives 370-440 MB/s, or sends 480-530. Four cores receive 410-490. |
| A replica's copy of a version | 160-300 MB/s, so 8-15 s for 2.4 GB |
| The first use of memory | 4-5 CPU seconds per GB, which slows each first round |

All runs use mutual TLS and 3 replicas, and every timed round was verified. Unless
stated, machines have 2 cores, replicas have their own, and a worker machine runs `--processes 1
--staging-disk 0`. Each configuration's figures come from one run, most while other runs loaded the same
hosts.

[performance.md](../docs/performance.md) lists the targets. The runs on separate machines from `tuvara-dense` on are of release 0.1.0, with float32.

## `tuvara` on 64 server cores

3 replica machines, 29 worker machines with `--staging-memory 5000MiB`, and 58 site machines of 3 cores. Commit 669b1b0
with default encodings alternated with release 0.2.0, whose simulator sends float32. Each run started a new cluster,
and the third had one round. Every round counted all 400 sites and was verified. No machine was left out.

| | GB up, down | p99 of round 1, s | Of round 2 | Upload | Commit | Download | Server CPU, s |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 306, 293 | **98.6, 95.8, 96.1** | **94.9, 91.9** | 51-56 | 6.5-7.7 | 33-39 | 1,022-1,072 |
| 0.2.0 | 441, 441 | 176.1, 166.4, 180.1 | 154.4, 143.7 | 77-97 | 10.9-13.0 | 56-104 | 1,172-1,707 |
| Transfer floor, one run | 441, 441 | 92.0 | | 49.1 | | 43.0 | 986 |
| int8, one run of commit 31e6d3e | 114, 114 | 65.2 | 54.7 | 30-36 | 9.1-12.5 | 18-19 | 573-776 |

The floor ran on all 32 server machines, with two processes each and `--gigabytes 441 --engines bundled
--concurrency 1 --balance`, which gives each piece to the first free server.

The limit is the workers' CPU, of which the machines' network tunnel takes about half. At the floor's rate, 29 machines
need 69 s for the compressed bytes. The commit, the backups, and decoding and folding make up most of the rest. The
largest worker peaked at 4.3 GB of memory, and the largest replica at 0.53 GB.

## A lost machine

On the same cluster, one machine's processes were stopped with SIGSTOP in each round, so that its peers saw silence.
They were resumed, or killed and restarted, only after the round. Every round counted all 400 sites and was verified.
Each cell is one round's maximum turnaround in seconds, and the gigabytes resent. Three rounds without a fault took 97-103 s,
so differences of a few seconds are noise.

| Lost during | The start of the upload | Its peak | The commit | The download |
|---|---|---|---|---|
| A worker | 109.5 (2.1) | **120.1** (3.8) | 105.5 (0) | 110.3 (0) |
| The leader | 99.4 (0.2) | 107.5 (1.1) | 107.5 (0) | 102.5 (0) |
| A follower | Not run | 101.8 (0) | 92.9 (0) | 94.4 (0) |

The worst case adds about 20 s: 6 to detect the loss, 5 to move accumulators, and the rest to resend and to refill the
pipeline. The runs used commit a32c88a; those for the leader at the peak, and for it and a worker in the commit, preceded 1bd2bc2.

With one worker stopped for 90 ms of every 100, a round took 115.9 s. The leader suspended that worker after 44 s.

## Worker cores

`tuvara` with 400 sites at commits a32c88a and a60e9a2, and a `--scale` that gives each worker machine 6.9 GB of float32 each way. Each has
`--staging-memory 2300MiB`, which holds 140 updates at both sizes, and about 5 site cores.
Throughput is both directions' wire bytes over the median p99.

| Worker cores | Scale | p99 of three rounds, s | Upload | Commit | Download | GB/s | Efficiency |
|---|---|---|---|---|---|---|---|
| 8 | 0.0625 | 54.3, 51.9, 51.9 | 26.3 | 1.7 | 24.2 | 0.72 | 100% |
| 128 | 1 | 68.7, 65.9, 62.7 | 38.5 | 7.8 | 22.3 | 9.10 | 79% |

The phases are medians. Two of them grow. Each batch waits for the slowest of more machines, and
each replica receives the whole model.

## `tuvara-dense`

One round on 32 worker machines with `--staging-memory 4500MiB`, and 44 site machines: 960 GB each way
in 385 s. The largest worker peaked at 5.14 GB of memory and used no disk. The largest replica peaked at
0.45 GB, and stores 2.4 GB for each version.

## Site count

`tuvara --scale 0.2` on 29 worker machines with `--staging-memory 2300MiB`, and 95 site machines.

| Sites | GB each way | p99, s | Server CPU per site, s: first round | Later rounds | Peak memory of a replica | Of a worker |
|---|---|---|---|---|---|---|
| 400 | 88 | 44, 45, 48 | 1.19 | 0.74, 0.76 | 0.43 GB | 2.7 GB |
| 4,000 | 882 | 395 | 0.85 | Not run | 1.2 GB | 3.0 GB |

The first round of 4,000 sites, with its handshakes, cost 1.14x the best round of 400.

Above 1,000 sites, the timeouts of transfers and of idle connections grow in proportion, and that of a call up to twice
as much. With 4,000, a site waits 40 s for a silent worker, and downloads over one stream on a short path.
It keeps at most 12 idle connections to workers; each takes about 0.1 MB at either end.

`python -m benchmarks.many_sites` runs `tuvara --scale 0.1` on one machine, here 32 idle AMD EPYC cores with 24 workers.
These runs of commit 2ea9963 are in their order. Every round counted all sites and was verified, with no stream timeout.

| Sites | p99 of three rounds, s | Server CPU per site, ms | Ratio to the row above | Peak memory with socket buffers |
|---|---|---|---|---|
| 400 | 16.5, 13.0, 11.7 | 504, 393, 350 | | 35.8 GB |
| 4,000 | 153, 135, 130 | 442, 406, 391 | 0.88, 1.03, 1.12 | 52.9 GB |
| 400 | 12.6, 10.8, 10.7 | 355, 330, 328 | | 35.3 GB |
| 4,000 | 162, 139, 131 | 471, 416, 399 | **1.33, 1.26**, 1.22 | 52.6 GB |
| 400 | 12.9, 10.7, 10.5 | 377, 319, 316 | | 35.5 GB |

The ratios of the medians are 1.21, 1.25 and 1.20. The second pair **missed** the target of 1.25x in two rounds, and the
first pair gains from a slow first run on a new machine.

The leader of 4,000 sites needs a core of its own: with less, it limits the uploads, calls time out, and it can lose
its term. A full garbage collection takes up to 2.3 s there, and waits up to an hour for the leader to be idle.

## Many small blocks

`python -m benchmarks.small_blocks --sites 4` commits a round with 3,000 blocks in 1.7-2.0 s on that machine. The target
of 1 s is **missed**.

## `tuvara-day` with faults

Three ten-minute rounds at full size, in three regions with round trips of 20, 30 and 40 ms between
them. Each region had a replica with 4 cores, 10 worker machines with `--staging-memory 4500MiB
--staging-disk 16GiB`, and 13 site machines. All 359 on-time sites were counted in every round, and the
[history check](../docs/simulation.md) passed on 4,369 events.

| Round | Fault | Counted | With old bases | Deadline to commit, s |
|---|---|---|---|---|
| 1 | A worker machine destroyed during 138 uploads; its chunks had new owners 10 s later | 360 | 0 | 10.6 |
| 2 | The leader's machine destroyed during the vote, 7 s after the deadline | 363 | 4 | 23.3 |
| 3 | Both still missing | 370 | 11 | 14.0 |

This run had no early votes. [Sizing](../docs/sizing.md) has the times with them, and without faults.

## 1,000 machines

`tuvara --scale 0.1 --sites 933`, 103 GB each way: 3 replicas of 4 cores, 64 worker machines with
`--staging-memory 1GiB`, and one machine for each site, with 1 core (2 for shard 0). Every site was
counted in every round, under one leader, and no worker was suspended.

| Round | p99, s | Maximum | Upload | Commit | Download | Server CPU, s |
|---|---|---|---|---|---|---|
| 1 | 34.4 | 34.9 | 23.1 | 6.6 | 5.2 | 851 |
| 2 | 28.8 | 29.8 | 16.7 | 4.2 | 8.8 | 576 |
| 3 | 29.0 | 31.4 | 17.5 | 4.5 | 9.4 | 566 |

The first round includes about 60,000 handshakes. The largest worker peaked at 1.33 GB of memory, and
the largest replica at 0.53 GB. This run has no history check.

## Release 0.4.0 on separate machines

One machine cannot answer these, because its sites take half of the cores and its links have no delay:

1. With 64 server cores of their own, how far is a full-size round from the wire floor, and how long is the commit, for lossless, int4 and Nesterov?
2. Do full-size transfers fill the paths between three regions, and what does the loss of the leader's region cost?

The layout is that of release 0.3.0 above, which is the smallest with 64 server cores whose site machines are not the limit.

Commit 5fa334ed ran once for each row, in this order, with `--processes 1 --staging-disk 0 --staging-memory 5000MiB`. Every round counted 400 sites and was verified.
The floor used 406 connections to each of 64 server processes, with `--engines bundled --concurrency 1 --balance`. Times are seconds.

| | GB up, down | p99 | Upload | Commit | Download | Server CPU |
|---|---|---|---|---|---|---|
| int4 | 59, 59 | 43.0, 38.1, 46.1 | 23-31 | 4.0-4.4 | 12-15 | 323-434 |
| Lossless | 306, 293 | 91.7, 81.0, 80.5 | 47-53 | 4.0-5.8 | 31-36 | 903-931 |
| Floor | 300, 300 | 57.7 | 34.1 | | 23.6 | 689 |
| Floor | 59, 59 | 19.5 | 10.7 | | 8.8 | 161 |
| 0.3.1, int4 | 59, 59 | 49.3, 50.0 | 27 | 9.6-10.8 | 16-17 | 444-524 |
| 0.3.1, lossless | 306, 293 | 95.6, 91.0 | 54-59 | 6.7-6.9 | 31-32 | 1,044-1,078 |
| Three regions, lossless | 306, 293 | 155.3, 159.4 | 94-105 | 18.4-20.2 | 36-43 | 1,149 |

- One machine suggested 1.7x for int4, and separate machines give 1.15x, nearly all of it in the commit. The servers' processes use about 8 of the 64 cores, so the upload mostly waits. What it waits for was not traced.
- The int4 floor is probably too high, because its pieces are small: at the lossless floor's rate, those bytes take 11 s.
- Nesterov was not run. The simulator has no option for a server optimizer.
- The regions had round trips of 80, 150 and 250 ms, and 10 Gbit/s. Their 14, 9 and 6 workers had 3,600, 2,800 and 1,800 MiB of staging memory and 8 GiB of staging disk,
  because each region needs its own accumulators. The comparison with one region therefore includes less staging memory.
- 40 s into the third round, all servers of `us`, which had the leader, were stopped with SIGSTOP. `eu` led after 6 s, voided the group after 11 s, and committed 180 updates
  249 s into the round, against 124 s in the round before. The logs do not show why it took that long. The launch script's timeout ended the run during the download,
  so that round has no p99 and was not verified.

## Figures that were not repeated for release 0.4.0

From 8 to 128 worker cores, throughput grew from 0.72 to 9.10 GB/s, an efficiency of 79%. Each batch waits for the slowest
machine, and each replica receives the whole model.

In `python -m benchmarks.many_sites` on one machine with 32 cores, each of 4,000 sites cost 1.20-1.25 times the server CPU of
each of 400 in the medians, and 1.33 times in the worst round, which **misses** the target of 1.25.

`python -m benchmarks.small_blocks --sites 4` commits 3,000 blocks in 1.7-2.0 s on that machine, which **misses** the target of 1 s.
