# The fold kernel

## Problem

A `tuvara` round folds 441 GB. The inputs are separately allocated 1 MiB buffers that arrived seconds
earlier, so none is in a cache, in batches of 5-25. The first version was tiled NumPy: for each
128 KiB tile and each input, one multiplication into a temporary and one addition.

All figures are GB of float32 values per CPU second from `benchmarks/kernels.py`: medians of
interleaved runs on a 32-vCPU AMD EPYC (AVX-512, GCC 12) at a load average of 55-80. Series differ
by up to 30%, so compare within one table.

## NumPy against C

| Operation | NumPy | C | Ratio |
|---|---|---|---|
| Fold of 1 / 5 / 25, float32 | 4.9 / 7.6 / 8.9 | 6.7 / 15.2 / 16.5 | 1.4 / 2.0 / 1.9 |
| Fold of 1 / 5 / 25, bfloat16 | 3.1 / 4.2 / 4.4 | 7.7 / 18.7 / 27.7 | 2.5 / 4.5 / 6.3 |
| Fold of 1 / 5 / 25, int8 | 3.9 / 5.1 / 5.3 | 8.4 / 18.6 / 31.5 | 2.2 / 3.6 / 5.9 |
| Norm, float32 / bfloat16 / int8 | 16.2 / 5.3 / 6.0 | 17.4 / 33.1 / 51.1 | 1.1 / 6.2 / 8.5 |
| Quantization to int8 | 1.5 | 10.1 | 6.7 |

The NumPy column is today's fallback, which is not tiled; the tiled version was not timed beside it.
The roofline is one core's read rate, for which the BLAS norm stands in: 16.2. A float32 fold of 25
reaches it. At these rates a round's folds take 27 CPU seconds instead of 50.

## Variants of the C loop

For each group of 128 values, the loop keeps the sums in registers, visits every input, and writes
once. Each variant changes one thing against the base: prefetch 1 KiB ahead, `avx512f`.

| Variant | float32, 5 | float32, 25 | bfloat16, 25 | int8, 25 |
|---|---|---|---|---|
| Base | 14.4 | 16.0 | 25.3 | 20.4 |
| No software prefetch | 9.2 | 5.2 | 6.2 | 4.3 |
| Prefetch 512 B ahead | 12.8 | 15.7 | 25.7 | 18.9 |
| **Prefetch 2 KiB ahead** | 15.5 | 16.5 | 27.9 | 22.1 |
| SSE2 only | 9.3 | 11.5 | 18.7 | 10.6 |
| AVX2 only | 12.1 | 13.7 | 24.7 | 17.9 |
| **x86-64-v4** (adds the byte instructions) | 16.0 | 16.7 | 28.1 | 27.8 |
| **Inner loop unrolled** | 15.9 | 17.5 | 29.4 | 20.3 |

The three in bold were kept. Only the prefetch and the instruction set are clearly above the noise.
**Without the prefetch, the one-pass loop is slower than NumPy at 25 inputs**: 25 interleaved streams
of 512 bytes defeat the hardware prefetcher. `journal/alternatives/fold_variants.py` times such variants
of today's loop.

## Wrong guesses

- **A norm in double precision**, so that no square overflows. With 32 lanes GCC did not vectorize it
  (6.0 against 21.3 for BLAS), and with 128 lanes it was still 15% behind. It now sums in float32, and
  the rare infinite result is recomputed in float64.
- **A fused finalize.** `advance_chunk` runs at 3.7 and BLAKE3 at 5.0, which is 1.1 CPU seconds for
  2.4 GB, or 70 ms on each of 16 workers. A fused kernel could save at most 40 ms of that, and would
  be a second copy of the optimizers. It was not written.

## Decisions

- **No FMA, and a fixed order of additions.** The fold is bound by memory, and so C and NumPy agree
  bit for bit. A site rebuilds an int8 step with either, and the tests compare bytes, not tolerances.
- **`(element * scale) * weight`**, not `element * (scale * weight)`, which saves a multiplication.
  With zero elements and a huge scale, an upload would pass the norm guard with norm 0 and then
  produce `0 * inf`, which holds the block for everybody.
- **Optional.** A hospital without a compiler installs the same package. A worker logs a warning.
  Both cases were checked by building the wheel, once with `CC` set to a missing program.

## Throughput by encoding

GB of float32 values per CPU second, out of cache, on an oversubscribed AMD EPYC with AVX-512 (`python -m benchmarks.kernels`):

| Kernel, C / NumPy | float32 | lossless | bfloat16 | int8 | int4 | ternary |
|---|---|---|---|---|---|---|
| Fold of 25 chunks | 12.1 / 8.5 | 9.6 | 19.5 / 3.9 | 23.4 / 3.3 | 20.0 / 2.6 | 20.4 / 2.1 |
| Encoding | | 3.7 | | 10.7 / 1.3 | 12.0 / 0.9 | 6.8 / 0.6 |
