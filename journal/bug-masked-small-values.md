# Masking erased small values

**Found by** an independent test of the known server faults, by a model.

**Symptom.** With 400 registered sites, 14 sites sent a running variance of 0.008 and a delta of 8e-6. The version had 0
for both.

**Cause.** One scale serves the whole roster, so each term was 0.4 units. Rounding to the nearest unit errs equally at
all sites.

**Fix.** Partial. A site rounds small products at random, without bias, and warns of a tensor that is wholly below one
unit. A worker raises a variance of 0 to one unit, which also protects sums from 0.3.0 sites. The sums stay compatible
with those sites.

**Test.** `test_values_below_half_a_unit_are_kept_in_expectation` in `tests/cluster/test_secure_aggregation.py`.
`test_each_value_below_one_unit_is_kept` shows what remains: by calculation, each element of that case has a standard
deviation of 32% of its value.

**Notes.** No rounding can recover more: one unit of that sum is already 18% of the value. A complete fix needs a scale
for each block, from the weights that really arrive, or a 64-bit ring. All members of a sum must share either, and a
0.3.0 site derives its scales itself, so it would exclude those sites. A lower capacity from the leader does not help a
rare block beside a trunk that all 400 sites train. An error at the site was rejected: it cannot see the other weights,
and real models have dead channels with tiny variances. None of these three was built.

**Cost.** For 2 MiB, the correction took 11.4 to 17.6 ms of CPU time and the masking 1.8 to 2.9 ms, in three alternating
runs on an overloaded machine. Larger deltas cost only a sample of 256 values.
