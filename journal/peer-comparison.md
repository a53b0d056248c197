# Comparison with Flower and NVIDIA FLARE

The target is a round 10x faster than the faster peer at 32 sites of 0.24 GB, with 1/5 of its server
CPU per GB. The problem is to measure that without favoring blockfed. The current figures are in
[docs/peers.md](../docs/peers.md); they were measured with the source of commit 806800b.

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
blockfed ran under that load too, but a run on an idle machine is still missing.

## Decisions

- **Three rows for blockfed.** Simulated sites skip the outbox, the cache and the delta computation,
  so they alone would flatter us: 3.4 s against 9.5 s with real clients. The tmpfs row (6.4 s)
  separates the clients' CPU time from the one disk that 32 sites share only in a benchmark.
- **A server is any descendant process that is pinned to the server cores.** One sampler then covers
  FLARE's job process, the etcd members and the simulator's cluster.
- **Tolerance 2e-5.** At 32 sites, omitting the site closest to the mean moves the result by 5.8e-5,
  so the first choice of 1e-4 would have accepted a lost update. A 1% error in one site's offset fails the run.
- **Flower at 16 sites too.** At 32 it passed 70 GB in all during the warm-up round, and the machine
  could spare 100 GB only once.

## Where a real client's time goes

CPU seconds per round of one site with 0.24 GB, from `getrusage` around each call, over five rounds:

| Step | User | System | |
|---|---|---|---|
| The caller's in-place addition | 0.01 | 0.14-0.22 | 58,800 copy-on-write faults in the mapped cache file |
| `submit_update` | 0.18-0.23 | 0.26-0.32 | Delta, outbox, checksums, TLS |
| `wait_for_version` | 0.19-0.29 | 0.14-0.71 | TLS, digests, cache |
| Releasing the previous version | 0 | 0.07-0.11 | |

No step dominates, and more than half is system time, so there was no cheap fix. A 4.4 s round on 8
site cores allows 1.1 CPU seconds per site even with perfect overlap; the runs used 1.5. Not tried:
reusing the previous cache and outbox files, instead of allocating and freeing 0.48 GB of page cache
per round; and more site cores, which would help the peers' sites too.

## Wrong guesses

- One warm-up round was assumed to be enough. Flower's rounds at 16 sites took 29.4 then 23.0 s, 34.0
  then 20.5 s, and 28.1 then 22.4 s. The command's default of three timed rounds reduces that bias.
- Server CPU per GB was assumed to be independent of the sites. It is 0.81 s with simulated sites and
  1.12 s with real ones, for a cause that was not profiled. It also rises to 1.07 s at 16 sites,
  probably because the commit costs the same at any site count.
