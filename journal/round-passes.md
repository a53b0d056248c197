# A round's CPU time by pass

## Problem

On an idle 32-vCPU EPYC of family 25, which lacks AVX-512, a lossless round of `tuvara --scale 0.2` takes 490 CPU s, and its wire floor 214.
With int4, these are 146 and 44. Earlier profiles used AVX-512, which halves the cost of AES-GCM and BLAKE3.

## Method

[round_profile.py](alternatives/round_profile.py) sampled the third round of `tuvara --scale 0.033 --sites 100 --workers 4 --site-processes 4` at e1bd4dc.
That workload has as many requests per GB, and 25% more frames. It ran on family 26 at a load average of 25-90, under
[hide_avx512.c](alternatives/hide_avx512.c), which reproduces the kernels of family 25, but not its caches or latencies.
**Each profile is one verified round.** Other load moved a single pass by up to 45% between runs.

## Result

CPU s per GB on the wire, lossless. The last two columns project a round at scale 0.2, in CPU s.

| Pass | Site, up | Worker, up | Worker, down | Site, down | Roofline at each end | Lossless round | int4 round |
|---|---|---|---|---|---|---|---|
| AES-GCM | 0.36 | 0.42 | 0.36 | 0.40 | 0.16-0.20 with 256-bit VAES | **92** | 19 |
| Other OpenSSL | 0.09 | 0.12 | 0.06 | 0.09 | Not measured | 22 | 7 |
| Copies in user space | 0.15 | 0.07 | 0.18 | 0.08 | 0.05, one cold read or write | 29 | 5 |
| Kernel | 0.37 | 0.32 | 0.40 | 0.31 | Not measured | 84 | 21 |
| *Sum, comparable to the wire floor* | 0.97 | 0.93 | 1.00 | 0.88 | 0.76-1.10, bare sockets | *227* | *52* |
| Interpreter, allocator | 0.46 | 0.53 | 0.25 | 0.60 | 0.05-0.22, blocking prototype | **110** | **52** |
| BLAKE3 of the step | | | | 0.52 | 0.41-0.46 alone | 31 | 5 |
| Fold with norms | | 0.32 | | | 0.22-0.31 alone | 20 | 4 |
| Step decoding | | | | 0.32 | 0.19-0.24 alone | 19 | 12 |
| XXH3 | 0.08 | 0.06 | | 0.10 | 0.02 cached, 0.05 cold | 14 | 4 |
| Encoding, only in the simulator | 0.12 | | | | 0 | 2 | 0 |
| **All** | 1.63 | 1.84 | 1.24 | 2.44 | | **423** of 490 | **130** of 146 |

The projection omits the commit, the replicas and etcd. Encoding covers each block's last chunk, so it does not grow with the scale.
A second lossless profile, with 140 sites on two cores, had the same total within 2%, but 138 projected seconds of interpreter, and less in the native passes.
In its round of 18.5 s, the replicas and etcd took 11 CPU s.

**The wire floor and the four required passes are 298 CPU s, and a round of half the time allows about 270.** No execution model reaches that alone.

## Each pass alone

[pass_costs.py](alternatives/pass_costs.py): µs for a chunk of 2 MiB, whose lossless step has 1.46 MB. The 10th percentiles of two runs:

| | AVX-512, cold | AVX2, cached | AVX2, cold |
|---|---|---|---|
| AES-GCM of the step | 151, 186 | 378, 594 | 442, 585 |
| BLAKE3 of the step | 329, 353 | 536, 567 | 603, 663 |
| Lossless fold with norms | 247, 238 | 299, 416 | 316, 449 |
| Lossless step, in place | 236, 239 | 276, 339 | 281, 345 |
| int4 fold | 30, 34 | 48, 62 | 53, 66 |
| int4 step, in place | 115, 132 | 66, 71 | 124, 125 |
| int4 step, to another buffer | 125, 152 | 70, 77 | 144, 145 |
| XXH3 of the chunk | 95, 115 | 46, 53 | 98, 107 |
| Copy of the chunk | 113, 143 | 61, 62 | 103, 109 |

No kernel becomes scalar. But the bundled OpenSSL has VAES code for GCM only with AVX-512, and otherwise uses 128-bit vectors.
GCM's [instruction mix](alternatives/gcm_instruction_mix.c) takes 0.38-0.41 s/GB on those, and 0.16-0.20 on 256-bit vectors, which family 25 has.

## Wrong guesses

- **That memory limits the lossless download.** Its three large passes cost at most 17% more with cold inputs. [Tiles](alternatives/tiled_steps.py) of 128 or 256 KiB
  changed a site's median by -10% to +8%, with 1 MiB of L2. Only XXH3, copies and the int4 step are bound by memory.
- **That a prototype on blocking sockets is 2.5x cheaper.** On this workload, it took 15.1 CPU s against 17.9, and with AVX-512 11.3 against 15.1.
  Its round did take 1.8 s against 3.7, but it has no vote, and its threads used 8.5 cores where the product's eight processes used 5.7.
- **That its gain needs native code.** Its interpreter takes 29 projected seconds, not 110, although its sites run Python for each chunk.
  The product's transport with empty handlers takes only 0.28 s/GB, or 34 s, more than bare sockets (`transfer_floor.py`, medians of four runs).

The projected changes were later built: [native runs and flat requests](flat-requests.md), [a record layer](tls-records.md), and [work for the idle cores](idle-cores.md).
