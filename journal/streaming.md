# The interpreter's work for each request and frame

## Problem

On an idle machine, `tuvara --scale 0.2` took 3.1 times its wire floor with lossless steps, and 7.5 times with int4. The
wire floor is the time that bare mutual-TLS sockets need for the same bytes. The plan was one native call for each run of chunks.

"Loaded" is an AMD EPYC of family 26, at a load average of 45-200 on 32 vCPUs. Its runs are a tenth of that workload with
the same requests: `tuvara --scale 0.067 --sites 120 --workers 8`. CPU seconds of one round of f8bb5e4, from `perf`:

| | int4: interpreter, all | Lossless: interpreter, all |
|---|---|---|
| Workers, upload | 2.09, 4.45 | 4.55, 11.60 |
| Workers, download | 1.07, 2.15 | 1.80, 6.69 |
| Sites, upload | 1.95, 3.19 | 3.44, 9.74 |
| Sites, download | 2.43, 6.41 | 3.46, 10.30 |

**Roofline.** Without any interpreter, a lossless round would need 0.65 of this CPU time, and int4 0.53. So no change of the
execution model alone halves the one, or cuts the other to a third.

**The guess that frames dominate was wrong.** A request has 4.4 frames here. Stack samples of a worker's int4 download gave
about 0.07 ms of Python for each frame, and 0.7 ms for each request.

## What was built

The wire format is unchanged, and no native parser was added.

- h11 parses each distinct head once, and a request's head is formatted directly. With int4, parsing took 0.15-0.23 s in each row above.
- A frame's header comes from one buffered read, which keeps the GIL. Headers took 0.22-0.32 s at each receiver.
- An upload started three tasks and cancelled two. It now starts one only after 2 s, or after an early reply.
- A socket stays registered with the poller between requests.
- Young objects are collected after 20,000 allocations, not 700.

Loaded, int4, means of three rounds in one run each. The load drifts by about 15% between runs:

| Interpreter, CPU s | Workers, upload | Workers, download | Sites, upload | Sites, download |
|---|---|---|---|---|
| Before | 3.18 | 1.51 | 3.07 | 3.69 |
| The first four changes | 2.30 | 0.96 | 2.18 | 2.72 |
| **Also rarer collections** | 1.91 | 0.85 | 1.73 | 2.51 |

Idle (family 25), with [a site's cheaper verification](site-fetch.md) and the first changes to uploads and votes. The second
rounds of three alternating runs, in seconds:

| | p99 | Upload | Download | Server CPU | Site CPU |
|---|---|---|---|---|---|
| Lossless, f8bb5e4 | 22.4, 20.4, 21.0 | 11.2 | 9.0 | 268 | 276 |
| Lossless, d30736d | 20.6, 19.0, 17.9 | 9.2 | 9.0 | 241 | 255 |
| int4, f8bb5e4 | 11.3, 11.2, 11.7 | 5.7 | 4.7 | 96 | 128 |
| int4, d30736d | 7.9, 7.7, 7.8 | 4.2 | 2.9 | 78 | 81 |

**The lossless download gained nothing there.**

## What did not help

| Option | Result, loaded |
|---|---|
| One native call for a run, bounded by sending its bytes as one frame (`alternatives/frame_runs.py`) | CPU ms for a request, frames against one: 2.47 and 2.56 for 4 x 280 kB, 6.66 and 6.67 for 4 x 1.3 MB, 6.38 and 7.19 for 22 x 280 kB. Its handler does no work; [an upload's does](frame-runs.md). |
| Turns of 4 MiB, so that several frames share one wait in the poller | Lossless, side by side: 14.3 CPU s against 14.1 |
| Two streams for each site, not eight | Lossless: 29.9 CPU s against 27.0, under a rising load |
| A payload's buffer allocated only after its turn, to keep it in the cache (`alternatives/late_payload_buffer.patch`) | The sites' lossless download, side by side: 3.54 CPU s against 3.57 |
| A straggler check only while a stream is unused, with one median | int4 on 16 workers, side by side: 5.97 CPU s of the sites against 5.99. It stayed, because it removes a task and work that grows with the square of the worker count. |

Not built: XXH3 inside the record loop. The whole checksum is 0.8% of a lossless round's CPU time on the workers' side.
[Encrypting each step once](encrypt-once.md) lost for its security.
