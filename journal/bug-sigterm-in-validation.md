# SIGTERM in a validation sent an adapter that was merged only for it

**Found by** an independent test of the clients, by a model. The frozen base of the next version was off by the adapter's product, which then applied twice.

**Cause.** `SystemExit` is raised wherever the program is, and both loops took the module for its progress.

**Fix.** Each step samples 32 elements of every frozen parameter. After SIGTERM, one that equaled the version at the last step, and no longer does, is reset.
Resetting every frozen parameter would discard the training of an averaged teacher, and version counters miss writes through `.data`.

That rule alone deleted an adapter that was merged permanently and zeroed, as a second independent test found: base plus adapter fell from 15 to 10.
The trained parameters are now sampled too, and nothing is reset if one has changed by over 10% of its norm since the step. Equality would be too
strict, because master weights reach the module after the step's sample. Sampling 400 tensors takes 0.17 ms of CPU time.

**Still open.** A trained parameter for which the program has swapped in an average is sent as it is, unless the check for stale weights refuses it. Its
values at the last step exist only in the program, a copy after every step is too slow, and dropping the block would lose the round.

**Tests.** `test_sigterm_in_a_validation_keeps_no_temporary_edit` and `test_sigterm_keeps_only_a_permanent_merge`.
