# Opacus's rows were not the patients' gradients

**Found by** an independent test of differential privacy, by a model. One added patient moved a version by about 60
clipping norms at a reported epsilon of 4, if a layer was also called on a subset of the patients or on sorted rows.
A parameter that was used outside its layer, or unfrozen for a second trainer, got only noise. A layer call that the loss
omitted reversed a gradient. Under autocast, a clipped gradient had the norm 1.0058.

**Cause.** `ClippedGradients` checked only the number of Opacus's rows, took missing rows for zeros, and let Opacus
compute norms in the rows' dtype.

**Fix.** A second backward pass computes the gradient of the losses under random weights, and the same weighted sum of
the rows must equal it within 3e-5. Otherwise plain autograd computes one patient at a time. An error was no option,
because it would depend on the sample. Norms are computed in the parameters' dtype, and each trainer attaches new hooks.

| Check | Result |
|---|---|
| Shapes of the layer calls | Misses a sort |
| The plain sum of the rows | Misses every permutation |
| Normal random weights | One large gradient sets the tolerance for all rows, and two weights can be nearly equal |
| **The clipping factors, times separated random weights with random signs** | Chosen |

The check is probabilistic: errors in many rows can cancel within the tolerance. So a difference above 1e-3 turns
Opacus off for that trainer, and such a model has one chance to pass, not one in each batch.

**Tests.** `tests/privacy/test_dp_trainer.py`: `test_each_patient_is_clipped_alone_whatever_the_layer_calls` and the two
after it. Records on the first axis, which were refused above `max_batch_size=1`, now give the right sum.

**Cost.** CPU time of a step with 256 patients and 132,000 parameters, alternately on a loaded machine: 267, 274 and 337 ms
against 261, 248 and 297 ms in 0.3.0. Under bfloat16 autocast, whose rounding exceeds the tolerance: 505, 966 and 1,045 ms
against 230, 157 and 242 ms.
