"""Knows which parameters this process has trained outside a loop, which a load must not replace."""

import contextlib
from collections.abc import Iterator, Mapping
from typing import Any
from weakref import WeakSet

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.weak import WeakTensorKeyDictionary

from blockfed.torch.declarations.arguments import is_readable
from blockfed.torch.optim.steps import is_capturing_graph, list_parameters, observe_step_starts
from blockfed.torch.parallel.host_copy import get_trained_tensor
from blockfed.torch.tensors.arrays import compute_checksum, get_local_values


class OutsideSteps:
    """It reads each parameter once, before its first step outside a loop."""

    def __init__(self) -> None:
        self._start_checksums: Any = WeakTensorKeyDictionary()
        self._optimizers: WeakSet[Optimizer] = WeakSet()  # whose parameters have one
        self._loop_count = 0
        observe_step_starts(self)

    def list_trained_names(self, tensors: Mapping[str, Tensor]) -> set[str]:
        """Steps that were undone, as by a learning rate finder, are no training."""
        parameters = {name: get_trained_tensor(tensor) for name, tensor in tensors.items()}
        return {
            name
            for name, parameter in parameters.items()
            if parameter in self._start_checksums
            if int(self._start_checksums[parameter]) != int(_compute_checksum(parameter))
        }

    @contextlib.contextmanager
    def ignore_steps(self, model: nn.Module) -> Iterator[None]:
        """The body is a loop, which saves or replaces what `model` has trained so far."""
        self._loop_count += 1
        try:
            yield
        finally:
            self._loop_count -= 1
            self._optimizers = WeakSet()
            for parameter in model.parameters():
                self._start_checksums.pop(parameter, None)

    def record_step_start(self, optimizer: Optimizer) -> None:
        if self._loop_count or optimizer in self._optimizers or is_capturing_graph():
            return
        self._optimizers.add(optimizer)
        for parameter in list_parameters(optimizer):
            is_new = isinstance(parameter, nn.Parameter) and parameter not in self._start_checksums
            has_values = is_new and not nn.parameter.is_lazy(parameter)
            if has_values and is_readable(get_local_values(parameter)):
                self._start_checksums[parameter] = _compute_checksum(parameter)


def _compute_checksum(parameter: Tensor) -> Tensor:
    return compute_checksum(get_local_values(parameter))


outside_steps = OutsideSteps()
