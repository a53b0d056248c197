# Serving continuous sites from 16 cores

## Problem

Sixteen cores can move a round's bytes within ten minutes, so the first guess was that they would simply do. The first
full-size run of `tuvara-day --continuous` had 8 updates accepted and 8 complete at its deadline, with 156 uploading and
208 waiting. Each site started 1.5 times its own upload time before the deadline, at least 100 s in the first round. The
workers needed about 300 s for all of them.

## When sites start

| Option | Result |
|---|---|
| Each site learns from its own upload time, which includes the queue | The run above; stopped after one round. It loses at least that round, and again after each restart of the sites. |
| Every site starts the whole ingest time earlier | Not run. All 400 updates would be staged at once, and every site would lose the most training. |
| The leader assigns each site a slot | Not built. It needs state for each site that a new leader would lose. |
| **The leader publishes the ingest time, and each site adds a random part of it** | 360 of 360 on-time sites, 40 s before the deadline |

The second run also had a worker on each replica's machine, 13 instead of 10, so the two changes are not separated.
Ten workers had staged 80 of 277 GB shortly before the deadline, so three more could not have closed the gap.

The leader needs the workers' capacity. The peak upload rate is no use: once uploads are spread, it measures the spread.
Downloads always saturate the workers, and the balancer already measures them. Receiving ran at 0.67 of the serving
rate, and the estimate takes 0.5. Until a measurement exists, a worker process is assumed to serve 100 MB/s.

## Memory

In the second round of that run, seven of the ten 4 GiB workers ended, with the others at 3.6 GB. The sizing rule
assumed equal shards, but they had 38 to 157 chunks. Placement balanced bytes times sites, and the cheap chunks of
the 14-site block all went to the workers that were slightly below the mean load.

Shards for `tuvara`'s block sizes, where workers join one by one before the sites enroll:

| Placement | Chunks of 10 workers | Of 64 | Peak load of 64, to the mean | Other chunks moved by the loss of one of 29 |
|---|---|---|---|---|
| By load | 76-297 | 9-34 | 1.01 | 172 |
| By load, with at most 1.1 times the mean size | 108-126 | 13-20 | 1.06 | 92 |
| A quota of each block, the remainder by load | 113-120 | 16-22 (38-56 of 29) | 1.02 | 0 |
| The same, with at most 2 chunks over a quota | 113-115 | 11-19 | 1.09 | 0 |
| **With at most 4** | Not recorded | 13-21 (38-42 of 29) | 1.04 | 0 |

The last column was a surprise: a lost worker owns 40 chunks, and four times as many moved. The test of that property had
used a freshly computed placement. The rows with quotas also never rebalance on a loss.

The third run, with the limit of 2 and 600 instead of 1,200 MiB of staging memory, is in
[the sizing guide](../docs/sizing.md#a-cluster-of-16-cores). No smaller cluster was tried. A worker still does not check that
its shard fits its machine's memory.
