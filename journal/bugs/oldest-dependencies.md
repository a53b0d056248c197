# The oldest permitted safetensors could not write a complex tensor

**Found by** a run of tests with the oldest permitted release of each dependency that the package index had, among them torch 2.6.0, numpy 2.0.0 and pydantic 2.14.0.

**Symptom.** With safetensors 0.6.1, `write_initial_model` and the save of private tensors raised `KeyError: torch.complex64`.

**Cause.** That dtype came with 0.7, and the requirement was `>=0.6`.

**Fix.** The requirement is `>=0.7`. **Cost.** None.

**Test.** `test_mixed_model_is_trained` fails with 0.6.1, and both of its loops pass with 0.7.0.

The run had about 1,300 tests: of the model, aggregation, security, monitoring, the commands and 12 files of the adapter. The other failures were the deliberate refusal to read a state dict
before torch 2.10, and tests that themselves need a later torch or safetensors. FSDP2 does not run on a CPU in torch 2.6, so it is unchecked there.
