# A real site's round trips

## Problem

One `Client` with a model of 1.1 GB made 17 sequential round trips in a round: handshakes with the leader (2), the declaration (1),
handshakes with the workers (2), the upload's reply (1), the completion and the offer (1), handshakes again (2), and 8 download requests
on each stream. At 2 Gbit/s and 150 ms its int4 download took 3.5 s, where eight connected bare sockets took 2.0 s and the bytes 0.6 s.

## Pipelined requests

A download's batches shrink towards its end, so that all streams finish together. Each batch was one request, and a stream was idle
for a round trip between two.

| Option | Verdict |
|---|---|
| One request for each stream | A prototype gained nothing at 300 Mbit/s, and sometimes lengthened the tail. |
| One request for each stream, and idle streams take its last chunks | It needs no change to the servers, but sends a window of bytes twice on each stream, and closes the connection. Not built. |
| Alternate between two connections for each stream | Twice the handshakes, and each connection idles as before. Not built. |
| Always two requests in flight | The later batches are smaller than a round trip's bytes, and on a slow link a second batch lengthens the tail. Not built. |
| **HTTP pipelining, with a window of three round trips at the stream's own rate** | Kept. On a slow link the window is below one chunk, so nothing changes there. |

A server of 0.4.1 cancels a request at any further input. So the head of the first reply on a connection decides whether the client
pipelines, and not the feature level. That also holds after a restore with the older release.
Under a connection limit nothing is pipelined, because other requests wait for a batch's end.

## Early connections

| Question | Choice | Why |
|---|---|---|
| A handshake, or an empty request? | A handshake | An empty request needs no new method of `Network`, but a third round trip, which outlasts an int4 encoding. |
| What if the request comes during the handshake? | It waits for that attempt, for two handshake times at most | Otherwise a small model would open every connection twice. |
| May an early attempt discover a connection limit? | No, and there are at most 10, or as many as were open before | With 29 workers and a limit of 2, 27 attempts would queue ahead of the real requests. |
| When does a waiting site connect? | At once, and 5 s before the deadline | Holding connections for the whole wait would break the 30 s idle timeout, on which a site's other processes rely. The site asks for the deadline only after 25 s. |

Uploading during the encoding gained 0.75 s in a prototype. It was not built: the egress log has the payload's digest before the first byte leaves.

## The loops

Both loops waited for the update's outcome before they fetched, so they read no base and opened no connection during the commit.
A prototype fetched from the acceptance on, and again if a later version counted the update. That saves one more round trip, but replaces
the cached base before the outcome is known. `Client.prepare_fetch` only preloads and connects, so the order of outcomes and fetches is unchanged.

## The stream count

**A wrong guess:** that the round trips were the whole gap. With 24 workers, each stream moves on to a new connection, and starts slow
start again. The count doubles only after 16 round trips, when such a transfer is over. Upload and download in seconds, int4, medians of three rounds:

| Initial streams | 2 Gbit/s, 150 ms, 4 workers | The same, 24 workers | 300 Mbit/s, 50 ms, 4 workers |
|---|---|---|---|
| 8 | 1.78, 1.83 | 3.48, 3.82 | 4.10, 4.15 |
| 16 | 1.37, 1.47 | 2.27, 2.34 | 4.09, 4.24 |
| 32 | 1.24, 1.31 | 1.80, 1.89 | |

More streams [lose on a full, lossy link](links.md#filling-a-lossy-link). So the count follows the bytes that the last transfer had in flight, one stream for each 768 KiB.
A link below 6 MiB keeps 8 streams. An upload through a proxy is not measured, because the proxy's buffers would count as the link's rate.

## What each change gains

`python -m benchmarks.site_turnaround`: int4, 2 Gbit/s, 150 ms, 4 workers. The site, the servers and the link share 4 cores of a busy machine. Seconds, medians of
six rounds in two alternating runs. The servers' time between the upload and the download is left out, because it varied from 1.6 to 5.7 s with the load.

| Alone | Until the upload starts | Upload | Download | Sum |
|---|---|---|---|---|
| None | 0.76 | 2.05 | 3.52 | 6.3 |
| Pipelining | 0.77 | 2.05 | 2.12 | 4.9 |
| Early connections | 0.54 | 1.79 | 3.54 (3.21-3.72) | 5.9 |
| The stream count | 0.76 | 1.54 | 2.82 | 5.1 |
| All three | 0.59 | 1.36 | 1.53 | 3.5 |

Early connections shortened only two of those six downloads. In each run's first round, a cap of 9 connections probably left one stream without, so the cap is now 10.
`prepare_fetch` took the download from 1.50 to 1.47 s in `join_federation`, and from 1.52 to 1.27 s in `join_continuously` (three rounds each).
With all changes, and the commit of 0.4.1, their rounds fell from 9.3 to 6.0 s and from 11.9 to 6.6 s.

With the shorter commit too, against 3615de7d alternately, at a load average of 110 on 32 cores. Medians and ranges of six rounds:

| Mbit/s, ms | Encoding | 3615de7d | Now | Of which the servers, before and now | Target |
|---|---|---|---|---|---|
| 2,000, 150 | int4 | 8.6 (8.4-8.7) | 4.6 (4.4-6.2) | 2.1, 1.3 | 6 |
| | ternary | 9.5 (9.3-11.3) | 6.2 (4.5-8.8) | 3.8, 2.5 (1.7-5.1) | 5.5, **missed** |
| 300, 50 | int4 | 11.8 (11.4-12.3) | 10.2 (9.9-11.0) | 2.4, 1.2 | 10.5 |
| | ternary | 9.9 (9.0-11.7) | 8.0 (7.0-11.2) | 4.3, 3.0 (1.9-5.7) | 7, **missed** |

A second series, with later changes to the servers, at a load average of 60-85:

| Mbit/s, ms | Encoding | 3615de7d | Now | Of which the servers, before and now | Target |
|---|---|---|---|---|---|
| 2,000, 150 | int4 | 8.2 (7.8-9.0) | 4.2 (4.1-5.8) | 1.9, 1.1 | 6 |
| | ternary | 8.9 (8.4-10.2) | 5.3 (4.4-7.6) | 3.3, 2.3 (1.6-4.0) | 5.5 |
| 300, 50 | int4 | 11.2 (11.0-11.9) | 9.7 (9.5-10.7) | 2.0, 1.0 | 10.5 |
| | ternary | 8.8 (8.0-9.5) | 6.6 (6.1-7.9) | 3.6, 1.8 (1.3-3.0) | 7 |

Its medians meet the targets, and the slowest round misses three of them. The targets came from a more loaded machine, on which 3615de7d took 12.9, 21, 12.9 and 20.5 s. With ternary, the servers' fold and commit on shared cores are the largest and most variable part.
A process's first upload has no measured window yet, and takes 0.5 s longer at 2 Gbit/s.

Lossy links are unchanged within the noise. Mbit/s of `benchmarks.link_emulator`, before and after, in three alternating runs of 50 MB:

| Link | Fetch | Submit |
|---|---|---|
| 50 Mbit/s, 60 ms, 1% | 45.0-45.8, 45.3-45.7 | 42.9-44.4, 42.5-43.3 |
| The same through a proxy | 44.9-45.7, 45.0-45.9 | 40.0-42.2, 38.2-40.7 |
| 100 Mbit/s, 200 ms, 0.5% | 53-63, 54-56 | 45-61, 41-59 |

All six submits at 50 Mbit/s were 1-5% slower, after their last chunk. Four more pairs of 30 MB, each with a variant without the earlier stall check, showed no such difference.

## What remains

- Slow start takes about 0.6 s of each transfer at 2 Gbit/s, and longer with an MTU of 1,500 bytes. Only a connection that has carried data could avoid it.
- If the commit itself reports the acceptance, `Client` and `join_federation` still hold their base until then, and so cannot preload. The preloader could continue during slow start,
  but would have to share each chunk's memory with the decoding threads. Such a site also asks for the version one round trip after the outcome.
- The completion follows the workers' replies by a round trip.
