# The stored minimum broke a return to 0.4.0, and withdrew accepted updates

**Found by** an independent test of [the fix that stored it](estimates-of-sorted-rows.md), by a model.

| Symptom | Cause | Fix |
|---|---|---|
| At the default policy, release 0.4.0 skipped a loop's stored update: "min_example_count: unknown key". | The record had the field for the value 1. | Only a higher value is written. |
| The minimum was raised while an accepted update awaited its commit. It counted, and the next job's steps were dropped as `duplicate_update`. | The loop took the withdrawal for a refusal, and submitted from the same base. | The site first asks the leader, by the base's number alone. This rule does not withdraw an accepted update. |

A record without the field is now one of the default policy or one of release 0.4.0. It counts as verified for 1, unless the egress log shows that it was
first released under the current policy file. So an upgrade with an unchanged policy keeps the update, and a higher minimum also withdraws one of 0.4.0, which was a known issue.

**Not chosen.** A file beside the record would need its own crash recovery and deletion.

**Cost.** With a minimum above 1, release 0.4.0 still skips and keeps a record of 0.4.1, and any edit of the policy withdraws an unaccepted update that 0.4.0 stored.
An update with trained counts reads the policy once more for each authorization, on the client's threads.

**Tests.** The last three of `tests/torch_adapter/test_known_counts.py`.

**Still open,** also in release 0.4.0. An accepted update is withdrawn if its declaration violates the changed policy, as after `round_counts_to = 7`. It counts, and a loop that
starts in the same round loses its steps as a duplicate (`tests/known_issues/test_withdrawn_updates.py`). One attempt let `_send_update` await the commit with
`_wait_for_equivalent_update` before it withdraws a resumed update. That case then passed, but `wait_until_accepted` blocked instead of raising the documented `PolicyError`,
and the forbidden update stayed in the outbox, so it was undone. A wait in the loops alone was not built: the next job would also have to know of the deleted update.
