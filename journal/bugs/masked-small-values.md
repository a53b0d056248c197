# Masking erased small values

**Found by** an independent test of the known server faults, by a model.

**Symptom.** With 400 registered sites, 14 sites sent a running variance of 0.008 and a delta of 8e-6. The version had 0
for both.

**Cause.** One scale serves the whole roster, so each term was 0.4 units. Rounding to the nearest unit errs equally at
all sites.

**Fix.** A [second masked word](../wide-masked-sums.md) has each value's fraction of a unit. For sums that stay narrow, a site rounds
small products at random, without bias, and warns of a tensor that is wholly below one unit. A worker raises a variance of 0 to one step.

**Tests.** `test_each_value_below_one_unit_is_kept` in `tests/cluster/test_secure_aggregation.py`, `tests/coordinator/test_wide_chunks.py`,
and `tests/compatibility/test_masked_releases.py` with a site and mask nodes of 0.3.0. `test_each_value_below_one_unit_is_kept_beside_a_narrow_update`
shows what remains.

**What failed.** The first fix was the random rounding alone. By calculation, each element then had a standard deviation of 32% of its value. We
believed that more bits would exclude 0.3.0 sites, which holds only for one wider ring. An error at the site was rejected: it cannot see the other weights,
and real models have dead channels with tiny variances.

**Cost.** For 2 MiB, the random rounding took 11.4 to 17.6 ms of CPU time and the masking 1.8 to 2.9 ms, in three alternating
runs on an overloaded machine. Larger deltas cost only a sample of 256 values.
