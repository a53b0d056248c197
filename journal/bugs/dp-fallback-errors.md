# A private step discarded a signal handler's exception

**Found by** an independent test of [the fallback to one patient at a time](dp-ordinary-layers.md), by a model.

| Symptom | Cause | Fix |
|---|---|---|
| The program's handler of SIGTERM or SIGALRM raised in a batch. The job trained on and was charged, and a warning blamed Opacus. | Every `Exception` was discarded, on the assumption that the fallback raises it again. | Only the built-in types that Opacus and PyTorch raise are caught, and not if the traceback has a frame of a signal handler. |
| A `GradSampleModule` around a submodule kept one gradient for each sampled patient, without a bound. | Only Opacus's path cleared the rows. | Every batch clears them. |
| A frozen layer with spectral norm raised after a charged step, although freezing was the advised remedy. | Its vectors change in training mode. | It is refused before the charge, and the error says to call `eval()` too. |

**Not chosen.** Repeating a failed batch with the hooks, to see whether the error recurs: stochastic depth can skip the layer that caused it.
Wrapping the handlers for each batch: `Termination` recognizes its own by identity.

**Cost.** Instance norm with running statistics, and now spectral norm, are refused in training mode also in an encoder that the site never calls.
Only a charged batch could show whether a layer is called. Restoring the buffers after each batch would train, but leave wrong statistics for evaluation.
Both errors name `eval()` as the remedy, which changes no tensor of the federation.

**Tests.** The last three of `tests/privacy/test_dp_layers.py`, whose 10 cases failed before. In a separate run, 22 small models in 7 set-ups fell back exactly where they did before.

## Two regressions of that fix

| Symptom | Cause | Fix |
|---|---|---|
| The `RuntimeError` of a handler that was installed inside `compute_losses` was discarded. | `_catch_opacus_errors` listed the handlers before the batch. | It lists them after the error too. It also recognizes a handler's frame by its arguments, a number and the calling frame, since the handler may have been removed again. |
| Instance norm or spectral norm was refused in an encoder that is never called. | The checks precede the charge, and so cannot observe a call. | They skip a layer whose buffers are all in blocks of a modality that the site lacks. The loop knows those, so spectral norm is checked in `take_step`, not in the constructor. |

**Not chosen.** Refusing every such layer only when it is called would charge a step for each ordinary mistake, and make the refusal depend on the sampled patients.

**Cost.** If the site calls that encoder nevertheless, as with a placeholder, one step is charged, as in 0.4.0. `ModelGuard` then finds the changed buffers before the optimizer's step, and nothing is sent or saved.

**Tests.** `test_error_of_a_handler_installed_in_compute_losses_ends_the_step` and `tests/privacy/test_dp_unused_encoder.py`.

**Still open.** An uncalled encoder is refused if the site has its modality, or before the loop: the expected failures of `tests/known_issues/test_private_trainer.py`, which pass with release 0.4.0.
A handler is missed if `compute_losses` installs and removes it, and it also deletes or rebinds its arguments.
