# `init` accepted masked chunks that cannot be wide

**Found by** a review of the manual's limits, by a model.

**Symptom.** With secure aggregation and a `cluster.chunk_bytes` of over 8 MiB, small deltas got rounding noise.

**Cause.** A [wide chunk](../wide-masked-sums.md) takes twice its size, and a frame has at most 16 MiB.

**Fix.** `init` refuses that combination, also for a small model, because `model extend` can append a full chunk.
The check is not in the configuration's parser, which also reads the files of existing federations. Those keep their size and the noise.

**Test.** `test_init_refuses_masked_chunks_that_cannot_be_wide` in `tests/masks/test_model_limits.py`.
