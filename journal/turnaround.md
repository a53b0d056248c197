# Round turnaround

## Problem

The first full-size `tuvara` round (`baseline`, 2d6acbd) took 228 s and 2,469 server CPU seconds. The
targets are 1.3x the transfer floor and 900 s.

## Method

Two setups; figures compare only within one table.

- **Idle:** 32 vCPUs of an AMD EPYC (family 25), nothing else running. Its speed varies with its host's load.
- **Loaded:** an AMD EPYC (family 26) with a load average of 60-100 from other work. `tuvara --scale 0.1
  --sites 60` (6.9 GB each way), 2 workers, 2 site processes, the second round of three alternating runs.

## Full size, idle, 16 workers and 16 site processes

| | Turnaround, s | Upload | Commit | Download | Server CPU | Site CPU |
|---|---|---|---|---|---|---|
| `baseline`, one round | 228.0 | 135.2 | 9.4 | 84.4 | 2,469 | 1,904 |
| 1181320: the [new transport](transport.md), prefetch during the vote, NumPy fold | 127.8, 124.3 | 82 | 10.4 | 32 | 1,616-1,695 | 1,250 |

The floor there was 14.45 s for 110 GB each way, so about 58 s and 750 server CPU seconds at full size. `perf` on
the workers during the upload: libpython 33%, AES-GCM 20-25%, kernel 17%, memmove 8%, fold 6-8%, xxh3 3%. On the
sites: kernel 29%, AES-GCM 27%, Python 25%. The machine was 50-70% busy.

With the C record loops, 24 and 24 processes and 1 MiB chunks (37ad0f7), three rounds took 101.0, 81.8 and 89.2 s and
1,708, 1,330 and 1,456 server CPU seconds, against a floor of 52.5 s and 785.
[docs/performance.md](../docs/performance.md) has the current figures.

## Earlier commits at full size

Three alternating runs of one round, idle, each version with its own defaults:

| | p99, s | Server CPU, s | Site CPU, s |
|---|---|---|---|
| `baseline` | 228, 195, 201 | 2,676, 2,204, 2,149 | 1,921, 1,881, 1,813 |
| 36e571c | 92, 93, 93 | 1,409, 1,426, 1,391 | 1,251, 1,268, 1,223 |

Commit 294630b, after the second pass, idle:

| AMD EPYC | Floor, s | p99 of each round, s | Over the floor | Server CPU of each round, s | Of the floor |
|---|---|---|---|---|---|
| Family 25 | 53.3 | 103.8, 86.6, 82.2 | 1.63x | 1,738, 1,346, 1,278 | 816 |
| | 45.9 | 84.3, 81.2, 78.3 | 1.77x | 1,312, 1,285, 1,214 | 685 |
| | 44.0 | 86.1, 81.0, 78.1 | 1.84x | 1,306, 1,266, 1,227 | 662 |
| Family 26 | 26.8 | 80.9, 56.3, 57.8 | 2.16x | 1,381, 853, 873 | 396 |

Commit 33c3bb0, idle, while sites still [downloaded during the vote](prefetch.md):

| AMD EPYC | Floor, s | p99 of each round, s | Over the floor | Server CPU of each round, s | Of the floor |
|---|---|---|---|---|---|
| Family 25 | 58.6 | 112.9, 85.8, 91.0 | 1.55x | 1,875, 1,347, 1,412 | 871 |
| | 48.5 | 90.4, 93.3, 82.7 | **1.86x** | 1,372, 1,477, 1,302 | 686 |
| | 46.2 | 95.5, 88.5, 84.3 | 1.92x | 1,467, 1,396, 1,318 | 698 |
| Family 26 | 26.8 | 76.5, 49.0, 49.3 | **1.84x** | 1,339, 768, 782 | 384 |
| | Not run | 86.3, 68.4, 68.3 | | 1,311, 1,003, 1,017 | |

The two runs on family 26 were ten minutes apart. On family 25, the host withheld the most CPU time during the run with
1.55x, and the commit took 6-7 s. The floor with `aiofastnet` took up to 1.25x as long as with our TLS stream on
family 25, and 1.7x on family 26.

At 33c3bb0, the median round on family 25 took 9% longer, and the floor 6% longer. The two commits ran on
different virtual machines and were not alternated, so a regression of a few percent is not excluded.

## Each change

### Huge pages and an untrimmed heap

A fold frees half of the staging memory at once. Above the trim threshold, glibc returned it, and the next
uploads faulted it in again. `tune_process` now reserves the heap, advises huge pages for it, and never trims.
A prototype of that, idle, scale 0.1, single runs: 17.9 s to 14.9 s, server CPU 184 to 174 s, site CPU 147 to 139 s.
The cost is that a server's resident set stays at its peak.

### The record loops in C

Python called OpenSSL once for each 16 KiB record, and the socket once for each 256 KiB. `_records.c` does both
for a whole frame. It links nothing and contains no cryptography: it receives the addresses of the bundled
OpenSSL's functions. The floor's `bundled` engine uses it too, so it also lowers the floor.

| Loaded | Turnaround, s | Commit, s | Server CPU, s | Site CPU, s |
|---|---|---|---|---|
| Python loops | 9.8, 10.5, 9.6 | 2.2, 2.0, 2.0 | 21.4, 22.0, 21.5 | 12.4, 11.9, 12.0 |
| **C loops** | 7.2, 7.6, 7.0 | 1.0, 0.9, 1.0 | 15.3, 16.4, 16.5 | 8.2, 8.6, 8.6 |
| C loops, and one wake-up per frame with `SO_RCVLOWAT` | 8.5, 8.5, 7.9 | 1.1, 1.0, 1.2 | 18.1, 17.3, 17.2 | 9.2, 8.8, 9.0 |

The commit halved, probably because a replica's writer threads no longer take the GIL between two records.
`SO_RCVLOWAT` lost for the second time (commit 755ff52 has it), and was removed again.

The tests of the Python loops then crashed in the garbage collector in about half of the runs. A traceback
kept a `memoryview` that cffi had exported in a reference cycle, which Python 3.11 cannot collect safely. The
loops now release each export explicitly.

### Process counts, prefetch, batches and chunks

Idle, scale 0.2, 8 GB of staging, the second round of one run each. The floor was 11.15 s and 152 server CPU seconds.
"Steal" is the time for which the host withheld CPUs over the whole run. It confounds the first rows.

| | Turnaround, s | Upload | Server CPU | Site CPU | Steal |
|---|---|---|---|---|---|
| 16 workers and 16 site processes | 26.2 | 15.0 | 306 | 247 | 150 |
| **24 and 24** | 22.9 | 13.2 | 321 | 254 | 54 |
| 32 and 32 | 23.1 | 13.9 | 321 | 244 | 1 |
| 24 and 24, no prefetch during the vote | 24.6 | 13.9 | 325 | 250 | 52 |
| 24 and 24, fold when three quarters of the admitted are complete, not half | 24.5 | 14.6 | 312 | 248 | 3 |
| 24 and 24, chunks of 4 MiB | 23.1 | 14.2 | 291 | 232 | 1 |

The simulator now starts 24 and 24, on weak evidence. Without prefetch, commit and download took 10.7 s against 9.8 s.
Prefetch also slows the commit itself, from 1.1 s to 2.9 s, because the replicas compete with the sites. Chunks of 4 MiB
saved 9% of the CPU here and nothing on the loaded setup, and they balance worse over 128 workers, so 1 MiB stayed at first.

### The order of admission

On limited links an update holds staging space for its whole upload, so the budget and the order decide when
the last upload ends. `alternatives/admission_order.py` is a fluid model of `tuvara` on `tuvara-day`'s links. It
prints that time over the slowest site's own 300 s:

| Staging budget, memory and disk | 40 GB | 55 GB | 70 GB | 85 GB | 100 GB |
|---|---|---|---|---|---|
| Rarer blocks first, then longer uploads | 1.99 | 1.51 | 1.24 | 1.05 | 1.01 |
| The same after uploads above half of the longest (a wrong guess) | 2.00 | 1.52 | 1.24 | 1.05 | 1.01 |
| Longer uploads first | 1.82 | 1.32 | 1.04 | 1.01 | 1.01 |
| **Blocks of at most a tenth of the sites, then longer uploads** | 1.82 | 1.32 | 1.05 | 1.01 | 1.01 |

Length alone would put a pathology site with a fast link last, where an overloaded round would drop it.

On one machine at full size (12 workers with 4,500 MiB each), `tuvara` on `tuvara-day`'s links took at most 627 s, 1.05x
the slowest site's own time. `tuvara-day` counted all 359 on-time sites and committed 5.6 s after its deadline.

## What did not help

- **Fewer syncs on the replicas.** Three processes writing 1 MiB files with 16 threads each, loaded: 1.25-1.31 GB/s
  with a sync after each file, 1.19 with all syncs at the end, 0.96-1.02 with `O_DIRECT`, and 1.06 with 4 MiB files.
  The disk's bandwidth is the limit, and three replicas on one disk write 7.2 GB.
- **Two streams per site instead of eight,** idle, scale 0.1: 17.6 s against 14.9 s.
- **A send queue (`TCP_NOTSENT_LOWAT`) of 1 MiB,** loaded: site CPU 9.8-10.8 s against 8.9-9.4 s.
- **A receive window of 300 KiB,** scale 0.2: server CPU 410 s against 351 s.
- **One download stream per site, or twice the staging memory,** scale 0.2: 26.9 s and 26.6 s against 32.5 s, but
  with 168, 107 and 304 s of steal, and no less CPU time. Undecided; both deserve another run.
- **Moving every upload older than 10 s to the disk budget** ran away under overload and filled the disk; see
  [staging-and-admission.md](staging-and-admission.md).

- **uvloop:** the interpreter's share fell from 2.57 to 2.22 units (see below), and the turnaround was within noise.
  `polling.py` removes the same work without a dependency.
- **Chunks of 4 MiB,** again: 1.34 units of Python against 1.51 at 2 MiB, but every pass over a chunk missed the cache,
  and the round needed 205 CPU seconds against 195.
- **Fewer streams per site** (1 or 2 down, 2 to 4 up), **receive windows** of 0.6 to 4.5 MB, **32 and 32 processes**: the
  same CPU time within 3% on family 26, and within the range of two equal runs on family 25. Long links need 8 streams.
- **More streams for larger downloads,** one for each 48 chunks, so that the pathology sites do not finish alone. Full size
  on 20 cores, one run each: commit and download took 32.0 s against 33.9 s. Too weak for another rule.

## The second pass

Other work shared the host, and wall times varied by 20%. So `perf` sampled all cores, and each cost is given in **units**
of the time in AES-GCM, which is the same work in every variant. All figures here are from 20 vCPUs of an AMD EPYC
(family 26), with 15 workers and 15 site processes.

Each row below undoes one change in f12affd. `tuvara --scale 0.4 --sites 160`, three alternating runs:

| | Round 1, s | Round 2, s | Server CPU in round 2, s | Site CPU | Units |
|---|---|---|---|---|---|
| **All changes** | 22.6, 21.1, 19.5 | 12.5, 11.6, 11.8 | 114, 108, 108 | 92, 87, 85 | 7.68, 7.45, 7.32 |
| CUBIC set after the connection, 128 KiB send queue | 20.7, 22.3, 20.9 | 14.0, 14.4, 14.3 | 132, 136, 136 | 98, 104, 103 | 8.67, 8.07, 8.13 |
| Chunks of 1 MiB | 19.7, 20.4, 20.6 | 13.2, 13.1, 12.5 | 124, 122, 120 | 93, 95, 89 | 8.28, 8.40, 8.32 |
| Staging in a third of the memory, not half | 20.4, 16.6, 20.3 | 13.3, 12.4, 13.6 | 120, 116, 123 | 92, 87, 96 | 7.79, 7.22, 7.85 |
| The task resumes at every wake-up | 18.7, 19.2, 18.0 | 11.3, 11.9, 12.7 | 110, 113, 119 | 85, 87, 85 | 8.17, 7.52, 7.72 |
| No reserved heap | 16.8, 15.8, 17.9 | 12.7, 15.0, 14.1 | 113, 142, 128 | 86, 93, 101 | 7.80, 8.48, 7.88 |
| No prefetch during the vote | 23.5, 23.5, 24.5 | 14.6, 12.2, 14.6 | 122, 106, 122 | 96, 88, 96 | 7.82, 7.09, 7.79 |

- **Pacing.** The kernel's default was BBR, and a trace showed four high-resolution timers for each MiB, each an exit from
  the virtual machine. Switching an open connection to CUBIC gained nothing, which led to the wrong conclusion that
  congestion control does not matter. The connection had kept BBR's pacing. Choosing CUBIC before `connect` and on the
  listener cut the timers from 1.2 million to 0.17 million in a round. It lowered the floor too.
- **Wake-ups.** py-spy put half of the interpreter's time in asyncio's futures, timers and selector calls, so we expected
  10% from `polling.py`. It saves about 4% in units, and its effect on the turnaround is within noise. A first version
  (a444552) registered the socket and a timer again for each frame.
- **The reserved heap** makes the first round slower on this host, by about 4 s. The likely cause is that the guest returns
  free huge pages to its host, so each new one faults there: new page cache pages cost 2-5 CPU seconds per GB.
- On family 25, with half of the L2 cache and no AVX-512, chunks of 1 and 2 MiB were equal: 22.6 s against 21.1 and 22.6 s.

## What remains

One full-size round at 4fec161 (64.4 s), and the floor (110 GB, multiplied by four: 34.3 s), in CPU seconds divided by
`perf`'s shares. The floor's shares include its handshakes.

| | Round | Floor | The difference |
|---|---|---|---|
| AES-GCM and the rest of OpenSSL | 228 | 202 | Backups and replicas move more bytes |
| Kernel | 383 | 283 | Disk writes, page faults, colder socket buffers |
| Copies in libc | 158 | 88 | Payloads come from and go to main memory |
| The interpreter | 201 | 79 | About 0.2 ms for each frame on each side, in no one function |
| BLAKE3 at the sites | 74 | 0 | |
| Folds and norms | 41 | 0 | |
| Upload checksums | 34 | 0 | |
| **All** | **1,134** | **660** | The round used 88% of the cores, and the floor 96% |

The floor with a 100 MB source and a new 2 MiB buffer for each frame cost 0.86 s per GB instead of 0.78. Adding the 149 s
of digests, folds and checksums gives 1.33x the floor before any backup, replica or line of Python. So 1.3x is out of
reach against this floor, which gains from every improvement to our TLS stream. On 20 cores about 1.5x should be possible.

On all 32 vCPUs of that machine, a round took 56-58 s against 65-67 s on 20, and a third more CPU time, while the floor fell
from 34 to 27 s. Memory bandwidth is the likely cause. One process for each core, in GB/s in all, one run:

| Cores | 1 | 8 | 16 | 20 | 32 |
|---|---|---|---|---|---|
| AES-GCM on 64 KiB, in the cache | 8.9 | 71 | 185 | 184 | 269 |
| Copies of 64 MiB | 9.2 | 46 | 90 | 97 | 88 |

Computation scales to 32 cores, but copies stop at 16. Each pass of a round's 882 GB through main memory thus needs
about 10 s, and the floor's one cached buffer avoids those passes. Fewer processes showed no clear gain: at 33c3bb0,
16 and 16 took 67 and 56 s after the first round, against 68 and 68 s for 24 and 24, which had taken 49 and 49 s ten minutes
earlier. The host's other load varies more than the setting.

Not built:

- Frames, HTTP chunks and the poller in C: up to 120 s, at the price of a second parser of untrusted input.
- A record layer of our own, which decrypts into the payload's buffer: perhaps 150 s, much of it for the floor too. We write
  no cryptography.
- Direct I/O on the replicas: 0.2-0.5 CPU seconds per GB in a test with 4 MiB files, but only 1% of a round.

## Lossless encoding on one machine

The targets were less server CPU time than float32, incompressible values at most 3% slower than float32, 1.2x the
float32 floor, and half of the server CPU time of 3979d57. Only the first was met: the medians were 0.92x, 1.05x, 1.86x
and 0.93x. [docs/performance.md](../docs/performance.md#tuvara-on-one-machine) has the totals of acae628. They are at
`--scale 0.2`, where the cost of each request weighs five times as much; the full size was not timed on an idle machine.

The second round of the three alternating runs, idle:

| | Upload, s | Commit, s | Download, s | Site CPU, s |
|---|---|---|---|---|
| Floor | 6.4, 5.4, 5.5 | | 6.5, 5.4, 5.3 | 177, 150, 145 |
| 3979d57 | 10.4, 10.7, 10.3 | 1.1, 1.2, 1.2 | 8.0, 7.6, 7.9 | 267, 254, 254 |
| Default | 11.4, 10.4, 9.7 | 1.0, 0.8, 0.8 | 10.7, 9.7, 8.9 | 314, 287, 260 |
| float32 | 12.0, 11.3, 12.5 | 0.8, 0.8, 0.8 | 8.9, 8.4, 9.5 | 285, 267, 285 |
| Incompressible | 11.9, 12.6, 14.3 | 0.8, 0.9, 1.1 | 8.9, 9.0, 9.6 | 309, 316, 343 |

- **float32 has regressed.** Its second round took 1.11, 1.05 and 1.18x the time of 3979d57, and 1.09, 1.06 and 1.16x
  the server CPU time. The cause is [mostly Python](worker-cpu.md#why-float32-became-slower-than-at-3979d57). That cancels most of what compression saves.
- The first round takes 1.07-1.09x as long as the second by default, and 1.08-1.77x at 3979d57.
- Three runs cannot resolve 3%. Where incompressible values were slower, most of the difference was in the upload,
  which sends float32 in both variants. The host withheld 83, 18 and 43 CPU seconds in the three repeats, and the order
  of the variants was fixed.

### Wrong guesses

- **Incompressible values waste an encode at finalization, and bases that no site uses.** They do not. A step is the
  difference of two revisions, which has no bits below the last one of the weight, so it shrinks 1.65x and every site
  applies it. No workload has incompressible steps.
- **Simulated sites spend most of their time in the kernel, on base files.** One site process with 100 sites at
  scale 0.1 spent 29% there, against 28% with float32 and no bases. A base is written once for all sites, at
  0.4-0.7 CPU seconds per GB, so that can dominate only with few sites. `perf` samples of one second round, loaded:

  | | Kernel | Of that, `_copy_to_iter` | Interpreter | libc | OpenSSL | BLAKE3 | Decoder | CPU, s |
  |---|---|---|---|---|---|---|---|---|
  | float32 | 3,592 | 630 | 3,486 | 1,530 | 2,005 | 1,376 | 0 | 25.3 |
  | Incompressible, with steps | 4,193 | 1,121 | 4,104 | 1,876 | 1,659 | 1,174 | 818 | 28.6 |

- **Memory-mapped bases save a copy.** The time moves from the kernel to the fold, which then reads the base from main
  memory. `alternatives/mapped_bases.py`, loaded, in CPU seconds per GB that is rebuilt and verified: 0.44, 0.53 and 0.38
  with a read; 0.69, 0.70 and 0.44 with a mapping for each use; 0.52, 0.44 and 0.48 with cached mappings. The read stayed.
