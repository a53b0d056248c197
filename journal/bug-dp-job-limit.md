# The ledger ended at 2,048 trainers

**Found by** an independent review of the documented limits, by a model. The next trainer raised `PolicyError`, with budget left.

**Cause.** Each trainer had its own counter, so that diverged copies of a ledger merge without loss.

**Fix.** The trainers of one process and mechanism share a counter, including its copy in memory. Only that process raises it, so
the merge stays exact. If the ledger has lost some of that counter's steps, a new trainer starts another.

**Test.** `test_trainers_of_one_process_share_a_job_and_survive_a_restore`.

**Still open** for 2,048 processes. Two designs were rejected by reasoning, because each makes the merge inexact:

- A new process continues an old counter. It cannot know that no copy of the directory does so too, and the merge takes the maximum
  of two counts where their sum was spent.
- Old counters are folded into one. A restored backup then adds them again, unless their IDs are kept, which takes the same space.

An exact fix needs the cluster to grant each counter to one writer, and a trainer that takes no step without that grant.
