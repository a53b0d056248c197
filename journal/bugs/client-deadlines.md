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

## In virtual time

`tests/deterministic/test_client_deadlines.py` runs the production `Client` on a simulated loop, and fails if a public call with a `timeout` is missing from its table.
With a timeout of 30 s and a stall of 200 s, it found:

| Call | Took | Cause and fix |
|---|---|---|
| `export_named_version`, `export_site_model`, `report_statistics` | 200 s | The caller's thread read or wrote files. That work is now in the call's coroutine, as is the read of `list_evaluation_requests`. |
| `lease_versions` | 200 s | Its release had no timeout. The caller now waits 2 s for it. |
| `close` | 36 s | The persistence and the end of the thread each got the 3 s. |

**Cost.** An export's timeout now includes its write. The simulation has no certificates, transfer threads or connection pool.
