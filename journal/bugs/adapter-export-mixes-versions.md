# An adapter export left another version's files

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A version from before an extension was exported into a later version's directory. The later `other_tensors.safetensors` stayed beside the earlier adapter.

**Cause.** An export replaced only the files that its own version has.

**Fix.** It deletes that file, and raises before it writes if another exported adapter would remain. Deleting those was rejected: a subdirectory may be a separate export that its owner keeps.

The first version of the fix also deleted a user's file of that name, and raised at an unreadable checkpoint, as another model's test showed. Both now need blockfed's metadata.

**Cost.** The parent directory of an export is refused as well.

**Test.** `test_export_leaves_no_file_of_another_version`.
