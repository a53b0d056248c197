# A restore replayed an arbitrary part of the history

**Found by** an independent test of backups and restores, by a model, and an independent test of the documented limits, by a model. After an interrupted backup, a restore lost a named version and combined Adam with a later learning rate of 0.5. With `--survivor`, a read-only site trained again, and the feature level fell under level-2 settings.

**Cause.** The restore replayed every ledger that it found, across gaps and above the restored version. It silently ignored the commands that it did not know, and no ledger recorded the feature level.

**Fix.** `ActionReplay` applies every action up to the restored version, and only revocations beyond it. Each other action is logged as lost. Raising the feature level is an action; for ledgers of 0.3.0, the level follows from the features in use. `backup` removes the records above its snapshot before it continues.

**Test.** `tests/control/test_restore.py`.

An existing test expected `backup` to refuse a directory for a foreign record above its snapshot, which was the bug. It now uses a foreign snapshot.

## A backup during an extension

**Found by** an independent test of the operator's tools, by a model. With `--survivor`, the new block was restored without its K, example threshold and freeze, and without a warning.

**Cause.** The replay skips the actions in the snapshot, but `model extend` is logged before its settings apply at the commit.

**Fix.** A replayed version that extends the model applies its ledger's last `model extend`, even if the snapshot has it. No other such action applies.

**A gap in the first fix,** found by an independent test of it, by a model. The replay still applied an interrupted attempt, so a block came back frozen.

**A regression of that repair,** found by another such test. Attempts with the settings A, B and A were logged as A and B, so the restore applied B. An attempt is now
logged unless it repeats the last one. A ledger of 0.3.0 stays ambiguous, so the restore warns of a version with several attempts.

**Tests.** `test_last_logged_extension_is_the_last_attempt`, `test_survivor_keeps_the_settings_of_an_extension_that_a_backup_overlapped` and `test_survivor_omits_the_settings_of_an_uncommitted_extension`.
