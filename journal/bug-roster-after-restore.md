# A roster invited a revoked site after a restore

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A site got its credential after the backup, and was revoked. After a restore without a survivor, the runbook's roster wrote a new token for it.

**Cause.** The operator's directory recorded only the credential ID, which the backup's registry lacks.

**Fix.** A revocation also records the name, in `revoked-sites/`, and a roster skips it until `site invite NAME`. A field in `revocations.json` would stop older releases.

**Cost.** One empty file for each revoked site. Only the directory that revoked the site knows its name, and none from before 0.4.1.

**Test.** `tests/operations/test_roster_after_restore.py`.
