# Why regions were slower on separate machines

**Problem.** [On 29 machines](region-measurements.md#a-regions-power-loss), a region's loss cost the others 22-30 s, and p99 was 1.38-1.57 times one region's.

## Two wrong guesses

- **Serial round trips.** In the code, a wave of uploads has half a round trip to the leader for its grant, half for its completion, one each for `PREPARE` and `FOLD`, and one etcd write.
  That is about 1 s at 250 ms, and other uploads continue meanwhile. It cannot explain 30 s.
- **Local kills close connections.** `--lose-region` was already silent. What one machine hid is capacity: a lost region leaves its cores to the others.

[throttled_regions.py](alternatives/throttled_regions.py) gives each worker 0.12 cores, and reproduces both misses. The runs have 200 sites, `--scale 0.05`, and 13 workers with 280 MiB of staging each.
Each variant ran once, with a load average between 3 and 36, and the leader's region varied.

## A region's loss

The lost region's sites queued last, but took the survivors' capacity once they were admitted, and at the download. `FallbackGate` now defers their uploads and their polls for a version
while the group is busy, until its own sites have the version, and for a quarter of a round at most. An update at the largest staleness is not deferred, nor is one before a deadline's cutoff.

| p99, s | `us` | `eu` | `asia` | Counted |
|---|---|---|---|---|
| Before, no fault | 32.0, 27.1 | 32.1, 27.3 | 32.3, 26.9 | 200 |
| Before, `us` lost, with the leader at the start | 85.3 | 59.6 | 50.7 | 123 |
| After, no fault | 28.8, 29.3 | 28.8, 29.7 | 28.7, 29.2 | 200 |
| After, `us` lost, without the leader | 60.9 | 27.0 | 26.9 | 102 |

The second loss had no failover, which cost 7-9 s in earlier runs, so the gate explains only part of the difference. The other updates counted in the next round.

## Turnaround

A batch copies and backs up the sums of a whole model. One region ran 3 batches in a round, and three regions 12-16, of which `asia` had 7 or 8 with about 4 updates each.
The third guess was the delay of 2 s. A group's delay now grows with its last batch's duration, up to 2 s divided by its share of the workers.

| p99, s | First round | Later rounds | Server CPU of those, s |
|---|---|---|---|
| One region | 25.6 | 20.7 | 54 |
| Three regions, before | 55.9, 55.7 | 32.2, 27.3 | 70, 62 |
| With the longer delay | 33.7, 32.6 | 28.8, 29.7 | 70, 69 |

**It helps only a round with new connections.** Later rounds still take 1.4 times as long, which misses 1.25. `asia` keeps its small batches, because its staging holds about 8 updates.
So the rule of 25-50 updates of staging probably applies to each region. A run with that much was not completed. The commit also takes 2.2-4.0 s instead of 0.6.

## Open

The default staging is 35% of a machine's memory, whatever its region's size. With two machines of 8 GB and M = 2.4 GB, the sums alone exceed the rest, and nothing warns.
Workers would have to report their memory, so that the leader can lower the budget or raise an alert.

## Spreading, and fetching at once

At full size, the 220 sites of a lost region needed 94 s. They waited 26 s at the gate for a committed version, and then all uploaded to the 9 workers of the next nearest region, while 6 others idled.

Each such site now draws its region in proportion to the workers, among those that it reaches and allows. A draw by name needs no state, and gives its upload, its download and its home worker the same region.
The gate no longer defers fetches, and it opens for uploads at the commit, because downloads use the links' other direction. The other regions pay for that with a shared download.
[faulty-rounds.md](faulty-rounds.md) has both sides. A site whose upload was not yet accepted still fetches only after it is.
