# Tracebacks kept whole versions alive

**Found by** an independent test of the client, by a model.

**Symptom.** With one cut connection in each round, a site had 7 versions on disk and 6.4 more in memory after 12
rounds.

**Cause.** An error's traceback was in a reference cycle, and reached the `VersionCache` or the caller's base.

**Fix.** The cache drops its buffer and files once it has built the `Version`. `run_coroutine` and `run_until_first`
drop their futures, a refusal is raised as a copy, an ended update closes its file, and a cancelled submission discards
its draft.

**Test.** `test_version_is_freed_after_a_broken_download` and `test_base_is_freed_after_a_refusal` in
`tests/cluster/test_client_resources.py`, with the collector disabled.

**Notes.** The second test still failed after the first attempt: `asyncio.timeout`'s object refers to its task, which
was one more cycle.
The same test later caught a recursive closure in `submit_update`, which had been added to mask an update again.
