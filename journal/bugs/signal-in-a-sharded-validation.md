# A signal in a long FSDP2 validation dropped the steps

**Found by** an independent test of the loops, by a model: Ctrl-C in a compute-bound validation lost the steps in 3 of 10 jobs.

**Cause.** Without a boundary for 10 s, each rank raised wherever it was. A rank that had started the next all-gather stayed blocked in it, so the shards could not be gathered.

**Fix.** When an unhandled SIGTERM or Ctrl-C is overdue, each rank's timer adds a hook to the sharded modules, and then publishes its count of collectives in the store. The hook waits for all counts,
and raises at the first call above the highest. Every rank has its hooks by then, and has started the same collectives, however far its host runs ahead. If no such call follows within 3 s, the signal takes effect as before.

**Rejected by reasoning.** If the first rank to notice proposed the count, another could already have passed it. [A rendezvous in every pass](signals-between-collectives.md) would hang ranks with different numbers of batches;
those start no collective, so here they only wait for the 3 s. Copying small shared shards in each step would synchronize the device at every site, and the blocked rank's evidence and modes would still be missing.

**Result.** That test's jobs, with four more sharded layers, kept every step in 12 of 12 runs, and ended 10.1 to 10.4 s after the signal. It has not run on a GPU.

**Still open.** `sys.exit` on one rank, a handler that raises, and an overdue signal that reached only some ranks.

**Replicas of unequal speed (open).** An independent test, by a model, found that HSDP's replicas share no collective in a validation, so a slow one does not reach the highest count in 3 s. The steps are dropped.
If the program catches Ctrl-C, the ranks continue after different collectives, and hang. Commit 7d031b03, before this fix, hung in that job too, and also with replicas of equal speed.

Taking the highest count within the shard group was tried. It kept the steps of that validation. But in a long gradient accumulation with one slow replica, a caught Ctrl-C then hung all ranks, which the present rule survives (one run each):
there, the replicas must stop after the same all-reduce, and no count tells whether a backward pass follows a forward pass. It was not adopted. Test: `tests/known_issues/test_replicated_shards.py`.

**Cost.** None before a signal. An exit that no call of a sharded module follows starts after 13 s instead of 10.

**Test.** `tests/torch_adapter/test_sharded_validation.py`.
