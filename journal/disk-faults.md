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

The thresholds of 5 MB/s and 5 s are not tuned. Slow disks were tested with a simulated clock only.
