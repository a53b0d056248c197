# A token table that `init` did not recognize published the reports' words

**Found by** an independent reproduction of the recorded site-side issues, by a model.

**Symptom.** With an indexed parameter, `functional.embedding`, a layer over token counts or a plain checkpoint, one version named exactly the 6 planted words.
It did so also with `has_tokens = true`, which `init` advised, once a round reached the threshold.

**Cause.** Detection is by module type and name, and a miss only printed a note. `has_tokens` adds the threshold, but leaves the table trained.

**Fix.** `init` and `model extend` refuse a shared, trained matrix with an axis of 256 or more whose modality has no table, until the operator lists the table or
states that there is none. Blocks without modalities, as in a draft, count as one input if the model has no table at all. `status` names such an input of an older federation.

`has_tokens = false` could not be the only statement: blocks without modalities have no such key, and it removes the threshold of a modality that reads text features.
`has_table.BLOCK = false` covers both. It is by block, so that an extension does not inherit it.

**What failed.** Finding tables in the autograd graph recognized 6 of 14 kinds, and reported 3 of 7 models without tokens.
A second test, by a model, found that a table of codes in a block of codes and reports cleared the reports' own encoder, whose words were then published. Such a table now covers
only the blocks with all of its modalities. It also found that `model extend` advised `has_tokens` for an existing modality, whose running settings it uses instead; it now advises `has_table`.
A third test, by a model, found that this printed `[has_table]` once for each modality, which is invalid TOML. The error now ends with one set of statements, grouped by table.

**Unmatched axes.** A second table of one modality, a vector with a weight for each word, and a constant table below small layers passed at first, because every text encoder has further large matrices.
But their axes are widths, which another matrix or a bias has too, and a vocabulary is not. So `init` also asks about a large axis without such a match: in a trained tensor of an input that has tokens,
and in a constant matrix of an input without a statement. It asks about none of 26 architectures of Transformers at their default sizes, such as BERT, GPT-2, Llama, T5 and CLIP, one of them with LoRA.
Of four small text models, it asks about one: the head over a bidirectional LSTM. Two tests had an unlisted second table, and now make the statement.

**Cost.** A configuration of a large model without a table needs one statement, and so does a layer over concatenated features in a text encoder.

**Still open.** A wrong statement; a second or constant table whose vocabulary has the size of another matrix's axis; a table in a private block; and a vector in a modality that is not known to have tokens.
A model that is one flat vector, as the NumPy client's often is, has that same shape, and no table.

**Test.** `tests/privacy/test_unlisted_tables.py`.
