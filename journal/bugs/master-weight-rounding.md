# Master weights submitted the rounding error of their base

**Found by** an independent test of the connectors, by a model.

**Symptom.** After `blockfed fetch`, training under ZeRO in bfloat16, `zero_to_fp32` and `blockfed submit`, a layer norm that had
trained by 1e-4 moved by 3.9e-3. An encoder that never ran was declared, and moved as much.

**Cause.** The masters are `bfloat16(base) + training` in float32. [`round_base`](../input-rounding.md) recognizes a cast only if the
trained values are exact in 16 bits.

**Fix.** One decision for the whole update, from 2,048 values of each of up to 16 tensors. It looks only at base values near the
midpoint of two 16-bit values. Training cannot depend on the side of the midpoint, so at most half of them end nearer to their cast
than to the base. A cast is inferred from at least 70% in each direction of the rounding, with a chance below 2^-32. The error is then removed from every
float32 parameter, also from those too small to show it, unless one is much nearer to the exact base. `--base-dtype` states the cast instead.

| What failed | Why |
|---|---|
| "Much closer to the cast than to the base", for each slice | Small tensors have no evidence. From a bfloat16 checkpoint, the rounding error is the earlier training, which a site may truly reverse. |
| Requiring a quarter of the errors near a midpoint | Equal steps, as Adam's first, passed it: 40 false inferences in 6,336 simulated reversals |
| **Requiring uniform errors, by Kolmogorov's test** | None in 8,448 |

With 16 tensors of 4,096 values, a bfloat16 cast was inferred in 10 of 10 trials for steps up to 3e-3 at values near 1, and up to 3e-5 at
values of deviation 0.02. It was never inferred from one tensor of 64 values. Larger steps hide the cast, and so does a base near a
16-bit checkpoint, for which `checkpoint + step` is a possible result with and without a cast. Those need the option.

**Cost.** 3 to 4 ms of CPU for each update, and a second read of the sampled tensors. Encoding 134 MB took 49, 51 and 58 ms with 0.4.0 and
48, 51 and 84 ms with the fix, alternately on an overloaded machine.

**Test.** `tests/client/test_master_weights.py`, `tests/cluster/test_master_weight_rounding.py`.

**A later correction.** The inference sampled `base.tensors`, which a trainer may overwrite. An independent test showed
that masters in those arrays kept the error, and that their retry got another ID. It now samples the stored base, which
reads a chunk for each of at most 16 tensors.
