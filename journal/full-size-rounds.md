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

## With the closing batch, the new vote and home workers

Two clusters with the layout above, one after the other. Every round was traced and verified, and counted all sites. The new code ran with `--cold`; 0.4.1 has no such
option, so only its first round is cold. The runs did not alternate, and a cluster's machines changed their speed between runs.

| Cluster | Bare sockets, GB/s in and out | Code | Workload | p99 of each round, s | Limit, s | Median ratio |
|---|---|---|---|---|---|---|
| A, family 25 | 10.0, 13.4 | 0.4.1 | int4 | 35.5, 29.1, 27.1 | 10.2 | 2.8 |
| | | c07ff55a, whose window had a bug | int4 | 27.3, 24.3, 21.5, 23.9 | 10.2 | 2.4 |
| | | 380e3176 | int4 | 29.0, 22.6, 19.8, 21.8 | 10.2 | **2.2** |
| | | 380e3176 | Lossless | 85.1, 75.6 | 52.4 | 1.5 |
| | | 380e3176 | 4,000 sites | 44.5, 36.1 | 10.2 | 3.9 |
| B, family 26 | 14.3, 16.5 | 0.4.1 | int4 | 36.3, 32.8, 33.7 | 7.7 | 4.4 |
| | | bb620ed3, whose window repeated its trial | int4 | 23.5, 23.7, 19.5, 24.1, 24.5 | 7.7 | 3.1 |
| | | afb5057e | int4 | 20.6, 19.0, 17.3, 19.7, 22.2 | 7.7 | **2.6** |
| | | bb620ed3 | Ternary | 18.8, 19.8, 19.5 | 3.8 | 5.1 |

So int4 is 1.3 and 1.7 times as fast as in 0.4.1, and ternary 1.7 times as fast as that release's int4. **No row is within twice its limit, except the lossless one.**
Three regions have not run.

### Each part by itself

`UPLOAD_VARIANTS` switched parts off by round, in one run. Seconds until the last byte, and until the commit:

| Variant | Cluster A, 380e3176 | Cluster A, c07ff55a | Cluster B, bb620ed3 |
|---|---|---|---|
| All | 9.4, 12.8; 9.2, 12.2; 9.6, 14.1 | 10.5, 18.1; 13.0, 15.6 | 13.1, 15.7; 9.7, 11.8; 12.8, 15.6; 10.5, 14.1 |
| Without early sums | 9.0, 13.3; 9.1, 13.5 | 10.2, 15.1; 12.6, 17.5 | |
| Without the window | 11.2, 14.4; 11.2, 14.2 | | |
| Without the closing batch | | 20.3, 22.8; 10.8, 15.3 | 12.7, 17.5 |
| None of them, and batches of 100 | | 10.8, 21.6 | 15.9, 20.8 |

The window gains 1.8 s of the upload, mostly in its tail. Early sums gain about 0.6 s after the last byte, and cost 0.3 s before it. The closing batch gains up to 2 s. Those last two are
within the variation between rounds. The vote's gain is read from the traces: from the finalization's start to the commit, 3.3-3.6 s became 2.1-2.4 s on A, and 2.5-2.8 s became 1.3-2.8 s on B.
Home workers, with the early offer, moved the median site's first download request from 0.5-1.3 s after the commit (A, 0.4.1) to 0.2-0.7 s (B).

### Where the time goes now

The median round of afb5057e on cluster B: 19.7 s, against a limit of 4.1 s up and 3.6 s down.

| Seconds until | 50% | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Admitted | 2.4 | 5.1 | 5.2 | The window |
| Sent | 4.5 | 6.8 | 9.5 | Three streams, two of them to one worker with 32% steal |
| Folded, by the workers | 10.0 | | 10.5 | |
| Finalized | 10.7 | | 10.8 | |
| Committed | | | 12.6 | The replicas receive the 0.3 GB of steps at 154 MB/s |
| Download starts | 13.0 | 13.3 | 13.9 | |
| Downloaded | 16.3 | 17.3 | 20.7 | One site machine with 45% steal. It has 7 sites, and a p99 ignores 4. |

| The workers' CPU time | Seconds | blockfed | Network stack | Disk | Steal | Idle | MB/s each |
|---|---|---|---|---|---|---|---|
| Upload, to 90% | 6.8 | 24% | 42% | 0% | 12% | 22% | 298 in, against 446 for bare sockets |
| From then to the finalization | 3.7 | 7% | 5% | 0% | 5% | 83% | |
| Commit | 2.0 | 6% | 6% | 0% | 4% | 84% | |
| Download, to 90% | 4.7 | 20% | 33% | 0% | 18% | 28% | 435 out, against 515 |

A site's upload to one worker took 0.26 s in the median and 1.4 s at 99%, and its download from one 0.70 and 2.3 s.

### What stands in the way

1. **The upload's tail: 1.1-2.7 s.** In the rounds of bb620ed3 it was 2.4-7.7 s, mostly of one to four streams to one slow worker, which nobody steals or repeats.
2. **The download's tail: 3.4-6.9 s on B, and 1.0-2.9 s on A.** Slow site machines cause it, so no change of the servers helps. Without it, B's median round would take 2.3 times the limit.
3. **The upload's rate: 2.7 s.** Workers receive at two thirds of the bare rate, and are busy for four fifths of that time. The limit also counts the three replicas, which take no upload.
4. **From the last byte to the commit: 2.3-4.2 s.** The fold takes 0.6-1.0 s for its slowest worker, and each replica needs 1-2 s to receive the steps.
   With ternary it is 4.5-5.6 s: in one round, the commit waited another 1.4 s after the vote.
5. **With 4,000 sites, the leader's core.** It was 80-90% busy, and ran six serial batches, because neither the hold nor early sums cover such a burst.
6. **Lossless uploads arrive in waves,** at 262 MB/s for each worker on A. They were not measured again after the change of their staging.

Wrong guesses: the first rule for slow workers suspended three in 11 rounds, at 55-78% of the median rate, and two of those rounds took 7-10 s longer. It now needs a rate below 35%.
The admission window had a bug in two of the four commits that ran. The testbed showed the first, and only full size showed the second.

On one machine of 32 vCPUs, where the cores are the limit, afb5057e is no slower than 0.4.1: lossless rounds at `--scale 0.2` took 16.4, 14.7; 16.5, 15.5; 17.3, 15.5 s,
alternating with 19.3, 14.5; 17.5, 15.4; 16.6, 16.3 s.
