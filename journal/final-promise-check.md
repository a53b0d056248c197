# The independent check of 0.4.0's promises

The project's history checker was written with the servers, so both could share a mistake. A tester who wrote neither wrote this one.

```sh
python -m benchmarks.promise_check /tmp/run --seed 1 [--regions]   # records, checks, and seeds violations
python -m benchmarks.promise_check.checker /tmp/run                # checks a record again
```

## Method

- **Cluster:** three replicas and four workers, or six in three regions that are 80 to 250 ms apart. The model has 0.4 MB, rounds take 8 s, and S is 4.
- **Clients:** 200 real `Client`s in the brief's mix, with uneven counts. 14 have pathology (K = 9), and three of those kill themselves mid-upload. Sites go offline, return stale, exit, retry and send duplicates. Each also passes changed tensors that it does not declare, and private ones.
- **Loops:** three sites with `join_federation` and three with `join_continuously`, one of each in every region. Each step changes an element of its own in two blocks, one of which is often held.
- **Faults:** the leader is killed, paused, cut off or erased; workers are killed, paused or cut off; every node is killed; all replicas are separated; a third of the clients and one loop are killed; a region is killed or cut off. A tolerated fault lasts until a new version has updates.
- **Checker:** it imports only NumPy and its own workload. It recomputes every element of every version in float64 from what the clients recorded. The ledger only names the members, and a loop's base.

## Promises

| Promise | Required of the record |
|---|---|
| Brief 1, P1: an acknowledged version survives | No fetch of the latest misses a version that any site had seen before it began. |
| Brief 2, P2: whole versions, in order | Each fetch and each loop's load has the observer's bytes, and no site's numbers decrease, across crashes too. |
| Brief 3, P3, P6: counted once, in exactly the declared blocks; a rare encoder is not diluted | Each block changes by its declarers' weighted mean, within 3e-7 for deltas of 0.008 or more. A site's counted bases increase. |
| Brief 4, P4: K and S | Values and revision change exactly if a block has K contributors. No counted base is over S rounds old. |
| Brief 5, P5: only a majority commits | No version appears without one. With one, a version has updates within 90 s, during and after each fault. |
| P7: outcomes | Each outcome and retry agrees with the values, each refusal is justified, and no accepted or persisted update disappears. |
| P8: private blocks | No server's file has the private values at the end. |
| P9: finite values | Every value of every version |
| P10: only new training | A loop's step enters at most one version, at its site's weight times a power of one half. |

Each run then seeds 16 violations, one of each kind but P8's, into copies of its record, and fails unless each is reported. The subtlest omits the lightest of a round's updates from the ledger.

**Not checked here:** masking, lossy encodings, operators' commands, `allowed_regions`, unenrolled sites, non-finite uploads, power losses, the documented recovery times, and steps that a loop loses.
The [project's own runs](../CONTRIBUTING.md#testing-the-promises) cover those. The search for private values would miss compressed ones.

## Results

The machine was shared and loaded. With regions, the one relay process was saturated, which itself cost the leader its majority at times, so these runs measure no time.

| Seed | Regions | Faults | Versions | Counted updates | Fetches | Refusals | Crashes mid-upload | Loop steps | Violations | Seeded ones found |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 3 | 4 | 20 | 2,071 | 2,284 | 83 | 17 | 1,382 | 0 | 16 |

## Release 0.4.1

With `--regions`, after [a fix of the observer](bugs/observer-in-a-cut-region.md). Each run found all 16 seeded violations. A region's cut ended at the first new version; one of 90 s loses its exited sites' updates.

| Seed | Commit | Counted updates | Violations |
|---|---|---|---|
| 7303 | c69fa88d | 5,503 | 0 |
| 7404 | 9ebe5308 | 5,356 | 0 |
| 7505 | b778f581 | 4,670 | 0 |
