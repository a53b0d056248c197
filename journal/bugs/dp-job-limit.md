# The ledger ended at 2,048 trainers

**Found by** an independent review of the documented limits, by a model. The next trainer raised `PolicyError`, with budget left.

**Cause.** Each trainer had its own counter, so that diverged copies of a ledger merge without loss.

**Fix.** The trainers of one process and mechanism share a counter, including its copy in memory. Only that process raises it, so
the merge stays exact. If the ledger has lost some of that counter's steps, a new trainer starts another.

**Test.** `test_trainers_of_one_process_share_a_job_and_survive_a_restore`.

**Processes** still need a counter each. Two designs were rejected by reasoning, because each makes the merge inexact:

- A new process continues an old counter. It cannot know that no copy of the directory does so too, and the merge takes the maximum
  of two counts where their sum was spent.
- Old counters are folded into one. A restored backup then adds them again, unless their IDs are kept, which takes the same space.

**Pages.** The limit came from the size of one request and one etcd value, so the cluster now stores up to 16 pages of 2,048 counters. A counter
never leaves its page, so each page merges as the single value did, also in a restore, and no message or file has a new field. A site sends its newest page, and
then the counters that the reply lacks. A leader of 0.3.0 reads only the first page, and refuses any counter that is not in it, so such a site sends no update there.

A limit remains, because a site decides how much etcd stores for it: 32,768 is one process in each hour for 3.7 years. Each step
rewrites the ledger, which took 0.15 s of CPU time at 2,047 counters and 2.3 s at 32,767, in one run of three steps.

**Tests.** `test_largest_ledger_is_within_the_message_limits` and the next one.
