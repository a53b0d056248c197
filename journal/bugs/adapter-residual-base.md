# An exported PiSSA or OLoRA adapter gave wrong outputs

**Found by** an independent test with PEFT, by a model.

**Symptom.** On the base that the manual prescribes, the outputs were wrong. With `pissa_niter_2`, no base fitted. An
adapter with constant tensors was refused as private.

**Cause.** These initializations subtract the adapter from the base, and PEFT repeats them at each load. The export
omitted the residual base as unchanged. The check for private tensors used a list without the frozen base.

**Fix.** Unless the initialization is known to preserve the base, the export has the adapted layers' base weights and
resets `init_lora_weights`. Resetting it alone would fit the documented base, but silently break the pretrained one,
which most users have.

**Cost.** Such an adapter is as large as its adapted layers.

**Test.** `tests/torch_adapter/test_adapter_export.py`.
