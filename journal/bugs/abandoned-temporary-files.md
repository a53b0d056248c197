# Interrupted commands left model-sized files

**Found by** an independent test of the client, by a model.

**Symptom.** Four interrupted fetches left 4.3 versions in the output directory, and interrupted submissions 3.1 in the
outbox.

**Cause.** Nothing deleted a temporary directory after SIGTERM, and the outbox waited an hour.

**Fix.** A temporary directory holds a locked file, and the next one in the same parent deletes the unlocked ones. An
unlocked, unfinished draft becomes the outbox's spare at once.

**Test.** `tests/client/test_temporary_files.py`.
