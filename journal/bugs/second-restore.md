# A second restore locked sites out

**Found by** an independent test of backups and restores, by a model. A site that had seen a version lost in the first incident got `forked_history` after any second restore with a survivor.

**Cause.** A restore excused only the numbers above the version that it restored.

**Fix.** It excuses every number from 1, like `accept-loss`. Replaying the first restore would not repair one whose number was too low.

**Test.** `test_second_restore_excuses_the_versions_that_the_first_one_lost`.
