# A dead launcher's SIGINT interrupted the exit after SIGTERM

**Found by** an independent test of the trainers, by a model. Under `ddp_spawn`, SIGTERM to every process published 0 of 20 steps, without a warning, in 2 of 10 runs.

**Cause.** `torch.multiprocessing` has Linux send its ranks SIGINT when the launcher dies. If the first rank was already preparing its last update, `KeyboardInterrupt` ended that.
Without Lightning, the exit of `join_continuously` had the same race.

**Fix.** After SIGTERM, the interpreter's exit hook and the early end of a continuous block raise `KeyboardInterrupt` only once they are done. Their waits have the same timeouts as without SIGINT.

**Rejected by reasoning.** Ignoring SIGINT from SIGTERM onward would keep a rank alive whose own handler does not exit.

**Test.** `test_sigint_interrupts_the_exit_only_without_sigterm` raises SIGINT inside `prepare_update`. Both of its cases with SIGTERM published nothing before the fix.
