# An exit in a swap of weights dropped the steps since the snapshot

**Found by** random interruptions of jobs that validate an average without `copy_progress`: [6 of 20 dropped their steps](step-boundaries.md).

**Cause.** The module differed from the last boundary, and blockfed had no copy of that.

**Fix.** A program that will swap back holds such a copy. If the shared parameters differ at an interruption, the exit searches the heap for tensors with their layout and signature, and uses them
as it would use the copy of `copy_progress`, provided that all together have the boundary's checksums. A signature is the host's hash, or 8 elements on an accelerator, whose checksums cover groups.

[An earlier search](bug-sigterm-in-validation.md) failed because it had only samples, and had to guess whether an edit was temporary. This one can only produce the boundary's values,
which is the result of an interruption just before the edit.

**Wrong guesses.** Private blocks were first searched by themselves, and a round without `finish_step` too. By reasoning, the store's own copy would then erase a private edit without a conflict file, and a proximal
reference would erase the steps of master weights. Both are now excluded, and tested. A square matrix's transposed view has the same hash, so the strides must be equal.

**Still open.** A validation that undoes its edit by arithmetic, such as an adapter's merge, holds no copy. It needs `copy_progress`, as do a swap of private blocks alone and `join_federation` without `finish_step`.

**Cost.** On an accelerator, one more concatenation for each dtype at each boundary; that path has run only on a simulated device. On the host, none. Such an exit took 0.5 s longer for 105M parameters, in three runs.

**Tests.** `tests/torch_adapter/test_backups.py`. `test_edit_after_the_last_step_is_never_kept` disables the search, which could find an earlier test's module.
