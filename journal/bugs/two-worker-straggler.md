# With two workers, a slow one was never suspended

**Found by** an independent test of the rounds, by a model. It delayed each of 23 rounds by about 2.5 s.

**Cause.** The median of two latencies is their mean, and four times that exceeds both.

**Fix.** The detector takes the lower median.

**Test.** `tests/coordinator/test_suspension.py`.
