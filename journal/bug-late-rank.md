# FSDP2 lost private training if a rank left the loop late

**Found by** an independent test of the site, by a model. Rank 1 left 35 s after rank 0, and no `private.safetensors` was written.

**Cause.** The last gather followed a barrier with a timeout of 30 s. Without one, an exception on a single rank would hang
the job, and a generator cannot tell `break` from an exception.

**Fix.** The difference is observable on the other rank: one that will never leave has started a collective that the departed
rank has not. Once a rank has left, a thread on each rank reports its groups' sequence numbers every second. After 30 s, the
wait continues only while no rank is blocked and SIGTERM has not arrived, for up to 30 minutes. That bounds a wait by other
means, as for a file. All ranks decide from the same `all_gather`, which also fails at once if one has died.

**Rejected by reasoning.** A file for each rank's shards needs a shared file system, and does not cover the shared blocks of the
continuous loop. Polling an asynchronous barrier leaves a collective pending in a Gloo thread at the exit.

**After a restart.** `torchrun` keeps its store, so the key that marks an exit was already set in the next attempt, and the threads exchanged states
throughout training. Each barrier now has a random key (`test_exit_barrier_ignores_an_exit_before_a_restart`).
With PyTorch 2.13, most such restarts already failed in `init_process_group`, also without blockfed (2 of 3).

**Tests.** `test_sharded_private_block_is_saved_if_a_rank_leaves_late` and the next one in
`tests/torch_adapter/test_data_parallel.py`. The first used to make rank 1 wait until rank 0 had exited, which no gather can
survive. Rank 1 now waits until the first timeout has passed, and the test also compares both shards' values.

**If only some ranks leave,** the others are inside a step, but their threads still answer. When the ranks stop waiting, each thread sends its private
shards to rank 0, which saves them when it leaves the loop, also if it was the blocked rank. A shard may be in the middle of a write, or hold an average for a validation, so each rank records a
checksum after each private step, and all shards must match the checksums of the same step. A layer's buffers are those of rank 0.
The continuous loop gathered nothing after an exception, even on every rank; it now takes this path, which leaves the shared blocks out.
Tests: `test_sharded_private_block_is_saved_if_only_one_rank_leaves` and the later ones. Under `torchrun` with three ranks and uneven or empty shards, an exception on the first or the
last rank saved the exact values in both loops. The checksums of 20 tensors with 0.7 million values took 0.38, 0.37 and 0.38 ms of CPU time. None of this has run on a GPU, where a blocked rank copies on another
stream, and NCCL may not release a blocked rank 0 before the launcher kills it.

**Still open.** If the ranks are at different steps, or a shard was edited since, no consistent value exists on them. Keeping the previous step's shards would cost
each job a copy of its private blocks in device memory.
