# Native runs and flat requests

## Problem

The interpreter takes about [a quarter of a lossless round, and 40% with int4](round-passes.md). Two designs against that had only been projected:
one native call for each run of chunks, and one flat loop for each request. Both are now built. **Each saves about 1%.**

## Method

Whole rounds that [alternate](alternatives/alternating_rounds.py) on a loaded machine differ by 5%, which hid every effect below.
[transfer_cost.py](alternatives/transfer_cost.py) runs the real sender, fetcher and handlers of several source trees at once, on the same two cores, and verifies every chunk.
Two equal trees agreed within 1% in 30-80 bursts, although columns that a change cannot affect moved by up to 3%. The machine was an EPYC of family 26, with AVX-512 hidden.

A request has 4.5 frames. Its CPU time, in ms:

| | Worker, up | Site, up | Worker, down | Site, down | All |
|---|---|---|---|---|---|
| Lossless | 8.4 | 8.7 | 8.0 | 13.7 | 39 |
| int4 | 2.8 | 2.7 | 2.2 | 5.4 | 13 |

## Each change

Ratios of CPU time, each against the tree without that change. "All" covers the four columns above.

| Change | int4 | Lossless | Kept |
|---|---|---|---|
| [One native call](alternatives/native_runs.patch) receives a run, without the GIL, into a fixed arena, and checksums each record in the L1 cache | Worker, up 1.00; all 0.99 | Worker, up 0.95; all 0.99 | No: a parser of untrusted input in C |
| [One flat loop](alternatives/flat_requests.patch): the poller's callback parses, validates, stages, verifies and stores. It omits spills and foreign chunks, so it is a bound. | Worker, up 0.97; all 1.00 | Receivers 0.97-0.98; all 0.99 | No |
| A worker sends cached frames in runs of 1.2 MB, with the body's end | Worker, down 0.94 | 1.00 | **Yes** |
| A site sends its frames likewise | Site, up 1.02 | | No |
| A site receives small frames in runs, in Python | Site, down 0.98; all 1.00 | 1.00 | No |
| An upload's message travels with its head, and a body's end needs no turn | Worker, up 0.96 | 1.01 | **Yes** |
| The AVX2 kernel prefetches an int4 step's base, as that for AVX-512 did | 245 instead of 334 µs for a cold chunk | | **Yes** |
| [`epoll` without `selectors`](alternatives/epoll_and_step_clock.patch) | All 0.99 | | No |
| The CPU budget reads `thread_time` at most every 2 ms (same patch) | Worker, up 0.99 | | No |
| uvloop | All 0.98 | | No |
| 16 turns for each iteration, not 4 | All 0.98; whole rounds 1.02 | | No |
| The interpreter's arenas on huge pages | Whole rounds 0.98 | | No |
| 66, 130 or 400 KiB for each system call, not 192 | | 1.02, 1.00, 1.01 | No |
| `TCP_NOTSENT_LOWAT` of 128 KiB or 2 MiB, not 512 KiB | | 1.01, 1.00 | No |
| glibc's vector loops instead of `rep movsb` | | 1.04 | No |
| The lossless decoder [skips the raw values' blend](alternatives/lossless_raw_branch.patch) in a group without any | | Step 374 instead of 379 µs, fold 428 instead of 397 | No |
| It omits a step's multiplication by 1 | | Step 431 instead of 429 µs | No |
| **The kept changes together** | **0.94, 1.02, 0.93, 0.93; all 0.95** | **All 1.00** | |

A run must not wait for a source that blocks. So a source marks each frame after which it will not wait, and only the worker's cache does.

## Wrong guesses

- **That the layers of coroutines cost the time.** The flat loop has none for a frame. What remains is spread over the decisions for each chunk and each request:
  in samples of the int4 transfer, no Python function without a native pass had over 3%.
- **That the budget's system calls cost 6% of a worker.** Removing all of them saved that, but making them rarer saved 1%. Probably each call lets the scheduler end a
  time slice, and the trees on one core then evict each other's caches more often.

## Lossy links

`python -m benchmarks.link_emulator --megabytes 60 --bare bbr:8` emulates 50 Mbit/s with a round trip of 60 ms. It showed a cost of one kept change.
With the message in the head's packet, a submit without loss took 7.44-7.76 s in ten runs, and otherwise 7.36-7.51 s in eleven. I did not find the mechanism; BBR's start-up has one packet less to measure.
So the two share a packet only on a short path.

Afterwards, in Mbit/s, with all twelve runs side by side on a loaded machine:

| | Fetch, 0.3.1 | Fetch | Submit, 0.3.1 | Submit |
|---|---|---|---|---|
| 1% loss | 45.0, 45.4, 45.8 | 44.2, 44.6, 45.1 | 41.5, 42.3, 44.4 | 42.8, 42.1, 43.8 |
| 0.1% loss, CONNECT proxy | 45.8, 45.9, 46.0 | 43.6, 44.8, 46.0 | 34.7, 39.7, 39.1 | 42.1, 43.2, 37.6 |

## Other workloads

`python -m benchmarks.other_workloads`, one run of each with 2 workers on a loaded machine, before the kept changes. The p99 and the servers' CPU time, in seconds:

| | 0.3.1 | This release |
|---|---|---|
| A small model, 400 sites | 5.1, 10.6 | 3.3, 7.4 |
| 3,000 blocks | 16.2, 33.3 | 11.9, 20.0 |
| `tuvara-day`, 200 sites | 22.9, 42.2 | 22.4, 37.0 |
