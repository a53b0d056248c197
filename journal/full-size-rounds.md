# Where a full-size round's time goes on separate machines

[where-the-time-goes.md](where-the-time-goes.md) measured one machine, whose cores were 86% busy. That led to work on CPU time per byte, which gained little.
On separate machines the servers mostly wait.

## The starting point: release 0.4.1, commit 3615de7d

3 replica and 29 worker machines of 2 cores, and 58 site machines of 3 cores, on shared AMD EPYC hosts of family 25. Their traffic passes through a tunnel on their own cores.
Each row is one traced and verified run, from the study that preceded this work.

Bare mutual-TLS sockets on the 32 servers sustained 10.6 GB/s in and 13.6 GB/s out. The **limit** is the round's bytes at those rates, up and then down.
The total of `transfer_floor.py` is no limit here: it waits for the slowest site machine, and needed 90 s for bytes that the product moved in 79.

| Workload | GB up, down | p99 of each round, s | Limit, s | Ratio |
|---|---|---|---|---|
| `tuvara`, lossless | 306, 293 | 79, 79 | 50 | 1.6 |
| `tuvara`, int4 | 59, 59 | 34, 42, 43 | 10 | 3.4-4.3 |
| `tuvara-global`, int4 | 59, 59 | 52, 39 | 10 | 4-5 |
| 4,000 sites, `--scale 0.1`, int4 | 59, 59 | 86, 98 | 10 | 9-10 |

Seconds until 50%, 90% and all of the sites had finished each phase, and the workers' idle time in the upload, the commit and the download:

| | Admitted | Sent | Accepted | Download starts | Downloaded | Workers idle |
|---|---|---|---|---|---|---|
| Lossless | 18, 33, 35 | 24, 37, 42 | 33, 40, 43 | 49, 49, 49 | 72, 74, 82 | 27, 90, 34% |
| int4 | 0.3, 0.3, 0.4 | 8.1, 8.7, 11 | 24, 29, 29 | 33, 34, 35 | 39, 40, 46 | 67, 90, 59% |
| Three regions | 1.1, 1.3, 10 | 8.6, 12, 13 | 15, 18, 20 | 31, 31, 33 | 36, 38, 40 | 44, 77, 51% |
| 4,000 sites | 2.2, 2.5, 3.1 | 40, 46, 50 | 50, 59, 61 | 64, 65, 65 | 81, 84, 88 | 47% in the upload |

With int4, the last byte arrived after 11 s. A batch of one update took 14 s, because its backup competed with the uploads, and four batches of 100 followed in series.
Each replica then rebuilt 2.4 GB for a step of 0.3 GB, in 3.9 s, and the leader needed 1-6 s to answer 400 sites.

## The testbed

`benchmarks.testbed` reproduces those waits on one machine. With 0.4.1 and int4, on a loaded machine, two rounds took 2.7 and 2.1 times its limit of 10.3 s.
In the second, the first fold of 12 updates took 3.1 s, six more batches followed, and a worker used 0.16 cores during the upload.
It understates arithmetic: the finalization took 0.01 s there, against 0.4 s at full size.

## The question for a cluster

How much do the closing batch, the new vote and home workers each gain at full size, and what do the servers wait for afterwards?
One machine cannot answer it, because the fold and the vote are 14 to 50 times larger at full size, and real machines differ in speed.
