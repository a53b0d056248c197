# Estimates and a run behind the sizing rules

These figures are of release 0.3.1 or earlier.

## The cluster of 16 cores

In one verified run of `blockfed simulate tuvara-day --continuous`, all 360 on-time sites counted in each round.
The links were modelled, and the first round had no download before its uploads.

| Round | Counted | Last on-time update before the deadline, s | Deadline to commit | Download |
|---|---|---|---|---|
| 1 | 360 | 49 | 2.6 | 236 |
| 2 | 367 | 29 | 3.3 | 236 |
| 3 | 370 | 41 | 2.8 | 217 |

## Larger federations, on paper

None of these was run. They assume `tuvara`'s mix, machines with 25 Gbit/s and 16 cores that reach
u = d = 2.5 GB/s, r = 1 GB/s, and a turnaround of 120 s plus a margin of 40%.

| | `tuvara` | 40,000 sites | 6B parameters |
|---|---|---|---|
| B | 441 GB | 44 TB | 4.4 TB |
| Worker machines | 5 | 412 | 42 |
| Bandwidth in each phase | 60 Gbit/s | 5.9 Tbit/s | 590 Gbit/s |
| Staging memory in all | 55 GB | At least 55 GB | 550 GB |
| Replica disk | 150 GB | 150 GB | 1.5 TB |
| Replica memory | 0.8 GB | Over 10 GB | 4 GB |
| First limit | | The design; see below | A site at 300 Mbit/s needs 290 s each way: use int8 or longer rounds |

**40,000 sites need changes that are not built.** 6,600 worker processes exceed the model's 1,149
chunks, and would hold 22 million connections. The one leader would run 400 or more batches in
sequence, each with a command to every worker, and send the manifest 40,000 times, about 4 GB. That
calls for groups of sites, each with its own workers and accumulators. A turnaround of 20 minutes
needs a tenth of the machines and avoids only the first of these limits.

## Checks of the sizing rules

| Rule for | Check |
|---|---|
| Staging memory, all workers together | [Measurements](staging-and-admission.md#staging-memory-and-throughput) |
| Worker process | Predicted 2.8, 3.3, 5.3 and 5.5 GB; measured 2.9, 3.0, 5.1 and 5.8, without steps |
| Staging disk, all workers together | For `tuvara-day`, 260 GB [delays no upload](../docs/performance.md#limited-links), and 30 GB delays each by two minutes |
| Replica memory | At 400 sites, 0.25 GB with 4 workers and 0.60 with 64; 1.2 GB at 4,000 |
| Replica cores | Beside a worker on 2 cores, a commit took 41-56 s instead of 13-17 |
| Replica disk | With 653 blocks and 8 sites, a record takes 1.0 MB, and 0.26 MB once it is old |
