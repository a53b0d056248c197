# Five gaps in the fixes of the restore

**Found by** an independent test of those fixes, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| An empty data directory was accepted as a survivor. | The check for a common history passed without a common number. | A survivor needs a version, and one that ends before the backup is named. |
| The open round's privacy charges were lost silently. | They were copied only with each commit. | They are also among the polled copies of etcd. |
| After a replica's return to 0.4.0, its outdated copy ended a quarantine silently. | A copy has no age. File times were rejected, because copying a directory changes them. | Below feature level 5, the restore warns. A copy whose replacement fails is deleted. |
| A changed digit in `earlier-backups.json` deleted a kept version. | Only the snapshot had a digest. | The snapshot also has that file's digest. |
| After the return to 0.4.0, no operator could be added or revoked. | `issued-operators/` had a new field. | The file omits it. |

**Cost.** One more poll of etcd by each replica, twice a second.

**Test.** `tests/control/test_restore.py`, `tests/control/test_backup.py`, `tests/operations/test_named_operators.py`.

A later test showed that a corrupt copy of the charges, and a missing `earlier-backups.json`, were still silent. Both
now get the warning of their neighbors.
