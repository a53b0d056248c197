# A quantizer that had never run broke every fetch

**Found by** an independent test of the client, by a model, before the release of 0.3.1. 0.3.0 is not affected.

**Symptom.** `ValueError: could not broadcast`, with an unused per-channel affine `FakeQuantize` in the model.

**Cause.** Its observer's range is empty, and `(minimum < maximum).all()` is true for empty arrays.

**Fix.** An empty range leaves the grid as it is.

**Test.** `tests/cluster/test_buffers_in_files.py`: `test_quantizer_that_has_never_run_keeps_its_grid`.
