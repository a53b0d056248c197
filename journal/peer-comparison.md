# Comparison with Flower and NVIDIA FLARE

The target is a round 10x faster than the faster peer at 32 sites of 0.24 GB, with 1/5 of its server
CPU per GB. The problem is to measure that without favoring blockfed. The current figures are in
[docs/peers.md](../docs/peers.md).

## The peers' configurations

From an earlier survey on the same type of machine and core split, at 16 sites of 0.24 GB:

| Configuration | Seconds per round | Server CPU s/GB | Server RSS, GB | |
|---|---|---|---|---|
| Flower, Message API | 128.6 (121.0-136.2) | 19.7 | 11.5 | One HTTP request per object |
| Flower, gRPC API | 18.6 (17.4-25.1) | 4.4 | 24.9 | Chosen. Deprecated, and limited to 2 GiB per message |
| FLARE, in memory | 21.5 (21.2-21.8) | 5.5 | 7.6 | Chosen. 53.3 s at 32 sites on an idle machine |
| FLARE, disk offload | 24.7 (24.4-31.8) | 7.0 | 5.2 | |
| FLARE, tensor streaming | 60 (one round, unverified) | | | |

FLARE's `tcp` driver with 16 MiB and 4 MiB chunks was 1.8x faster than its defaults at 2 sites. Both
chosen configurations were faster in that survey than in the comparison, which ran under heavier load.
That first comparison (commit 806800b; family 26, 4 and 8 cores, load average 19-81) gave 12.9x and 1/5.6
for simulated sites, 6.9x and 1/4.8 for real clients on tmpfs, and 4.7x and 1/4.1 on disk. Its Flower
figure was one first round. On the idle machine of family 25, Flower takes about as long and blockfed's
servers need a third more CPU time, so every ratio but tmpfs's speedup is worse.

## Decisions

- **Three rows for blockfed.** Simulated sites skip the outbox, the cache and the delta computation,
  so they alone would flatter us: 3.4 s against 9.5 s with real clients. The tmpfs row (6.4 s)
  separates the clients' CPU time from the one disk that 32 sites share only in a benchmark.
- **A server is any descendant process that is pinned to the server cores.** One sampler then covers
  FLARE's job process, the etcd members and the simulator's cluster.
- **Tolerance 2e-5.** At 32 sites, omitting the site closest to the mean moves the result by 5.8e-5,
  so the first choice of 1e-4 would have accepted a lost update. A 1% error in one site's offset fails the run.
- **The site has its own model.** Adding in place to a version's private mapping cost 0.8 more site CPU
  seconds per GB moved, and no measurable round time with 28 site cores.

## Where a real client's time goes

CPU seconds per round of one site with 0.24 GB, from `getrusage` around each call, over five rounds:

| Step | User | System | |
|---|---|---|---|
| The caller's in-place addition | 0.01 | 0.14-0.22 | 58,800 copy-on-write faults in the mapped cache file |
| `submit_update` | 0.18-0.23 | 0.26-0.32 | Delta, outbox, checksums, TLS |
| `wait_for_version` | 0.19-0.29 | 0.14-0.71 | TLS, digests, cache |
| Releasing the previous version | 0 | 0.07-0.11 | |

At commit 806800b no step dominated, and more than half is system time, so there was no cheap fix. A 4.4 s round on 8
site cores allows 1.1 CPU seconds per site even with perfect overlap; the runs used 1.5.
[site-throughput.md](site-throughput.md) has what was done about it.

## 32 sites on one disk

Idle, 4 and 28 cores, commit 4927e26 with `alternatives/site_file_variants.patch`, one run of each:

| Files that are overwritten | Variant | Seconds per round | GB written per round | Site CPU s/GB |
|---|---|---|---|---|
| None | | 21.0, 10.3, 15.3 | 12-15 | 2.4-2.7 |
| Outbox and cache | | 10.8, 12.4, 6.8 | 10-16 | 2.0-5.0 |
| Outbox and cache | Each takes the other's spare | 14.2, 8.4, 7.2 | 9-11 | 2.0-2.8 |
| Outbox | | 7.4, 6.5, 7.8 | 9-16 | 2.1-2.5 |
| Outbox | The site adds in place | 7.6, 6.9, 6.8 | 11-12 | 3.0-3.2 |
| Outbox | Sync during the encoding | 7.0, 7.3, 7.4 | 12 | 2.3 |
| Outbox | Completion before the sync ends | 6.8, 7.0, 6.7 | 12 | 2.3-2.7 |
| Outbox | No sync of the chunks | 9.1, 10.4, 9.9 | 12-13 | 2.0-2.2 |

Weakening durability gains nothing, because the kernel writes the dirty pages anyway. The slow first
rounds with a spare cache file were taken for warm-up, **probably a wrong guess**: the final nine rounds
took 10-21 s. Two cache files per site are 15 GB of dirty pages, which likely throttles every writer.
The cache's spare saves one site 0.16 s per GB, and here it seems to cost a factor of two.
It was removed in 1227f0c, and the median round on family 25 fell from 13.1 s to 6.1 s.

## Earlier results

Commit eb31ef1, idle, family 25, 9 rounds from 3 alternating runs:

| System | Seconds per round | Server CPU s/GB | Site CPU s/GB | Speedup | Server CPU |
|---|---|---|---|---|---|
| `flower` | 40.7 (38.5-50.8) | 4.47 (4.28-5.40) | 5.9 (5.5-8.4) | 1 | 1 |
| `blockfed-clients` | 13.1 (10.1-20.9) | 1.45 (1.23-1.72) | 2.6 (2.3-3.0) | 3.1x | 1/3.1 |
| `blockfed-clients-tmpfs` | 5.03 (4.85-5.24) | 1.25 (1.20-1.32) | 2.6 (2.4-2.8) | 8.1x | 1/3.6 |
| `blockfed-simulated` | 4.47 (4.12-4.75) | 1.11 (1.02-1.16) | 1.2 (1.1-1.2) | 9.1x | 1/4.0 |

The speedups of the last two rows are a little lower at 33c3bb0, because Flower was 6% faster in that comparison.

After 1227f0c, `blockfed-clients` took 7.0 s (5.9-7.5, 6 rounds) and 1.25 server CPU s/GB on family 26, against
77 s (72-88, 3 rounds) and 7.8 for Flower. That is 11x and 1/6.3. We did not count it as meeting the targets, because
Flower ran once and had been much faster on that machine.

On a busy machine (family 26, 4 and 8 cores), FLARE took 69.4 s (60.5-72.4, 4 rounds) and 8.26 server CPU s/GB,
against 44.2 s and 4.56 in one round of Flower.

## Realistic values

A constant delta would compress far better than a real one. Weights now have a scale of 0.04 and deltas one of 3e-4, so
the tolerance fell to 5e-6. Both peers pass it with 2 sites, and have not run at full size with these values.

An estimate for family 25, in server CPU seconds per GB uploaded: 1.1 for TLS and TCP in both directions at 0.69 of the bytes,
0.8 to decode each upload twice with AVX2, for its norm and for the fold, and 0.45 for backups and the commit. That is 1.2 per GB
moved, against the 0.86 that the target allows. So on loopback, compression costs these servers more than it saves, and no change
at a site can meet the target. The measured 1.65 was on an oversubscribed host.
[site-throughput.md](site-throughput.md#with-lossless-compression) has the runs.

## The timeline of a round

Seconds from a commit until the median site finishes each step, as medians of three rounds on family 25. The first two rows shared a machine.

| Commit, sites' files | Last chunk received | Fetched | First chunk sent | Last chunk sent | Accepted | Next commit | Server CPU s/GB |
|---|---|---|---|---|---|---|---|
| Before e6c3424, disk | 2.06 | 3.09 | 3.97 | 5.56 | 6.21 | 7.72 (7.31-11.68) | 1.65 |
| The same, tmpfs | 1.58 | 1.80 | 2.73 | 4.31 | 4.93 | 6.02 (6.01-6.27) | 1.30 |
| Native passes only, disk | 2.27 | 3.86 | 4.41 | 6.16 | 7.28 | 9.29 (8.18-10.09) | 1.69 |
| 121431a: also [the cache in place](site-throughput.md#the-cache-in-place), disk | 1.55 | 1.56 | 2.45 | 3.92 | 4.49 | 5.46 (5.41-6.07) | 1.20 |
| The same, on an oversubscribed host | 1.73 | 1.75 | 2.74 | 4.62 | 5.49 | 6.61 (6.49-7.40) | 1.39 |

From 121431a on, the benchmark's site releases its version before the next fetch, and the workers decode faster.

The outboxes' sync then outlasted the upload. **Syncing during the encoding, which had gained nothing twice before, now did**:
5.43 s (4.59-5.98) against 6.03 s (5.51-8.05) at f72853b, in nine rounds each from three alternating runs. Flower took 43.9 s (43.6-54.7)
and 4.97 server CPU s/GB on that machine. The documented run of the adopted code, on another machine, was slower: 5.97 s.

10x needs 4.4 s, and the servers' CPU time alone is 4.5-4.9 s on four cores, so no change at a site reaches it. Not built: serving downloads
oldest first, so that early sites encode while others download. It would fill the servers' idle second, but spread the uploads over more batches.

With a constant delta, 33c3bb0 took 6.09 s on disk, 4.96 s on tmpfs and 4.32 s with simulated sites, against Flower's 38.1 s.
So the rise from 6.3x to 7.3x comes almost entirely from Flower's slower rounds, whose cause was not investigated.

## Wrong guesses

- One warm-up round was assumed to be enough. Flower's rounds at 16 sites took 29.4 then 23.0 s, 34.0
  then 20.5 s, and 28.1 then 22.4 s. The command's default of three timed rounds reduces that bias.
- Server CPU per GB was assumed to be independent of the sites. It is 0.81 s with simulated sites and
  1.12 s with real ones, for a cause that was not profiled. It also rises to 1.07 s at 16 sites,
  probably because the commit costs the same at any site count.

## The two peers in one run

NVIDIA FLARE was slower than Flower in one run on the same machine type, in which each site's delta was a constant. Each has 3 rounds:

| System | Seconds per round | Server CPU s/GB | Site CPU s/GB | Server peak RSS, GB |
|---|---|---|---|---|
| `nvflare` | 51.2 (48.6-52.4) | 6.74 (6.44-6.99) | 3.8 (3.8-3.9) | 14.7 |
| `flower` | 40.1 (38.1-54.2) | 4.49 (4.32-5.77) | 6.4 (5.5-8.6) | 47.1 |

## A killed peer server

Observed once each with 2 sites: SIGKILL to every server process during round 2, then the same
command again. Neither peer was given a standby server or a job that loads its own checkpoint.

| System | Result |
|---|---|
| Flower, gRPC API | The sites exit with `UNAVAILABLE`. The new server starts at round 1. |
| Flower, Message API with `--database` | The sites reconnect. The run ends as `finished:failed`. |
| NVIDIA FLARE | The sites abort the job. No round completed in the next three minutes, and its status stayed `RUNNING`. |

## The method of the manual's figures

`benchmarks/peers/compare.py` needs Linux, `taskset`, `openssl`, jemalloc, `blockfed[server]`, 100 GB of memory and 25 GB of disk, and installs the peers under `build/peers/`.

- 32 sites each download 0.24 GB of float32, add a synthetic delta and upload it, on loopback. They do not train.
  A hospital's link would limit every system alike.
- A round is the interval between two aggregates, after one untimed round. A GB counts both directions, before compression.
- Every element of the final model must be within 5e-6 of the expected mean, which exposes one omitted update.
- blockfed runs 3 replicas and 4 workers over mutual TLS, and syncs each version to disk. Flower uses its deprecated gRPC API,
  in-place FedAvg and TLS without client certificates, and writes nothing.
- Both peers run on jemalloc with huge pages, in the fastest of the [configurations tried](peer-comparison.md).
