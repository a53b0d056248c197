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

**Second attempt: refuse by the pattern of the change.** `alternatives/table_value_check.patch` adds the check to `UpdateBuilder`, which the PyTorch loops, `Client` and the dry run share.
It raises `PolicyError` with the tensor's name before anything is encoded, and `allowed_lookup_tables` admits the tensor. The hypothesis was that the first attempt
had ignored the structure of the unchanged columns: a dead ReLU lies on an axis that another tensor produces, a border is periodic, positions are one run, and tokens are none of these.
Weight decay is discounted by its common factor and, from 16 values in a column, by requiring that a large value grew.

`alternatives/table_value_rules.py 3 4 5` trains 10 kinds of table and 15 ordinary models, with 5 optimizers (SGD and Adam, each with and without L2, and AdamW), on 8, 128 and 1,792 examples.
It judges the second round, which has the optimizer state of the first. The constants were set before the first run, and seeds 0 to 2 gave the same conclusion.
All inputs except the digits are generated, and the models were chosen to be difficult, so the totals rank the rules and are no rates in practice.

| Rule, for an axis of at least 256 | Missed tables, of 450 runs | False refusals, of 675 runs |
|---|---|---|
| At most half of its indexes were trained | 216 | 223 |
| And no other tensor shows it to be a hidden width | 246 | 198 |
| And the trained indexes are neither a few runs nor periodic (the patch) | 246 | 87 |
| The same, up to 95% of the indexes | 162 | 228 |
| A hook on one batch: 90% of a linear layer's input is one value | 120 | 225 |
| The hook and the patch agree | 282 | 67 |
| No values: any such axis that is no hidden width | 90 | 540 |

The patch's refusals, of 15 runs in each cell:

| Model | Table | 8 examples | 128 | 1,792 |
|---|---|---|---|---|
| Token counts in either order, tf-idf, 500 diagnosis codes (each) | Yes | 15 | 15 | 0 |
| An indexed `nn.Parameter` | Yes | 15 | 15 | 6 |
| Logistic regression or LoRA over counts (each) | Yes | 12 | 12 | 0 |
| Centered counts, counts after LayerNorm, 512 tokens into 512 hidden units (each) | Yes | 0 | 0 | 0 |
| One-hot, 15 features of 30 levels | No | 15 | 15 | 0 |
| Stored ReLU features with a negative bias | No | 15 | 5 | 0 |
| LoRA over those features | No | 11 | 6 | 0 |
| The router of 256 experts | No | 15 | 0 | 0 |
| A linear layer over a flattened CNN | No | 5 | 0 | 0 |
| Dead ReLUs in the model, a trained MLP's features, image borders, lesion masks, positions, one-hot features of 5 levels, 8 experts, dense inputs with and without LoRA (each) | No | 0 | 0 | 0 |

The first attempt's argument was wrong: a lesion mask does differ from a bag of words, by its runs and their period. The conclusion holds for other reasons.

- One-hot features of 30 levels are a bag of 15 tokens. Only their meaning says whether a changed column is sensitive, and no value has that.
- The signal disappears before the disclosure does. With 1,792 reports and Adam, 1,798 to 1,850 of 2,000 columns changed in a first epoch. They were exactly the tokens in the records,
  and 291 to 325 of them occurred in one record. The cutoff of 95% finds that, but refuses a head over a trained MLP's features in 45 of 45 runs.
- Centering or normalizing the counts changes every column, and no rule on the change found those tables.
- The verdict depends on the size of a round, so one short round would stop a site that has trained for weeks.

The patch was rejected, although it refuses the known issue's model, and `tests/privacy` and the declaration tests pass with it (323 tests). It would have closed the test and left the bug.
It adds nothing to a step; comparing a candidate matrix of 4 million values takes 50 to 90 ms of CPU for each encoding of an update.

**Attempt: hide the rows.** The same script compresses the delta of a head with 100 rows, after one epoch of AdamW. The figure is its share of the float32 size.

| Weight decay | 5 rows have labels | 40 | 100 | Rows that are zero |
|---|---|---|---|---|
| 0 | 0.04 | 0.34 | 0.85 | 95, 60, 0 |
| 0.01, the default | 0.40 | 0.56 | 0.85 | None |

Leaving only tensors with zero rows uncompressed would pass the test, but misses the default optimizer: rows that only decayed are not zero, and still compress better.
So the only complete rule is to compress no tensor that changed. It refuses no model, but ends lossless compression of uploads, which makes real ones 1.4 to 1.7 times smaller, and it would cost slow sites
their rounds. That was left to each site, as `fixed_upload_size = true`.

**Not tried.** Finding `functional.embedding` over a bare parameter in the autograd graph, which would cover that one kind of table.
Making `init` require an explicit `has_tokens` for each modality without a table: only the operator knows the meaning of the inputs, but existing configuration files would be refused.

**Tests.** `tests/known_issues/test_disclosures.py`.
