# Blocked locks and the interpreter's exit broke the client

**Found by** independent tests of the client, by models.

**Symptom.** `blockfed report --timeout 2` hung beside a suspended process. A thread that outlived the main thread got
`cannot schedule new futures after shutdown`. `exit_timeout=inf` raised `OverflowError`, and `close()` in a destructor
at the exit hung.

**Cause.** The egress log was locked on the event loop. Python stops its executors before it joins threads, and stops
daemon threads before it finalizes objects.

**Fix.** The client has its own `ThreadPool`, in which a cancellation ends a wait for a file lock. It runs a job inline
where Python 3.12.0 to 3.12.2 start no thread at the exit. During finalization, a session counts as closed.

**Test.** `tests/control/test_update_delivery.py`: `test_timeout_expires_while_another_process_holds_the_log`, and
`test_client_works_while_the_interpreter_exits` in `tests/cluster/test_client_resources.py`.

**A gap,** found by a further such test. After `exit_timeout`, the interpreter still joined a pool thread that waited
for the log's lock. From that timeout on, such waits are now cancelled every 0.2 s, because the update is retried, but
only once the program's own threads have ended. Tests: `test_exit_timeout_*` in `tests/cluster/test_client_resources.py`.

**Cost.** With all client fixes and a model of 128 MiB, the site's median CPU time of a submission was 0.214, 0.406 and
0.361 s, against 0.190, 0.385 and 0.349 s with 0.3.0. A fetch took 0.158, 0.322 and 0.378 s, against 0.260, 0.286 and
0.367 s. The runs alternated on an overloaded machine.
