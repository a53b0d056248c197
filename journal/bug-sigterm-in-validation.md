# SIGTERM in a validation sent an adapter that was merged only for it

**Found by** an independent test of the clients, by a model. The frozen base of the next version was off by the adapter's product, which then applied twice.

**Cause.** `SystemExit` is raised wherever the program is, and both loops took the module for its progress.

**Fix.** Each step samples 32 elements of every frozen parameter. After SIGTERM, one that equaled the version at the last step, and no longer does, is reset.
Resetting every frozen parameter would discard the training of an averaged teacher, and version counters miss writes through `.data`.

**Still open.** A trained parameter for which the program has swapped in an average is sent as it is, unless the check for stale weights refuses it. Its
values at the last step exist only in the program, a copy after every step is too slow, and dropping the block would lose the round.

**Test.** `test_sigterm_in_a_validation_keeps_no_temporary_edit`.
