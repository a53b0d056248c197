# A head reveals rare words at its default threshold (open)

Found by the project's own recovery benchmark, and listed by an independent review of the documents, by a model.

**Symptom.** At the default of 512 examples, one version of a ReLU head above a frozen text encoder gave up to 20 of 36 planted words.

**Measurements.** The goal is at most 2 of 36 in each of ten versions. Each row is one run of `benchmarks.token_recovery`, with seed 0.

| Counted examples | Words from each version |
|---|---|
| 4,096 | 1, 0, 0, 2, 4, 3, 2, 4, 4, 1 |
| 8,192 | 0, 0, 0, 1, 0, 0, 0, 0, 0, 0 |
| 16,384 | 0 in all ten |

With a default of 8,192, `python -m benchmarks.learning.thresholds reference-sites` gave these AUCs after 40 rounds, for seeds 0 / 1 / 2. The same command
was not run with 512; [learning.md](../docs/learning.md#results) has 0.90 to 0.91 for the pathology tasks.

| Both pathology tasks | Slides only | Prognosis | Common tasks |
|---|---|---|---|
| 0.865 / 0.844 / 0.861 | 0.917 / 0.912 / 0.924 | 0.813 / 0.776 / 0.798 | 0.944 / 0.941 / 0.939 |

The pathology encoder still learns from its 14 sites. The two blocks that read both slides and reports are held in all 40 rounds.

**Wrong guess.** That the first version stands for the others: at 4,096 it gave 1, and later ones gave 4.

**What remains.** 8,192 should be the default of new federations, while existing ones keep 512 until their operator changes it. The default is
not stored today, so that needs a stored value, and a decision for the demo, whose prognosis head would never train.

**Test.** `test_default_threshold_of_a_head_is_one_that_conceals_words` in `tests/known_issues/test_disclosures.py` only compares the default with the measured count.
