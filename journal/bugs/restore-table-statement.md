# A table statement of an appended block made every survivor unusable

**Found by** an independent test of the operator's tools, by a model. It was a regression from the setting `has_table`.

**Symptom.** After `has_table.BLOCK = false` for a block that `model extend` had added, `restore --survivor` failed with "the model has no shared blocks".
Only the backup's version could be restored.

**Cause.** The check of the name was in `apply_change`, with which a restore repeats each change against the initial layout.

**Fix.** The leader checks the name, as it does for the other settings. A `config set` that is invalid in the replay for another reason,
as after a lost ledger, is now named as lost instead of ending the restore.

**Cost.** None.

**Test.** `test_survivor_keeps_the_table_statements_of_appended_blocks`, and `test_restore_names_a_setting_that_needs_a_lost_one`.
