"""The optimizers of this process, and the copies of a module's weights that they hold."""

import gc
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.errors import ConfigurationError
from blockfed.torch.optim.steps import list_parameters, observe_step_starts, observer_lock
from blockfed.torch.tensors.arrays import get_local_values

# The state keys of published optimizers. Other keys are recognized by value, which cannot work
# while the weights are still zero.
SLOW_WEIGHT_KEYS = {"lookahead_slow_buff", "slow_buffer", "slow_params", "cached_params"}
ITERATE_KEYS = {"z", "x0", "p0", "ref", "trac"}  # schedule-free, MADGRAD, Prodigy, Mechanic, TRAC
MODE_KEYS = {"x", "y"}  # the weights of both modes, in schedule-free reference implementations
MAX_STATE_DEPTH = 3  # as in optimizer.state["_mechanic"][parameter]["ref"]
MAX_COPY_DISTANCE = 0.5  # from the weights, in their standard deviations
COMPARED_ELEMENT_COUNT = 1024


class WeightCopy(NamedTuple):
    parameter: Tensor
    values: Tensor  # of the flattened parameter, from `offset`
    is_shifted: bool = False  # a load preserves its distance from the parameter
    offset: int = 0
    stride: int = 1

    def select_elements(self, tensor: Tensor) -> Tensor:
        """Return the elements of a parameter-shaped `tensor` that correspond to `values`."""
        elements = tensor.reshape(-1)[self.offset :: self.stride][: self.values.numel()]
        return elements.reshape(self.values.shape).to(self.values.device)


def discover_optimizers() -> None:
    """Register the optimizers that have not taken a step yet. This traverses the heap."""
    classes: list[type] = [Optimizer]
    for base_class in classes:
        classes += base_class.__subclasses__()
    # `gc.get_objects` would reference tuples that other threads are still building.
    for referrer in gc.get_referrers(*classes):
        if issubclass(type(referrer), Optimizer) and hasattr(referrer, "param_groups"):
            _registry.record_step_start(referrer)


def is_builtin_optimizer(optimizer: Optimizer) -> bool:
    """PyTorch's own optimizers compute a step from gradients and the current weights alone."""
    return type(optimizer).step.__module__.startswith("torch.optim.")


def find_iterate(parameter: Tensor) -> Tensor | None:
    """Return the sequence `z` that a schedule-free optimizer averages for `parameter`."""
    states = (getattr(optimizer, "state", {}) for optimizer in _registry.list_optimizers())
    return next(
        (state[parameter]["z"] for state in states if "z" in state.get(parameter, ())), None
    )


def has_slow_weights(parameter: Tensor) -> bool:
    states = (getattr(optimizer, "state", {}) for optimizer in _registry.list_optimizers())
    return any(not SLOW_WEIGHT_KEYS.isdisjoint(state.get(parameter, ())) for state in states)


def find_optimizer_copies(model: nn.Module, with_master_weights: bool) -> Iterator[WeightCopy]:
    parameters = {id(parameter): parameter for parameter in model.parameters()}
    _validate_deepspeed_layout(parameters.values())
    for parameter in parameters.values():
        yield from _find_deepspeed_copies(parameter)
    masters = match_master_weights(model) if with_master_weights else {}
    for matches in masters.values():
        yield from matches
    for optimizer in _registry.list_optimizers():
        state_copies = list(_find_state_copies(optimizer, {*parameters, *masters}))
        # After them, because it may give `p0` the shape of its parameter.
        yield from _find_prodigy_copies(optimizer, parameters, masters)
        for owner, values, is_shifted in state_copies:
            if id(owner) in parameters:
                yield WeightCopy(owner, values, is_shifted)
            start = 0
            for master in masters.get(id(owner), []):
                segment = _select_segment(values, start, master.values)
                yield WeightCopy(master.parameter, segment, is_shifted)
                start += segment.numel()


def find_master_parameters(model: nn.Module) -> dict[int, list[Tensor]]:
    """Return, by its ID, the parameters of `model` that each master tensor of an optimizer trains.

    Call it while the masters agree with `model`, as after a load. A DeepSpeed partition stands for
    its whole parameter group, so that every rank finds the same parameters.
    """
    masters = {
        key: [copy.parameter for copy in copies]
        for key, copies in match_master_weights(model).items()
    }
    groups: dict[int, list[Tensor]] = defaultdict(list)  # by the address of their flat buffer
    partition_groups = {}
    for parameter in (x for x in model.parameters() if hasattr(x, "_hp_mapping")):
        group = groups[_get_storage_address(parameter)]
        group.append(parameter)
        for copy in _find_deepspeed_copies(parameter):
            partition_groups[_get_storage_address(copy.values)] = group
    for optimizer in _registry.list_optimizers() if groups else ():
        for tensor in list_parameters(optimizer):
            if type(tensor) is Tensor and _get_storage_address(tensor) in partition_groups:
                masters[id(tensor)] = partition_groups[_get_storage_address(tensor)]
    return masters


def find_master_segments(model: nn.Module) -> dict[int, list[WeightCopy]]:
    """Like `match_master_weights`, but also with this rank's DeepSpeed partitions."""
    masters = match_master_weights(model)
    fragments: dict[int, list[WeightCopy]] = defaultdict(list)  # by their partition's address
    for parameter in model.parameters():
        for copy in itertools.islice(_find_deepspeed_copies(parameter), 1):
            fragments[_get_storage_address(copy.values)].append(copy)
    for optimizer in _registry.list_optimizers() if fragments else ():
        for tensor in list_parameters(optimizer):
            if type(tensor) is Tensor and _get_storage_address(tensor) in fragments:
                masters[id(tensor)] = fragments[_get_storage_address(tensor)]
    return masters


def match_master_weights(model: nn.Module) -> dict[int, list[WeightCopy]]:
    """Return, by its ID, the parameters that each master tensor holds in sequence.

    A master tensor is in an optimizer but in no module, and rounds to the values of parameters that
    have no optimizer. Parameters with equal values are matched in order.
    """
    groups = [list_parameters(optimizer) for optimizer in _registry.list_optimizers()]
    optimized_ids = {id(tensor) for group in groups for tensor in group}
    parameter_ids = set(map(id, model.parameters()))
    parameters = [
        parameter
        for parameter in model.parameters()
        if parameter.requires_grad and parameter.numel() and id(parameter) not in optimized_ids
        if not hasattr(parameter, "_hp_mapping")
    ]
    masters: dict[int, list[WeightCopy]] = {}
    for group in groups:
        if parameters and (tensors := [x for x in group if id(x) not in parameter_ids]):
            matcher = _ParameterMatcher(parameters)
            matches = {id(tensor): matcher.match_tensor(tensor) for tensor in tensors}
            tensors = [tensor for tensor in tensors if matches[id(tensor)]]
            if tensors and not _is_module_parameter(tensors[0]):
                masters |= {id(tensor): matches[id(tensor)] for tensor in tensors}
    return masters


class _ParameterMatcher:
    """Matches each parameter at most once."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._dtypes = list(dict.fromkeys(parameter.dtype for parameter in parameters))
        self._candidates: dict[tuple[torch.dtype, float], list[Tensor]] = defaultdict(list)
        for parameter in parameters:  # by first element
            for first_value in get_local_values(parameter).reshape(-1)[:1].tolist():
                self._candidates[parameter.dtype, first_value].append(parameter)

    def match_tensor(self, tensor: Tensor) -> list[WeightCopy]:
        """Return the parameter that equals `tensor`, or those that it concatenates."""
        master = get_local_values(tensor)
        if (
            master.is_meta
            or master.is_sparse
            or master.itemsize == 1  # a quantized base; PyTorch cannot cast float4
            or not (master.is_floating_point() and master.numel())
        ):
            return []
        if match := self._pop_match(master, 0, tensor.shape):
            return [match]
        matches, start = [], 0
        while (
            master.dim() == 1 and start < len(master) and (match := self._pop_match(master, start))
        ):
            matches.append(match)
            start += match.values.numel()
        # A constant prefix, as of two zero biases with different sizes, matches by chance.
        is_constant_prefix = 0 < start < master.numel() and (master[:start] == master[0]).all()
        return [] if is_constant_prefix else matches

    def _pop_match(
        self, master: Tensor, start: int, shape: torch.Size | None = None
    ) -> WeightCopy | None:
        for dtype in self._dtypes:
            candidates = self._candidates[dtype, master.reshape(-1)[start].to(dtype).item()]
            for index, parameter in enumerate(candidates):
                values = get_local_values(parameter)
                segment = _select_segment(master, start, values)
                if shape in (None, parameter.shape) and _rounds_to(segment, values):
                    return WeightCopy(candidates.pop(index), segment)
        return None


def _get_storage_address(tensor: Tensor) -> int:
    return tensor.untyped_storage().data_ptr()


def _select_segment(master: Tensor, start: int, values: Tensor) -> Tensor:
    return master[start : start + values.numel()] if master.dim() == 1 else master


def _rounds_to(master: Tensor, values: Tensor) -> bool:
    return master.numel() == values.numel() and all(
        torch.equal(master.reshape(-1)[:count].to(values), values.reshape(-1)[:count])
        for count in (COMPARED_ELEMENT_COUNT, None)
    )


def _is_module_parameter(tensor: Tensor) -> bool:
    """Another module with equal values, such as a personalized copy, must not follow a load."""
    dictionaries = {id(x): x for x in gc.get_referrers(tensor) if isinstance(x, dict)}
    owners = gc.get_referrers(*dictionaries.values()) if dictionaries else []
    attributes = (vars(owner) if isinstance(owner, nn.Module) else owner for owner in owners)
    return any(isinstance(x, dict) and id(x.get("_parameters")) in dictionaries for x in attributes)


def _validate_deepspeed_layout(parameters: Iterable[Tensor]) -> None:
    """A partition is one slice of a flat buffer, so its fragments must agree on where it starts."""
    partition_starts: dict[int, int] = {}  # by the buffer's address
    for parameter in parameters:
        if (mapping := getattr(parameter, "_hp_mapping", None)) is not None:
            start = parameter.storage_offset() + mapping.lp_fragment_address.start
            start -= mapping.hp_fragment.storage_offset()
            if partition_starts.setdefault(_get_storage_address(parameter), start) != start:
                raise ConfigurationError(
                    "DeepSpeed maps parameters to the master weights of other parameters, so a "
                    "load would permute the weights; set zero_optimization.round_robin_gradients "
                    "to false"
                )


def _find_prodigy_copies(
    optimizer: Optimizer, parameters: Mapping[int, Tensor], masters: Mapping[int, list[WeightCopy]]
) -> Iterator[WeightCopy]:
    """`prodigyopt` flattens `p0`, slices it by `slice_p`, and stores zeros as a scalar."""
    for group in optimizer.param_groups:
        for owner in (x for x in group["params"] if id(x) in parameters or id(x) in masters):
            state = getattr(optimizer, "state", {}).get(owner, {})
            if "p0" not in state or state["p0"].shape == owner.shape:
                continue
            stride = _get_prodigy_stride(optimizer, group)
            elements = get_local_values(owner).reshape(-1)[::stride]
            if state["p0"].dim() == 0 and not state["p0"].any():
                state["p0"] = torch.zeros_like(elements)
            trained = [copy.parameter for copy in masters.get(id(owner), [])] or [owner]
            if state["p0"].shape != elements.shape or len(trained) > 1:
                raise ConfigurationError(
                    f"a load cannot move the optimizer's state 'p0' of shape "
                    f"{tuple(state['p0'].shape)} with its parameter of shape {tuple(owner.shape)}; "
                    "create a new optimizer in each round"
                )
            yield WeightCopy(trained[0], get_local_values(state["p0"]), True, 0, stride)


def _get_prodigy_stride(optimizer: Optimizer, group: Mapping[str, Any]) -> int:
    """`prodigy-plus-schedule-free` has no `slice_p` key, but a method that slices a tensor."""
    if "slice_p" not in group and hasattr(optimizer, "get_sliced_tensor"):
        return int(optimizer.get_sliced_tensor(torch.arange(COMPARED_ELEMENT_COUNT))[1])
    return int(group.get("slice_p", 1))


def _find_deepspeed_copies(parameter: Tensor) -> Iterator[WeightCopy]:
    """ZeRO 1 and 2 link each parameter to this rank's fragment of its float32 partition."""
    if (mapping := getattr(parameter, "_hp_mapping", None)) is not None:
        offset = mapping.lp_fragment_address.start
        yield WeightCopy(parameter, mapping.hp_fragment.detach(), False, offset)
        for key, values in (mapping.optim_fragment or {}).items():
            if key in SLOW_WEIGHT_KEYS | ITERATE_KEYS:
                yield WeightCopy(parameter, values.detach(), key in ITERATE_KEYS, offset)


def _find_state_copies(
    optimizer: Optimizer, owner_ids: set[int]
) -> Iterator[tuple[Tensor, Tensor, bool]]:
    """Yield each optimized tensor with a state entry that copies it, and `is_shifted`."""
    entries: dict[tuple[str, ...], list[tuple[Tensor, Tensor]]] = defaultdict(list)
    state = getattr(optimizer, "state", {})
    for path, owner, value in _walk_state(state, owner_ids, MAX_STATE_DEPTH):
        entries[path].append((owner, get_local_values(value)))
    mode_keys = MODE_KEYS if ("z",) in entries and "train_mode" in optimizer.defaults else set()
    for (*_, key), pairs in entries.items():
        if key in SLOW_WEIGHT_KEYS | ITERATE_KEYS | mode_keys or (
            not is_builtin_optimizer(optimizer) and _are_near_weights(pairs)
        ):
            for owner, values in pairs:
                if values.data_ptr() != get_local_values(owner).data_ptr():  # else an alias
                    yield owner, values, key not in SLOW_WEIGHT_KEYS


def _walk_state(
    value: Any,
    owner_ids: set[int],
    max_depth: int,
    path: tuple[str, ...] = (),
    owner: Tensor | None = None,
) -> Iterator[tuple[tuple[str, ...], Tensor, Tensor]]:
    """Yield the tensors in nested dictionaries that have an owner of their shape as one key."""
    if isinstance(value, dict) and max_depth:
        for key, item in list(value.items()):
            if id(key) in owner_ids:
                yield from _walk_state(item, owner_ids, max_depth - 1, path, key)
            elif isinstance(key, str):
                yield from _walk_state(item, owner_ids, max_depth - 1, (*path, key), owner)
    elif owner is not None and torch.is_tensor(value) and value.is_floating_point():
        is_optimized = isinstance(value, nn.Parameter) or id(value) in owner_ids
        if value.shape == owner.shape and not is_optimized:
            yield path, owner, value


def _are_near_weights(pairs: Sequence[tuple[Tensor, Tensor]]) -> bool:
    squared_distance = squared_deviation = 0.0
    for owner, values in pairs:
        if type(values) is not Tensor:  # quantized moments
            return False
        weights, state = (
            tensor.reshape(-1)[:COMPARED_ELEMENT_COUNT].cpu().double()
            for tensor in (get_local_values(owner), values)
        )
        squared_distance += float((state - weights).square().sum())
        squared_deviation += float((weights - weights.mean()).square().sum())
    return squared_distance < MAX_COPY_DISTANCE**2 * squared_deviation


class _OptimizerRegistry:
    def __init__(self) -> None:
        self._optimizers: WeakValueDictionary[int, Optimizer] = WeakValueDictionary()
        observe_step_starts(self)

    def record_step_start(self, optimizer: Optimizer) -> None:
        with observer_lock:
            self._optimizers[id(optimizer)] = optimizer

    def list_optimizers(self) -> list[Optimizer]:
        with observer_lock:
            return list(self._optimizers.values())


_registry = _OptimizerRegistry()
list_optimizers = _registry.list_optimizers
