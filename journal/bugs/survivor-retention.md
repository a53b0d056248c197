# A second restore omitted a retained version

**Symptom.** After backups at versions 1 and 11, a restore retained 0, 1, 11 and 13. A restore with that result as `--survivor` retained 0, 11, 13 and 15, without a warning.

**Cause.** A restore recomputed retention from the audit log, which lacks the versions that the first restore took from earlier backups. It also lacks leases,
and the pins of the open round.

**Fix.** A replica writes `retained-versions.json` before it deletes chunks, and so does a restore. The next restore keeps those versions, and names each one that is
incomplete. Only those that no other rule retains count as recent, so a pinned version takes no recent slot. A survivor without the file gets the earlier backups' versions.

| Not built | Reason |
|---|---|
| The numbers as an argument of the `restore` action | It covers neither leases nor the open round's pins. |
| Every version whose chunks are complete | Each round without updates has its parent's chunks, so expired versions would take the recent slots. |

**Test.** `tests/control/test_restore_retention.py`.
