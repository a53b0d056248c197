# A backup's JSON files had no protection

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** One flipped bit in `snapshot.json` restored K = 1 instead of 3. A truncated `earlier-backups.json` failed
each restore and each later backup.

**Cause.** Neither file had a digest, and both were required to parse.

**Fix.** The snapshot has its digest among its own values, so one rename replaces both, under a prefix that older
releases discard. A restore refuses a mismatch, and a backup replaces the file. Without the index, every complete
version is kept. A replica's copies of etcd have a digest too.

**Cost.** The snapshot is parsed twice.

**Test.** `test_snapshot_with_a_flipped_bit_is_refused` and `tests/control/test_backup.py`.
