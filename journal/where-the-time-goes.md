# Where the time goes in `tuvara`

The main job at full size: 400 sites and 600M parameters, with 305.8 GB up and 293.2 GB down in a round, after lossless compression. Commit 3fa7d954.

**No cluster was available, so this is one machine:** 32 idle vCPUs of an AMD EPYC (family 26), 125 GB of memory and one disk.
3 replicas, 24 workers and 24 site processes stand for machines, and the network is loopback. The simulated sites neither train nor encode.
It therefore says nothing about real links or slower machines; [scaling-runs.md](scaling-runs.md) has the runs on separate machines.

```sh
python -m benchmarks.time_breakdown OUTPUT tuvara --rounds 2 --staging-memory 2GiB --staging-disk 512MiB --control
```

Every version passed verification. The figures are those of round 2 in one run. Round 1 took 47.6 s, and a run without instrumentation took 45.0 and 43.1 s.

## The table

**The round took 42.4 s. The limit is 15.9 s, so it is 2.7 times the limit, and misses the aim of 2.**

The limit is the measured time of bare mutual-TLS sockets on the same cores, which move the round's bytes up (8.0 s) and then down (7.9 s).
They send one cached buffer and discard it, and used 27 of the 32 cores. A real round must also checksum, add and store the bytes, which this limit omits.

Times are seconds from the round's start. Shares are of the processes' time until 90% of the sites finish the phase: 0 to 19.5 s, and 22.1 to 41.7 s. The commit's cover 20.1 to 22.1 s.

| Phase | 50% | 90% | Last | Long tail | Who | Computing | Sending | Disk | Waiting for a core | Asleep | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Upload, until each site is accepted | 15.6 | 19.5 | 20.1 | 0.6 | Sites | 22% | 22% | 0% | 5% | 51%, mostly for admission | They waited for others: admitted last, after 18.0 s against 9.0 s, with smaller updates (488 against 795 MB) |
| The same, until each worker has folded | 19.9 | 20.0 | 20.0 | 0.0 | Workers | 42% | 19% | 0% | 12% | 27% | No tail: every batch needs every worker |
| Commit, until the replicas have stored it | 22.0 | 22.0 | 22.0 | 0.0 | Replicas | 45% | 4% | 37% | 1% | 13% | No tail in the majority. The third replica is not awaited, or timed. |
| Download, until each site has verified it | 40.2 | 41.7 | 42.4 | 0.7 | Sites | 55% | 18% | 2% | 21% | 4% | A slower machine: all 40 were in 4 of the 24 processes, which had equal bytes but waited for a core 29% of the time, against 22%. Their own downloads were also larger (818 against 724 MB). |
| The same, until each worker has served | 42.2 | 42.4 | 42.4 | 0.0 | Workers | 19% | 26% | 0% | 36% | 18% | No tail |

| Single request, ms | Count | Median | 99% |
|---|---|---|---|
| A site's poll for its admission | 1,005 | 5,036 | 5,173 |
| A site's upload to one worker | 9,692 | 253 | 810 |
| A site's poll for its acceptance | 435 | 2,504 | 5,041 |
| A site's download from one worker | 9,685 | 5,271 | 11,358 |
| A worker's fold of a batch | 120 | 207 | 466 |
| A replica's vote, which stores blocks (4 of them during the upload) | 6 | 1,727 | 1,816 |
| The leader's record of a batch in etcd | 5 | 17 | 38 |

A poll returns after about 5 s, and is then repeated.

**How the shares were measured.** Thread states are sampled every 0.27 s. `schedstat` divides runnable time into running and waiting for a core, and `perf` at 19 Hz divides
running time into computing, sending (TLS and sockets, both ways) and file I/O. So the shares are inferred from three measurements, and those of the 2 s commit rest on few samples.

**What they waited for.** During the upload, a site spent 51% of its time waiting for admission, 5% sending, 15% waiting for its acceptance, and 30% waiting for the other sites.
Admission waits for staging memory: the workers had 24 × 2 GiB for 305.8 GB, and admit longer transfers first. What the workers waited for while asleep was not measured.
During the commit, the cores were 86% idle, and the one disk that all replicas share was 93% busy, at 4.7 GB/s.

## What stands in the way

The machines were busy. The cores were 15% idle in the upload and 5% in the download, and the two tails add up to 1.3 s. The round's 1,136 CPU seconds, spread evenly over the cores, take 35.5 s.
Perfect coordination alone would thus give 2.2 times the limit. Twice the limit needs less work for each byte:

| Share of CPU time | Cores | TLS and sockets | Python | Fold and codec | Checksums | Memory copies |
|---|---|---|---|---|---|---|
| Upload, sites | 10.9 | 49% | 19% | 1% | 10% | 18% |
| Upload, workers | 14.9 | 32% | 29% | 21% | 4% | 8% |
| Download, sites | 17.9 | 24% | 25% | 17% | 19% | 6% |
| Download, workers | 11.0 | 58% | 21% | 0% | 0% | 16% |

Python and memory copies are 31% to 37% of each row, and are the first candidates. The sites use half of all CPU time, which real hospitals would supply themselves. No speed-up was tried.

## Harder loads

One run each, with the same command and the options below. All passed verification.

| Load | p99, s | Limit, s | Ratio | Accepted: 50%, 90%, last | Verified: 50%, 90%, last | Idle cores | What limits it |
|---|---|---|---|---|---|---|---|
| `--encoding int4`, full size | 16.0 | 3.3 | 4.8 | 5.1, 6.3, 6.3 | 15.1, 15.7, 16.1 | 30% | The commit is no shorter (2.4 against 2.0 s), on a 95% busy disk. The download uses 19 cores at the sites, 27% of it to apply int4 and 29% in Python. |
| `--sites 4000 --scale 0.02` | 22.0 | 3.3 | 6.7 | 10.3, 13.8, 14.2 | 21.2, 21.8, 22.0 | 41% | Coordination: in the upload, one replica uses 0.95 cores, mostly in Python, while half of the cores are idle. Sites then wait 1.9 s for the manifest. |
| `tuvara-day --scale 0.05 --round-seconds 40` | 29.5 | 28.0, its slowest link, up and down | 1.2, for the last site's 33.9 s | 18.8, 22.3, 31.3 | 42.5, 45.2, 53.9 | 86% | The tail, 9 s each way: the last tenth's links need 11 to 13 s for both directions together, against 3 s. The 3 sites with an injected crash were among the last to upload. |

The last two had 1 GiB of staging memory. `tuvara-day` had 1 GiB of staging disk and 360 on-time sites. Its finish times include the simulated training. Its turnaround starts when that ends, at 20.0 s, and includes 9 s of waiting for the deadline.
With 4,000 sites, the first round took 29.3 s. In the second, the workers had unequal work: 13 received 140 to 1,491 uploads each and finished by 7.7 s, and 11 received 3,000 to 4,000 and finished by 13.2 s.
Regions, secure aggregation and failing servers were not measured here.
