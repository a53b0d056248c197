# Another thread could run a simulation, and its teardown then never ended

**Found by** a run of the test suite on a loaded machine, by a model. The bug is in the tests.

**How it showed.** One case of `test_client_deadlines.py` raised `Cannot enter into task ... while another task ... is being executed`. Its teardown then used one core until it was killed, minutes later.

**Probable cause.** `open_client` replaces `concurrent.futures.Future` for the whole process, and a wait on that class runs the scheduler. A thread that an earlier test has left gets the same class,
so two threads ran one event loop. A second thread with such a wait gave the same message in 1 of 3 runs, and other errors in 2. The original thread had ended, and was not identified.
The error dropped an iteration's callbacks, so a task could never end, and `unwind_tasks` cancelled it for ever. No timeout applied in that teardown.

**Fix.** Only the test's thread runs the scheduler; other threads wait in real time. A review, by a model, found that `stall_disk` did the same for any thread's file access; it now delays only its caller. `unwind_tasks` raises after 10,000 attempts. No check is weaker, and the product is unchanged.

**Test.** `tests/deterministic/test_blocking_client.py`.
