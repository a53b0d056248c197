# A paused, restored cluster deleted the earlier backups' versions

**Found by** an independent test of the operator's tools, by a model. It was a regression: 0.4.0 kept them.

**Symptom.** After a restore without a survivor, one comparison of the versions timed out. Seconds later only 32 of the earlier backups' versions remained, before the operator could pin any.

**Cause.** The task that completes such a comparison applied the whole retention, which also limits the restored versions.

**Fix.** It stores only the best versions. A commit or a changed `retention` setting applies the other limits, as the manual says.

**Cost.** None.

**Test.** `test_completed_comparison_releases_no_version_that_a_restore_has_retained`.
