# A restore deleted from its sources and dropped a release

**Found by** an independent test of backups and restores, by a model. With one corrupt chunk on the survivor, the first `restore` deleted it and failed. The second succeeded without the named version, which the backup had intact.

**Cause.** The sources were opened like a replica's own directory, chunks had no fallback, and pins and names were filtered without a message.

**Fix.** `RestoreSource` opens both read-only and takes each file from the first that has it intact. Only the restored version is required; each other loss is named.

**Test.** `test_backup_replaces_a_corrupt_chunk_of_the_survivor_and_no_source_changes` and `test_restore_names_a_release_without_an_intact_copy`.

## The versions of earlier backups

**Found by** an independent test of the operator's tools, by a model. With `--survivor`, `version pin` refused an earlier backup's version, although the runbook said to pin it.

**Tried and undone.** The restore kept those versions beside a survivor too. An independent test found that each replica then got 14 versions instead of 5 after
12 backups, which filled disks of the documented size, and that a corrupt `earlier-backups.json` stopped the restore.

**Result.** The runbook was wrong, and now says which versions each kind of restore keeps. The others stay in the backup's directory.
