# Freezing an encoder removed the example threshold

**Found by** an independent test of rounds, by a model.

**Symptom.** With the text encoder frozen, the trunk advanced on 20 reports at a threshold of 512.

**Cause.** The site omitted the frozen block's count, so the leader took the trunk's 5,000 for the reports.

**Fix.** If a block is omitted and the caller passes no `trained_counts`, the site derives them from all of its counts,
by the leader's rule.

**Test.** `tests/control/test_update_delivery.py`: `test_frozen_blocks_count_reaches_the_example_threshold`.
