# A retry could be persisted under another envelope

**Found by** a reading of the source, by a model. A second attempt of one masked update has the same ID and another
mask.

**Cause.** The leader compared only encodings and counts before it gave the retry the first attempt's grant.

**Fix.** It compares the envelopes too.

**Test.** `tests/deterministic/test_persistence.py`: `test_retry_with_another_mask_*`.
