# A fetched file had other parameters than its version

**Found by** an independent test of the client, by a model.

**Symptom.** With tensors named like a spectral normalization, `fetch` and `version export` wrote recomputed vectors,
although the schema made them parameters. `submit` took the difference for training, so a frozen encoder counted with
half of the weight.

**Cause.** `write_version_file` recomputed every such vector, while a `Version` recomputed only buffers. And `init` made
the vectors of a plain state dict parameters.

**Fix.** A file never has a recomputed parameter. `init` makes the two vectors buffers if their names and shapes fit,
unless `model.parameters` or the file's metadata says otherwise. The first change alone would leave averaged,
unnormalized vectors in such a model's exports.

**Cost.** A running federation keeps its kinds, so its exports have the averaged vectors; `recompute_buffers` corrects
them.

**Test.** `tests/cluster/test_named_fetches.py`.
