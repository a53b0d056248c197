# An unreadable cache made fetches fail

**Found by** an independent test of the client, by a model, as a lead.

**Symptom.** With a read error on the cached version, or a directory in `cache/`, each fetch raised `OSError`.

**Cause.** The error of a read of the version's own file was not caught, and every entry of the directory was unlinked.

**Fix.** An unreadable chunk is downloaded again, and directories are ignored.

**Test.** `test_fetch_replaces_unreadable_chunks_and_ignores_a_directory` in `tests/cluster/test_client_resources.py`.
