# The rounding of a site's base

A trainer in bfloat16 loads a float32 version rounded. `Client` subtracted the unrounded base, so an untrained
tensor had a delta of up to 1/256 of each value. All sites have the same error, so the mean kept it: each round
moved the float32 values back to the bfloat16 grid, which also erased every smaller step of earlier rounds.

| Option | Result |
|---|---|
| Refuse a narrower dtype, as `blockfed submit` did | Its advice, to save in float32, hid the dtype and committed the error |
| Round the base to the input's dtype | Right for 16-bit input. Misses `tensor.float().numpy()`, the usual way out of PyTorch's bfloat16 |
| A `training_dtype` argument | The default stays wrong |
| Round the base whenever all values are exact in 16 bits | Wrong for a constant, a mask or a clamped scalar, and for one float16 scalar in eight |
| **The same, if the values equal the rounded base, or are near it and at least 8 are distinct** | Chosen |

The decision is made for each slice of a chunk. One value's low 13 bits reject nearly all float32 input, so it
costs that input no pass over the data. A converted slice that is too small or too far from its base for the rule is
committed as it was submitted. A buffer's untrained elements are sent as their stored float32 values.

The first version tried float16 for bfloat16 input too, since most bfloat16 values are exact in float16. That
subtracted the wrong base in 87% of the elements. Only a dtype coarser than the input's is inferred.
