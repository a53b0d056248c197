"""The sum of clipped per-patient gradients. See journal/bugs/dp-patient-rows.md."""

import contextlib
import functools
import inspect
import itertools
import logging
import math
import pickle
import signal
import traceback
from collections.abc import Callable, Collection, Iterator, Sequence

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm
from torch.nn.modules.instancenorm import _InstanceNorm
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.spectral_norm import SpectralNorm

from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.site.privacy.policy import PolicyError
from blockfed.torch.optim.steps import list_parameters
from blockfed.torch.privacy.dp_hooks import BatchHooks
from blockfed.torch.privacy.dp_random import sample_noise

# Relative differences between Opacus's weighted rows and autograd's gradient.
MAX_ROW_ERROR = 3e-5  # above it, autograd computes this batch
MAX_ROUNDING_ERROR = 1e-3  # above it, every later batch too
# What Opacus, functorch and autograd raise for a layer that the hooks do not support.
OPACUS_ERRORS = (
    AssertionError,
    AttributeError,
    LookupError,
    pickle.PickleError,
    RuntimeError,
    TypeError,
    ValueError,
)
SIGNAL_NUMBERS = tuple(signal.valid_signals())

LossFunction = Callable[[Sequence[int]], Tensor]  # of the patients with these indexes

logger = logging.getLogger(__name__)


class ClippedGradients:
    """Clips each patient's gradient jointly over all of the optimizer's parameters.

    Opacus computes one row for each patient of a batch. It assumes that row i of every layer call
    is patient i, and that it sees every use of a parameter, so its rows are verified by value.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        noise_multiplier: float,
        max_grad_norm: float,
    ) -> None:
        self._model, self._optimizer, self._max_grad_norm = model, optimizer, max_grad_norm
        self._noise_deviation = noise_multiplier * max_grad_norm
        self.validate_model()
        self._hooks, self._parameters = BatchHooks(model), list(model.parameters())
        self._sums: dict[Tensor, Tensor] = {}  # by trained parameter
        self._uses_opacus = True
        self._clear_gradients()
        with self._catch_opacus_errors("Opacus cannot prepare a layer ({})"):
            self._hooks.prepare_layers()  # it copies each layer for which it has no formula

    def validate_model(self) -> None:
        """Refuse what is known to fail without reading a patient, and so without a charge."""
        layers = dict(self._model.named_modules())
        if paths := [
            path
            for path, layer in layers.items()
            if isinstance(layer, _BatchNorm) and (layer.training or layer.running_var is None)
        ]:
            raise PolicyError(
                f"the batch-norm layers {format_names(paths)} use batch statistics, which mix "
                "patients and bypass the noise; use GroupNorm, or freeze their statistics"
            )
        if paths := [
            path
            for path, layer in layers.items()
            if isinstance(layer, nn.Embedding | nn.EmbeddingBag) and layer.max_norm is not None
        ]:
            raise PolicyError(
                f"the embeddings {format_names(paths)} would rescale the rows that patients use "
                "without the noise; create them with max_norm=None"
            )
        if dtypes := {p.dtype for p in self._list_trained_parameters()} - {
            torch.float32,
            torch.float64,
        }:
            raise ConfigurationError(
                f"rounding to {format_names(set(map(str, dtypes)))} can exceed max_grad_norm; "
                "keep the trained parameters in float32"
            )

    def validate_step(self, unused_layers: Collection[nn.Module]) -> None:
        """Also check the layers' modes, which a loop sets after the trainer's creation.

        If one of `unused_layers` is called nevertheless, `ModelGuard` finds its changed buffers.
        """
        self.validate_model()
        layers = {
            path: layer
            for path, layer in self._model.named_modules()
            if layer.training and layer not in unused_layers
        }
        if paths := [path for path, layer in layers.items() if _has_spectral_norm(layer)]:
            raise ConfigurationError(
                f"the spectral-norm layers {format_names(paths)} would change their vectors "
                "without the noise; freeze them with requires_grad_(False), and call eval() on them"
            )
        if paths := [
            path
            for path, layer in layers.items()
            if isinstance(layer, _InstanceNorm) and layer.track_running_stats
        ]:
            raise PolicyError(
                f"the instance-norm layers {format_names(paths)} would change running_mean and "
                "running_var without the noise; create them with track_running_stats=False, or "
                "call eval() on those that this site does not train"
            )

    def reset_sums(self) -> None:
        self._sums = {x: torch.zeros_like(x) for x in self._list_trained_parameters()}

    def add_batch(self, compute_losses: LossFunction, indexes: Sequence[int]) -> None:
        """Wrong rows raise no error, because that error would depend on the sample."""
        try:
            if self._uses_opacus and len(indexes) > 1 and self._add_rows(compute_losses, indexes):
                return
            for index in indexes:
                gradients = self._compute_gradients(_run_forward(compute_losses, [index]), None)
                # A NaN would survive the noise and reveal its patient.
                rows = [gradient.nan_to_num(0, 0, 0)[None] for gradient in gradients]
                self._accumulate_rows(rows, self._compute_factors(_compute_row_norms(rows)))
        finally:
            self._clear_gradients()
            self._hooks.clear_samples()  # a GradSampleModule in the model has its own hooks

    def set_noisy_gradients(self, expected_batch_size: float) -> None:
        """Every parameter gets noise, also if no sampled patient reached it."""
        sums, self._sums = self._sums, {}
        sizes = [parameter.numel() for parameter in sums]
        noise = sample_noise(sum(sizes)).mul_(self._noise_deviation)
        self._optimizer.zero_grad(set_to_none=True)
        for (parameter, total), values in zip(sums.items(), torch.split(noise, sizes), strict=True):
            parameter.grad = total.add_(values.view_as(total).to(total)).div_(expected_batch_size)

    def _list_trained_parameters(self) -> list[Tensor]:
        return [x for x in list_parameters(self._optimizer) if x.requires_grad]

    def _add_rows(self, compute_losses: LossFunction, indexes: Sequence[int]) -> bool:
        """Add Opacus's rows, or return False if they are not the patients' gradients."""
        with (
            self._catch_opacus_errors(
                "a batch raised {} with Opacus's hooks, which support no in-place change of a "
                "layer's output, nn.LSTM, nn.GRU or nn.MultiheadAttention"
            ),
            self._hooks.attach_hooks(),
        ):
            losses = _run_forward(compute_losses, indexes)
            if not losses.requires_grad:  # these patients reach no trained parameter
                return True
            torch.autograd.backward(losses, torch.ones_like(losses), retain_graph=True)
            self._hooks.disable_hooks()
            rows = [_get_patient_rows(parameter, len(indexes)) for parameter in self._sums]
            norms = _compute_row_norms(rows)
            factors = self._compute_factors(norms)
            # After clipping, so that one large gradient cannot hide an error in another row.
            weights = factors * _sample_check_weights(len(indexes)).to(factors)
            difference = self._measure_difference(rows, losses, weights)
            norm = float((weights * norms).norm())
        if not self._uses_opacus:
            return False
        if difference <= MAX_ROW_ERROR * norm < math.inf:
            self._accumulate_rows(rows, factors)
            return True
        if difference > MAX_ROUNDING_ERROR * norm:  # False for NaN
            self._disable_opacus(
                "Opacus's per-patient gradients differ from autograd's, as if a layer's rows are "
                "not the patients, a parameter is used outside its layer, or autocast rounds them"
            )
        return False

    @contextlib.contextmanager
    def _catch_opacus_errors(self, reason_format: str) -> Iterator[None]:
        """The fallback raises a model's own error again, but not that of a signal handler."""
        handlers = [*map(signal.getsignal, SIGNAL_NUMBERS)]  # now, as one may uninstall itself
        try:
            yield
        except ConfigurationError:  # a reduced loss would pass for one patient
            raise
        except OPACUS_ERRORS as error:
            handlers += map(signal.getsignal, SIGNAL_NUMBERS)
            if _has_handler_call(error):
                raise
            if any(_is_raised_by(handler, error) for handler in handlers if callable(handler)):
                raise
            self._disable_opacus(reason_format.format(type(error).__name__))

    def _disable_opacus(self, reason: str) -> None:
        self._uses_opacus = False
        logger.warning("%s; compute_losses now gets one patient at a time, which is slower", reason)

    def _measure_difference(self, rows: list[Tensor], losses: Tensor, weights: Tensor) -> float:
        """Return the distance of the weighted rows from the gradient of the weighted losses."""
        gradients = self._compute_gradients(losses, weights.to(losses))
        pairs = zip(rows, gradients, strict=True)
        return math.hypot(*(float(torch.dist(_sum_rows(x, weights), y)) for x, y in pairs))

    def _compute_gradients(self, losses: Tensor, weights: Tensor | None) -> list[Tensor]:
        """Reentrant checkpointing supports `backward`, but not `autograd.grad`."""
        self._clear_gradients()
        if losses.requires_grad:
            torch.autograd.backward(losses, weights)
        return [torch.zeros_like(x) if x.grad is None else x.grad.to_dense() for x in self._sums]

    def _compute_factors(self, norms: Tensor) -> Tensor:
        return (self._max_grad_norm / (norms + 1e-6)).clamp(max=1)

    def _accumulate_rows(self, rows: list[Tensor], factors: Tensor) -> None:
        for total, values in zip(self._sums.values(), rows, strict=True):
            total += _sum_rows(values, factors)

    def _clear_gradients(self) -> None:
        for parameter in self._parameters:
            parameter.grad = None


def _is_raised_by(function: Callable[..., object], error: BaseException) -> bool:
    while isinstance(function, functools.partial):
        function = function.func
    codes = [getattr(x, "__code__", None) for x in (function, type(function).__call__)]
    return any(frame.f_code in codes for frame, _ in traceback.walk_tb(error.__traceback__))


def _has_handler_call(error: BaseException) -> bool:
    """Python passes a signal handler the signal's number and the frame that it interrupts."""
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    for caller, frame in itertools.pairwise(frames):
        names, varargs_name, _, values = inspect.getargvalues(frame)
        varargs = values.get(varargs_name or "")
        arguments = [*map(values.get, names), *(varargs if type(varargs) is tuple else ())]
        if any(isinstance(x, int) and y is caller for x, y in itertools.pairwise(arguments)):
            return True
    return False


def _has_spectral_norm(layer: nn.Module) -> bool:
    hooks = layer._forward_pre_hooks.values()
    return isinstance(layer, _SpectralNorm) or any(isinstance(x, SpectralNorm) for x in hooks)


def _run_forward(compute_losses: LossFunction, indexes: Sequence[int]) -> Tensor:
    with torch.enable_grad():
        losses = compute_losses(indexes)
        losses = losses[None] if losses.dim() == 0 and len(indexes) == 1 else losses  # `squeeze`
    if losses.shape != (len(indexes),):
        raise ConfigurationError(
            f"compute_losses returned shape {tuple(losses.shape)}; expected "
            f"({len(indexes)},), one loss for each patient, without a reduction"
        )
    return losses


def _get_patient_rows(parameter: Tensor, patient_count: int) -> Tensor:
    attributes = vars(parameter)
    rows = attributes.get("_current_grad_sample", attributes.get("grad_sample"))
    if rows is None:
        return parameter.new_zeros(()).expand(patient_count, *parameter.shape)
    if not isinstance(rows, Tensor) or len(rows) != patient_count:
        raise ValueError(f"Opacus has no tensor with {patient_count} rows")
    return rows.to(parameter.dtype)  # autocast leaves 16 bits, in which a norm is too coarse


def _compute_row_norms(rows: list[Tensor]) -> Tensor:
    norms = [values.reshape(len(values), -1).norm(dim=1).to(rows[0].device) for values in rows]
    return torch.stack(norms).pow(2).sum(0).sqrt()


def _sum_rows(rows: Tensor, weights: Tensor) -> Tensor:
    return torch.einsum("i,i...", weights.to(rows), rows)


def _sample_check_weights(count: int) -> Tensor:
    """Return random weights in [1, 2] with random signs, of which no two are close."""
    generator = np.random.default_rng()
    magnitudes = 1 + (generator.permutation(count) + generator.random(count) / 2) / count
    return torch.from_numpy(magnitudes * generator.choice([-1, 1], count))
