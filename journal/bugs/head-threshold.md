# A head reveals rare words at its default threshold

Found by the project's own recovery benchmark, and listed by an independent review of the documents, by a model.

**Symptom.** At the default of 512 examples, one version of a ReLU head above a frozen text encoder gave up to 20 of 36 planted words.

**Measurements.** The goal is at most 2 of 36 in each of ten versions. Each row is one run of `benchmarks.token_recovery`, with seed 0.

| Counted examples | Words from each version |
|---|---|
| 4,096 | 1, 0, 0, 2, 4, 3, 2, 4, 4, 1 |
| 8,192 | 0, 0, 0, 1, 0, 0, 0, 0, 0, 0 |
| 16,384 | 0 in all ten |

With a default of 8,192, `python -m benchmarks.learning.thresholds reference-sites` gave these AUCs after 40 rounds, for seeds 0 / 1 / 2. The same command
was not run with 512; [learning.md](../../docs/learning.md#results) has 0.90 to 0.91 for the pathology tasks.

| Both pathology tasks | Slides only | Prognosis | Common tasks |
|---|---|---|---|
| 0.865 / 0.844 / 0.861 | 0.917 / 0.912 / 0.924 | 0.813 / 0.776 / 0.798 | 0.944 / 0.941 / 0.939 |

The pathology encoder still learns from its 14 sites. The two blocks that read both slides and reports are held in all 40 rounds.

**Wrong guess.** That the first version stands for the others: at 4,096 it gave 1, and later ones gave 4.

**Fix.** `init` stores `min_mixed_examples`: 8,192, or `min_table_examples` if that is lower. A state without the key keeps 512. Release 0.3.0 knows the key, so no format changes.
A stored number loses the link between the two keys, which left two traps. A federation that began with `min_table_examples = 0` and later
restored it would have kept 0 for its heads, and `min_mixed_examples=default` would have meant 512. The leader now resolves both to a number, which the audit log and a restore then have.
The demo sets 512, and says so; at the default its prognosis head would never train.

**Rejected.** A new field for the default keeps the link in both directions, but servers of 0.3.0 refuse the directory. Lowering `min_mixed_examples` along with
`min_table_examples` cannot tell a stored default from an operator's explicit 8,192, and would silently remove the latter.

**A regression,** found by running the simulator, by a model. `blockfed simulate` compares the cluster's settings with its own configuration, and refused the stored value. It now accepts both forms.

**Tests.** `tests/privacy/test_mixed_threshold.py`.
