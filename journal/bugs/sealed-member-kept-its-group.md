# A sealed member that resent to another region kept its old group

**Found by** the simulation's audit of live batches, in random combinations of a cut link and a mask outage that a model wrote. Release 0.4.0 has the same code.

**Symptom.** With secure aggregation, a region was lost after the seal, and its site resent to another. A second void in that round then corrupted the sum:

| Second void | Effect |
|---|---|
| Of the old group | The update was folded into the new group twice. |
| Of the new group | The update still counted as folded, so nobody resent it. Its blocks were held as `invalid_masked_sum`. |

**Cause.** A resend keeps the sealed acceptance, so that its weight cannot change. That record also names the group that a void applies to.

**Fix.** The resend's batch replaces that name, and nothing else. Only a void of feature level 5, which has `voided_at`, applies to the new name.

**What failed.** The first fix did so at every level. An independent test of it, by a model, upgraded only the leader, voided both groups and killed the leader.
The elected replica of 0.4.0 exited at each start, in 3 of 3 runs: it applies a void to the group at the seal, so it read the second resend as that of a folded member.
That had been predicted, and accepted without a run. Now every release derives the same members from the same batches.

**What failed next.** Another independent test, by a model, had a block that only the first lost region's sites train. At level 4, the second void discarded its only sum, but its members stayed folded.
`finalize` then raised in every attempt, and nothing committed until a rollback. Before, those errors had suspended the first region, whose void caused a resend; a void of a group without sums is no longer recorded.
A block without any sum is now held as `sealed_update_lost`. Recording that void again also worked in one run, but depends on which region is suspended. The test is `test_block_without_any_sum_is_held_after_two_voids_of_feature_level_4`.

**Open.** Below level 5, a second void still holds the blocks, as in 0.4.0. Only the old group's void is harmless now, if that group has no sums, because it is then not recorded.
Voiding both groups together was rejected on paper: it discards a healthy group's sums, and a third group may have folded other members of the old one.

**Test.** The callers of `run_two_sealed_voids` in `tests/deterministic/test_region_updates.py` and `tests/known_issues/test_regions.py`.
