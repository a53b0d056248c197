"""Opacus's hooks, attached for one batch at a time. See journal/bugs/dp-ordinary-layers.md."""

import contextlib
import warnings
from collections.abc import Iterator
from functools import partial

from opacus import GradSampleModule
from opacus.grad_sample import GradSampleHooks
from opacus.grad_sample.functorch import prepare_layer
from opacus.layers import DPGRU, DPLSTM, DPRNN
from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names


class BatchHooks(GradSampleHooks):  # type: ignore[misc]
    """Even a disabled backward hook forbids in-place changes of its layer's output."""

    def __init__(self, model: nn.Module) -> None:
        # Opacus needs only the gradients of outputs, which is the case that PyTorch warns about.
        warnings.filterwarnings("ignore", "Full backward hook is firing", module=r"blockfed\.")
        batch_first = True
        if isinstance(model, GradSampleModule):
            model.remove_hooks()
            model, batch_first = model._module, bool(model.batch_first)
        else:
            _validate_unwrapped_model(model)
        super().__init__(model, batch_first=batch_first, loss_reduction="sum", strict=False)
        self._parameters = list(model.parameters())
        # The hooks of Opacus's recurrent layers are on their linear layers.
        self._layers = [
            x for x in self.iterate_submodules(model) if type(x) not in (DPRNN, DPLSTM, DPGRU)
        ]

    def add_hooks(self, **options: object) -> None:
        """The base class's constructor would attach them permanently."""

    def prepare_layers(self) -> None:
        """Call before a training loop adds its hooks, which Opacus would copy with a layer."""
        for layer in self._layers:
            if type(layer) not in self.GRAD_SAMPLERS:
                prepare_layer(layer, batch_first=self.batch_first)

    @contextlib.contextmanager
    def attach_hooks(self) -> Iterator[None]:
        """Opacus's rows are attributes of the parameters until the body ends."""
        backward_hook = partial(
            self.capture_backprops_hook, loss_reduction="sum", batch_first=self.batch_first
        )
        with contextlib.ExitStack() as stack:
            stack.callback(self.clear_samples)
            stack.callback(self.disable_hooks)
            self.clear_samples()
            for layer in self._layers:
                stack.enter_context(layer.register_forward_hook(self.capture_activations_hook))
                stack.enter_context(layer.register_full_backward_hook(backward_hook))
            self.enable_hooks()
            yield

    def clear_samples(self) -> None:
        """Opacus keeps the state of a layer call that the loss omits, and adds it to later rows."""
        for parameter in self._parameters:
            vars(parameter).update(grad_sample=None, _forward_counter=0)
            vars(parameter).pop("_current_grad_sample", None)
        for layer in self._layers:
            vars(layer).pop("activations", None)
            vars(layer).pop("max_batch_len", None)


def _validate_unwrapped_model(model: nn.Module) -> None:
    if hasattr(model, "autograd_grad_sample_hooks"):
        raise ConfigurationError(
            "the model already has Opacus's hooks; pass the GradSampleModule that wraps it"
        )
    if names := [
        name
        for path, layer in model.named_modules()
        if next(layer.buffers(), None) is not None
        for name, parameter in layer.named_parameters(path, recurse=False)
        if parameter.requires_grad
    ]:
        raise ConfigurationError(
            f"the parameters {format_names(names)} are in layers with buffers, which could record "
            "patients without the noise; freeze these parameters with requires_grad_(False)"
        )
