# A running site's accepted update became stale through a region's loss

**Found by** an independent test of the recorded server bugs, by a model.

**Symptom.** An update was accepted at staleness 12, its region was lost at the close, and the next round refused it.

**Cause.** The round excused all sites of a lost group unless `max_staleness` was 0. It tested the setting, not each update's age.

**Fix.** The round is extended for a voided update that would be stale in the next one, and its upload is never deferred. That includes
an update from an earlier round, once its site has declared it again. Awaiting those without an upload was rejected on paper: a region
that is lost with its sites would delay a round 12 rounds later.

**Cost.** If such a site is down too, the others wait for one extension of 10-120 s. A restricted update whose regions stay lost still becomes stale.

**Test.** `tests/deterministic/test_region_conflicts.py`.
