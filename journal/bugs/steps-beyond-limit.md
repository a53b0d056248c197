# Steps beyond `max_local_epochs` counted

**Found by** independent tests of the site and the loops, by a model. In `join_federation`, momentum returned 30 left-out steps, and clipping one weight committed 100
steps at a limit of 4. After a pause, a continuous site took 10 to 17 further steps. Steps of a private head made `submit` discard a later edit.

**Cause.** Only the continuous loop called `mask_steps`. The time of a pause counted as missed rounds. Any optimizer's step hid an edit.

**Fix.** Both loops mask steps, so an edit applies to the values at the limit. Paused time is subtracted. Only a step of the block's own parameters hides its edit.

Two leads of the same test were reproduced and fixed: a block without modalities never reached its limit if its count was given by name and the
steps by modality, and a buffer that each step replaces was not restored.

If an optimizer could not skip the block, an edit still sent the excess steps. Adding the edit to the values at the limit is wrong for a clip or a permutation, and an
error would stop programs that 0.3.0 documents. So `finish_step` now undoes each such step, on each rank by itself, and the edit never sees one.

The first version did that for every optimizer. Prodigy then saw the same gradient along an ever longer path: after 97 undone steps its step size was 3e15, against
0.008, and the next round had NaN values. With master weights, each step also searched the heap, and took 70 ms against 0.3 ms. Now only the element-wise
optimizers of `torch.optim` are undone, and the search runs once for each optimizer: 1.4 ms.

An independent test, by a model, then found that a load hook subtracted each undone step from an average, until the update was negative. With such a hook, no step is undone.

Undoing compiled and hand-written steps too was built and removed. An independent test, by a model, merged and zeroed an adapter several times after the limit: each
undo restored the adapter beside its merged base, so five steps counted four times.

The undo for master weights had the same fault. If a frozen parameter changes between `finish_step` and the next step, the edited values now replace those at the limit.
If it changes before `finish_step`, that happens only if a limited parameter is zero or back at the round's start, because a teacher's update changes a frozen parameter
too. That one excess step then counts. A merge before `finish_step` that resets every factor to new nonzero values is not recognized. Tests: `test_excess_steps.py`.

An attempt for that case also kept a step if a frozen parameter had changed, and the program had edited the master weights since the optimizer's step. It passed
`test_merge_with_a_new_nonzero_adapter_counts_no_step_twice`. But a teacher beside a hand-written decay of the master weights looks the same, and silently lost its limit, so it was left out.

**Still open.** With that hook, any other optimizer, or unobserved steps, an edit still sends the excess steps, with a warning.

**Tests.** The last tests of `tests/torch_adapter/test_limits.py`. Three older cases expected a step beyond the limit to count after an edit; they now expect it to be left out.
