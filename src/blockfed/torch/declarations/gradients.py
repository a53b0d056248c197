"""Records whether optimizers applied nonzero gradients, for changes whose values fit two causes.

The first Adam step of a few parameters can equal that of weight decay alone, and momentum from an
earlier round resembles training. The gradient of a proximal term counts as zero.
"""

from collections.abc import Callable, Collection, Iterator
from typing import Any, cast

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.site.updates.block_changes import Gradient
from blockfed.torch.declarations.proximal import is_proximal, sum_columns
from blockfed.torch.optim.optimizers import WeightCopy, find_master_segments
from blockfed.torch.optim.steps import (
    is_capturing_graph,
    is_continued_step,
    list_parameters,
    observe_step_starts,
    observe_steps,
    observer_lock,
)
from blockfed.torch.tensors.arrays import copy_to_host, get_local_values
from blockfed.torch.tensors.naming import is_sharded_tensor

# A sharded parameter has the first of these that any of its shards has.
SHARD_PRECEDENCE = (Gradient.NONZERO, Gradient.UNKNOWN, Gradient.ZERO_IN_PART, Gradient.ZERO)


class GradientLog:
    """A parameter's gradients are read until the first nonzero one, normally in the first step."""

    def __init__(self) -> None:
        self._parameters: dict[int, Tensor] = {}  # by ID, like the others
        self._flags: dict[int, Tensor | bool] = {}  # a tensor until it is read from its device
        self._sums: dict[int, Tensor] = {}  # of columns, after the last step without data
        # Those of the version, and of each round's start since it was fetched.
        self._centers: dict[int, list[Tensor]] = {}
        self._settled: set[int] = set()  # whose flag is true
        self._shard_gradients: dict[int, Gradient] = {}  # of the host copies of sharded ones
        self.step_count = 0
        self._model: nn.Module | None = None
        self._segments: dict[int, list[WeightCopy]] = {}  # of each tensor in an optimizer
        self._master_tensors: list[Tensor] = []  # so that no new tensor gets one of their IDs
        self._masters: dict[int, WeightCopy] = {}  # this rank's segment of each stepped parameter
        self._has_seen_capture = False
        # Runs in each step that changes `get_step_gradient`. Every step then reads the flags.
        self.on_change: Callable[[], object] | None = None
        observe_step_starts(self)
        observe_steps(self)

    def start_round(self, model: nn.Module) -> None:
        with observer_lock:
            self._parameters = {id(parameter): parameter for parameter in model.parameters()}
            self._flags, self._sums, self.step_count = {}, {}, 0
            self._model, self._masters, self._shard_gradients = model, {}, {}
            self._segments, self._master_tensors, self._settled = {}, [], set()

    def record_version(self, model: nn.Module | None) -> None:
        """Call it for each new version, and again with a `model` that holds all of it."""
        parameters = filter(_is_plain_trainable, model.parameters() if model else ())
        self._centers = {id(x): [self._sum_stepped_values(x)] for x in parameters}

    def close(self) -> None:
        """Search no later optimizer for masters. This object observes steps until it is freed."""
        self._model = None

    def merge_shards(self, parameter: Tensor, gradients: Collection[Gradient]) -> None:
        self._shard_gradients[id(parameter)] = min(gradients, key=SHARD_PRECEDENCE.index)

    def get_gradient(self, parameter: Tensor) -> Gradient:
        """A gradient is nonzero only if it is also finite."""
        if gradient := self._shard_gradients.get(id(parameter)):
            return gradient
        gradient, master = self.get_local_gradient(parameter), self._masters.get(id(parameter))
        is_whole = master and master.values.numel() == parameter.numel()
        if is_partitioned(parameter) and not is_whole and gradient is not Gradient.NONZERO:
            return Gradient.UNKNOWN  # until `merge_shards`
        return gradient

    def get_step_gradient(self, parameter: Tensor) -> Gradient:
        """Like `get_local_gradient`, but it ignores any write outside the steps."""
        if is_partitioned(parameter) and cast(Any, parameter)._hp_mapping is None:
            return Gradient.ZERO
        if flag := self._flags.get(id(parameter)):
            return Gradient.NONZERO
        return Gradient.UNKNOWN if flag is None or self._has_seen_capture else Gradient.ZERO

    def get_local_gradient(self, parameter: Tensor) -> Gradient:
        """Return that of this rank's shard or partition. An empty one is `ZERO`."""
        gradient = self.get_step_gradient(parameter)
        if gradient is not Gradient.ZERO or id(parameter) not in self._flags:
            return gradient
        values, sums = self._get_stepped_values(parameter), self._sum_stepped_values(parameter)
        is_intact = torch.equal(sums.cpu(), self._sums[id(parameter)].cpu())
        if master := self._masters.get(id(parameter)):
            elements = master.select_elements(get_local_values(parameter))
            is_intact = is_intact and torch.equal(values.to(elements), elements)
        return Gradient.ZERO if is_intact and values.isfinite().all() else Gradient.ZERO_IN_PART

    def record_step_start(self, optimizer: Optimizer) -> None:
        """Master weights match the module only before a step."""
        tensors = [x for x in list_parameters(optimizer) if id(x) not in self._segments]
        if self._model is None or not tensors or is_capturing_graph():
            return
        has_masters = any(id(tensor) not in self._parameters for tensor in tensors)
        segments = find_master_segments(self._model) if has_masters else {}
        for tensor in tensors:
            masters = [] if id(tensor) in self._parameters else segments.get(id(tensor), [])
            masters = [master for master in masters if id(master.parameter) in self._parameters]
            self._segments[id(tensor)] = masters
            if masters:
                self._master_tensors.append(tensor)
            elif id(tensor) in self._parameters and _is_plain_trainable(tensor):
                self._start_sums(tensor)
            for master in masters:
                self._masters[id(master.parameter)] = master
                self._start_sums(master.parameter)

    def record_step(self, optimizer: Optimizer) -> None:
        if is_capturing_graph():
            self._has_seen_capture = True  # its replays will have other gradients
            return
        self.step_count += not is_continued_step(optimizer)
        if not (tensors := [x for x in list_parameters(optimizer) if id(x) not in self._settled]):
            return
        flags = {
            key: self._has_data(key, gradient) | self._flags.get(key, False)
            for tensor in tensors
            for key, gradient in self._list_unsettled_gradients(tensor)
        }
        previous_flags = [self._flags.get(key) for key in flags]
        self._flags |= flags
        # Reading the flags blocks on their device, so only steps 1, 2, 4, 8 and so on do.
        if self.on_change or self.step_count.bit_count() == 1:
            self._flags |= zip(flags, map(bool, copy_to_host([*flags.values()])), strict=True)
        for key in flags:
            if self._flags[key] is True:
                self._settled.add(key)
            else:
                self._sums[key] = self._sum_stepped_values(self._parameters[key])
        if self.on_change and previous_flags != [self._flags[key] for key in flags]:
            self.on_change()

    def _start_sums(self, parameter: Tensor) -> None:
        sums = self._sums[id(parameter)] = self._sum_stepped_values(parameter)
        centers = self._centers.get(id(parameter), [])[:2]  # the version and the merged values
        self._centers[id(parameter)] = [*(center.type_as(sums) for center in centers), sums]

    def _has_data(self, key: int, gradient: Tensor) -> Tensor:
        has_data = is_nonzero(gradient)
        if key not in self._sums or gradient.is_sparse or (has_data.is_cpu and not has_data):
            return has_data
        centers = torch.stack(self._centers.get(key) or [self._sums[key]])
        return has_data & ~is_proximal(gradient, self._sums[key] - centers.type_as(self._sums[key]))

    def _sum_stepped_values(self, parameter: Tensor) -> Tensor:
        """The loss reads master weights in the module's dtype."""
        return sum_columns(self._get_stepped_values(parameter).to(dtype=parameter.dtype))

    def _list_unsettled_gradients(self, tensor: Tensor) -> Iterator[tuple[int, Tensor]]:
        """Yield the ID and the local gradient of each parameter that `tensor` is or trains."""
        if segments := self._segments.get(id(tensor), []):
            self._shard_gradients = {}  # an exit may not be able to merge them again
            segments = [x for x in segments if id(x.parameter) not in self._settled]
        is_unsettled = id(tensor) in self._parameters
        if not (is_unsettled or segments) or (gradient := tensor.grad) is None:
            return
        if not (type(gradient) is Tensor or is_sharded_tensor(gradient)):
            return
        if is_unsettled:
            yield id(tensor), get_local_values(gradient)
        for master in segments:
            self._masters[id(master.parameter)], values = master, get_local_values(gradient)
            if master.values.numel() < values.numel():
                offset = get_local_values(tensor).storage_offset()
                start = int(master.values.storage_offset() - offset)
                values = values[start : start + master.values.numel()]
            yield id(master.parameter), values

    def _get_stepped_values(self, parameter: Tensor) -> Tensor:
        master = self._masters.get(id(parameter))
        return master.values if master else get_local_values(parameter)


def _is_plain_trainable(parameter: Tensor) -> bool:
    """A lazy or a quantized parameter may support no arithmetic."""
    is_plain = type(parameter) is nn.Parameter or is_sharded_tensor(parameter)
    return is_plain and parameter.requires_grad and parameter.itemsize > 1


def is_partitioned(parameter: Tensor) -> bool:
    """Return whether DeepSpeed divides the master weights of its group among the ranks."""
    return hasattr(parameter, "_hp_mapping")


def is_nonzero(gradient: Tensor) -> Tensor:
    """An overflow under loss scaling turns zeros into NaN, so the gradient must also be finite."""
    values = gradient.coalesce().values() if gradient.is_sparse else gradient
    if values.numel() == 0 or values.is_complex():
        return values.any()
    extremes = torch.stack(values.detach().aminmax())  # allocates no copy of the gradient
    return extremes.any() & extremes.isfinite().all()
