# Moving work away from a slow worker

## Problem

Every site needs every worker. On seven machines of one type, release 0.2.0 served a first round's download at 210 to
690 MB/s each. Six had finished after about 40 s, and the round ended after 81. Measured weights helped the second round
(43 s), but the slowest machine changes within minutes, and weights change only between rounds.

## Options

| Option | Verdict |
|---|---|
| Move shards within a round | Not built: it needs a speed estimate, and each move costs resent chunks and copied accumulators |
| The leader gives each upload its own routing | Built, and slower than without it; see [batch-latency.md](batch-latency.md) |
| Any chunk at any worker | Not built: every worker would hold a partial sum of every chunk |
| **The site gives a straggler's last chunks to one of three fixed alternates** | Needs no estimate, reacts within one transfer, and serves both directions |

A queue straggles once it has run 1.5 times as long as the site's median queue, and at least 0.25 s. On a slow link all
queues take about equally long, so little moves.

A download requests a worker's whole queue, and abandons the reply where the stolen part begins. That costs a connection.
Requests of a few chunks would avoid it, but would cost more requests in every download, with or without a straggler.

After a retry, one chunk can be staged at several workers. The leader selects one copy from the replies to `prepare`, and
asks again for the checksums and norms of exactly those. The fold reads the same copies, so the site's checksum still
covers what is added. Accumulators, backups and recovery do not know about alternates.

## Gain

First rounds of `tuvara` on the same 29 worker machines, at commit 669b1b0:

| | p99, s | Upload | Download |
|---|---|---|---|
| **With stealing**, three runs | 98.6, 95.8, 96.1 | 56.1, 55.1, 51.5 | 38.7, 33.4, 37.2 |
| Without it, one run | 105.7 | 56.5 | 40.6 |

That is about 9%, and far less than we had expected from the seven machines above. The upload gains nothing beyond the
noise once [compaction](batch-latency.md) is on. One run cannot show how slow its slowest machine happened to be. A
deliberately slowed machine was not timed.
