# An interruption sends only a boundary's values

**Problem.** In 0.3.1, SIGTERM read the module wherever the program was. During a validation, that sent a swapped-in average or a
merged adapter as training. Two repairs followed ([history](bugs/sigterm-in-validation.md)): a reset of frozen parameters that had
changed, unless a trained one had changed by 10%, and a Lightning backup that depended on the order and hooks of other callbacks.
Four tests of wrong values still failed, because a temporary and a permanent edit can have equal values. Since the values were
uncertain, the exit also dropped finished steps after Ctrl-C, and searched tracebacks for a SIGTERM handler.

**Decision.** `finish_step` records [checksums](boundary-checksums.md). An interrupted exit uses the module if they match, else
the copy from `copy_progress`, else nothing since the last snapshot. That is safe for any cause, so every `BaseException` other than
an `Exception` keeps finished steps. Both repairs are deleted.

| Question | Choice | Alternative |
|---|---|---|
| A merge changes only shared parameters | Private tensors have their own checksums, and are still saved. | One verdict sends valid private training to a conflict file. |
| A handler raises between `optimizer.step()` and `finish_step` | Both signals wait for `finish_step`, or for the timer. | Deferring only in merges and saves drops up to a round of steps, which 0.3.1 kept after SIGTERM. On an accelerator, `loss.item()` makes that interval long. |
| The program installs a handler inside the loop | Each deferral wraps the current handler. A wrapper that is no longer installed only forwards. | One saved handler for each signal missed later ones, and recursed when they called it. |
| A trainer's hook may follow another callback's swap | The callbacks copy only if the checksums match. | An unconditional copy would certify the swap. |
| A permanent edit follows the last `finish_step` | With a copy, an interruption undoes it. Without one, the steps are dropped. | Telling it from a temporary edit is the guess that failed. |
| SIGTERM's default action as process 1 | `os._exit(143)` follows the signal. | The kernel discards the signal, so the job continued. |

A layer that merges its adapter in `eval()` unmerges it with rounding errors, so it needs `copy_progress` too. The interpreter's
exit hook sees only an uncaught exception, so a trainer's failure in a `multiprocessing` child counts as an interruption.

**Result.** `alternatives/random_interruptions.py` sends SIGTERM or SIGINT at random times; half of the jobs have their own SIGTERM handler.

| Job | Exact | Dropped | Wrong |
|---|---|---|---|
| No validation | 20 | 0 | 0 |
| Swapped weights, with `copy_progress` | 20 | 0 | 0 |
| Swapped weights, without it | 14 | 6 | 0 |
