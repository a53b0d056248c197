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

**The targets of 2x and 3x are missed, and the lossless download gained nothing there.** Variants of a85444d on such a machine,
lossless, rounds 2 and 3 of one run each:

| | Download, s | Server CPU | Site CPU |
|---|---|---|---|
| Default, on a contended host | 10.5, 9.9 | 276, 262 | 285, 281 |
| Receive buffer locked at 2.4 MB, on a contended host | 10.3, 10.1 | | |
| No work stealing | 9.2, 8.8 | 245, 235 | 264, 254 |
| One stream for each site | 9.4, 9.0 | 243, 242 | 269, 265 |
| 14 workers and 18 site processes, not 24 and 24 | 9.3, 9.3 | 233, 223 | 254, 247 |

None beats the 9.0 s above, so neither deep socket queues, false stragglers nor the request count is the limit. The likely
one is memory: those cores have 512 KiB of L2 cache, and a site passes over each step three times and over its base and result
three times. That machine was not profiled. The next idea is to receive, hash, decode and checksum in tiles of 128 KiB, which needs
an incremental decoder, and decodes bytes before their digest is known.

Other workloads, loaded, f8bb5e4 beside the main branch after a85444d. CPU seconds of servers and sites in three rounds:

| | Before | After |
|---|---|---|
| 3,000 blocks, 4 sites | 10.5, 11.8, 13.8 | 9.1, 9.0, 9.2 |
| `tuvara --scale 0.001 --sites 60` | 2.4, 3.1, 2.3 | 1.6, 1.9, 1.6 |
| `tuvara --scale 0.01 --sites 40 --secure-aggregation` | 4.6, 4.9, 4.3 | 5.6, 5.7, 5.1 |

The masked round uploaded 941 MB instead of 486 MB, which is no effect of the transport. Lossy links were not timed again.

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

## All changes together

`benchmarks/turnaround.py --scale 0.2 --rounds 2` on 32 idle vCPUs of family 25, in three alternating runs. Seconds, first and second round:

| | f8bb5e4, p99 | 569ad80, p99 | Its upload | Its download | Wire floor |
|---|---|---|---|---|---|
| Lossless | 25.6/23.2, 21.3/20.4, 21.4/20.5 | 20.1/18.5, 21.4/19.0, 20.0/17.6 | 10.8/8.8, 11.0/9.0, 10.6/8.3 | 8.5/8.9, 9.5/9.1, 8.7/8.6 | 7.5, 8.0, 7.3 |
| int4 | 15.9/11.1, 14.2/11.7, 13.5/10.8 | 8.7/6.9, 8.1/6.7, 9.1/7.3 | 5.3/3.5, 4.8/3.4, 5.5/3.7 | 2.8/2.8, 2.7/2.6, 3.0/2.9 | 1.7, 1.5, 1.6 |

Lossless sites use 244-281 CPU seconds, against the floor's 99-116, and servers 225-263 against 100-117.
