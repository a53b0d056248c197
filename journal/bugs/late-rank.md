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

**What that left.** If only some ranks left, the others were inside a step, and their shards were not saved.
The continuous loop gathered nothing after an exception, even on every rank. [periodic-private-saves.md](../periodic-private-saves.md) closes both, and shortens the waits.

**An attempt that was undone.** When the ranks stopped waiting, each barrier thread sent its private shards to rank 0, which saved them if all matched checksums
of the same step. The continuous loop took that path after every exception. It saved exact values with three ranks and uneven shards, but an independent test, by a model, found three regressions under `torchrun`:

| Trigger | Effect | Cause |
|---|---|---|
| Ctrl-C while one rank loads a batch | All held progress was lost | The barrier waited 30 s before the save, and `torchrun` kills the ranks 30 s after its signal. |
| A private layer is unfrozen after the entry | The saved block mixed two steps, silently | The checksums covered the parameters that were trainable on entry. |
| One rank hangs, and the other's collective times out | The job was still running after 150 s, instead of ending after 33 s | The barrier waits 30 minutes for a rank outside collectives. |

Those are worse than losing the private steps since the last gather. A blocked rank would also have to copy its shards on another CUDA stream, which was never tested.
A new attempt must save the held progress before any wait, and cover every private tensor, including buffers and frozen teachers.
