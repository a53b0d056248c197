# An unrecognized table is published, and an upload's size shows how much changed (open)

Listed by an independent review of the documents, by a model.

**Symptom.** A linear layer over token counts has a column for each token. It is no `nn.Embedding` and has no conventional name, so it is trained and
has no threshold, and one version names the planted words. Separately, lossless compression makes an upload's size proportional to the count of changed rows, which a proxy sees.

**Attempt: detect the table.** `alternatives/table_detectors.py` trains a linear layer for one epoch on 512 examples, with seed 0, and measures three signs on which a site could refuse it.
The tokens are generated, the digits are scikit-learn's, and the ReLU encoder is random with a negative bias.

| The layer's inputs | Tokens | Zero columns in the delta | Zero inputs | Integer inputs |
|---|---|---|---|---|
| Token counts | Yes | 70% | 99% | Yes |
| tf-idf | Yes | 70% | 99% | No |
| Centered token counts | Yes | 0% | 0% | No |
| Digits with a black border | No | 70% | 83% | No |
| Binary masks | No | 75% | 90% | Yes |
| Frozen ReLU features | No | 58% | 72% | No |
| Dense features | No | 0% | 0% | No |

Zero columns and integer inputs both refuse honest layers. A cutoff of 95% zero inputs separates these rows, except the centered counts. But the mask of a lesion that covers 1% of an image
is the same tensor as a bag of words, so no rule on values can admit one and refuse the other. Nothing was changed: `init` names each modality without a table, and the dry run warns.

**Attempt: hide the rows.** The same script compresses the delta of a head with 100 rows, after one epoch of AdamW. The figure is its share of the float32 size.

| Weight decay | 5 rows have labels | 40 | 100 | Rows that are zero |
|---|---|---|---|---|
| 0 | 0.04 | 0.34 | 0.85 | 95, 60, 0 |
| 0.01, the default | 0.40 | 0.56 | 0.85 | None |

Leaving only tensors with zero rows uncompressed would pass the test, but misses the default optimizer: rows that only decayed are not zero, and still compress better.
So the only complete rule is to compress no tensor that changed. It refuses no model, but ends lossless compression of uploads, which makes real ones 1.4 to 1.7 times smaller, and it would cost slow sites
their rounds. That was left to each site, as `fixed_upload_size = true`.

**Not tried.** Finding `functional.embedding` over a bare parameter in the autograd graph, which would cover that one kind of table.

**Tests.** `tests/known_issues/test_disclosures.py`.
