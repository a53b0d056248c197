# A worker's full or slow disk

## Problem

Every upload has chunks on every worker. When one worker could not spill, it answered `storage_full`, the sites
retried forever, and the leader saw a worker that answered each reconcile. No alert named it.

## Options

The last two were built. The others were rejected by argument, not by measurement.

| Option | Verdict |
|---|---|
| Sites report `storage_full`, as they report an unreachable worker | It takes two sites' word for what the worker knows itself, and says nothing about a slow disk. |
| Judge a disk by the latency of a write | 400 slow sites can queue 800 MB on a healthy disk. Throughput while an access is pending does not depend on the queue. |
| Evict a worker whose sync is slow | Spills are not synced, and a replica on the same disk delays syncs during each vote. It only raises an alert. |
| **The worker reports the fault, and the leader moves its chunks** | One reassignment. It also works without any staging memory. |
| **Admit within the memory alone** | For when most nodes are affected, such as the only one: eviction would then put the whole model on a few workers. |

A fault that only staging shows has to expire, because an evicted worker stages nothing. Its duration quadruples with each
repetition, so a disk that passes the probe but fails under load costs one reassignment in ten minutes.

## Wrong guess

Setting the disk budgets to zero was not enough. The rule that always admits one update charged it to the disk, so three
updates were admitted into the memory for two.

The thresholds of 5 MB/s and 5 s are not tuned. A worker's slow disk was tested with a simulated clock only.

## A replica's slow disk

`python -m benchmarks.fault_slow_disk --delays 0.5 2 8` delays every sync of one replica and its etcd member for 40 s.
One run each, at a load average of 150 on 32 cores, where a healthy round took about 1 s. Every update was counted.

| Replica | Delay, s | Slowest round, s | Reported |
|---|---|---|---|
| Leader | 0.5 | 14.0 | Nothing |
| Leader | 2 and 8 | 4.4 and 4.3 | A slow disk, and no quorum |
| Follower | 0.5 | 6.0 | Nothing |
| Follower | 2 | 1.3 | No quorum |
| Follower | 8 | 1.1 | A slow disk, and no quorum |

The mildest fault was the worst: the member stays in the quorum, and a round has dozens of consecutive syncs. Six
probes in a row above 0.4 s now raise an alert. Moving both leaderships away from such a replica was not built.
