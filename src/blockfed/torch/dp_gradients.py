"""The sum of clipped per-patient gradients, from Opacus."""

import warnings
from collections.abc import Callable

import torch
from opacus import GradSampleModule
from opacus.grad_sample import GradSampleHooks
from opacus.optimizers import DPOptimizer
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm

from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.site.policy import PolicyError
from blockfed.torch.dp_random import sample_noise

HOOKS_ATTRIBUTE = "_blockfed_grad_sample_hooks"


class ClippedGradients:
    """Clips each patient's gradient jointly over all of the optimizer's parameters."""

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        noise_multiplier: float,
        max_grad_norm: float,
    ) -> None:
        self._model = model
        self._noise_deviation = noise_multiplier * max_grad_norm
        self._clipper = DPOptimizer(
            optimizer,
            noise_multiplier=noise_multiplier,
            max_grad_norm=max_grad_norm,
            expected_batch_size=None,
            loss_reduction="sum",
        )
        self.validate_model()
        self._hooks = _attach_hooks(model)
        self._hooks.disable_hooks()
        self._modules, self._parameters = list(model.modules()), list(model.parameters())
        self._clear_samples()

    def validate_model(self) -> None:
        if paths := [
            path
            for path, layer in self._model.named_modules()
            if isinstance(layer, _BatchNorm) and (layer.training or layer.running_var is None)
        ]:
            raise PolicyError(
                f"the batch-norm layers {format_names(paths)} use batch statistics, which mix "
                "patients and bypass the noise; use GroupNorm, or freeze their statistics"
            )
        if dtypes := {p.dtype for p in self._clipper.params} - {torch.float32, torch.float64}:
            raise ConfigurationError(
                f"rounding to {format_names(set(map(str, dtypes)))} can exceed max_grad_norm; "
                "keep the trained parameters in float32"
            )

    def reset_sums(self) -> None:
        for parameter in self._clipper.params:
            parameter.summed_grad = torch.zeros_like(parameter)

    def add_batch(self, compute_losses: Callable[[], Tensor], patient_count: int) -> None:
        self._hooks.enable_hooks()
        try:
            with torch.enable_grad():
                losses = compute_losses()
                if losses.shape != (patient_count,):
                    raise ConfigurationError(
                        f"compute_losses returned shape {tuple(losses.shape)}; expected "
                        f"({patient_count},), one loss for each patient, without a reduction"
                    )
                loss = losses.sum() if self._hooks.loss_reduction == "sum" else losses.mean()
            if loss.requires_grad:  # False if these patients reach no trained parameter
                torch.autograd.backward(loss)
            for parameter in self._clipper.params:
                parameter.grad_sample = _get_patient_gradients(parameter, patient_count)
            self._clipper.clip_and_accumulate()
        finally:
            self._hooks.disable_hooks()
            self._clear_samples()

    def set_noisy_gradients(self, expected_batch_size: float) -> None:
        """Every parameter gets noise, also if no sampled patient reached it."""
        parameters = self._clipper.params
        sizes = [parameter.numel() for parameter in parameters]
        noise = sample_noise(sum(sizes)).mul_(self._noise_deviation)
        self._clipper.original_optimizer.zero_grad(set_to_none=True)
        for parameter, values in zip(parameters, torch.split(noise, sizes), strict=True):
            total, parameter.summed_grad = parameter.summed_grad, None
            parameter.grad = total.add_(values.view_as(total).to(total)).div_(expected_batch_size)

    def _clear_samples(self) -> None:
        """Opacus keeps the state of a layer call that the loss omits, and adds it to later rows."""
        for parameter in self._parameters:
            parameter.grad = None
            vars(parameter).update(grad_sample=None, _forward_counter=0)
            vars(parameter).pop("_current_grad_sample", None)
        for module in self._modules:
            if module._backward_hooks:
                vars(module).pop("activations", None)
                vars(module).pop("max_batch_len", None)


def _attach_hooks(model: nn.Module) -> GradSampleHooks:
    """Opacus hooks a module only once, so a later trainer reuses the hooks."""
    # Opacus needs only the gradients of outputs, which is the case that PyTorch warns about.
    warnings.filterwarnings("ignore", "Full backward hook is firing", module=r"blockfed\.")
    if isinstance(model, GradSampleModule):
        return model
    if HOOKS_ATTRIBUTE not in vars(model):
        try:
            vars(model)[HOOKS_ATTRIBUTE] = GradSampleHooks(model, loss_reduction="sum")
        except (NotImplementedError, ValueError) as error:
            raise ConfigurationError(
                "Opacus cannot hook the model; freeze each layer that has buffers, or pass the "
                f"GradSampleModule that wraps the model: {error}"
            ) from error
    return vars(model)[HOOKS_ATTRIBUTE]


def _get_patient_gradients(parameter: Tensor, patient_count: int) -> Tensor:
    attributes = vars(parameter)
    rows = attributes.get("_current_grad_sample", attributes.get("grad_sample"))
    if rows is None:
        return parameter.new_zeros(()).expand(patient_count, *parameter.shape)
    if not isinstance(rows, Tensor):
        raise ConfigurationError("compute_losses must not call backward")
    if patient_count == 1:
        rows = rows.sum(0, keepdim=True)
    if len(rows) != patient_count:
        raise ConfigurationError(
            f"a layer had {len(rows)} rows for {patient_count} patients; keep patients on the "
            "first axis of every layer's input, or set max_batch_size=1"
        )
    return rows.nan_to_num_(0, 0, 0)  # a NaN would survive the noise and reveal its patient
