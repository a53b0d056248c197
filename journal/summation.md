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

## First decision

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
at the cost in the first table's row for Kahan, for most of each round of 400 sites.

## Identical terms

The fold in `Prepare` and a compaction had the same error: 100 roundoffs at 400 identical terms. Now every sum follows two limits:

- A batch, a compaction or a predicted sum is summed **from zero**, and pairwise above 50 terms. That costs about 13 roundoffs.
- Adding a batch to the accumulator costs up to one more. From the 17th **batch** on, one fused kernel compensates it.

[identical_terms.py](alternatives/identical_terms.py) takes the largest error after each batch of 301 splits, and the CPU ms for 400 updates of a 2 MiB chunk:
median (worst) of nine alternating runs, on an AMD EPYC at a load average near 100. Compare only within a column.

| Segment, uncompensated batches | Roundoffs | Lossless, batches of 25 | Lossless, of 8 | Lossless, of 1 | int4, of 100 | int4, of 25 | int4, of 1 |
|---|---|---|---|---|---|---|---|
| Sequential, as before | **127** (above) | 137 (152) | 150 (165) | 110 (140) | 29 (36) | 28 (32) | 45 (53) |
| 100, 16 | **32.1** | | | | | | |
| 100, 1 | 27 | 145 (163) | 180 (197) | 223 (351) | 30 (38) | 32 (38) | 96 (105) |
| 50, 32 | 28 | | | | | | |
| **50, 16** | 21 | 143 (148) | 186 (215) | 179 (255) | 29 (39) | 31 (43) | 94 (103) |
| 25, 16 | 18 | 145 (154) | 181 (194) | 195 (240) | 35 (41) | 30 (37) | 95 (106) |
| 25, 1 | 9.4 | | | | | | |

In 1,500 other rounds, with random weights, batches and compactions, the largest error was 23. That is a measurement: for arbitrary terms,
the textbook bound of a segment is still 49 roundoffs.

The fold is [about 7%](one-decoding.md) of the workers' CPU time, so full batches should cost 0.1 to 1% of it, and batches of 8 under 2%. A single arrival costs 0.1 to 0.2 ms more for each chunk,
where the three unfused passes took 1.6. Sixteen batches of 25 need no compensation, but a longer round now allocates it at 400 sites too.

- **Segments of 25, each in its own array,** were the first attempt. They made int4 batches of 100 take 54 ms instead of 39. The first half now stays in the
  output array, to which the other half and the accumulator are added. With 50 terms, partial sums inside each of the fold kernels have almost nothing left to gain.
- **Order matters within a batch.** Each term after a large staged sum errs by up to one roundoff of that sum, so `read_terms` sorts them by member count.
- The last bits of a new version differ from those that 0.3.1 would compute. They already depended on the arrival order, and only a chunk's owner computes its sum.
