# The example threshold stalled the leader

**Found by** an independent test of the rounds, by a model. With 400 sites that each changed a random half of 20,000
tensors, one call took 23 CPU seconds on the event loop. The leader's timeout is 3 s.

**Cause.** Each site's mask, one large integer, was shifted once for each tensor.

**Fix.** The masks are unpacked into one matrix, which took 0.5 s. On 3,000 random rounds, both versions gave the same
counts.

**Test.** `tests/privacy/test_example_threshold.py`: its last test.
