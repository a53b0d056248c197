# A restore lost what only etcd had

**Found by** independent tests of storage and restores, by a model.

**Symptom.** `restore --survivor` silently moved a name back and lost the final reports if they followed the last
commit, as always in a finished study. It dropped the best version after a revocation, ended each evaluation request if
the margin was 32 or more, and refused a survivor that had stopped before the backup.

**Cause.** A replica's disk had only the ledgers. The restore selected the best versions itself, from means without
later revocations. Windows counted skipped numbers as rounds. The survivor had to have the backup's record.

**Fix.** Each replica copies etcd's `actions/`, `evaluations/` and `statistics/` to files, and the restore passes them
to the replay that the ledgers use. It names a missing copy, a gap, and a version that the survivor had only voted for.
It keeps each version that the survivor retained, and the leader selects. Marking the lost numbers reopens the requests.
A survivor needs only to agree with the backup on their newest common version. Reading the survivor's etcd database
would need no copy, but an external etcd has none there, and a corrupt one is a reason for a restore.

**Cost.** Each replica reads three prefixes twice a second, at most 256 KiB/s of each, and syncs a file after a change.
An idle replica with its etcd used 15.4-16.9% of a core, against 11.7-12.5% with 0.4.0, in three alternating runs on a
loaded machine.
A change in the last second before every replica stopped is only in etcd, which [the restore says](restore-last-second.md).

**Test.** `tests/control/test_restore_schedules.py` compares the restored state with the live one after random commands.
`tests/control/test_restore.py` has the damaged sources.
