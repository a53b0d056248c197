# Transfers between regions

**Problem.** At most 6 M may cross three regions in a round, where M is the model's float32 size. Two sums, two votes and two sets of steps are
already 6 M if steps do not compress. And one TCP stream with Linux's default send buffer carries at most 16 MB/s at 250 ms.

## Design

- **Sums.** A root reads all groups at once, and finalizes each chunk when its last term arrives. Terms are added in the command's order, whatever their arrival.
  No stream is paused to bound memory, because its sender could time out. Instead, n remote groups are read in n - 1 passes, so that waiting terms take one shard's size at most.
- **Steps.** A region's workers download the steps once. Its replica and its sites read from them, and a reader of a chunk in flight waits for it.
  The opposite order, through the replica, would limit a region to that one process.
- **Optimizer state and residuals** take the same path. Each replica needs them anyway, and any group can then become the root without a transfer.
  Each state costs 2 M, so Adam, or a ternary residual beside momentum, exceeds 6 M.

## Measurements

Network namespaces and a user-space router with real TCP, an MTU of 9,000, a queue of 100 ms, and round trips of 80, 150 and 250 ms. Each region has a replica and two workers;
M is 160 MB, with lossless steps. Bytes include packet headers. Each row is one run on a shared machine with a load average of 25-80 on 32 cores, so
bytes are more reliable than seconds.

| 10 Gbit/s, 6 sites | Across regions | First commit, s | Three later commits, s |
|---|---|---|---|
| Replicas read from the roots | 4.7 M | 5.9 | 3.1-3.8 |
| One stream for each pair of workers | 3.4 M | 4.8 | 2.9-3.5 |
| Up to 32 streams from a process to a region, BBR | 3.4 M | 4.0 | 2.0-2.4 |
| The same with CUBIC | 3.4 M | 5.9 | 4.1-4.6 |
| **BBR, and CUBIC after 3% of loss** | 3.4 M | 4.5 | 2.0-3.2 |

`tuvara-global` with 60 sites and M = 48 MB sent 3.0 M through the simulator's relay.

## A full link

33 Mbit/s for this model is like 500 Mbit/s for 2.4 GB.

| 33 Mbit/s, 12 sites | Across regions | Turnaround, s | Faults during the rounds |
|---|---|---|---|
| BBR | 4.2 M | About 55; the second round was stopped after 50 | Two terms ended without an etcd leader, and six streams made no progress for 6 s |
| BBR, one stream for each pair | 3.7 and 3.4 M | 35, 36 | One term ended, and one worker was suspected |
| CUBIC | 3.4 M | 35, 41 | None |
| **BBR, and CUBIC after 3% of loss** | 3.4 M | 31, 32, 32 | None |

At 10 Mbit/s with BBR, a model of 80 MB did not finish its first round in a run of five minutes. The first guess was too many streams, but one stream failed too.
BBR ignores loss, so it overflows a queue that is shorter than the round trip, and heartbeats share that queue. CUBIC alone was 2 s slower on the fast link, probably from its slow start after each pause.
With the switch in `transport/links/full_links.py`, the rounds at 10 Mbit/s took 51 and 46 s without a fault; their bytes need 36 s. In the two runs with BBR and 32 streams, the limit also applied during the set-up.

A site that waits for a chunk in flight may ask an alternate, which reads it from a remote replica. That added 0.06-0.07 M in two of the seven rounds without a fault.

## Timeouts

Timeouts between servers count the time without progress, and the shortest is 1 s, or four round trips of 250 ms. etcd's election timeout is 1.5 s and a request's 2 s. None was changed.
A replica with a region waits up to 12 s longer for a frame, because its workers send nothing until a whole chunk has reached them.
