# A float4 tensor in an optimizer ended a step

**Found by** the test suite, in one of two runs.

**Symptom.** `NotImplementedError` for a cast from float4, inside `optimizer.step()`, even outside a loop.

**Cause.** The search for master weights cast each unknown tensor of an optimizer. It ran for a closed loop whose observer
the garbage collector had not yet freed, so the failure depended on the order of the tests.

**Fix.** A one-byte tensor is no master, and a closed loop searches for none.

**Cost.** None.

**Test.** `test_float4_tensor_in_an_optimizer_is_no_master`.
