# Different damage to one chain on each replica lost versions

**Found by** a review of the recorded limits, by a model. Damage on a majority is outside the fault model.

**Symptom.** One replica had a corrupt first step of a chunk, and its only peer a corrupt second step. Together they had every byte, but all four retained versions stayed incomplete.

**Cause.** Replicas asked only for retained revisions. The second replica also deleted the intact start of its chain, because no step led from it to a retained revision any more.

**Fix.** A process that has found damage keeps the earlier revisions that the manifest lists for each missing chunk, and asks its peers for them if a version stays incomplete.
The first replica continues its own steps from such a revision, and then repairs the second.

**A wrong guess.** The first test damaged the first and the last step, and passed without a fix: a retained revision lay between them.

**Still lost.** The same step is damaged everywhere. Or a replica loses a whole pack without finding corruption, or restarts after it has compacted the damaged pack, and
then collects garbage before a peer has copied the start of the chain. Keeping bases for every missing chunk would cover these, but a replica whose disk is full
would then keep a version that a lower retention is meant to free.

**Cost.** After damage, one more scan of the directory in each maintenance pass, until the process restarts.

**Test.** `test_replicas_combine_the_intact_parts_of_a_chain`. Without the fix, 12 of its 24 cases fail.
