# `min_example_count` miscounted a head with a label

**Found by** an independent test of the PyTorch adapter, by a model. The last two are regressions from [the earlier fixes](unknown-example-counts.md).

| Symptom, with a minimum of 20 | Cause | Fix |
|---|---|---|
| A head of 5 labelled examples was sent after two steps with `example_count=32`. Release 0.4.0 has it too. | The number counted for every declared key. | It does not count for a label whose declared count is below the largest. That label gets the bound of its declared share. |
| With 40 of 1,000 rows labelled and `drop_last=True`, `join_federation` never sent an update. | The drawn rows were derived from the label's rounded estimate: 975 instead of 992, so 15 examples were certain instead of 32. | They are derived from the most frequent key, also for a trainer's estimate. |
| Lightning's callback sent nothing if `count_examples` omitted the label. | Every declared key got a count, so the label was counted as 0. | A label that no rank's function has returned is uncounted, if the loader shuffles uniformly or every row has the label. |

The third fix is safe for a function that omits the key only in batches without the label: its first labelled batch makes the count exact.
A job without a step now also has the declared counts for that estimate, or the first fix would have withheld its resumed progress.

**Not chosen.** Removing the label in `convert_step_examples` would change a metric's count, and the comparison with a privacy budget's expected counts.
Distrusting every label count that equals the row count would refuse a program that draws only labelled rows and says so.
Estimating the label for an unshuffled Lightning loader would pass a head of one example in a sorted data set.

**Cost.** A loop with one number and a partial label needs an estimate of 62 for a minimum of 20, or a mapping. Labels are in no declared trained count, so the example threshold is unaffected.

**Still open.**

- A number counts for a modality or a block name that only some rows have. It may be true there, as with one loader for each modality, and a lower count would change what the site declares for the example threshold.
- `join_federation` accumulates nothing after a refusal. With 100 of 1,000 rows labelled and uncounted, half an epoch has the bound 12, so the program must count the label.
- Progress that 0.4.0 saved keeps the label count of that release: the number, or Lightning's 0.

**Tests.** `tests/torch_adapter/test_label_counts.py`, and the expected failure in `tests/known_issues/test_unproven_training.py`.

## A second test of that fix

**Found by** an independent test of the fix, by a model.

| Symptom, with a minimum of 20 | Cause | Fix |
|---|---|---|
| Lightning sent a head of one example, with `{"xray": 600, "ecg": 600, "tb": 700}` of 1,200 unshuffled rows. This was a regression from the third fix. | The largest declared count was taken for the data set's rows, so the label seemed to be in every row. | The label is compared with the data set's length, or without one with the sum of the other declared counts (later only of the modalities; see below). The estimate for shuffled rows uses that length too. |
| `tb_loss` of one example was sent with `example_count=25` or `{"xray": 25}`. Release 0.4.0 has it too. | A metric had the number, or the largest count, for a label that the step did not count. | For metrics, a partial label has 0 unless a mapping counts it. The default minimum of 1 omits no metric. |

**Cost.** With several modalities, an unshuffled data set without a length needs a count of each label. Otherwise the whole update is withheld, also if the modalities are paired.

**Still open**, each with an expected failure.

- The certain part of an estimate holds only within one pass without replacement, but the counts add up over epochs and jobs. With 20 of 1,000 rows
  labelled, 1,000 draws passed with 14, 15 and 8 labelled draws: in two jobs, in two half epochs and with replacement. No fix was built. Without the certain
  part, a whole epoch of a small label sends nothing again, and a part for each pass needs epoch boundaries that a loop does not report, and a stored count.
- A loop without a trainer does not know the data set's length, so a label above every modality still seems to be in every row.

## A third test

**Found by** an independent test of the second fixes, by a model.

| Symptom, with a minimum of 20 | Cause | Fix |
|---|---|---|
| A stream with `{"xray": 1200, "xray_encoder": 1200, "tb": 1200}` sent no update. This was a regression from the second fixes. | The block's name was summed as another modality. | The declared modalities are summed, and each named block that has an undeclared one. If there is none, the blocks are. A first version replaced blocks by their modalities: another independent test, by a model, showed that it sent a head of one example for two blocks of one modality, and nothing for one block of two. |
| `tb_loss` of one example was sent if the head was counted by its block's name. Release 0.4.0 has it too. | Only a declared label could be partial. | For metrics, a label that is not in `example_counts` also has 0 unless a mapping counts it. |

**Cost.** With a minimum above 1, such a metric is omitted even if the head's count is large. The block's count was not substituted, because one number also counts for a block name.

**Still open**, each with an expected failure in `tests/known_issues/test_unproven_training.py`. No fix was attempted.

- Without `count_examples`, `compute_shares` takes the largest declared count for the rows of a data set without a length, so `_verify_row_shares` finds no missing row.
  With `{"xray": 600, "ecg": 600}` of 1,200 sorted rows, an encoder of one example was sent, as in 0.4.0. So was a head, also from a dict of two loaders. The sum would refuse paired streams, which work.
- A stream of paired modalities with an uncounted label in every row sends no update. That is the cost of the second fixes; release 0.4.0 sent it.
