# An exit in a swap of weights drops the steps since the snapshot

**Open. Found by** random interruptions of jobs that validate an average without `copy_progress`: [6 of 20 dropped their steps](../step-boundaries.md).

**Cause.** The module differs from the last boundary, and blockfed has no copy of that.

**A failed attempt: the program's backup.** A program that will swap back holds such a copy. In commit 8bf770da, the exit searched the heap for tensors that together had the boundary's checksums,
and wrote them to the module, as it does with the copy of `copy_progress`. Unlike [an earlier search](sigterm-in-validation.md), it could only produce the boundary's values. Such an exit took 0.5 s longer for 105M parameters.

It was undone, because an independent test of the fix, by a model, found two results that are worse than the dropped steps:

| Program | Result with the search | Cause |
|---|---|---|
| It exchanges the weights with their average, and after Ctrl-C swaps back and writes a checkpoint | The checkpoint had the weights in place of the average. | During the swap, the module has the only copy of the average. |
| It merges an adapter into the frozen base for good, trains on, and is interrupted in a swap | The adapter of the changed base was committed. | `copy_progress` checks the constants when it copies, so an exit with a copy skips that check. Afterwards, a permanent merge and a validation's merge look alike. |

The wrong guess was that proven values make the write safe. The checksums prove what is written, but not that the program can spare what is overwritten: only `copy_progress` says so.
A heuristic may raise or omit a block, but never writes a tensor. The result also depended on unrelated tensors on the heap, so three tests had to disable the search.

**A failed attempt: a copy just before the swap.** `alternatives/swap_interception.py` watches for the first write of a parameter with a `TorchFunctionMode`, which would trigger `copy_progress`.
It notices `copy_`, `.data =` and `load_state_dict`, but not `out=`, `swap_tensors` or `assign=True`. A step of a small transformer took 25.1, 28.5 and 28.2 ms instead of 15.2, 16.7 and 15.8 ms, alternately.
The mode also changed the bits of an evaluation's result, and restoring such a copy would still overwrite an exchanged average.

**Rejected by reasoning.** A periodic copy would bound the loss, but the counts and the evidence of later steps would declare blocks that have no data in it.

**Not tried.** An exit that reads the backup in place of the module, with a check of the constants. Every check and save of an exit reads the module.

**Tests.** `tests/torch_adapter/test_exit_in_swap.py` has both programs. `test_sigterm_in_a_validation_that_swaps_weights_keeps_the_steps` is an expected failure.
