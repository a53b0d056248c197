# A thread's update was not persisted at the exit

**Found by** an independent test of the client, by a model.

**Symptom.** A thread submitted after the main thread had returned. The process exited with 0, the workers restarted,
and the version lacked the accepted update.

**Cause.** The exit hook ran once, before the interpreter joined the program's threads.

**Fix.** The handlers run again in `atexit`. After that, and in a child of `multiprocessing`, which may skip `atexit`, a
call that waits for an acceptance persists the update itself. A client repeats the persistence only if it has a new
update, so an outage does not double `exit_timeout`.

**What failed.** The first fix started a thread that joined the program's threads. A second independent test showed that
it deadlocked with a thread that joins all others, and that it missed an update from an `atexit` handler.

**Cost.** None before the exit.

**Test.** `tests/cluster/test_retries_and_timeouts.py`.

An `atexit` handler that precedes the import runs after ours, so an update that it started without waiting was not persisted. Waiting in `start_update` would block
a handler that then calls `close(persist=False)` during an outage. Instead, `atexit` holds an object whose finalizer runs the handlers: CPython releases it after the last handler, while daemon threads still run.
