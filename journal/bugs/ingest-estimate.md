# The upload stagger ignored later sites

**Found by** an independent test of the rounds, by a model. `ingest_seconds` was 0.042 instead of 16.8 after 399 sites
had enrolled.

**Cause.** The admission cached sums of a live counter, and an extension replaced that counter.

**Fix.** It computes them from the counter, which an extension now keeps.

**Test.** `tests/coordinator/test_admission_order.py`.
