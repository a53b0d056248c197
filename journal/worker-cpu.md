# The workers' CPU time for each byte

## Problem

On one machine, a `tuvara` round took 1.86x the float32 floor and 0.93x the server CPU time of 3979d57. The targets
are 1.2x and 0.5x. Both are still missed: the changes below speed up their own passes, but a round by little.

"Loaded" is an AMD EPYC of family 26 with 32 vCPUs and a load average of 20-110 from other work. "Idle" is one of
family 25, without AVX-512.

## The passes

`perf` on both workers at e6c3424, loaded: the third round of `tuvara --scale 0.1 --sites 120`, which exchanges 13.3 GB of float32.

| Pass | CPU s for each GB of float32, up and down together | Share |
|---|---|---|
| Kernel: TCP, its copies, zeroing of pages | 0.36 | 32% |
| The interpreter | 0.19 | 17% |
| OpenSSL, of which AES-GCM is 0.11 | 0.18 | 16% |
| libc, mostly copies around each TLS record | 0.17 | 15% |
| Decoding for the fold | 0.09 | 8% |
| Decoding for the norm | 0.08 | 7% |
| Checksum | 0.03 | 3% |
| **All** | **1.11** | |

**Roofline.** Idle, at scale 0.2, the floor's servers need 159-173 CPU seconds, so 108-117 for the 68% of the bytes that travel
compressed. Half of 3979d57 was 135-140 on such a machine. That leaves about 25 s for checksums, both decodings, backups, replicas and
every cache miss. So the target needs a cheaper TLS and TCP path than the floor's own.

## The decoder

It derived each row's widths and masks from the codes, in 32-bit lanes. Now it derives them in bytes, for four rows at once. It also
keeps each lane's last word unshifted, and a fold reads its parent and writes its output without a copy through the tile.
The format and every result are unchanged.

GB of float32 per CPU second, before and after. Loaded, chunks of 2 MiB, medians of 21 alternating runs:

| | AVX-512 | AVX2 |
|---|---|---|
| Norm | 7.6, **12.5** | 5.5, **8.2** |
| Fold of 12 | 6.8, **9.9** | 4.9, **7.2** |
| One step in place, in the cache | 5.5, **11.9** | 4.1, **7.2** |
| The same, with the parent in main memory | 4.2, **8.0** | 3.7, **6.9** |
| That with a prefetch of the parent, which was kept | **9.5** | **7.5** |

A tile of 64 KiB instead of 16, and a prefetch distance of 4 KiB instead of 2, changed the fold of 12 by at most 4% in either direction.
The fuzz target then ran 131,796 inputs in 181 s under both sanitizers, with all three instruction sets, and found no error.

## Short packets

One `send` carried 11 records, or 180,466 bytes. At an MTU of 60,000 that is three full packets and one of 622 bytes. `MSG_MORE` inside a
payload removes the fourth. Loaded, 32 loopback connections at that MTU, frames of 1.4 MB in main memory, medians of 150 runs in random order:

| | Send, CPU s per GB | Receive | Packets per MB |
|---|---|---|---|
| Before | 0.658 | 0.528 | 23.6 |
| One ciphertext buffer for each thread, not one for each call | 0.658 | 0.517 | 23.6 |
| **Also `MSG_MORE`** | 0.624 | 0.506 | 18.6 |
| That with a prefetch of the next record's plaintext (`alternatives/record_prefetch.patch`) | 0.636 | 0.511 | 18.6 |
| That with 384 KiB for each system call, not 192 | 0.618 | 0.503 | 17.9 |
| That with 82 KiB | 0.621 | 0.520 | 18.6 |

The thread's buffer is within the noise, and stayed because it removes two failure paths.

## Wake-ups

`SO_RCVLOWAT` had [lost twice](turnaround.md), both times with saturated receivers, which find a full buffer anyway. A receiver that is
faster than its links wakes for each burst of packets. `coalescing.py` raises the watermark only after a short read, and only inside a payload.

Loaded, `tuvara --scale 0.04 --sites 40` on 2 workers. Each row is one run of each version, side by side:

| Limit | One worker's reads of payload in two rounds | Both workers' CPU in round 2, s |
|---|---|---|
| Each site's socket paced to 4 MB/s | 12,500 to 4,600 | 7.1 to 5.7 |
| One FIFO queue of 3 Gbit/s | 7,100 to 3,000 | 6.7 to 6.6 |
| The same, with `--scale 0.06 --sites 60` | Not counted | 12.7 to 13.6 |

So it gains on paced links, like a hospital's, and nothing behind one shared queue. These packets had about 60 kB. An MTU of 1,500 was not measured.

## All changes in a round

Idle, `tuvara --scale 0.2`, three alternating runs of two rounds:

| | p99, s | Server CPU, s | Site CPU, s |
|---|---|---|---|
| Floor, 32 processes | 11.4, 11.4, 10.7 | 170, 173, 159 | 174, 171, 162 |
| bcccebd | 27.5 / 23.9, 23.9 / 20.5, 22.7 / 19.8 | 325 / 275, 287 / 258, 284 / 250 | 326 / 286, 298 / 279, 301 / 266 |
| bcccebd without these changes | 28.3 / 22.5, 22.8 / 21.3, 22.1 / 20.1 | 304 / 270, 283 / 265, 280 / 262 | 315 / 290, 303 / 289, 296 / 281 |

The second round takes 1.02, 0.97 and 0.95x the server CPU time, and the first 1.07, 1.02 and 1.02x. **That is within the noise.** The
order was fixed, and the host withheld 315, 42 and 37 CPU seconds. Commit 3979d57 is missing from this series, because a second
floor process before it hung at its exit: a busy child had lost the `SystemExit` of its SIGTERM handler.

So that comparison ran loaded, at `--scale 0.05` with 400 sites, 2 workers and 3 site processes, in three alternating runs:

| | p99, s | Server CPU, s | Site CPU, s |
|---|---|---|---|
| 3979d57 | 42.4 / 28.1, 33.4 / 20.2, 32.1 / 21.0 | 74 / 51, 73 / 52, 71 / 50 | 54 / 39, 60 / 40, 56 / 40 |
| a942e0c | 46.7 / 23.9, 23.2 / 24.1, 27.9 / 23.8 | 79 / 51, 52 / 52, 64 / 59 | 61 / 48, 49 / 50, 55 / 48 |

That is 1.04, 0.83 and 1.01x the server CPU time, and 0.99, 0.99 and 1.16x in the second round. The replicas' cost for each site
weighs twenty times as much here as at full size.

## Why float32 became slower than at 3979d57

Loaded, side by side, one run of `tuvara --scale 0.06 --sites 200 --encoding float32` at d5dae6b. CPU seconds from the third round's start:

| | In the interpreter: 3979d57, d5dae6b | Everywhere else |
|---|---|---|
| Workers | 4.1, 5.4 | 19.4, 19.8 |
| Sites | 5.6, 8.5 | 20.4, 21.6 |
| Replicas, etcd and the driver | 4.3, 6.7 | 11.4, 12.7 |

Two thirds of the difference is Python. A frame takes about 250 function calls on a worker, and no Python function has over 1.2% of the
busy time, so no local change recovers it.

## Not built

- **A record layer on `AESGCM.encrypt_into`**, without OpenSSL's three copies. The calls alone cost 0.33 s per GB from Python, in the run in
  which the whole send path with the kernel cost 0.62.
- **Kernel TLS with `sendfile`.** The kernel here has no TLS module, so it could be neither measured nor tested.
- **One decoding for the norm and the fold.** The guard needs the norm before it fixes the weight, so the fold would be speculative. It would now save under 5%.
- **Memory-mapped bases for simulated sites**, again, now that the fold prefetches its parent: 0.28-0.34 s per GB with cached
  mappings, against 0.33-0.37 with a read. That is about 2% of a site's time.
