# An estimate, or a stored update, passed `min_example_count`

**Found by** a review of [the earlier fix](unknown-example-counts.md), by a model.

| Symptom, with a minimum of 20 | Cause | Fix |
|---|---|---|
| A block of one example was sent after 2,701 of 3,000 sorted rows. | Half of an estimate counted, whatever the sampler's order. | Only a sampler that shuffles uniformly counts beyond the certain part. With any other, a callback raises before training if over `min_example_count` rows lack a key. |
| By calculation, shuffled rows with the estimate 40 had under 20 examples in 1 of 5,000 rounds, and with a minimum of 2 in 9%. | A factor of 2 is no bound for small counts. | The estimate counts by its Chernoff bound, which fails in under 1 of 10^6 rounds. |
| An update was stored, the minimum was raised, and the update was resent, with the loss of a step of 19 examples. | A declaration has estimates, and neither a label's nor a metric's count. | The outbox record has the minimum under which it was built, and a higher one withdraws it [unless it is accepted](stored-minimum.md). An update without `trained_counts` is still judged by its counts. |

**Not chosen.** Storing each known count would spare updates that meet the new minimum, but needs a parameter through `Client`, for an event that costs one update.
Withdrawing every record without the field would delete the pending update of each site that upgrades with an unchanged minimum.

**Cost.** A minimum of 20 needs an estimate of 62 instead of 40, and one of 1,000 needs 1,181 instead of 2,000. An unshuffled or weighted loader with a partial modality now needs
Lightning's `count_examples` or a program's own loop, even if its rows are mixed: the callback cannot tell them from sorted ones. For Hugging Face, [exact counts were tried and removed](hugging-face-counts.md). Nothing changes in a step at the default policy.

**Still open.**

- A label that no step counts is taken for shuffled, because a program's own loop shows no sampler. Counting only its certain part was the earlier fix's first version, with which such a site sent in 0 of 10 rounds.

**Tests.** `tests/torch_adapter/test_known_counts.py`, `test_partial_modality_reaches_the_minimum_only_in_shuffled_rows`, and the expected failure in
`tests/known_issues/test_unproven_training.py`.
