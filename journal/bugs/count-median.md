# A count below the documented limit was limited

**Found by** an independent test of the weights, by a model. Of 20, 30, 2,000 and 60,000 examples, the largest site had
80% of the weight instead of 96.7%.

**Cause.** The limit came from the lower median, 30, so that faults at half of the sites do not move it.

**Fix.** Counts have the true median, unless the upper middle count is itself an outlier. Norms keep the lower median,
and the documents say so.

**Test.** `tests/coordinator/test_guard.py`: `test_count_limit_has_the_true_median_*`.
