# A region that could not reach the mask service stopped all rounds

**Found by** an independent test of the core, by a model.

**Symptom.** With secure aggregation, the mask service's firewall admitted no worker of one region. No round committed, although the other region reached it.

**Cause.** The leader suspended the machine that got no mask sums, but a group's last machine always serves, and the group remained the root of its share of the chunks.

**Fix.** That failure now counts in the choice of roots, like a failed link between groups. Another group adds and unmasks the sums, so nothing is voided or resent.

**Cost.** For up to 30 minutes after such a failure, the other groups compute that group's share of each version. Then the group is tried again, which delays one commit.

**Test.** `test_other_region_unmasks_the_sums_of_one_that_cannot_reach_the_mask_service` in `tests/deterministic/test_region_blame.py`.
