# Spilled uploads exhausted a worker's documented file limit

**Found by** an independent test of the core, by a model.

**Symptom.** With 90 overlapping uploads and a limit of 144 files, which meets the manual, workers reported that their healthy disk fails. In one of three runs, 51 uploads timed out.

**Cause.** Each spilled upload had its own file beside its connection, and the disk monitor took `EMFILE` for a fault of the disk.

**Fix.** A process spills to one file without a name. A payload's extents are reused once its last reference is gone, so the file never exceeds the peak of
what was staged, and a cancelled write cannot reach another upload's bytes. The file is closed with its last payload. `EMFILE` and `ENFILE` are no disk faults.

**Rejected, by reasoning.** Named files need no descriptor between accesses, but a crash leaves updates on the disk. A fixed range for each upload exceeds ext4's file size
with thousands of large uploads. Several shared files each keep their own peak, and together exceed the disk budget.

**Cost.** Writes to one file take turns. Two threads wrote 2 MiB payloads to ext4's page cache at 3.7 to 5.4 GB/s, against 8.1 to 9.4 with a file for each upload,
in three alternating runs on a loaded machine. Disk space returns when no spilled chunk remains, instead of with each upload.

**Tests.** `tests/worker/test_spill_file.py`, and `test_open_file_limit_is_no_disk_fault`.
