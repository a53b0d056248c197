# Performance runs before release 0.4.0

The full tables behind [the manual's summary](../docs/performance.md). The floor here moved the float32 bytes.

## `tuvara` on one machine

At full size, 400 sites exchange 441 GB of float32 each way, which the default lossless encoding reduces to 306 GB up
and 293 GB down. **The timings here are at `--scale 0.2`**, with all 400 sites, mutual TLS and 3 replicas. Servers and
simulated sites share 32 vCPUs of an AMD EPYC (family 25) and one disk, on an otherwise idle virtual machine.

Commit acae628 alternated three times with the floor and the baseline, which is commit 3979d57 and sends float32.
Each cell has the first and the second round of each run.

| | GB up, down | p99, s | Server CPU, s |
|---|---|---|---|
| Floor | 88, 88 | 12.9, 10.8, 10.8 | 175, 151, 148 |
| Baseline | 88, 88 | 34.5 / 19.5, 21.7 / 19.5, 20.9 / 19.3 | 560 / 281, 311 / 269, 291 / 270 |
| **Default** | 61, 59 | 24.4 / 22.9, 22.7 / 20.9, 20.7 / 19.4 | 305 / 292, 287 / 265, 271 / 250 |
| `--encoding float32` | 88, 88 | 23.8 / 21.7, 23.0 / 20.5, 22.6 / 22.7 | 329 / 306, 316 / 287, 320 / 313 |
| `--values incompressible` | 88, 53 | 22.7 / 21.5, 23.3 / 22.4, 27.6 / 25.0 | 289 / 273, 292 / 281, 330 / 306 |

The ratios are within one repeat, over both rounds. The medians are bold.

| | p99 | Server CPU |
|---|---|---|
| Default to the floor | 1.82, 2.03, **1.86** | 1.71, 1.83, **1.76** |
| Default to the baseline | 0.88, 1.06, **1.00** | 0.71, 0.95, **0.93** |
| The same, second round only | 1.17, **1.07**, 1.01 | 1.04, **0.98**, 0.92 |
| Default to float32 | 1.04, **1.00**, 0.89 | 0.94, **0.92**, 0.82 |
| Incompressible to float32 | 0.97, **1.05**, 1.16 | 0.89, **0.95**, 1.00 |

The limit is CPU time: a round keeps about 82% of the cores busy, and the sites use half of that. Compression
saves the servers 8%, but no turnaround here, because every site decodes its steps on the same cores. The commit takes
about 1 s. The host has other tenants, and equal runs differ by up to 19%, or 34% for the baseline.

Only the uploads of `--values incompressible` are incompressible; its steps still shrink. Simulated sites reuse their
encoded uploads, so no row includes a real site's cost of encoding. The [journal](turnaround.md) has the
phases, the profiles, and full-size runs of earlier commits.

The current decoder is 1.5x as fast as that commit's, but the ratios are no better. On such a machine, commit bcccebd took
2.25, 1.95 and 1.99x the floor. Commit a942e0c took 1.04, 0.83 and 1.01x the baseline's server CPU time, at `--scale 0.05`
with 2 workers on an oversubscribed machine. The [journal](worker-cpu.md) has these runs, and the cost of each pass.

## Lossy links

**These links are modelled:** they are emulated between network namespaces with MTU 1500, on one 32-core AMD EPYC machine.
`python -m benchmarks.link_rate` gives one real `Client`'s Mbit/s, and its share of the better of 1 and 8 bare BBR sockets in the
same run. A site with CUBIC submits against the best of up to 16 CUBIC sockets. Each run's result is verified.

**Rates count the payload bytes that travel, not float32 bytes**, and the bare sockets move as many. The fetch is version 0, which
is float32. The update is compressed to 69%, so its float32 rate is 1.45 times the figure. A submit includes encoding, handshakes
and acceptance, while the bare sockets are already connected.

The default is 4 workers. The model has 100 MB up to 60 Mbit/s, and 1 GB above. Rates are medians; shares list every run, in bold if
their median is below 90%. Other jobs kept the load average at 35-106, and the emulation then carries 500 Mbit/s at most.

| Rate, round trip, loss | Variant | Fetch | % | Submit | % |
|---|---|---|---|---|---|
| 50, 10 ms, 1% | 1 worker | 47 | 98, 99, 99 | 45 | 98, 95, 94 |
| 50, 30 ms, 0.1% | Site with CUBIC | 47 | 98, 100, 100 | 44 | 96, 89, 95 |
| 50, 60 ms, 0 | | 45 | 98, 80, 98 | 45 | 98, 96, 98 |
| 50, 60 ms, 0.1% | CONNECT proxy | 45 | 99, 98, 94 | 41 | 87, 90, 90 |
| 50, 60 ms, 0.1% | 32 workers | 46 | 93, 99, 98 | 42 | 93, 93, 89 |
| 50, 60 ms, 0.1% | 64 workers | 45 | 96, 100, 98 | 42 | 89, 92, 98 |
| 50, 60 ms, 1% | Gateway | 44 | 89, 97, 98 | 43 | 86, 102, 103 |
| 50, 300 ms, 0.1% | | 38 | 105, 119, 110 | 35 | 98, 99, 96 |
| 50, 300 ms, 1% | 16 workers | 35 | 104, 117, 108 | 31 | 107, 107, 99 |
| 60, 100 ms, 1% | Site with CUBIC | 53 | 95, 112, 100 | 18 | 104, 99, 83 |
| 60, 150 ms, 0.1% | Submit without open connections | 51 | 99, 102, 102 | 44 | **85, 87, 55** |
| 60, 300 ms, 0 | Gateway | 45 | 90, 89, 94 | 43 | **86, 85, 97** |
| 300, 20 ms, 0.1% | Site with CUBIC | 254 | 100, 103 | 127 | **95, 75** |
| 300, 60 ms, 0.1% | | 230 | 105, 105 | 233 | 91, 95 |
| 500, 20 ms, 0 | CONNECT proxy, 16 workers | 241 | **65, 73** | 270 | **62, 77** |
| 500, 30 ms, 1% | Gateway | 315 | 113, 85 | 294 | **78, 91** |
| 500, 100 ms, 0.1% | | 239 | 148, 103 | 210 | **72, 73** |
| 1,000, 20 ms, 0 | | 257 | **75, 74** | 305 | **66, 85** |
| 2,000, 10 ms, 0 | 1 worker | 306 | **69, 68** | 300 | **58, 81** |

**The target of 90% is missed.** 11 of 19 links reach it in the median, and 4 in every run. From 500 Mbit/s on, the emulation is limited
by its CPU, which favors one socket, and the encoding before a submit's first byte weighs more. The [journal](links.md) has the timelines.

On open connections, a 10 kB update is accepted after 3.5 round trips of 300 ms.

Behind a firewall that resets excess connections, at 50 Mbit/s, 60 ms and 0.1% loss, fetch / submit reached 88 / 88% of the link's
capacity with a limit of 4 connections, 90 / 85% with 2, and 72 / 54% with 1. Each is one run, and includes the limit's discovery.

## Real clients on separate machines

`python -m benchmarks.link_round` ran 40 `Client` processes with the `tuvara` mix at `--scale 0.1 --bare-streams 8 1`, at commit a32c88a.
Each had its own [virtual machine](../docs/scaling.md) of one core, and the 3 replicas and 16 workers had two. The MTU was 1500.
The links were shaped to 50-200 Mbit/s, 30-150 ms and 0.1-1% loss. Both versions and every site's copies were verified.

| Round | Last update accepted, s | Turnaround of the last site, s | To the slowest site's bare transfers |
|---|---|---|---|
| 1 | 25.1 | 49.4 | 1.05x |
| 2 | 24.7 | 48.2 | 1.02x |

The slowest site has 199 MB of float32 on 50 Mbit/s, 60 ms and 0.5% loss. Compressed, it sends 137 MB and receives 128 MB,
for which the better of 1 and 8 bare BBR sockets took 47.3 s in the same run. Flower, alone on that link and with BBR as the
kernel's default, took 84.0 s for one round after a warm-up. It sends float32, which explains about two thirds of the difference.

On a fast link the client is further from bare sockets. One site of 3 cores, with 1 GB of float32 on 1 Gbit/s and 20 ms, reached
64-66% of their rate in three submits and 65-96% in three fetches. Encoding before the first byte and the fold after the last
do not overlap the transfer.

## Limited links

The simulator models these links, with a rate and a round trip but no loss and no slow start.
These figures are of commit 6c5551b, which precedes release 0.1.0.

Full size, on 24 worker machines of [2 cores](../docs/scaling.md) with `--processes 1 --staging-memory
4500MiB --staging-disk 16GiB`, and 30 site machines. `tuvara-day` ran three rounds, in three regions 20-40 ms
apart and with replicas of 4 cores. Its turnaround includes the wait for the deadline.

| Workload | Counted | p99, s | Maximum | Slowest site's own time | Deadline to commit |
|---|---|---|---|---|---|
| `tuvara --links tuvara-day` | 400 | 496 | 617 (1.03x) | 599 | |
| `tuvara-day` | All 359 on time, and 1-11 more | 481-485 | 547-549 (1.11x) | 492 | 1.8, 1.7, 2.0 |

The replicas store changed blocks from 16 s before the deadline. An update in the last seconds makes them copy
its blocks again, which takes 11-14 s for the whole model; see the [run with faults](../docs/scaling.md).

The cost of the 40 slow and offline sites was measured against a workload in which they never send. Each
run had its own 4-core machine and three rounds. The budgets correspond to 41 GB of memory at full size.

```sh
blockfed simulate tuvara-day --scale 0.05 --round-seconds 600 --workers 3 --site-processes 2 --staging-memory 650MiB --staging-disk 4GiB
```

| Staging disk | The 40 sites | Maximum turnaround, s | Mean upload delay | Mean download delay |
|---|---|---|---|---|
| `4GiB` | Present | 548-549 | 1.7-1.9 | 2.4-3.0 |
| | Absent | 548-553 | 1.8-2.0 | 1.4-4.3 |
| `480MiB`, which is [too small](../docs/sizing.md) | Present | 550-554 | 126-136 | 1.8-4.2 |
| | Absent | 548-550 | 98-104 | 1.9-4.2 |

Late sites may hold half of the disk budget, so with too little of it they add 30 s to the others' wait.
Every on-time site was still counted.

## Readers during a commit

While a round closes, each server process [slows the callers](../docs/threat-model.md) that download or repeat requests,
for 30 s at most. Uploads and ordinary polls are not delayed.

`python benchmarks/reader_load.py --repeats 1` closes rounds of a 2 GB model while a backup and an export run,
and 16 sites repeat every read-only request as fast as the servers answer. These are three runs with 3 replicas
and 4 workers on 16 of 32 virtual AMD EPYC cores and one disk, without the vote that precedes a deadline:

| The sites' requests | Seconds from `round close` to the commit | Relative to no load |
|---|---|---|
| No load | 6.1 / 6.0 / 6.8 | |
| Calls and leases | 6.5 / 6.0 / 7.0 | 1.06 / 1.00 / 1.02 |
| Also chunks from every node | 4.9 / 5.3 / 5.8 | 0.81 / 0.88 / 0.85 |

The last row probably gains from the replicas' page cache. Before the round closes, readers and updates share
the servers: under that row's load, one update took 18-19 s to be accepted, against 3 s.

## Targets

A result marked 0.1.0 has not been measured since that release.

| Target | Result | Evidence |
|---|---|---|
| `tuvara` on separate machines with 64 server cores in 60 s, and 0.8x the float32 floor | **Missed**: 92-99 s, or 1.00-1.07x | [Scaling](../docs/scaling.md) |
| The same with int8 in 30 s | **Missed**: 55-65 s | [Scaling](../docs/scaling.md) |
| At most 3 s of the commit overlap no transfer | **Missed**: 6.5-7.7 s | [Scaling](../docs/scaling.md) |
| The first round within 1.1x of the later ones | Met: 1.04x; 1.19x with int8 | [Scaling](../docs/scaling.md) |
| At most 325 GB each way; 3.8x fewer with int8, and 7x with int4 | Met | [Encodings](../docs/encodings.md) |
| `tuvara` on one machine within 1.2x the floor, at half the server CPU time of 0.1.0 | **Missed**: 1.86-1.99x and 0.93-1.01x, at reduced scale | Above |
| 10x faster than the faster peer, at 1/5 of its server CPU per GB | **Missed**: 7.3x and 1/3.8 | [Peers](../docs/peers.md) |
| A real client reaches 90% of bare sockets | **Missed** on 8 of 19 modelled links, including all from 500 Mbit/s on; the worst median is 69% | Above |
| 40 real clients on lossy links, within 1.15x the slowest site's bare transfers | Met: 1.02-1.05x, at scale 0.1 | Above |
| One real site submits at 1.5 GB/s, and at 1 GB/s beside a busy Python thread | **Missed**: 1.23 and 0.94 GB/s | [Client](../docs/client.md) |
| On `tuvara-day`'s modelled links, within 1.15x the slowest site's own time | Met: 1.03x (0.1.0) | Above |
| `tuvara-day` commits within 3 s of the deadline | **Missed** narrowly: 2.6-3.3 s on 16 cores. An update in the last 16 s costs more: up to 14 s (0.1.0). | [Sizing](../docs/sizing.md) |
| Slow sites cost the others nothing | Met at scale 0.05, given enough staging disk (0.1.0) | Above |
| `tuvara-dense` inside ten minutes at 4 GiB per core | Met (0.1.0) | [Scaling](../docs/scaling.md) |
| 16 server cores serve `tuvara-day` | Met | [Sizing](../docs/sizing.md) |
| Server memory and disk within budgets, and flat | Met over 200 rounds; memory grows slowly over thousands | [Guarantees](../docs/guarantees.md) |
| Continuous sites train 98% of the time, at 97% of the bare loop's step rate | 98.7% without boundary checksums. With them, the CPU step rate is **missed**: 96 to 97% with batches of 256, and 89 to 93% with 64 | [Continuous](../docs/continuous.md) |
| Secure aggregation within 1.25x the turnaround of float32 | Met with narrow chunks: 1.03x and 1.12x. **Missed** with wide chunks, as in a first round or a small federation: 1.7x to 1.8x at a small scale. | [Secure aggregation](../docs/secure-aggregation.md) |
| Masking costs a site at most 0.5 CPU s per GB, and 1/15 of Flower's SecAgg+ | Met with narrow chunks: 0.26 and 1/48, for the masking stage; the whole encoding costs 0.84 | [Secure aggregation](../docs/secure-aggregation.md) |
| A round pauses a GPU with 600M parameters for at most 1 s | Not measured | |
| Site memory of one copy of its blocks plus 256 MiB, or two in the continuous loop | Met | [Client](../docs/client.md), [continuous](../docs/continuous.md) |
| A lost machine adds at most 10 s plus the time to resend its share, and loses no contributor | Met in 10 of 12 single runs; **missed** for a worker lost at the upload's peak (20 s) and for one that is 10x slower (17 s). No contributor was lost. | [Scaling](../docs/scaling.md) |
| 4,000 sites on one machine in 60 GB, with no stream timeout | Met: 53 GB at scale 0.1 | [Scaling](../docs/scaling.md) |
| 4,000 sites within 1.25x the cost per site, in every round | 1.20-1.25x in the medians; **missed** in one of two pairs of runs, at up to 1.33x | [Scaling](../docs/scaling.md) |
| 85% efficiency from 8 to 128 worker cores | **Missed**: 79% | [Scaling](../docs/scaling.md) |

## Method

```sh
git worktree add ../baseline 3979d57
python3 -m venv ../baseline/.venv && ../baseline/.venv/bin/pip install -e ../baseline
.venv/bin/pip install -e ".[server]" aiofastnet
.venv/bin/python benchmarks/turnaround.py --repeats 1 --scale 0.2 --rounds 2 --baseline ../baseline/.venv/bin/python
```

The last command runs the baseline, this checkout and the floor for each of `--variants`, and prints their ratios.
A run counts only if all 400
sites were counted and every version passed [verification](../docs/simulation.md).

Its floor moves the bytes of each variant; in the tables above, it moved the float32 bytes. It sends one cache-resident buffer, discards what it receives, and computes no
checksum. A trial with a tenth of the bytes selects one of two process counts, and one of two bare engines in
`benchmarks/transport_engines.py`: `aiofastnet` for the 12.9 s, and blockfed's own TLS stream for both 10.8 s.

## Lossy links before release 0.4.0

On **emulated** links with round trips of 10-300 ms and up to 1% loss, a real `Client` fetched at 65-148% of the rate of bare BBR sockets, and submitted at 55-107%
(`python -m benchmarks.link_rate`, on one loaded machine). A round of 40 real clients on separate machines took 1.02-1.05x the slowest site's bare transfers (`python -m benchmarks.link_round`).
11 of 19 links reached 90% of bare sockets in the median. On `tuvara-day`, an update in the last 16 s delayed the commit by up to 14 s.

## The last runs for release 0.4.0

All ran on 32 idle vCPUs of an AMD EPYC, in three alternations. `tuvara --scale 0.2` at fa93ecc9, with the p99 of rounds 1 and 2 in seconds:

| | 0.3.1 | 0.4.0 | Wire floor |
|---|---|---|---|
| Lossless | 24.2/22.1, 21.5/18.6, 21.5/20.3 | 20.1/18.2, 18.8/16.7, 18.8/17.6 | 7.9, 7.0, 7.3 |
| int4 | 16.2/11.0, 15.0/11.2, 15.3/11.4 | 8.7/6.8, 8.3/7.0, 8.9/7.1 | 1.7, 1.7, 1.7 |

At 569ad80, the speedups were 1.27, 1.03 and 1.11 for lossless, and 1.72, 1.75 and 1.49 for int4. Regions and the exact summation cost nothing beyond that noise.

At 36d7c811, `benchmarks/commit_cost.py --parameters 1e9 --encoding int4 --workers 8 --rounds 3` committed in 2.8-3.7 s (median 3.1), and 0.3.1 in 7.0-9.3 s (8.1).
That is 2.6x, against a target of 5x. The replica's CPU time fell from 11-16 s to 4-6 s, but the workers' stayed at 4-7 s.

At the same commit, Flower's round took 61.5, 43.3 and 41.3 s, and blockfed's 7.87, 6.21 and 6.19 s. That is no better than the 7.3x of 1e132ce (43.6 and 5.97 s).
The median site spends 0.9-1.0 s between the end of its training and its first chunk.

`taskset -c 30,31 python benchmarks/fault_machine_loss.py --overload-minutes 60 --seed 90107` ran at 36d7c811 on another machine, and **failed**.
It counted all 4,200 updates, and no worker was suspected, suspended or lost, but there were three leader epochs instead of one. Other jobs could use the same two cores,
and the machine's load reached 88, so the overload may have exceeded the target's threefold. The run was not repeated.

NVIDIA FLARE 2.9.0, which took 1.3 times as long as Flower in an earlier run, was not run again.
