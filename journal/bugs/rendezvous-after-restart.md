# Ranks disagreed after a restart by `torchrun`

**Found by** a review of the code, by a model, and reproduced with `torchrun --max-restarts`. Rank 1 exited before the loop, which rank 0 had entered. After the restart, rank 1 joined and rank 0 ran alone.

**Cause.** Each rank counts its calls in the process group's store, which `torchrun` keeps. The two counts then differed for good.

**First fix.** On one node, the keys included `TORCHELASTIC_RESTART_COUNT`. On several nodes each agent has its own restart count, so that prefix could separate ranks whose call counts agree.

**Fix.** No call is counted. Rank 0 publishes a nonce, each other rank stores a request with its own nonce under it, and rank 0 replies under that one. Neither side trusts a key
that lacks its own nonce, so no earlier attempt can answer for a rank. Ranks with different site directories no longer make rank 0 wait for 20 s.

| Rejected by reasoning | Why |
|---|---|
| A random prefix from a broadcast | A rank that runs the loop alone must start no collective. |
| Only rank 0's nonce | A rank that arrives first acknowledges the previous attempt's, and joins a rank that no longer exists. |
| A thread on rank 0 that answers late ranks | It would only make their error immediate. An expired nonce may precede a restart, so a late rank now waits 20 s for a new one before it raises. |

**Test.** `test_ranks_join_after_a_restart_that_only_one_rank_has_counted` leaves the keys of an expired call, a killed rank 0 and a killed rank 1, each with either rank late.
