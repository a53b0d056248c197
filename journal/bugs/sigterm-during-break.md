# SIGTERM during the save after `break` was ignored

**Found by** a model, in the output of `benchmarks.loop_faults` on an overloaded machine: Python reported an ignored `SystemExit: 143`.

**Cause.** The wait of 1 s for a step expired while the loop's generator was being finalized. Python ignores an exception from there, but the signal counted as handled.

**Fix.** A `SystemExit` that interrupts the closing of the generator leaves the signal pending, so it is raised again after the save, as after a shorter one.

**Test.** `test_sigterm_during_break_ends_the_process`.

**Regression.** An independent test, by a model, suspected that the first fix also killed the process in an explicit `close()`, where the exception does propagate, so
`finally` clauses did not run. The signal is now raised from `sys.unraisablehook`, only if Python has ignored that exception. Test: `test_sigterm_during_close_runs_finally_clauses`.

**A loop that ends within the wait.** A model, checking that fix, found that it covered only a save that outlasts the wait of 1 s. If the loop ended sooner, by `close()`, by leaving the block or by an exception,
the pending signal was raised with its default action, as in 0.3.0. The progress was saved, but the process died without its `finally` clauses and exit hooks. Now that case raises `SystemExit(143)` too,
and the signal only if Python ignores that. Tests: `test_sigterm_during_close_runs_finally_clauses[False]` and `test_sigterm_before_the_exit_runs_finally_clauses`, which all ended with -15 before.
