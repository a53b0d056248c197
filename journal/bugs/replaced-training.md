# Held and private training was replaced silently

**Found by** independent tests of the PyTorch adapter, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| An average or a copy from the round's start replaced a held block, and 16 examples passed a threshold of 100 as 208. | Only an exact return to the version was recognized. | Without `resume_progress`, the writes between steps are summed for the 256 elements with the most progress. If most sums exceed a tenth of that progress, `submit` raises. |
| Ctrl-C in a merge with `on_evaluation_request` lost all held progress. So did a device without memory for the merge. | The merged values became saveable only in the load that followed. | `finish_merge` runs before any callback and after any error. A merge without device memory continues on the host. |
| `study finish` dropped the held progress of a site that was still training. | Every refusal counted alike. | An update that only the study's end has refused is kept like one that was never sent. |
| A private head that was trained before joining was replaced, after a large change without a warning. | Steps were followed only after a process's first loop. | The first step outside a loop records a checksum of each parameter. Joining raises if a private one has changed since, and differs from the file. |
| A schedule-free private weight of 50.5 resumed as 55.45. | The file had no mode. | Its metadata has the mode, and the restore converts. Sharded parameters raise instead. |
| `update_bn` between `submit` and `break` was undone. | The exit restored the boundary's buffers. | After `submit`, `break` is a boundary for private buffers. |
| After `model extend`, a warning advised replacing trained private blocks with their initial values. | One digest covered all initial parameters. | The metadata has a checksum for each. An older file's digest is compared with the tensors that it has. |
| A rank's death in a requested evaluation saved that version's private statistics. | The exit trusted the boundary before the load that renews it had returned. | The flag is cleared after that load. |

**What failed in the record of steps outside a loop.** A second independent test, by a model, found three regressions.

- The checksums were in a dictionary with weak keys. `swap_tensors` refuses a tensor with a weak reference, so `model.cpu()` failed under FSDP2 after any step.
  The record is now an attribute of the parameter. A dictionary for each optimizer would vanish with it, often before the join. A swap drops the attribute,
  and then only values that resemble the file's are kept.
- The steps of `preview_update` counted as training. They are ignored like a loop's.
- So did a checkpoint or a cast after undone steps. Joining now raises only if a step wrote the parameter last, by its version counter. After another write,
  which may also be a clamp or early stopping, the values go to a conflict file. That costs two passes over an optimizer's parameter list in each step outside a loop: 0.3 to 0.5 ms for 200 tensors, in three runs on a loaded machine.

**What was rejected.** Raising for any write between steps refuses clipping, and master weights. A private parameter's `grad` is no
evidence of training: `zero_grad` removes it, and a warm-up or a learning rate finder leaves one. A generator cannot tell `break` from an exception,
so an exception inside `update_bn` after `submit` saves the partial statistics.

**What failed.** The first rule summed every write, so it ended jobs with a wrapping Lookahead, manual weight decay or normalized rows, as a second
independent test by a model found. The tests' own Lookahead writes inside `step`, where the check does not look. Tensors whose copies follow the restore are now skipped.
A write is ignored for an element if it scaled a neighbor by the same factor, within 10% of 1, or shifted a neighbor with other progress by the same amount.
A larger factor must count: an average from a start of zeros is an exact scaling. Counting only writes toward the start was rejected, because it would miss a copy that
took more steps than the held round. The test also suspected `abs_()` for complex parameters, but `build_schema` refuses those unless they are constants.

**A third pass.** Noise, and decay or normalization in 16 bits, still raised, although release 0.4.0 accepted them (a review of the known issues, by a model).
Neighbors are now compared within the dtype's epsilon, and the sums must correlate with the progress, with a t statistic above 5 in either direction.
A tensor with under 16 changed elements has no such statistic, and its reload was silent. It now raises if a write between steps returns it exactly to a nonzero start,
from at least half of its progress. A clamp only returns what a step has moved past the start. An average of such a tensor alone remains unnoticed.
An independent test, by a model, also saw a false reload of a float32 bias before a batch norm. A step can undo progress of a rounding error, so that now needs 16 changed elements, as in 16 bits.

**Raising for steps outside an optimizer failed.** Without `resume_progress`, they replace the held training, with a warning. With an error in `submit` instead, three programs in
`test_held_progress.py` ended at their first held round: one that trains a deep copy, one that builds its master weights in each round, and handwritten steps. All three send a right update today.
Adding their change to the progress would triple the update of `test_held_rounds_do_not_multiply_the_update`. The change was undone.

**Cost.** In a held round without `resume_progress`, two reads of 768 elements of each tensor in each step, without a device synchronization. Releases up to 0.4.0 ignore the new metadata.

**Test.** `tests/torch_adapter/test_replaced_training.py`, and the case `out_of_memory` in `test_device_transfers.py`.
