# A restore made used tokens valid again

**Found by** an independent test of backups and restores, by a model, and one of membership. A token that was used or replaced after the backup enrolled a second key, and readmitted a revoked site.

**Cause.** Only the site's record says that a token is spent, and it came from the backup.

**Fix.** `restore` and `accept-loss` expire every invitation. Revoking each token at its use would instead grow the state, whose size is limited. A repeated `site join` reported success from the site's directory alone; it now asks the leader.

**Test.** `test_restore_expires_the_tokens` and `test_accepted_loss_needs_no_attested_version_and_expires_the_tokens`.
