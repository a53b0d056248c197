# An unrecognized table is published, and an upload's size shows how much changed (open)

Listed by an independent review of the documents, by a model.

**Symptom.** A linear layer over token counts has a column for each token. It is no `nn.Embedding` and has no conventional name, so it is trained and
has no threshold, and one version names the planted words. Separately, lossless compression makes an upload's size proportional to the count of changed rows, which a proxy sees.

**Attempts.** A site could refuse a delta with mostly zero columns. That test also refuses honest layers behind dead ReLUs ([lookup-tables.md](lookup-tables.md)).
`fixed_upload_size = true` removes the second leak, but uploads every frozen tensor of a declared block, so it is not the default.

**Not tried yet.** Recognizing a count vector from a layer's inputs in the PyTorch loops. Fixing the size only of the tensors that changed.

**Tests.** `tests/known_issues/test_disclosures.py`.
