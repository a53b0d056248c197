# A restored site directory counted saved steps again

**Found by** an independent test of the clients, by a model.

**Symptom.** A job saved a step, the directory was backed up, and the next job submitted the step. A job in the restored directory carried it again: the version had 1.5 for a step of 1.

**Cause.** Only the deletion of the local file recorded that the saved steps were sent.

**Fix.** The round's status has the base of the site's last counted update. If that is not older than the file's base, and the egress log has no update
from it, another copy of the directory has sent it, and the saved steps are dropped with a warning. It now [compares update IDs](restored-steps-after-an-update.md). Held blocks need no such rule: their digests show whether they counted.

**What was rejected.** Dropping after any later update would lose the file of one of two concurrent jobs in one directory. The log tells those apart.

**What failed.** The first version verified the log's hash chain, and took a break for a missing record. One damaged old line then dropped the saved steps
of every later job, as a second independent test by a model showed. The records are now read without the chain.

**Cost.** One field in a reply, which a server of 0.4.0 omits. The log is read only when a resumed file has such an update after it.
Two copies that run at once can still both resume a file, if one's update is counted only after the other has merged a later version.

**Test.** `test_restored_progress_does_not_count_again` and `test_saved_steps_survive_a_broken_chain_of_the_egress_log` in `tests/torch_adapter/test_replaced_training.py`.
