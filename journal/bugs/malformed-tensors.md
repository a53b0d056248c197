# Malformed tensors got no clear refusal

**Found by** an independent test of the site, by a model.

**Symptom.** A ragged list raised NumPy's `ValueError`, and values for an empty tensor were ignored.

**Cause.** The conversion was unguarded, and an empty tensor has no chunk.

**Fix.** Both are `schema_mismatch`, with the tensor's name.

**Test.** `tests/control/test_update_delivery.py`: `test_malformed_tensor_is_named`.

`float8_e4m3fn` was refused too, because NumPy gives it no floating-point kind. The dtype's name now decides
(`test_float8_tensor_is_a_floating_point_one`).
