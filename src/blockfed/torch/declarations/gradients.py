"""Records whether optimizers applied nonzero gradients, for changes whose values fit two causes.

The first Adam step of a few parameters can equal that of weight decay alone, and momentum from an
earlier round resembles training.
"""

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.site.updates.block_changes import Gradient
from blockfed.torch.optim.steps import (
    is_capturing_graph,
    list_parameters,
    observe_steps,
    observer_lock,
)
from blockfed.torch.tensors.arrays import compute_checksum, copy_to_host


class GradientLog:
    """A parameter's gradients are read until the first nonzero one, normally in the first step."""

    def __init__(self) -> None:
        self._parameters: dict[int, Tensor] = {}  # by ID, like the others
        self._flags: dict[int, Tensor | bool] = {}  # a tensor until it is read from its device
        self._checksums: dict[int, Tensor] = {}  # after the last step, until a nonzero gradient
        self.step_count = 0
        self._has_seen_capture = False
        observe_steps(self)

    def start_round(self, model: nn.Module) -> None:
        with observer_lock:
            self._parameters = {id(parameter): parameter for parameter in model.parameters()}
            self._flags, self._checksums, self.step_count = {}, {}, 0

    def get_gradient(self, parameter: Tensor) -> Gradient:
        """A gradient is nonzero only if it is also finite."""
        if flag := self._flags.get(id(parameter)):
            return Gradient.NONZERO
        if flag is None or self._has_seen_capture:
            return Gradient.UNKNOWN
        is_intact = int(compute_checksum(parameter)) == int(self._checksums[id(parameter)])
        return Gradient.ZERO if is_intact and parameter.isfinite().all() else Gradient.ZERO_IN_PART

    def record_step(self, optimizer: Optimizer) -> None:
        if is_capturing_graph():
            self._has_seen_capture = True  # its replays will have other gradients
            return
        self.step_count += 1
        flags = {}
        for parameter in list_parameters(optimizer):
            flag = self._flags.get(key := id(parameter), False)
            if flag is not True and key in self._parameters and type(parameter.grad) is Tensor:
                flags[key] = is_nonzero(parameter.grad) | flag
        self._flags |= flags
        # Reading the flags blocks on their device, so only steps 1, 2, 4, 8 and so on do.
        if self.step_count.bit_count() == 1:
            self._flags |= zip(flags, map(bool, copy_to_host([*flags.values()])), strict=True)
        for key in (key for key in flags if self._flags[key] is not True):
            self._checksums[key] = compute_checksum(self._parameters[key])


def is_nonzero(gradient: Tensor) -> Tensor:
    """An overflow under loss scaling turns zeros into NaN, so the gradient must also be finite."""
    values = gradient.coalesce().values() if gradient.is_sparse else gradient
    if values.numel() == 0 or values.is_complex():
        return values.any()
    extremes = torch.stack(values.detach().aminmax())  # allocates no copy of the gradient
    return extremes.any() & extremes.isfinite().all()
