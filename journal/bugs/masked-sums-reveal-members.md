# Masking does not conceal an update from an operator that manipulates rounds (open)

Found by a [review of the privacy features](../privacy-review.md), by a model.

**Symptom.** The operator can seal nine updates as three sums of three, and choose weights and versions. Even an honest sum in which one site has 79% of the
weight has a correlation of 0.98 with that site's update.

**Why no complete fix exists in this design.** The mask service sees only envelopes. A round in which the other sites were offline and one in which the
operator withheld their envelopes are the same input to it, and it has to release the first, because 3 of 14 pathology sites may crash. It also cannot see that the other members' deltas are zero.
A sum that one site dominates is the weighted mean that the federation asked for.

**Attempts.** [privacy-review.md](../privacy-review.md) has three further release rules and their correlations; none concealed an update. A site's own `min_contributors`
raises the size of every sum that it is in, and differential privacy trusts no sum.

**Tests.** `tests/known_issues/test_masked_sums.py`.
