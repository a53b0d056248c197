# Idle cores, and what limits a round

## Problem

On 32 idle vCPUs of an EPYC of family 25, `tuvara --scale 0.2` uses 26 cores on average, and with int4 only 21.
[busy_cores.py](alternatives/busy_cores.py) gives the busy cores in 16 equal intervals of the last round. **Each row is one verified run,** and equal runs differ by about 5%.

## Staging memory and priorities

At 94a20d2a. Seconds of rounds 2 and 3, or for lossless of round 2:

| | p99 | Upload | Download | Busy cores |
|---|---|---|---|---|
| int4, with staging for 140 updates, the default | 8.1, 7.4 | 4.1, 3.7 | 3.3, 3.0 | 18 21 23 21 17 21 18 17 5 12 32 31 31 30 30 13 |
| [Workers and sites at nice 10](alternatives/process_priorities.patch), so that the leader never waits for a core | 7.4, 7.8 | 3.8, 3.8 | 2.9, 3.2 | 18 22 23 22 19 17 22 12 5 13 31 30 30 30 29 17 |
| Staging for all 400 | 7.1, 7.5 | 3.4, 3.7 | 3.0, 3.1 | 16 32 31 28 9 10 8 10 5 13 32 31 30 30 29 11 |
| Both, with `SCHED_BATCH` | 8.0, 8.1 | 3.5, 3.9 | 3.7, 3.3 | 15 32 31 30 13 11 8 10 5 15 31 29 30 29 30 19 |
| Both, with 16 workers and 32 site processes, not 24 and 24 | 8.1, 8.3 | 3.8, 3.9 | 3.4, 3.5 | 16 28 27 21 13 8 7 8 4 21 32 32 32 31 31 18 |
| Lossless | 19.0 | 9.2 | 9.0 | 25 28 29 30 27 28 27 11 20 32 31 32 31 32 29 13 |
| Nice 10 and `SCHED_BATCH` | 19.6 | 9.6 | 9.3 | 23 27 29 30 31 30 29 14 19 32 31 31 32 31 31 14 |
| 32 site processes, and 2 GiB of staging for each worker | 19.7 | 9.3 | 9.6 | 26 30 31 31 31 31 23 7 25 32 32 32 32 32 30 14 |

The third row shows the limit of an int4 upload. Its bytes arrive within 1.9 s, all at about the same time. Then four batches of 100 follow one another, for 0.45 s each.
In a profile with 24 workers, the leader was busy for 60-88% of each batch. A third of that served the sites' calls, a tenth parsed 9,600 summaries, and a sixth validated and recorded the updates.
