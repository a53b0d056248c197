# A float16 mask held its block

**Found by** an independent test of the rounds, by a model. Three sites sent a buffer of -65504 unchanged, and the block
was held as `non_finite_result`.

**Cause.** The float32 mean was -65504.004.

**Fix.** A buffer's mean that exceeds its dtype's range by rounding alone is clipped.

**Test.** `tests/aggregation/test_arithmetic.py`.
