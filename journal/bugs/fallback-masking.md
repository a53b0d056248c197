# Four faults of the fallback masking

An independent test of secure aggregation, by a model, found three faults of the [fallback](paused-round-scale.md), and suspected the fourth. No release had them.

| Fault | Cause | Fix |
|---|---|---|
| After the fallback was lost, every new submission of the content got the same refusal. | The refused masking had the ID that the new scale alone gives. | That ID covers both capacities. |
| A stopped process reported `invalid_envelope` for content that another one had committed, and `Submission.update_id` stayed the refused ID. | It looked for the fallback only on disk, and `Submission` copied the ID. | If `masked-updates.json` has the fallback's ID, it asks the leader for that outcome. The ID is a property. |
| A site's persisted second update did not count without a client. | A member of the open round was offered its scale, which no later round accepts. | A member gets the current scale. |
| A concurrent retry's fallback replaced a promoted one. Reproduced on the outbox's files, not with two processes. | The promotion did not check its target. | A stored target is kept. |

Only the first masking is persisted, so an update that misses its round with the old scale still needs a client.

**Tests.** In `tests/cluster/test_secure_aggregation.py`, each failing without its fix: `test_update_can_be_submitted_again_after_the_loss_of_its_fallback`,
`test_stopped_client_gets_the_outcome_of_a_fallback_that_another_one_sent`, `test_member_of_the_open_round_is_not_offered_its_old_scale`, `test_promotion_keeps_an_already_promoted_mask`.
