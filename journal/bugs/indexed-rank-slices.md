# One rank's slices passed for a model

**Found by** a comparison of the code with PyTorch's source, by a model.

**Symptom.** Two FSDP2 ranks saved with the defaults of `HuggingFaceStorageWriter`. If rank 0 wrote last, half of each
tensor was read as the model.

**Cause.** All ranks write one file name, and an index follows. The reader took an index with zero offsets for proof of
whole tensors.

**Fix.** The index's `total_size` counts the bytes of all ranks, so files that PyTorch's writer has marked must have
exactly that size.

**Cost.** None.

**Test.** `test_pytorch_shards_are_refused_with_working_remedies`.
