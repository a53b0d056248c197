# Ranks disagreed after a restart by `torchrun`

**Found by** a review of the code, by a model, and reproduced with `torchrun --max-restarts`. Rank 1 exited before the loop, which rank 0 had entered. After the restart, rank 1 joined and rank 0 ran alone.

**Cause.** Each rank counts its calls in the process group's store, which `torchrun` keeps. The two counts then differed for good.

**Fix.** On one node, the keys include `TORCHELASTIC_RESTART_COUNT`. The same script then joined on both ranks.

**Open.** On several nodes each agent has its own restart count, so that prefix could separate ranks whose call counts agree. A random prefix needs a collective, which a rank that runs the loop alone must not start.

**Test.** `test_ranks_join_after_a_restart_that_only_one_rank_has_counted`.
