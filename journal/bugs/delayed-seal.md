# A delayed seal ended a previous weight limit early

**Found by** a review of the manual's limits, by a model.

**Symptom.** A rollback commits version 6 while the seal of round 6 waits at a paused mask node. An update with base 6 is accepted, and its site's weight limit is lowered.
The node resumes, and the service then refuses the accepted update.

**Cause.** A previous limit applied to the bases below the first round that was sealed after the change. That assumed that this round's version did not exist yet.

**Fix.** The leader has every envelope checked before its acceptance. If a valid one's base is above the last sealed round, the service stores that base,
and the next seal ends the previous limits above it. The write raises the roster's revision, so a concurrent seal either sees it or makes the check repeat.

**Other options.** One more round of the old limit would weaken every lowering. A roster revision in the seal request is a field that older mask nodes refuse.

**Cost.** After a version without a seal, such as an empty round's, the first check writes once to the service's etcd, and each node reads the roster again. Other rounds write nothing.
A mask node of an older release neither stores nor uses that base.

**Test.** `test_delayed_seal_of_a_discarded_round_spares_an_accepted_update`, at the mask service. It replaces an expected failure whose update was never checked, and so could not have been accepted.
