# The precision of masked sums at a constant scale

The [constant weight capacity](constant-scale.md) W of a new federation is up to 32 times that of 0.3.1, and so is its unit. The goal was that no sum becomes less exact.
Also, the leader selects [wide chunks](wide-masked-sums.md) from the previous round's block norms. Those show neither a tensor far below its block nor a sudden fall,
and the error of such a mean reached 6 times its size.

## The rules

1. **The leader announces no narrow chunk while W exceeds the roster's capacity,** which was W in 0.3.1.
2. **A site widens chunks itself** if a changed tensor's largest value is below 32 units. It then masks the update again, with a new seed, before anything is stored.

The sites need no agreement. A member that stays narrow has at least 32 units in that tensor, so each member's rounding is at most 1/32 of that member's largest value.
The threshold was chosen, not tuned. At the leader's limit, 400 equal sites have a root mean square of 25 units, so rule 2 leaves their ordinary tensors narrow.

## Measurement

`python benchmarks/masked_precision.py SITE_COUNT` ran once for each cell, with the same seed, on real processes of each release. Weight limits are 4,096, and deltas are normal.
A cell has the mean's relative error in the second round, and in parentheses the uploaded bytes for each value: 0.3.1, and then this release.

| Delta, examples | 3 sites | 14 sites | 50 sites | 400 sites |
|---|---|---|---|---|
| 1e-3, 100 | 1.8e-4 (4); 1.2e-7 (8) | 1.8e-4 (4); 1.3e-7 (8) | 7.1e-4 (4); 1.4e-7 (8) | 2.2e-7 (8); 2.2e-7 (8) |
| 1e-3, 4,000 | 4.4e-6 (4); 7.3e-8 (8) | 4.4e-6 (4); 8.2e-8 (8) | 1.8e-5 (4); 1.0e-7 (8) | 1.4e-4 (4); 1.4e-4 (4) |
| 1e-6, 100 | 2.7e-6 (8); **8.6e-5 (8)** | 2.7e-6 (8); **8.6e-5 (8)** | 1.1e-5 (8); **8.6e-5 (8)** | 8.6e-5 (8); 8.6e-5 (8) |
| 1e-6, 4,000 | 1.0e-7 (8); **2.2e-6 (8)** | 1.1e-7 (8); **2.1e-6 (8)** | 2.9e-7 (8); **2.1e-6 (8)** | 2.2e-6 (8); 2.2e-6 (8) |
| A bias of 1e-8 beside 1e-3, 4,000 | 6.4e-1 (4); 2.1e-4 (8) | 6.0e-1 (4); 2.1e-4 (8) | 2.0 (4); 2.2e-4 (8) | 6.3 (4); 2.2e-4 (5) |
| 1e-7 after 1e-3, 4,000 | 4.4e-2 (4); 2.4e-4 (8) | 4.4e-2 (4); 2.6e-4 (8) | 2.5e-1 (4); 2.5e-4 (8) | 1.7 (4); 2.5e-4 (8) |

At 400 sites W is unchanged, so that column shows rule 2 alone. The first two rows show rule 1 alone. `tuvara`'s roster has a capacity of 2^21, so rule 1 does not apply to it.

**The goal is missed for the bold cells.** A sum that was already wide now has the error that 400 sites always had. No selection of chunks can change that.
With `round set-capacity 65536`, three sites get the errors and the bytes of 0.3.1 in the first four rows, and 6.7e-6 (5) and 2.4e-4 (8) in the last two.
An upgraded federation keeps its W. A chunk that cannot be wide, for its size or the staging budget, also has the coarser unit.

## Why the bold cells remain

They are no wrong answer. The benchmark compares every value with the documented tolerance, half a step for each site plus float32 rounding.
The largest error in any row was 0.97 of it with 3 sites, 0.92 with 14, and 0.86 with 50.

**No complete fix exists.** A site of 0.3.1 rounds to a step of `max_delta * W / 2^46` before it masks, and no server can undo that. The same product is the range
of the sum. So a constant scale with the range for 400 sites has the step of 400 sites. One of three must yield: the step of 0.3.1, growth without a pause, or sites of 0.3.1.

[masked_fraction_options.py](alternatives/masked_fraction_options.py) models the options for three sites, with 100 examples and deltas of 1e-6. It reproduces both measured figures.
The table has the committed version's error, relative to the mean delta, by the standard deviation of the weights. The benchmark's weights start at 0.

| Option | Weights of 0 | 0.001 | 0.02 | Why not |
|---|---|---|---|---|
| No reserve in W, as in 0.3.1 | 2.7e-6 | 4.4e-5 | 8.7e-4 | From 49 sites at their limits, every block is held until the operator pauses and raises W. |
| No reserve, and `max_delta` halves whenever W doubles | The same | | | The scale is constant, but 400 sites refuse deltas above 1/32. |
| **The reserve** | 8.6e-5 | 9.7e-5 | 8.8e-4 | |
| 2^21 fractions for each unit | 2.7e-6 | 4.4e-5 | 8.7e-4 | Over 1,000 members could overflow it. |
| The same, with one site of 0.3.1, whose words the servers multiply by 32 | 5.0e-5 | 6.7e-5 | 8.8e-4 | The sum's low 5 bits are the new members' alone. For a single one, they showed whether a value was unchanged in 98.5% of cases, which names tokens. |
| A third word | 2.5e-8 | 4.4e-5 | 8.7e-4 | 12 bytes for each value, and a third layout of outboxes and staged files. It is the one safe remedy for sums without a site of 0.3.1. |
| Exact values from all but one site of 0.3.1 | 5.0e-5 | 6.7e-5 | 8.8e-4 | This bounds every format: still 18 times the error of 0.3.1. |

The error is 5e-11 in absolute terms. At weights of 0.02, the version's own float32 rounding is ten times that, and no option gains more than about 1%.
The loss therefore affects only tensors within about 0.001 of zero.

## The cost of rule 1

Below 257 sites with equal limits, rule 1 doubles the uploads of every round. At 140 sites, the p99 rose from 6.4 to 9.1 s. **That misses the target of at most 5%.**
`tuvara --scale 0.01 --secure-aggregation` on a loaded machine, rounds 2 and 3 of one run each:

| Sites | Uploaded MB: 0.3.1, with rule 1, without | p99, s: 0.3.1 | Without rule 1 | Elements of the first failing chunk beyond 0.3.1's tolerance, without rule 1 |
|---|---|---|---|---|
| 14 | 202, 393, 202 | 0.97, 0.92 | 0.78, 0.70 | 147,727 of 524,288 |
| 40 | 486, 941, 486 | 1.44, 1.48 | 1.29, 1.25 | 13 of 280,000 |
| 140 | 1,597, 3,089, 1,597 | 3.64, 4.04 | 3.30, 3.09 | 1 of 524,288 |

| Option | Bytes for each value | Verdict |
|---|---|---|
| No rule 1 (f16dacfd) | 4 | Built and reverted. The leader's bound of 2^-10 on the noise still holds, but 3 to 50 sites of 4,000 examples get an error of 1.4e-4, where 0.3.1 had 4.4e-6 to 1.8e-5. The simulator's tolerance had to become up to 32 times wider. |
| A shorter fraction word | 6 | Not built. The 5 lost bits also need the carries of all members, so one byte is too little. |
| A ring of 40 bits | 5 | Not built. It needs a new mask service, admits no site of 0.3.1, and still adds 25%. |
| W fixed at the first roster's capacity | 4 | The errors and bytes of 0.3.1, but [growth then holds every block](constant-scale.md) until the operator raises W. |
| **Rule 1, and `round set-capacity` for a federation that will not grow** | 8, or 4 | The default is exact and needs no operator. |

## Other options, not built

| Option | Reason |
|---|---|
| Every chunk wide | A round of 100 sites took 1.7 to 1.8 times as long as in float32, and the target is 1.25. |
| A site widens exactly the small tensor's chunks | My first design. The servers would learn which head or expert a site has hardly trained, which the mask should hide. |
| A site widens the whole block | One bias with a vanishing gradient would double a trunk's upload in every round. |
| The workers report each tensor's step | It reveals nothing new, but misses a sudden fall. |

So a site widens one of two groups of a block's section: the tensors of up to 65,536 values, or the others. That reveals at most two bits for each section. With `fixed_upload_size`,
every chunk is wide.

## What remains

- An unchanged tensor first widened nothing, or every frozen table would double. [It does now](bugs/unchanged-masked-tensor.md). A member of an older release can still narrow the sum of the others' small values.
- A site that widens encodes twice. If all members widen a chunk, the mask nodes compute its sum again after the seal. Neither cost was timed.
