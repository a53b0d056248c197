# SIGTERM in a validation sent an adapter that was merged only for it

**Found by** an independent test of the clients, by a model. The frozen base of the next version was off by the adapter's product, which then applied twice.

**Cause.** `SystemExit` is raised wherever the program is, and both loops took the module for its progress.

**Fix.** Each step samples every frozen parameter. After SIGTERM, one that equaled the version at the last step, and no longer does, is reset.
Resetting every frozen parameter would discard the training of an averaged teacher, and version counters miss writes through `.data`.

That rule alone deleted an adapter that was merged permanently and zeroed, as a second independent test found: base plus adapter fell from 15 to 10.
The trained parameters are now sampled too, and nothing is reset if one has changed by over 10% of its norm since the step. Equality would be too
strict, because master weights reach the module after the step's sample.

The continuous loop sampled only in `finish_step`, so a validation before that call made its step look like a reset. Both loops now also sample after each
optimizer step (`test_sigterm_before_finish_step_resets_a_temporary_merge`).

The first sample was 32 adjacent elements, and missed a merge into the queries and values of a fused projection. It is now a line along each axis, of
frozen and trained tensors alike. A sample of 96 tensors takes 0.19 to 0.20 ms of CPU time instead of 0.04 to 0.05 ms, in three alternating runs. Comparing the whole base at the exit was not built: it cannot tell when the base changed, and would undo a permanent merge
from earlier in the round (`test_sigterm_keeps_a_permanent_merge_of_some_rows`).

The rule also required exact equality with the version, which the rounding of an earlier validation prevents, so it worked only in a round's first one.
It now tolerates errors that are within 8 epsilons of the tensor and a quarter of the edit (`test_sigterm_in_a_second_validation_resets_the_merge`).

**Under Lightning,** hooks say when a validation starts and ends, and an edit that it leaves unfinished is temporary. The callback copies the weights at the start
if any hook may edit them, and restores them in `on_exception`. Calling `WeightAveraging`'s swap again would need no copy, but covers neither a module's own
hooks nor an interrupted swap. Letting the validation finish could outlast the scheduler's wait. The test is `test_sigterm_undoes_only_the_edit_of_an_unfinished_validation`.

An independent test, by a model, found that the copy overwrote the swap-back of an earlier callback's `on_exception`; such a callback now disables it. Still open: the rounding
of a frozen parameter's average passes for a merge, so nothing is restored (`test_sigterm_undoes_a_callbacks_swap_beside_a_frozen_parameter`). Copying and restoring the frozen parameters too
passed that test, and was left out. A `loralib` layer is merged when the copy is made; a hook that calls `train()` for Monte Carlo dropout unmerges it, and the restore then
saved a private base with its adapter added, off by 0.10. That program is exact today. Each validation would also write the whole frozen base to the disk.

**Trained parameters in other loops: open.** A swapped-in average is still sent. A copy after every step is too slow, and dropping the block would lose the round. But a
program that will swap back already holds that copy. So a fix sampled each trained tensor after each step, searched the heap after SIGTERM for
tensors with the same shape and sample, and restored them. It was narrowed several times, and then removed.

| Attempt | Result |
|---|---|
| Any tensor with the sample | An alias of another tensor with constant values matched, and a permanent merge was undone. |
| Tensors with an untrained sample, from the container of the other copies | One parameter got another's values. |
| Each tensor by itself | The check for stale weights holds a whole copy of a small vector, which made a permanent edit look temporary. |
| Only trained tensors decide | An independent test, by a model, kept a checkpoint of an adapter and merged it permanently: it counted twice. |
| The last step's sample, also after `submit` | That test's early stopping lost the private block's best epoch. |
| Only before `submit`, and only if every changed parameter has a copy | SIGTERM between the restore of the best epoch and `submit` saved the rejected last epoch, of shared and private blocks. 0.3.0 keeps the best one. |
| The same, in another independent test | A teacher's copy reset 22 steps of master weights to 2, a merge outside the sample counted twice, and the site's own copies undid a pruning. `tests/torch_adapter/test_program_edits.py` has such programs. |
| Copy-on-write clones after each step | Not built: the writer gets a new address, which a CUDA graph or a flat buffer does not follow. |

No such rule is sound. Early stopping that has loaded its best epoch, and a validation of that epoch that will swap back, leave the same process state,
apart from code that has not run yet. So do `x += c` for good and `x += c` for a validation. The exit therefore keeps the values, and warns that they changed after the last step.

**Cost.** `python -m benchmarks.step_overhead 256 60`, alternately on an overloaded machine, gave 93.0 to 96.5% of the step rate without a site for 0.3.0, 89.6 to 93.7% before the
removed sample, and 89.4 to 93.8% with it. The steps took 14 to 33 ms. On an idle machine, after the removal, three alternating runs of
`python -m benchmarks.step_overhead 256 100` gave 94.3 to 95.9% for 0.3.0 and 92.4 to 93.9% for b0bb5ca: 0.7 to 1.1 ms against 1.1 to 1.4 ms for each step.
A later comparison, with steps of 16 to 25 ms, gave 95.1 to 97.0% for 0.3.0 and 93.2 to 94.9% for b450019.

**Tests.** `test_sigterm_in_a_validation_keeps_no_temporary_edit`, `test_sigterm_keeps_only_a_permanent_merge`, `test_sigterm_undoes_the_swap_of_an_average`
and `test_sigterm_before_submit_keeps_the_restored_epoch`.

**Spawned ranks.** An independent test, by a model, found that `ddp_spawn` still sent the average, 10.5 steps for 20: Lightning calls `on_exception` only in the launcher.
The callback now also restores the copy at the interpreter's exit, before the block ends there. Test: `test_sigterm_undoes_the_average_in_a_spawned_rank`.

**Unusual layouts.** An independent test, by a model, found that the backup raised for conjugate tensors and strided tensors of one element. Tests: `test_tensor_layouts.py`.

**A logging callback (open).** Another such test found that any earlier callback with `on_validation_start` and `on_exception` disables the backup.
A fix skipped the backup only if the trained parameters had changed between the validation's first batch and `on_exception`. It was undone: the backup then overwrote buffers and
frozen parameters that such a callback had restored, so a validation's `running_mean` was committed, 540 units for 40. Comparing every tensor of the backup was not tried.
Tests: `test_callback_without_an_edit_does_not_disable_the_backup` and `test_backup_keeps_values_that_a_callback_restored`.
