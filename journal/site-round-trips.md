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
