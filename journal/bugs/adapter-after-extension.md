# `version export --adapter` omitted trained tensors after `model extend`

Found by two independent tests, of recovery and of the connectors, by models.

**Symptom.** The extension's file came from a module with the trained values. The exported adapter then lacked the trained
batch-norm statistics, and gave other outputs than the version, with no warning.

**Cause.** The export includes a base tensor if it differs from a digest in the file's metadata. The extension's file
replaced those digests, and each adapter's configuration.

**Fix.** `merge_adapter_metadata` merges by tensor, and the earliest entry stays. An existing tensor without an earlier digest is always
exported. The export repeats the merge over the stored extensions, which repairs those of 0.3.0.

**The same mistake.** A plain extension file has no index. Its tensors under an adapted module's prefix were in no
exported file; they now go to `other_tensors.safetensors`.

**Rejected.** Merging by prefix loses new tensors under the prefix `""`. Comparing with version 0 fails once retention has deleted it.

**Tests.** `tests/torch_adapter/test_adapter_extension.py`.
