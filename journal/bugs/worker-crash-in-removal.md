# A worker crashed while it removed persisted files

An independent test of secure aggregation, by a model, saw a worker exit with `Set changed size during iteration` when a site exited as its round committed.
It repeated with a slow directory, also on 0.3.0 and without masking.

**Cause.** The scan gave a thread the set of an update's file names, to which a running stream then added its own.

**Fix.** The thread gets a copy. The worker's other threads get only copies, or values that nothing changes meanwhile.

**Test.** `tests/worker/test_persistence.py`: `test_stream_may_end_while_its_obsolete_files_are_removed`.
