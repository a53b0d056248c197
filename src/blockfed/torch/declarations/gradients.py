"""Records whether optimizers applied nonzero gradients, for changes whose values fit two causes.

The first Adam step of a few parameters can equal that of weight decay alone, and momentum from an
earlier round resembles training.
"""

from collections.abc import Collection

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.site.updates.block_changes import Gradient
from blockfed.torch.optim.optimizers import find_master_parameters
from blockfed.torch.optim.steps import (
    is_capturing_graph,
    list_parameters,
    observe_steps,
    observer_lock,
)
from blockfed.torch.tensors.arrays import compute_checksum, copy_to_host, get_local_values
from blockfed.torch.tensors.naming import is_sharded_tensor

# A sharded parameter has the first of these that any of its shards has.
SHARD_PRECEDENCE = (Gradient.NONZERO, Gradient.UNKNOWN, Gradient.ZERO_IN_PART, Gradient.ZERO)


class GradientLog:
    """A parameter's gradients are read until the first nonzero one, normally in the first step."""

    def __init__(self) -> None:
        self._parameters: dict[int, Tensor] = {}  # by ID, like the others
        self._flags: dict[int, Tensor | bool] = {}  # a tensor until it is read from its device
        self._checksums: dict[int, Tensor] = {}  # after the last step, until a nonzero gradient
        self._shard_gradients: dict[int, Gradient] = {}  # of the host copies of sharded ones
        self.step_count = 0
        self.mastered_ids: set[int] = set()  # whose gradients an optimizer reads from other tensors
        self._has_seen_capture = False
        observe_steps(self)

    def start_round(self, model: nn.Module) -> None:
        with observer_lock:
            self._parameters = {id(parameter): parameter for parameter in model.parameters()}
            self._flags, self._checksums, self.step_count = {}, {}, 0
            self._shard_gradients = {}
        masters = find_master_parameters(model).values()
        self.mastered_ids = {id(parameter) for parameters in masters for parameter in parameters}
        self.mastered_ids |= {k for k, x in self._parameters.items() if hasattr(x, "_hp_mapping")}

    def merge_shards(self, parameter: Tensor, gradients: Collection[Gradient]) -> None:
        self._shard_gradients[id(parameter)] = min(gradients, key=SHARD_PRECEDENCE.index)

    def get_gradient(self, parameter: Tensor) -> Gradient:
        """A gradient is nonzero only if it is also finite."""
        if gradient := self._shard_gradients.get(id(parameter)):
            return gradient
        if flag := self._flags.get(id(parameter)):
            return Gradient.NONZERO
        if flag is None or self._has_seen_capture:
            return Gradient.UNKNOWN
        values = get_local_values(parameter)
        is_intact = int(compute_checksum(values)) == int(self._checksums[id(parameter)])
        return Gradient.ZERO if is_intact and values.isfinite().all() else Gradient.ZERO_IN_PART

    def record_step(self, optimizer: Optimizer) -> None:
        if is_capturing_graph():
            self._has_seen_capture = True  # its replays will have other gradients
            return
        self.step_count += 1
        flags = {}
        for parameter in list_parameters(optimizer):
            flag = self._flags.get(key := id(parameter), False)
            if flag is True or key not in self._parameters or (gradient := parameter.grad) is None:
                continue
            if type(gradient) is Tensor or is_sharded_tensor(gradient):
                flags[key] = is_nonzero(get_local_values(gradient)) | flag
        self._flags |= flags
        # Reading the flags blocks on their device, so only steps 1, 2, 4, 8 and so on do.
        if self.step_count.bit_count() == 1:
            self._flags |= zip(flags, map(bool, copy_to_host([*flags.values()])), strict=True)
        for key in (key for key in flags if self._flags[key] is not True):
            self._checksums[key] = compute_checksum(get_local_values(self._parameters[key]))


def is_nonzero(gradient: Tensor) -> Tensor:
    """An overflow under loss scaling turns zeros into NaN, so the gradient must also be finite."""
    values = gradient.coalesce().values() if gradient.is_sparse else gradient
    if values.numel() == 0 or values.is_complex():
        return values.any()
    extremes = torch.stack(values.detach().aminmax())  # allocates no copy of the gradient
    return extremes.any() & extremes.isfinite().all()
