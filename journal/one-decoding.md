# One decoding of each upload

All figures are from a 32-vCPU AMD EPYC (family 26) at a load average of 30-170. Compare only within a row.

## Problem

A worker decoded each chunk on arrival for its norm, and again in the fold. In `tuvara --scale 0.1 --sites 120`, the norm took 1.21 of the workers'
12.3 CPU seconds of a lossless upload, and 0.40 of 4.5 with int4. The guard must see the norm before an update counts.

## Options

| Option | Result |
|---|---|
| Measure while the payload is in the cache | 207 instead of 227 µs for a lossless chunk of 2 MiB: the decoder is bound by computation. Kept for the other encodings. |
| Sites declare their norms, and the fold checks them | Not built. Sites of 0.3.1 declare none, and a false one in a compaction makes its whole group resend. |
| Fold first, judge, and fold again without an offender | Not built. A compaction deletes the payloads, so it cannot fold again. |
| **`Prepare` sums while it measures** | Below |

Since [final verdicts](final-verdicts.md), a weight depends on no norm, so the leader can predict it and no site needs to declare anything.
The worker keeps that sum beside the payloads. A fold or a compaction uses it only if it has each of its terms with exactly that weight. Otherwise,
as after a refusal, a limited count or a void, it decodes them again, which was the old cost. The leader's order of steps is unchanged, and a wrong
hint cannot change a result. The norms have the bits of the separate kernel, so a verdict does not depend on the batch.

| Lossless | Two decodings | One |
|---|---|---|
| µs for each chunk in a batch of 25, medians of 40 alternating runs | 152 + 186 | 187 |
| Workers' CPU s in these kernels, 80 sites at scale 0.1, one run beside 0.3.1 | 0.52 + 0.75 | 0.90 |
| Duration of that run's three batches, s | 1.5 | 3.1 |

So it saves 6% of the workers' upload time. **It does not shorten the wait after the last upload**: the norm used to overlap the transfer, and the fold its backup.
The last batch of that run took 0.9 s on three overloaded workers. A sum also takes one shard of memory until it is used.

## int4

A nibble has 16 possible products and squares, so AVX-512 looks them up. The sums keep their bits. µs for each chunk of 2 MiB, two alternating runs:

| | Before | After |
|---|---|---|
| Norm, in the cache | 71, 78 | 11, 14 |
| Fold of 25 | 91, 94 | 25, 34 |
| With only AVX2, one series of 30: norm. This kernel replaced the one above. | 78 | 14 |
| Likewise the fold of 25, by half a group at a time and without a table | 109 | 61 |

A fused int4 kernel could save at most those 11 µs, so there is none.

## Failed attempts at the lossless decoder

I expected its 22 vector instructions for each row to be the limit. But the squares add two more and cost nothing.
µs for each chunk, medians of 40 alternating runs, without and with the change:

| Change | Norm | Fold with norms |
|---|---|---|
| VBMI2's funnel shift, for four instructions | 160, 152 | 198, 187 |
| All eight loads of a group before its arithmetic | 118, 141 | 190, 208 |
| GCC's scheduling before register allocation | 118, 136 | 190, 192 |
| A tile of 32 KiB | 152, 153 | 187, 196 |
| No `vpexpandd`, which gives wrong values, as a bound | 118, 111 | 190, 186 |

The first gains 5%, but would send Skylake and Cascade Lake to the AVX2 kernel. [lossless_variants.py](alternatives/lossless_variants.py) builds and times them.
