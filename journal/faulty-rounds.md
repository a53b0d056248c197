# Rounds beside a slow, silent or cut-off server

These are the results of [the health table](health-table.md), [the leader's score](leader-score.md), [the tunnel](tunnel.md) and [the spreading of a lost region's sites](region-capacity.md).

## Method

`python -m benchmarks.faulty_rounds` has 60 sites, a 12 MB model and 8 workers with links of 30 Mbit/s. A healthy round takes about 16 s, or 30 s with three regions.
The fault begins 4 s into the second round, and a figure is that round's p99 minus the first one's. Every version was verified.

The machine had a load average of 50-160 on 32 cores, and each cluster two to four of them. So differences below 3 s are noise, and **few cases reached five runs**.
Release 0.4.1 ran earlier, not alternately, with the script from which the benchmark was made: the same hosts and links, but a slow link began after 3 s.
The new runs span several commits, and include the changes to uploads of that time. 10 of them are left out, because a lack of cores made the healthy round take over 18.5 s, or 33 s.
Most of those came from two clusters on the same two cores, and the worst added 19 s for a link that was 10 times slower.

## Seconds added: median, worst (runs)

| Fault | 0.4.1 | Now | Target |
|---|---|---|---|
| One worker's link 10 times slower | 65.5, 74.5 (4) | 3.7, 7.1 (6) | 8 |
| 3 times slower | 11.1, 19.6 (4) | 6.8, 13.4 (6) | 8 |
| One silent worker | 1.4, 2.8 (4) | 0.8, 1.1 (4) | 2, plus its capacity |
| Two silent workers | 8.4, 9.7 (4) | 2.7, 3.3 (3) | 2, plus their capacity |
| A silent leader | 3.5, 4.3 (4) | 2.7, 3.3 (5) | 3 |
| The leader's syncs take 0.5 s | 32.1, 62.5 (4) | 3.5, 3.9 (5) | 5 |
| A cut link between two followers' regions | 16.4, 17.6 (4) | -0.9, 0.6 (3) | 2 |
| A cut link of the leader's region | Not measured | 6.3, 9.0 (2) | 2 |
| The leader's region is lost: the other regions | 13.8, 37.4 (3) | 17.7, 18.6 (2) | 7 |
| Its own sites | 38.7, 49.5 (3) | 36.3, 37.5 (2) | 20, at full size |

With a slow link, 0.4.1 also paid in the next round: 10-26 s at 3 times, and 16-41 s at 10 times. The new code paid nothing there in the runs with a third round and a suspension.
No run with a slow link suspended more than one worker. Two runs at a load near 150, and one near 90, had one more term than their fault explains. Their logs were not kept, and it did not recur in the next seven.

**The other regions may now wait longer after a loss** than with 0.4.1, because the lost sites fetch beside them. The runs are too few to tell.

## The misses

| Case | What limits it | Next ideas, not tried |
|---|---|---|
| A link that is 3 times slower | It is close to the limit of 40%, and four probes must agree, so the suspension comes late or not at all. That caution is [needed at full size](health-table.md#the-wrong-reference). | Weigh the bytes that it still lacks against those that must be resent. Let sites steal from it earlier. |
| A silent leader, at worst | The leader timeout of 3 s | See [what was not built](leader-score.md#not-built) |
| A cut link of the leader's region | The route changes after 2 s, and new connections take 1 s more, so one worker is briefly a suspect. One region then adds all sums. Home workers' calls have no tunnel. | Warm spare tunnels. Tunnels for the home workers. |
| The leader's region is lost | 4.7 s for both elections, 1.7 s to load the state at 250 ms, and a download that half of the workers share with twice the sites | Load the state in one round trip. Grant uploads ahead. |
| Its own sites | They resend everything through half of the workers, in small batches, and fetch only once they are accepted | Fetch during the resend |

A worker that loses all packets for 0.3 s of each second added 8-11 s in 0.4.1, and 9 s in one new run, all of it in the download. Only incoming rates are measured.
A slow core was not measured, because these workers need little CPU time. No fault has run at full size.

## False alarms

`benchmarks/fault_machine_loss.py --overload-minutes 60 --seed 90107` ran on two cores of that machine, which other tests also used, with all three mechanisms but before the last changes to the blame.
Its 547 rounds had no suspicion, suspension, lost worker or failover, and all 13,152 updates counted.
