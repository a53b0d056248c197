# The speed of a site and of the commands

`benchmarks/interfaces.py` times every interface. The goal for one site is 1 GB/s each way. A fetch
reaches it, and so does the upload itself. **A whole submit, until acceptance, misses it** at 0.7 GB/s.

## Gaps in order of size

Single runs on a 32-vCPU machine at a load average of 60-80.

| Gap | Cause | Before | After |
|---|---|---|---|
| Adapter, 3,000 blocks | Each block searched every module and parameter | Unfinished after about 3 minutes | 1.4 CPU s |
| `init`, 3,000 blocks | Each pattern met each name; blocks were synced one by one | 28 s, 13.7 CPU s | 6.5 s, 4.6 CPU s |
| Every process's start | Importing `ml_dtypes`, now done only for bfloat16 | 2.6-3.0 s | 1.4 s |

`submit` also compared every tensor for every block; that was fixed without a measurement before it.

## Throughput

One site, 0.62 GB, 3 replicas and 4 workers on one otherwise idle 32-vCPU machine. Its host was
oversubscribed (38-244 s of vCPU wait in each 2-minute run), and the variants ran in a fixed order.
GB/s, as the median and range of six transfers:

| Variant | Submit | Fetch | Fetch, CPU s |
|---|---|---|---|
| A thread for each chunk | 0.26 (0.16-0.37) | 0.41 (0.30-0.79) | 1.6 |
| Hashing on the event loop, and one encoding thread | 0.38 (0.33-0.50) | 0.55 (0.49-0.86) | 1.3 |
| Hashing, reads and writes on the event loop | 0.36 (0.17-0.53) | 0.68 (0.53-0.83) | 0.9 |
| No `fallocate` | 0.30 (0.23-0.45) | 0.69 (0.65-0.73) | 1.4 |
| Sync before the upload, default switch interval | 0.25 (0.20-0.33) | 0.61 (0.34-0.80) | 1.4 |

The first and the last row run nearly the same fetch, so the noise is at least 50%, and no change has
a proven gain. **The guess that a thread for each chunk would help looks wrong**: it costs half as
much CPU again and is no faster. The likely cause, not profiled, is that the TLS session releases the
GIL for every 16 KiB record, so each helper thread forces hand-overs. Work on the event loop alone
takes about 1.5 CPU s per GB here, so 1 GB/s needs parallelism without that contention, such as a
native record loop. A submit also waits for the disk, which wrote and synced 1.1-1.5 GB/s, and for the
fold and its backup. In isolation, `fallocate` cut a write from 0.33 to 0.21 CPU s per GB.

### Removing the threads

A second comparison alternated the two variants four times: a new process each time, 1 GB in 100
tensors, 1 replica and 4 workers on 18 cores, with other work on the remaining ones.

| Variant | Fetch, GB/s | Fetch, CPU s | Submit, GB/s | Sending alone, s |
|---|---|---|---|---|
| A thread for each chunk (commit 9a69f2f) | 0.93, 0.20, 0.82, 0.89 | 1.7-8.9 | 0.54, 0.20, 0.57, 0.52 | 0.90-1.03 |
| **On the event loop** | 1.37, 0.97, 1.31, 1.12 | 0.7-0.9 | 0.31, 0.70, 0.75, 0.70 | 0.54-0.56 |

The threads were removed. A submit is now three serial phases: 0.45 s to encode into the outbox, 0.55 s
to send, and about 0.4 s for the sync, the fold and its backup (2.2 s once). The first cannot overlap the
second while the update's ID is a digest of its content, because the declaration needs that ID.

## A busy training thread

With a thread of pure Python running, a 52 MB submit moved 0.027-0.036 GB/s and a fetch 0.041-0.060.
Shortening the switch interval to 0.1 ms during transfers gives 0.05-0.15 and 0.10-0.16. The slower
variant also synced before its upload. A background resend runs the same upload code.
