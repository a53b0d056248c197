# A roster invited a revoked site after a restore

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A site got its credential after the backup, and was revoked. After a restore without a survivor, the runbook's roster wrote a new token for it.

**Cause.** The operator's directory recorded only the credential ID, which the backup's registry lacks.

**Fix.** A revocation also records the name, in `revoked-sites/`, and a roster skips it until `site invite NAME`. A field in `revocations.json` would stop older releases.

**Still open,** as another model's test showed: a named operator's directory has the name, but only the first directory can invite.

**Tried and undone.** Each session sent the names that the registry lacked to a new endpoint, and the leader stored them as revoked sites. A third test found three regressions:

- A file such as `.DS_Store` among the names made every command fail. Filtering the names would fix that.
- A lost `mayo` was stored beside a new `Mayo`, which could then not be invited again. A comparison in lowercase would fix that.
- A site that the first directory had readmitted, as for a new key, was stored as revoked. The named directory cannot learn of a readmission unless it runs a command before the loss,
  and an empty file does not say which credential was revoked. A fix needs that credential ID in the file, and the first directory's record of each ID that it has replaced.

**Cost.** One empty file for each revoked site. Only the directory that revoked the site knows its name, and none from before 0.4.1.

**Test.** `tests/operations/test_roster_after_restore.py`.
