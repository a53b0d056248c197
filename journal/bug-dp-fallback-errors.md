# A private step discarded a signal handler's exception

**Found by** an independent test of [the fallback to one patient at a time](bug-dp-ordinary-layers.md), by a model.

| Symptom | Cause | Fix |
|---|---|---|
| The program's handler of SIGTERM or SIGALRM raised in a batch. The job trained on and was charged, and a warning blamed Opacus. | Every `Exception` was discarded, on the assumption that the fallback raises it again. | Only the built-in types that Opacus and PyTorch raise are caught, and not if the traceback has a frame of a signal handler. |
| A `GradSampleModule` around a submodule kept one gradient for each sampled patient, without a bound. | Only Opacus's path cleared the rows. | Every batch clears them. |
| A frozen layer with spectral norm raised after a charged step, although freezing was the advised remedy. | Its vectors change in training mode. | It is refused before the charge, and the error says to call `eval()` too. |

**Not chosen.** Repeating a failed batch with the hooks, to see whether the error recurs: stochastic depth can skip the layer that caused it.
Wrapping the handlers for each batch: `Termination` recognizes its own by identity.
A handler that is installed inside `compute_losses` and raises one of those types, such as `RuntimeError`, is still taken for Opacus.

**Cost.** Instance norm with running statistics, and now spectral norm, are refused in training mode also in an encoder that the site never calls.
Only a charged batch could show whether a layer is called. Restoring the buffers after each batch would train, but leave wrong statistics for evaluation.
Both errors name `eval()` as the remedy, which changes no tensor of the federation.

**Tests.** The last three of `tests/privacy/test_dp_layers.py`, whose 10 cases failed before. In a separate run, 22 small models in 7 set-ups fell back exactly where they did before.

## Still open

Both are regressions: the expected failures of `tests/known_issues/test_private_trainer.py` pass with release 0.4.0.

| Symptom | Cause | Suggested fix, untested |
|---|---|---|
| Instance norm or spectral norm is refused in an encoder that is never called. | `validate_model` and `validate_step` check every layer's mode, because they precede the charge. | Refuse a layer when it is called, in a forward pre-hook, and before each later charge. That charges one failed step, as 0.4.0 did. |
| The `RuntimeError` of a handler that was installed inside `compute_losses` is discarded. | `_catch_opacus_errors` lists the handlers before the batch. | List them after the error too. That misses a handler that `compute_losses` has removed again, as in the test; only recording the calls of `signal.signal` during the batch would find it. |
