# A roster invited a revoked site after a restore

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A site got its credential after the backup, and was revoked. After a restore without a survivor, the runbook's roster wrote a new token for it.

**Cause.** The operator's directory recorded only the credential ID, which the backup's registry lacks.

**Fix.** A revocation also records the name, in `revoked-sites/`, and a roster skips it until `site invite NAME`. A field in `revocations.json` would stop older releases.

**What it missed,** as another model's test showed: a named operator's directory had the name, but only the first directory can invite. A session now sends each such name that the registry lacks,
and the leader stores it as a revoked site. That is a new endpoint, because `site revoke` must refuse a mistyped name.

**Cost.** One empty file for each revoked site. No directory knows the names that a release before 0.4.1 revoked.

**Test.** `tests/operations/test_roster_after_restore.py`.
