# A file server's clock made a site delete its new update

**Symptom.** With the site's clock 3,700 s ahead of its files' times, a job failed because its new outbox file was deleted. At 3,000 s it did not.

**Cause.** The outbox took a file without a record for abandoned after an hour, and the saved progress a temporary directory after ten minutes.
Both subtracted a file's time, which a file server sets, from the local clock. The other uses of file times only order files among themselves.

**Fix.** Only locks show that a file is abandoned. Saved progress uses the [locked temporary directory](abandoned-temporary-files.md) of every other file.
The outbox holds its lock for the two renames that store an update, and deletes incomplete updates under the same lock, unless a process has one of their files locked.
The lock no longer covers a masked update's sync. A draft whose read fails is kept, where the old rule deleted it after an hour.

| Not built | Reason |
|---|---|
| The time of a new probe file as the current time | It still fails if the server's clock jumps, or if each client of a file system sets the times. |
| Only the lock of the update's file | A retry can rename its chunks onto an orphan between the check and the deletion. |

A `.progress.safetensors.*.tmp` directory of 0.3.1 has no lock, so it is never deleted.

**Tests.** `tests/client/test_temporary_files.py` and `tests/torch_adapter/test_progress_staging.py`.
