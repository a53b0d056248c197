# A thread's update was not persisted at the exit

**Found by** an independent test of the client, by a model.

**Symptom.** A thread submitted after the main thread had returned. The process exited with 0, the workers restarted,
and the version lacked the accepted update.

**Cause.** The exit hook ran once, before the interpreter joined the program's threads.

**Fix.** If threads remain, the hook starts one that joins them and runs the handlers again. A client repeats the
persistence only if it has a new update, so an outage does not double `exit_timeout`. `atexit` was the first idea, but
it never runs in a child of `multiprocessing`. Joining in the hook would deadlock with an executor's idle threads, which
a later hook stops.

**Cost.** One thread at the exit of a program with threads.

**Test.** `tests/cluster/test_retries_and_timeouts.py`.
