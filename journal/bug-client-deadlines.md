# Calls outlasted their timeouts

**Found by** an independent test of the client, by a model.

**Symptom.** A stalled disk blocked `fetch_version` and `close` for the whole stall. `SystemExit` in `on_progress` made
the next call hang. `close()` ignored `exit_timeout`.

**Cause.** Only the event loop kept the deadlines, and a write on it, or an exception that asyncio lets through, stopped
it.

**Fix.** The caller's thread also keeps the deadline, with 3 s for the loop's own error, which names the cause. Moving
each write to a thread would cost time for every chunk, and miss the next blocking call. A callback's exit travels as an
ordinary exception, and is raised in the caller.

**Cost.** None for each chunk.

**Test.** `tests/cluster/test_retries_and_timeouts.py`.
