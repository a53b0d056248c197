# A ternary residual held a float16 block for good

**Found by** an independent test of untried leads, by a model.

**Symptom.** With values within 1% of the float16 maximum, ten rounds in a row were held as `non_finite_result`, although each update shrank the values.

**Cause.** The ternary rounding of the step with its residual left the range, and a hold keeps the residual.

**Fix.** Such a chunk takes its exact step instead, and without the residual if that alone leaves the range. A true overflow still holds the block.

**Cost.** That chunk is downloaded whole in that round.

**Test.** `test_ternary_steps_near_the_float16_maximum_are_finite`.
