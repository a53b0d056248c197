# Summing 10,000 updates in float32

`simulate` failed verification at 9,000 sites. Each update was added to the accumulator in turn, so the error grew with the
square root of the site count. The tolerance is 32 float32 roundoffs of the sum of absolute terms.

## Options

[summation_variants.py](alternatives/summation_variants.py) measures the largest error on `tuvara`'s deltas, in those roundoffs, and
the CPU time to fold 400 float32 updates of one 2 MiB chunk (median and worst of five alternating runs, on a busy AMD EPYC).
Each cell is for batches of 1, then of 25.

| Summation | 400 sites | 4,000 | 10,000 | CPU ms at 400 | Accumulator and backup bytes |
|---|---|---|---|---|---|
| Sequential, as before | 17, 17 | **40, 40** | **77, 77** | 75 (80), 49 (52) | 1x, 1x |
| Each batch first | 17, 3.7 | **40**, 7.8 | **77**, 18 | 103 (115), 52 (56) | 1x, 1x |
| float64 accumulators | 0.5, 3.7 | 0.3, 1.9 | 0.2, 1.2 | 257 (485), 63 (67) | 2x, 2x, and a new format |
| Kahan | 1.6, 3.7 | 1.1, 2.5 | 0.9, 1.8 | 767 (1,667), 74 (89) | 1.5x at the owner, 1x |
| **Kahan above 512 terms** | 17, 17 | 17, 15 | 13, 13 | 68 (84), 58 (61): the same kernel call as before | 1x, 1x up to 512 terms |

The first proposal, to sum each batch first, gains nothing when updates arrive one at a time, as in a long round.

## Decision

The last row, in `codec/summation.py`. Up to 512 terms, the bits and the cost are unchanged. The remaining error is that of those terms.

- **The compensation stays at the owner.** It is at most one roundoff of the sum, so a failover that drops it costs that much.
  Backups keep their size and format, and workers of 0.3.1 need no feature level. Such a worker still sums its own chunks sequentially.
- **It is stored as bfloat16**, which the fold kernel already reads. That halves its memory, and loses 1/256 of a roundoff for each batch.
- **A copied accumulator has no term count**, so it is compensated for the rest of the round, also at 400 sites. Counting from zero
  would add 512 uncompensated terms to a large sum after each failover.
- A compensated batch takes 1.6 to 1.7 ms more for each 2 MiB chunk, in three more passes. A fused C kernel was not tried.

## An independent check

The largest error of 2,048 values, in the same roundoffs, on inputs that the design was not chosen on:

| Terms | 400, singly | 513, singly | 10,000, singly | In batches of 25 | Singly, with 14 failovers | In batches of 2,000 |
|---|---|---|---|---|---|---|
| Of one sign, with random weights | 18 | 22 | 1.5 | 1.7 | 4.0 | 17 |
| Cauchy | 17 | 18 | 7.7 | 5.5 | 9.5 | **34** |
| Identical values and weights | **100** | **127** | 8.1 | 11 | 10 | **496** |

Magnitudes of 1e-36 and 1e22 behaved like the first row. So the compensation works, but the tolerance remains statistical: the rounding errors of n identical
uncompensated terms have one sign, and reach n / 4 roundoffs. That is 6e-6 of the mean at 400 sites, as in 0.3.1. Compensating from 128 terms would bound it,
at the cost in the first table's row for Kahan, for most of each round of 400 sites. That was not done.
