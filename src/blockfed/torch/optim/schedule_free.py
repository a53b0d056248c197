"""Reads the weights of a schedule-free optimizer in the mode in which they were loaded.

Its `train` and `eval` move the weights by a distance that earlier rounds have built up, so a
difference between two modes would repeat or retract their training. See
journal/schedule-free-modes.md.
"""

import contextlib
import functools
import gc
import sys
import weakref
from collections.abc import Callable, Collection, Iterator
from typing import TYPE_CHECKING, Any

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.torch.boundaries.checksums import ChecksumReader, Checksums, are_checksums_equal
from blockfed.torch.boundaries.termination import termination
from blockfed.torch.optim.optimizers import list_optimizers
from blockfed.torch.optim.steps import (
    list_parameters,
    observe_mode_switches,
    observe_step_starts,
    observe_steps,
    report_mode_switch,
    report_outer_step,
)
from blockfed.torch.privacy.dp_guard import allow_changes
from blockfed.torch.tensors.arrays import get_local_values

if TYPE_CHECKING:
    from blockfed.torch.boundaries.boundary import Boundary
    from blockfed.torch.parallel.ranks import RankGroup

# Of the optimizers that have iterates. None stands for one without modes.
_switches: weakref.WeakKeyDictionary[Optimizer, "_ModeSwitch | None"] = weakref.WeakKeyDictionary()


class OptimizerModes:
    """Follows the schedule-free optimizers of one rank's module, from `record_load` to `close`."""

    def __init__(self, model: nn.Module, boundary: "Boundary") -> None:
        self.shared_paths: Collection[str] = ()  # of parameters; set it before a `record_load`
        self._model, self._boundary = model, boundary
        self._paths_by_id: dict[int, str] = {}  # of those parameters
        self._records: weakref.WeakKeyDictionary[Optimizer, _Record] = weakref.WeakKeyDictionary()
        # Of each optimizer's `state` at the last load, which compiled steps may fill unobserved.
        self._state_ids: weakref.WeakKeyDictionary[Optimizer, int] = weakref.WeakKeyDictionary()
        observe_step_starts(self)
        observe_steps(self)
        observe_mode_switches(self)

    def close(self) -> None:
        self._paths_by_id = {}

    def record_load(self) -> None:
        parameters = self._model.named_parameters()
        self._paths_by_id = {id(x): path for path, x in parameters if path in self.shared_paths}
        wrap_optimizers()
        for optimizer in list_optimizers():
            self._state_ids[optimizer] = id(vars(optimizer).get("state"))
            if self._select_iterates(optimizer) and (switch := _find_switch(optimizer)):
                record = self._records.setdefault(optimizer, _Record(switch))
                record.switch, record.load_mode = switch, switch.get_mode()

    @contextlib.contextmanager
    def enter_load_modes(self, ranks: "RankGroup | None" = None) -> Iterator[bool]:
        """The body may read or write the shared parameters. The others keep their mode.

        Yields whether a mode differs. With `ranks`, every rank must call it, and all raise for an
        edit of any shard.
        """
        # These references keep the garbage collector from freeing a discarded optimizer.
        owners = {record: record.switch.get_owner() for record in self._records.values()}
        records = [record for record, owner in owners.items() if owner and record.is_active]
        records = records if self._paths_by_id else []
        for record in records:
            record.verify_state()
            if record.load_mode is None:
                record.load_mode = record.switch.get_mode()
        paths = {path for record in records for path in self._list_edited_paths(record)}
        if records and ranks and ranks.has_peers:
            paths = paths.union(*ranks.gather_objects(paths))
        if paths:
            raise ConfigurationError(
                f"the parameters {format_names(paths)} were edited after the eval() of a "
                "schedule-free optimizer that is read in training mode, whose train() would "
                "partly undo the edit, so they are not sent; call optimizer.train() before the edit"
            )
        is_converted = any(record.load_mode != record.switch.get_mode() for record in records)
        with contextlib.ExitStack() as stack:
            for record in records:
                mode = bool(record.load_mode)
                stack.enter_context(record.switch.enter_mode(self._model, mode, self._paths_by_id))
            yield is_converted

    def record_step_start(self, optimizer: Optimizer) -> None:
        if not (self._records or _list_iterates(optimizer)):
            return
        if not (ids := self._paths_by_id.keys() & map(id, list_parameters(optimizer))):
            return
        for other, record in self._records.items():
            if other is not optimizer and not ids.isdisjoint(map(id, list_parameters(other))):
                record.is_active = False
        if optimizer in self._records:
            self._records[optimizer].verify_state()
            if self._records[optimizer].load_mode is False:
                self._boundary.discard_state()  # its copy cannot be converted with later iterates
        elif (
            self._state_ids.get(optimizer) != id(vars(optimizer).get("state"))
            and self._select_iterates(optimizer)
            and _find_switch(optimizer)
        ):
            raise _create_state_error()

    def record_step(self, optimizer: Optimizer) -> None:
        if optimizer not in self._records:
            if not (self._select_iterates(optimizer) and (switch := _find_switch(optimizer))):
                return
            self._records[optimizer] = _Record(switch)
        self._records[optimizer].is_active = True

    @contextlib.contextmanager
    def record_mode_switch(self, parameters: list[Tensor]) -> Iterator[None]:
        records = [record for record in self._records.values() if record.switch.is_switching]
        ids = map(id, self._model.parameters() if self._paths_by_id else ())
        is_own = not set(map(id, parameters)).isdisjoint(ids)
        with self._boundary.follow_change() if is_own else contextlib.nullcontext():
            yield
        for record in records if is_own else ():
            record.is_active = True
            record.checksums = {} if record.switch.get_mode() else self._compute_checksums(record)

    def _select_iterates(self, optimizer: Optimizer) -> dict[str, tuple[Tensor, Tensor]]:
        """Return each shared parameter with its iterate, by its path."""
        paths = self._paths_by_id
        return {paths[id(x)]: (x, z) for x, z in _list_iterates(optimizer) if id(x) in paths}

    def _compute_checksums(self, record: "_Record") -> dict[str, list[Checksums]]:
        return {
            path: [ChecksumReader().compute_checksums([get_local_values(x)]) for x in pair]
            for path, pair in self._select_iterates(record.switch.get_optimizer()).items()
        }

    def _list_edited_paths(self, record: "_Record") -> list[str]:
        """Find the edits that a conversion would alter. blockfed's writes move the iterate too."""
        if not record.load_mode or record.switch.get_mode():
            return []
        return [
            path
            for path, pair in self._compute_checksums(record).items()
            if list(map(are_checksums_equal, pair, record.checksums.get(path, ()))) == [False, True]
        ]


class _Record:
    """What a loop knows about an optimizer whose iterates follow its loads."""

    def __init__(self, switch: "_ModeSwitch") -> None:
        self.switch = switch
        self.load_mode: bool | None = None  # None if it had no state then, so that both were equal
        self.is_active = False  # no other optimizer has moved its parameters since it did
        self.checksums: dict[str, list[Checksums]] = {}  # as of the last `eval`
        self._state = switch.get_optimizer().state

    def verify_state(self) -> None:
        """`load_state_dict` replaces `state`. Accelerate calls it with the same tensors."""
        optimizer = self.switch.get_optimizer()
        if optimizer.state is not self._state:
            if any(z is not self._state.get(x, {}).get("z") for x, z in _list_iterates(optimizer)):
                raise _create_state_error()
            self._state = optimizer.state


class _ModeSwitch:
    """Sets the mode of all or some of an optimizer's parameters. True is the training mode."""

    def __init__(self, optimizer: Optimizer, owner: Any) -> None:
        """`owner` has the methods `train` and `eval`: the optimizer, or its wrapper."""
        self.get_optimizer: Callable[[], Any] = weakref.ref(optimizer)
        self.get_owner: Callable[[], Any] = weakref.ref(owner)
        self.is_switching = False
        self._opposite_ids: set[int] = set()  # of parameters that are not in `get_mode()`
        _wrap_methods(owner.__class__, is_wrapper=owner is not optimizer)

    def get_mode(self) -> bool:
        return bool(self._list_options()[0]["train_mode"])

    def set_mode(self, mode: bool, opposite_ids: Collection[int] = ()) -> None:
        """Put the parameters with `opposite_ids` into the other mode, and the rest into `mode`."""
        parameters, current_mode = list_parameters(self.get_optimizer()), self.get_mode()
        toggled_ids = self._opposite_ids.symmetric_difference(opposite_ids)
        moved = [x for x in parameters if (id(x) in toggled_ids) == (mode == current_mode)]
        if mode == current_mode and not moved:
            return
        with termination.defer_exit(), contextlib.ExitStack() as stack:
            stack.callback(setattr, self, "is_switching", False)
            self.is_switching = True
            stack.enter_context(report_mode_switch(moved))
            if ids := set(map(id, moved)).intersection(opposite_ids):
                self._move_parameters(ids, not mode)
            self._move_parameters(set(map(id, moved)) - ids, mode)
            self._opposite_ids = set(opposite_ids)

    @contextlib.contextmanager
    def enter_mode(
        self, model: nn.Module, mode: bool, parameter_ids: Collection[int]
    ) -> Iterator[None]:
        def apply_mode(new_mode: bool, opposite_ids: set[int]) -> None:
            if (new_mode, opposite_ids) != (self.get_mode(), self._opposite_ids):
                with allow_changes(model):
                    self.set_mode(new_mode, opposite_ids)

        _owner = self.get_owner()  # the body must not free it
        previous_mode, previous_ids = self.get_mode(), self._opposite_ids
        ids = set(map(id, list_parameters(self.get_optimizer()))).difference(parameter_ids)
        try:
            apply_mode(mode, ids & previous_ids if mode == previous_mode else ids - previous_ids)
            yield
        finally:
            apply_mode(previous_mode, previous_ids)

    def _move_parameters(self, ids: set[int], mode: bool) -> None:
        """The optimizer's own method does the arithmetic, on groups with only those parameters."""
        with contextlib.ExitStack() as stack:
            for group in self.get_optimizer().param_groups:
                stack.callback(group.update, params=group["params"])
                group["params"] = [x for x in group["params"] if id(x) in ids]
            for options in self._list_options():
                options["train_mode"] = not mode
            getattr(type(owner := self.get_owner()), "train" if mode else "eval")(owner)

    def _list_options(self) -> list[dict[str, Any]]:
        """Return the dictionaries that have the key `train_mode`."""
        owner = self.get_owner()
        return owner.param_groups if owner is self.get_optimizer() else [vars(owner)]


@contextlib.contextmanager
def enter_evaluation_modes(model: nn.Module) -> Iterator[None]:
    """Put the schedule-free optimizers of `model` into evaluation mode, and restore their modes."""
    ids = set(map(id, model.parameters()))
    with contextlib.ExitStack() as stack:
        for optimizer in list_optimizers():
            has_iterate = any(id(parameter) in ids for parameter, _ in _list_iterates(optimizer))
            if has_iterate and (switch := _find_switch(optimizer)):
                stack.enter_context(switch.enter_mode(model, False, ids))
        yield


def wrap_optimizers() -> None:
    """Make the known schedule-free optimizers report their switches, and wrappers their steps."""
    if wrapper_type := getattr(sys.modules.get("schedulefree"), "ScheduleFreeWrapper", None):
        _wrap_methods(wrapper_type, is_wrapper=True)  # before its first step
    for optimizer in filter(_list_iterates, list_optimizers()):
        _find_switch(optimizer)


def is_schedule_free(optimizer: Optimizer) -> bool:
    """An optimizer that wraps a schedule-free one, such as Lookahead, only shares its groups."""
    return "train_mode" in optimizer.param_groups[0] and hasattr(type(optimizer), "eval")


def _list_iterates(optimizer: Optimizer) -> list[tuple[Tensor, Tensor]]:
    """A trainer's proxy of an optimizer has no `state` of its own."""
    states = list(vars(optimizer).get("state", {}).items())
    return [(key, state["z"]) for key, state in states if isinstance(state, dict) and "z" in state]


def _find_switch(optimizer: Optimizer) -> _ModeSwitch | None:
    """`optimizer` must have iterates. The search for its wrapper traverses the heap, once."""
    if optimizer not in _switches or ((switch := _switches[optimizer]) and not switch.get_owner()):
        owners: list[Any] = [optimizer]
        if "train_mode" not in optimizer.param_groups[0]:
            owners = gc.get_referrers(optimizer)
            owners += gc.get_referrers(*(x for x in owners if isinstance(x, dict)))
            owners = [x for x in owners if "train_mode" in getattr(x, "__dict__", ())]
        switches = (_ModeSwitch(optimizer, x) for x in owners if hasattr(type(x), "eval"))
        _switches[optimizer] = next(switches, None)
    return _switches[optimizer]


@functools.cache
def _wrap_methods(owner_type: Any, is_wrapper: bool) -> None:
    """On the class, because Lightning's proxy inherits from it, and an instance may be copied."""
    owner_type.train = _wrap_switch(owner_type.train, True)
    owner_type.eval = _wrap_switch(owner_type.eval, False)
    if is_wrapper:
        owner_type.step = _wrap_step(owner_type.step)


def _wrap_switch(method: Callable[..., Any], mode: bool) -> Callable[..., Any]:
    @functools.wraps(method)
    def switch_mode(owner: Any) -> Any:
        for optimizer, switch in list(_switches.items()):
            is_own = switch and optimizer.state is owner.state and switch.get_owner()
            if is_own and switch and not switch.is_switching:
                return switch.set_mode(mode)
        return method(owner)

    return switch_mode


def _wrap_step(method: Callable[..., Any]) -> Callable[..., Any]:
    """During the step of a wrapper's base optimizer, the parameters hold the iterates."""

    @functools.wraps(method)
    def take_step(wrapper: Any, *args: Any, **kwargs: Any) -> Any:
        if torch.compiler.is_compiling():
            return method(wrapper, *args, **kwargs)
        with report_outer_step(next(x for x in vars(wrapper).values() if isinstance(x, Optimizer))):
            return method(wrapper, *args, **kwargs)

    return take_step


def _create_state_error() -> ConfigurationError:
    return ConfigurationError(
        "a schedule-free optimizer has loaded its state after joining the federation, so its steps "
        "would move the weights back to that state and undo other sites' training; restore the "
        "module, and call the optimizer's load_state_dict before joining"
    )
