# Per-class metrics made a backup time out, and took five times the documented memory

**Found by** an independent test of the limits, by a model.

**Symptom.** With 400 sites and 120 metrics that each have their own example count, the leader grew to 1.4 GB, against a documented 0.31 GB, and a failover took 10 to 13 s.
With 650 sites, `backup` timed out.

**Cause.** Each distinct count became a report, with an etcd key and about 0.9 kB of objects, which the leader kept for 33 ledgers. A new leader kept every ledger that it had read.

**Fix.** From feature level 5, a request with over 4 distinct counts is one report with a count for each metric. The leader keeps committed reports as arrays of 12 bytes a value,
and at most 35 older ledgers.

We expected that to suffice, but the history also caches 8 decoded records. Single runs with 400 sites and 3 replicas, at a load average of 45 to 110 on 32 cores:

| The leader's memory in MB after | 16 rounds | 36 rounds |
|---|---|---|
| One report, and arrays | 326 | 380 |
| Old cached records drop a large decoded ledger | 287 | 314 |
| And leave the cache once they are on the disk | 265 | Not measured: the run timed out under load |

In the second run, a backup took 3.2 s and a failover 5.7 s. The first `version compare` took 7 s after the failover, and 19 s after a revocation.

**Cost.** A release before 0.4.1 cannot read such a ledger. Looking up an update's outcome in an older large record reads it again.
With 4 sites, 10 metrics, and a status request in each round, the leader used 184, 208 and 188 ms of CPU time a round, against 137, 163 and 151 ms in 0.4.0, run alternately.
That includes every change since 0.4.0, among them the status's selection of the best versions.

**Test.** `test_counts_by_metric_take_one_report`, and `tests/coordinator/test_comparisons.py`.

## With each site's value of every metric

`python -m benchmarks.evaluation_memory DIRECTORY --rounds N` retains every version. The leader's memory in MB, against a documented 306, in single runs at a load average of 60 to 135:

| | Round 36 | Its backup | Its failover | Its revocation | Round 80 | Its backup | Its failover | Its revocation |
|---|---|---|---|---|---|---|---|---|
| Before, with the values of no metric | 287 | 293 | 297 | 276 | | | | |
| 6 bytes for each value, and one array for each ledger | About 289 | | | | 317 at round 67 | | | |
| And one malloc arena | 253 and 261 | 276 | 272 | 276 | 284 | 303 | 312 | 363 |

We expected the many small arrays to fragment the heap, but merging them only paid for the new values. The process's mappings showed the cause: the log's and the collector's threads started before
`M_ARENA_MAX` was set, and each of their arenas kept 20 to 47 MB of freed ledgers. `tests/replica/test_malloc_arenas.py` checks that. The effect on a commit's duration was not measured.

With 36 versions, a backup took 5.9 s, a failover 6.3 s, and `--best` 0.8 to 1.6 s, against 0.2 to 0.5 s before. After a revocation `--best` took 14 s, and 46 s with 80 versions.

**Still open.** With 80 versions, a revocation keeps each version's values twice, and a new leader caches 35 old ledgers' reports and 8 records. A prototype shared the values between both variants. By `tracemalloc` on one version's summaries, times 80,
a revocation adds 42 MB; with shared arrays 21 MB, and with shared extremes too 12 MB. The leader would still need about 333 MB, and 312 MB after a failover, so it was not kept:
every comparison would have to mask the revoked sites. The remaining option is to keep the summaries on the disk, which each commit's retention would then read.
