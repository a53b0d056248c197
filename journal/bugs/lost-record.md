# One lost record stopped all rounds, or a restore

**Found by** three independent tests, by models. With one recent or retained record empty on all replicas, every vote was declined. So was each commit of a new leader that lacked the ledger with a best version's final means. One flipped bit in an old record failed every `restore`.

**Cause.** Votes, garbage collection, retention, evaluations, backups and restores each raised for any unreadable record.

**Fix.** `History` distinguishes three cases. Without answers from a majority, the caller waits. If a majority lacks the record, a vote skips it. If every replica lacks it, it is lost, and the error is `not_found`. The chain continues with the digests in the files' names. Final means come from the nearest earlier ledger, and pending reports extend the parent's means. Backups and restores keep an empty file under the record's name.

**Test.** `test_rounds_continue_without_a_record`, `test_vote_continues_without_a_record_that_every_replica_has_lost` and `test_cluster_restores_and_updates_an_interrupted_backup_with_a_corrupt_record`.

The outcome of an update that only the lost ledger could hold stays unknown, so its lookup fails with `not_found`.

**A regression of this fix,** found by another independent test before the release: garbage collection ran once every replica lacked a record, and deleted that version's intact chunks. A read error of 5 s at a start deleted every version. A replica now keeps every chunk that it had when a retained record was first unreadable. Pausing all collection would fill the disk after a permanent loss. The test is `test_chunks_of_an_unreadable_record_are_kept`.

A read error, here or at a peer, no longer makes a record lost: `test_record_is_not_lost_while_it_has_a_read_error`. The same test found that one lost record failed every command that reads the history. They now omit it: `test_audit_commands_omit_only_a_lost_record`.
