# A hospital's link

## Connection limits

The client kept one connection to each server process, so a firewall or proxy that allows 2-4 excluded the site:
the idle connections held every slot, and each retry failed in the same way.

A refused, reset or dropped connection looks the same whether a limit or a failed server causes it.

| Option | Verdict |
|---|---|
| A setting for the limit | Hospitals rarely know it. Not built. |
| Close a connection and try again | Each failed server would cost a warm connection, or a wait for a running transfer. Not built. |
| **Probe: open one more connection to a server that answered recently** | If it succeeds, the server has failed, and the error is raised as before. If it fails too, the limit is the number of connections that work. |

An outage also fails both connections. So the request that lowered the limit restores it if its next attempt fails
as well, and every limit expires. A wrong first version counted attempts in progress as proof that more connections
were allowed, which suppresses the probes for 10 s; it now counts only open connections.

At a limit of 1, a long poll would hold the connection for 5-120 s. It is closed when another request waits, and
repeated after a growing delay, so that two polls cannot starve each other.

### Polls that starved an upload

The delay was not enough. The leader holds a submission that names an unreachable worker for 2 s, and each repetition
starts those 2 s again. With short rounds, each new round poll began without a delay and evicted it after 0.25 s. A site
stalled for up to 161 s.

| Option | Verdict |
|---|---|
| Never evict a submission | It also waits for the commit, up to 120 s, and would block fetches. Not built. |
| Double the time before an eviction, for every competitor | A poll would take half of the time from a long transfer. Not built. |
| Only give the round poll a lower priority | Any other repeated call, such as `get_round_info` during an exit, starves it in the same way. |
| **A lower priority, and a doubling time against calls only** | A reply that takes 0.6 s needs 1 attempt beside the round poll, and at most 4 beside other calls. |

A request could also reuse an idle connection whose eviction had begun, and so pass the queue. It now waits its turn.

### Idle connections

A client that fills the limit exactly never discovers it, so closing idle connections only under a known limit would
still lock a second process out. Sharing slots between processes through lock files would miss a site's other machines.
Every idle connection of a site is therefore closed after 30 s. That costs a handshake for each worker and transfer,
which was not measured at scale. 30 s keeps an upload's connections for a download that follows a prompt commit.

### Limits that did not exist

When two nodes restart, an attempt and its probe both fail, and the repeated attempt then succeeds. That looked like
proof of a limit, and each expiry doubled the next lifetime. A limit is now provisional until one server accepts the last
allowed connection and fails the next. No slot changes hands during that probe, or it could succeed in the gap between two
connections. If the firewall drops packets silently, the probe costs 3 s once for each process.

## Filling a lossy link

With CUBIC and one stream for each worker, a client reached 24% of one bare BBR socket at 0.1% loss, and 7% at 1%.
The table has fetch / submit in Mbit/s from `benchmarks/link_rate.py`: 100 MB, 4 workers, 150 Mbit/s and 60 ms on an
emulated link. One bare BBR socket reached 110-132, and once 90. Each cell is one run, at a load average of 20-280 on 32
cores, so differences below about 20% are noise, and the rows were not timed alternately.

| Design | No loss | 0.1% | 1% | 0.1%, site with CUBIC: submit |
|---|---|---|---|---|
| CUBIC, one stream for each worker | 111 / 78 | 32 / 33 | 8 / 8 | 33 |
| CUBIC, 8 streams on shared queues | | 89 / 77 | 16 / 16 | 77 |
| BBR, 2 streams | | | 96 / 91 | |
| BBR, 4 streams | | | 106 / 95 | |
| BBR, 8 streams | | 117 / 109 | 112 / 93, 118 / 103 | 69 |
| BBR, doubling from 4 while the throughput rises | | | 76 / 69 | 51 |
| The same from 8 (commit 1ae8968) | 100 / 77 | 66 / 86 | 91 / 63 | 88 |
| **The same, but only while no queue builds** | 116 / 101 | 124 / 107 | 120 / 107 | 87 |

- **Congestion control.** CUBIC stays on short paths, for the reasons in [scale-out.md](scale-out.md) and
  [turnaround.md](turnaround.md). A connection starts with CUBIC and switches after the TCP handshake, because the
  opposite switch keeps BBR's pacing. A full queue once lengthened a datacenter's round trip to 390 ms, so a host that
  has shown one short round trip never gets BBR. Hundreds of BBR streams into one bottleneck over long paths were not
  tested again.
- **Fewer streams under BBR** were expected to shorten the tail. They did not.
- **Throughput alone is a poor signal.** The rows that used it were the slowest with BBR, probably because each added
  stream takes a 2 MiB chunk into slow start on a full link and finishes last; they also ran under the highest load.
  The kernel's round-trip samples showed a queue of 25-70 ms during most of a transfer that filled the link.
- **Socket buffers** stay autotuned. Under stock settings `SO_SNDBUF` is capped at 208 KiB, below autotuning's 4 MiB, so
  only more streams widen the window.
- **Timeouts.** With more streams, each drains its send buffer more slowly after its last write, which counted as no
  progress. A wait now continues while the kernel sends data and receives acknowledgements.
- **Loopback** keeps one CUBIC stream for each worker. For 240 MB, alternated three times with two sites each, a fetch
  ran at 2.6-8.4 Gbit/s before and 2.2-7.6 after, and a submit at 1.4-5.2 before and 1.9-5.2 after.

## The start and the end of a transfer

A 10 kB update took 5.0 round trips of 300 ms. Four are the declaration, `100 Continue`, the body and the completion. Sending
the first frames with the head leaves three, and the update took 3.4 and 3.5 in two runs. Sending the whole body without
waiting would need copies without a bound, to repeat it after a dead pooled connection.

A timeline of delivered bytes on an idle machine showed that the tail costs most. At 150 Mbit/s the last tenth of 100 MB
should take 0.6 s. Fetches took 0.7 s at best, 1.8 s with 32 workers, and 3.9 s at 300 ms and 1% loss. A BBR stream gains
only 25% in every 8 round trips, so it leaves the bandwidth of finished streams unused. Selecting another algorithm and
then BBR again restarts its start-up phase.

Seconds to upload about 34 MB, alternately, at a load average of 120-200. The bare sockets are `alternatives/link_tail.py`.

| Mbit/s, ms, loss | Sender | 8 streams | **With the restart** | 2 streams |
|---|---|---|---|---|
| 50, 60, 0.1% | Bare | 6.1-6.5 | 5.8-5.9 | 5.9-6.0 |
| 150, 150, 0.5% | Bare | 3.0-3.6 | 2.9-3.3 | 3.5-4.2 |
| 50, 300, 1% | Bare | 7.7-8.9 | 7.9-8.4 | 8.6-9.4 |
| 50, 60, 0.1% | `Client` | 7.7-9.0 | 5.9-6.1 | |
| 50, 20, 1% | `Client` | 6.4-7.1 | 5.9-6.3 | |
| 150, 100, 0 | `Client` | 2.1-2.5 | 2.1-2.2 | |
| 100, 200, 0.1% | `Client` | 3.7-5.0 | 3.8-5.1 | |

The restart helps where a chunk takes many round trips, and is within the noise elsewhere. Only a sender can do it, and a
worker does not know when a site's download nears its end. Restarting for every request would keep the link in start-up,
at the cost of the hospital's other traffic. The next section has the signal that a worker uses instead.

**A wrong guess for downloads:** that a slow stream holds several chunks of its batch. Giving those to idle streams
(`alternatives/link_batch_release.patch`) changed nothing. 100 MB at 150 Mbit/s took 6.7-7.1 s before and 6.5-7.3 s after
through a gateway, 6.8-10.1 and 7.0-9.5 through a proxy, and 8.7-10.0 and 8.2-9.9 at 200 ms. So the tail is probably one chunk.

`site check` probed for 2 s, which at 200 ms is mostly slow start: it reported 35 and 28 Mbit/s where a client reached 72
and 73. With 60 round trips it reported 68 and 77.

## The tail of a download

Only 8 of 19 links reached 90% of bare sockets. Sampling the delivered bytes every 20 ms split the lost time into the start,
the middle and the tail. At 50 Mbit/s and 60 ms, the start lost 0.6 s, the middle nothing, and a download's tail 0-2.8 s.
`ss` showed one last stream at 3.5 Mbit/s on the empty link, for 1.5 s without any probing. It had lost 20% of its packets to
the other seven, which BBR probably took for a policer. An upload through a proxy lost 3 s: the proxy's buffers accept
megabytes, so the streams take their chunks long before their rates show.

The figures are shares of the link's capacity, not of bare sockets, for a 50 MB model at 50 Mbit/s and 60 ms. The load average
was 60-95 on 32 cores. Variants in one row alternated, or ran on equal links at once, unless the row says otherwise.

| Change | Transfer | Without | With | Verdict |
|---|---|---|---|---|
| Always 3 streams | Fetch, gateway, 1% loss | 82, 83 | 89, 90 | |
| | Fetch, 60 Mbit/s, 300 ms | 68, 74 | 54 | Lost: slow start needs 8 |
| Fewer streams near the end (`alternatives/link_tail_taper.patch`) | Fetch, gateway, 1% | 86, 77, 70, 91 | 80, 78, 66, 59 | Lost: the same gap opens earlier |
| **The server restarts BBR when its round trip falls** | Fetch, 0.5%, 12 runs each | 82-92, median 87 | 88-95, median 93 | Kept |
| The same, only in a reply's first frame | Fetch, 1% | | 91, 83, 69, 93 | Lost: a slow stream is in the second chunk of an old batch |
| **Batches of a fixed size through a proxy** | Submit, 8 streams | 77, 76, 76 | 87, 78 | Kept |
| **4 streams where a relay sends** | Submit, proxy, 30 ms, 1% | 85 | 90, 88 | Kept |
| | Fetch, gateway, 1% | 80, 82, 83 | 90, 75, 90, 90 | |
| | Fetch, gateway, 12 workers | 79, 82, 94 | 73, 80, 88, 88 | No gain |
| **A handshake measures the queue before the count doubles** | Submit, proxy, fixed batches; not alternated | 55, 69 | 87, 78 | Kept |

Fixed batches first seemed to lose. The cause was the stream count: TCP's round trips end at the proxy, so every transfer through
one tried 16 streams, and each new stream took a chunk into the tail. Some direct downloads did too, because a receiver's estimate
of the round trip misses the queue. The two worst of ten fetches, 69% and 79%, were the two that had doubled.

The 110 ms up to which a relay gets 4 streams lies between measurements: 4 was about as fast as 8 at 60 ms, and 2-3 points worse on a
direct path at 150 ms.

From 500 Mbit/s on, the emulation is limited by its CPU. One bare socket then beats eight by up to 40%, probably because it
causes about half as many acknowledgements. So those rows say little about a real link.

## What remains

- A submit encodes everything before it sends, and the fold follows the last chunk. Together they take about 0.7 s per GB with 12 workers.
- With 32 workers, most chunks of a 100 MB model need a new connection. No connection is opened ahead of a transfer, and
  no slow stream's last chunk is sent again on another.
- A submit without open connections sends its first byte after 5 round trips: 3 to the leader, then 2 to the workers. Opening
  the workers' connections early would save 2, or 2.5% of 100 MB at 150 ms and 0.3% of 1 GB. That was not built.
  One such submit sent its first chunk after 7.7 s, at about the time when the machine ran out of memory; 12 repetitions had no such delay.
- A site with CUBIC at 300 Mbit/s and 20 ms often stayed at 8 streams, and once reached only 75% of 16 bare sockets. Its round trips
  were 10-20 ms above the minimum at half the link's rate, probably from the busy emulation, which counts as a full link.
  Neither the median of the queue samples nor a floor of 6 ms changed that.
- Several BBR streams overflow a queue of one round trip: the 4 streams of `site check` retransmitted 13% on a link with 0.1% loss.
- A worker process accepts 8 streams from a site, so a federation with one process cannot reach 16.
- At a limit of 1 with dropped connections, 40 MB took
  16 s to fetch, of which discovery takes at least 6 s, and 6 s to submit.

## Fault runs with limits and continuous sites

`python -m blockfed.testing.faults run --mixed --extended`, at a load average of 40-110 on 32 cores. Each pair of runs
divides the 49 fault types between them, and one of the two uses int8. Updates exclude those of continuous sites.

| Commit | Seeds | Faults, with nested ones | Updates | Result |
|---|---|---|---|---|
| a7c2173 | 1, 2 | 57 | 2,524 | Seed 2 timed out under `slow_leader` |
| 19adc34 | 1, 2 | 64 | 2,640 | No violation |
| 3d3ece8 | 11, 12 | 61 | 2,346 | No violation |

The timeout was a wrong check. It required each continuous site's steps in a version while the fault lasted. The
ledgers showed that the site committed four updates in that time, each without a second contributor, so K = 2 rightly
held the block. The check now requires a committed update during a fault, and steps in a version after it.

As a control, a merge that carries progress from the new version, instead of from the snapshot, gave 25 violations.

With a limit of 1 and a worker that runs a tenth of the time, one site had no step counted for 63 s. Its handshakes are
sequential, and one-second rounds make a base stale quickly.

## A link probe that a proxy rejects twice

Behind a proxy with two tunnels, `site check` reported the proxy's 503 as a link fault in 4 of 309 checks, with probes of 0.1 s on a loaded machine. The retry started
at once, probably while the proxy still held the cancelled tunnels. With a delay of 1 s and a last attempt on one stream, none of 295 checks beside those failed.
The two changes were not measured separately.
