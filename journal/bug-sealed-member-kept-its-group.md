# A sealed member that resent to another region kept its old group

**Found by** the simulation's audit of live batches, in random combinations of a cut link and a mask outage that a model wrote. Release 0.4.0 has the same code.

**Symptom.** With secure aggregation, a region was lost after the seal, and its site resent to another. A second void in that round then corrupted the sum:

| Second void | Effect |
|---|---|
| Of the old group | The update was folded into the new group twice. |
| Of the new group | The update still counted as folded, so nobody resent it. Its blocks were held as `invalid_masked_sum`. |

**Cause.** A resend keeps the sealed acceptance, so that its weight cannot change. That record also names the group that a void applies to.

**Fix.** The resend's batch replaces that name, and nothing else.

**Cost.** The state machine accepts a sealed member twice, so that a leader can load a round in which 0.4.0 has recorded that.
A leader of 0.4.0 cannot load a round in which a newer one has folded such a member again after the new group's void. That was not run, and needs two voids in one round of a rolling upgrade.

**Test.** `test_sealed_member_that_changed_its_group_counts_once_after_a_second_void` in `tests/deterministic/test_region_updates.py`.
