# An estimate, or a stored update, passed `min_example_count`

**Found by** a review of [the earlier fix](bug-unknown-example-counts.md), by a model.

| Symptom, with a minimum of 20 | Cause | Fix |
|---|---|---|
| A block of one example was sent after 2,701 of 3,000 sorted rows. | Half of an estimate counted, whatever the sampler's order. | Only a sampler that shuffles uniformly counts beyond the certain part. With any other, a callback raises before training if over `min_example_count` rows lack a key. |
| By calculation, shuffled rows with the estimate 40 had under 20 examples in 1 of 5,000 rounds, and with a minimum of 2 in 9%. | A factor of 2 is no bound for small counts. | The estimate counts by its Chernoff bound, which fails in under 1 of 10^6 rounds. |
| Hugging Face's callback had no exact counts, so the new error would have had no remedy for a streamed data set. | A `TrainerCallback` receives no batch. | Both callbacks take `count_examples`. A forward hook passes it the first training call of each batch. |
| An update was stored, the minimum was raised, and the update was resent, with the loss of a step of 19 examples. | A declaration has estimates, and neither a label's nor a metric's count. | The outbox record has the minimum under which it was built, and a higher one withdraws it. An update without `trained_counts` is still judged by its counts. |

**Not chosen.** Storing each known count would spare updates that meet the new minimum, but needs a parameter through `Client`, for an event that costs one update.
Withdrawing every record without the field would delete the pending update of each site that upgrades with an unchanged minimum.

**Cost.** A minimum of 20 needs an estimate of 62 instead of 40, and one of 1,000 needs 1,181 instead of 2,000. An unshuffled or weighted loader with a partial modality now needs
`count_examples`, even if its rows are mixed: the callback cannot tell them from sorted ones. Release 0.4.0 skips, and keeps, an outbox record with the new field. Nothing changes in a step at the default policy.

**Still open.**

- A label that no step counts is taken for shuffled, because a program's own loop shows no sampler. Counting only its certain part was the earlier fix's first version, with which such a site sent in 0 of 10 rounds.
- A record of release 0.4.0 has no minimum, so it is judged by its declared counts.

**Tests.** `tests/torch_adapter/test_known_counts.py`, `test_examples_of_a_partial_modality_reach_the_minimum`, and the expected failures in
`tests/known_issues/test_unproven_training.py` and `test_disclosures.py`.
