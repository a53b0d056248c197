# Verification read the page cache

**Found by** an independent test of storage on a loop device, by a model.

**Symptom.** `version verify`, the scrub and a repeated `backup` passed over a bad sector. After a reboot, a named
version or the whole backup was lost. A corrupt chunk on a read-only disk, or a lack of file descriptors, ended the
replica, and `backup` refused a volume with `lost+found`.

**Cause.** Only a replica's reads of chunks dropped the cached pages. The scrub caught no `OSError`.

**Fix.** Each read that certifies a copy drops the pages first: of a record, of a compressed record before its original
is deleted, and of a backup's chunks and records. The scrub raises an alert and repeats its pass. A corrupt file that
cannot be deleted counts as missing.

**Cost.** A repeated backup reads its files from the disk, as it did after each reboot. The scrub reads one record in 50
ms from there.

**Test.** `test_verification_reads_the_disk`, `tests/control/test_backup.py`, `tests/replica/test_scrub.py` and
`test_corrupt_chunk_on_a_read_only_disk_counts_as_missing`.
