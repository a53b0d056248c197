"""Finds schedule-free optimizers, observes their `train` and `eval`, and sets their modes."""

import contextlib
import functools
import gc
import sys
import weakref
from collections.abc import Callable, Collection, Iterator
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.torch.optim.dp_guard import allow_changes
from blockfed.torch.optim.optimizers import list_optimizers
from blockfed.torch.optim.steps import (
    has_train_mode,
    list_parameters,
    report_mode_switch,
    report_outer_step,
)
from blockfed.torch.tensors.arrays import get_local_values
from blockfed.torch.tensors.checksums import ChecksumReader, Checksums
from blockfed.torch.termination import termination

# Of the optimizers that have iterates. None stands for one without modes.
_switches: weakref.WeakKeyDictionary[Optimizer, "ModeSwitch | None"] = weakref.WeakKeyDictionary()


class ModeSwitch:
    """Sets the mode of all or some of an optimizer's parameters. True is the training mode."""

    def __init__(self, optimizer: Optimizer, owner: Any) -> None:
        """`owner` has the methods `train` and `eval`: the optimizer, or its wrapper."""
        self.get_optimizer: Callable[[], Any] = weakref.ref(optimizer)
        self.get_owner: Callable[[], Any] = weakref.ref(owner)
        self.is_switching = False
        self._opposite_ids: set[int] = set()  # of parameters that are not in `get_mode()`
        self._version_ids: set[int] = set()  # of the parameters that had a whole version
        self._version_checksums: Checksums | None = None
        _wrap_methods(owner.__class__, is_wrapper=owner is not optimizer)

    def get_mode(self) -> bool:
        return bool(self._list_options()[0]["train_mode"])

    def get_parameter_mode(self, parameter_ids: Collection[int]) -> bool:
        """Return the mode of parameters that are all in the same one."""
        return self.get_mode() == self._opposite_ids.isdisjoint(parameter_ids)

    def record_version(self, parameter_ids: Collection[int]) -> None:
        """Those parameters hold a whole version. Until they change, `eval` does not move them."""
        self._version_ids = set(map(id, list_parameters(self.get_optimizer()))) & set(parameter_ids)
        self._version_checksums = ChecksumReader().compute_checksums(self._list_version_values())

    def request_mode(self, mode: bool) -> None:
        """The program has called `train` or `eval`."""
        checksums, ids = self._version_checksums, self._version_ids
        is_kept = (
            not mode
            and checksums
            and self.get_parameter_mode(ids)
            and ChecksumReader().matches_tensors(checksums, self._list_version_values())
        )
        self.set_mode(mode, ids if is_kept else ())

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

    def _list_version_values(self) -> list[Tensor]:
        parameters = list_parameters(self.get_optimizer())
        return [get_local_values(x) for x in parameters if id(x) in self._version_ids]

    def _list_options(self) -> list[dict[str, Any]]:
        """Return the dictionaries that have the key `train_mode`."""
        owner = self.get_owner()
        return owner.param_groups if owner is self.get_optimizer() else [vars(owner)]


def list_switches(parameter_ids: Collection[int]) -> list[ModeSwitch]:
    """Return those of the optimizers that have an iterate of one of those parameters."""
    return [
        switch
        for optimizer in list_optimizers()
        if any(id(parameter) in parameter_ids for parameter, _ in list_iterates(optimizer))
        if (switch := find_switch(optimizer))
    ]


@contextlib.contextmanager
def enter_modes(model: nn.Module, mode: bool, parameter_ids: Collection[int]) -> Iterator[None]:
    """Put those parameters of `model` into `mode`, if they have iterates, and then back."""
    with contextlib.ExitStack() as stack:
        for switch in list_switches(parameter_ids):
            stack.enter_context(switch.enter_mode(model, mode, parameter_ids))
        yield


@contextlib.contextmanager
def enter_averaged_values(model: nn.Module, parameters: list[Tensor]) -> Iterator[None]:
    """The body reads `parameters` in evaluation mode. Afterwards they have their former bits."""
    values = list(map(get_local_values, parameters))
    copies = [x.to("cpu", copy=True) for x in values]
    with report_mode_switch(parameters):
        try:
            with enter_modes(model, False, set(map(id, parameters))):
                yield
        finally:
            with allow_changes(model):
                for target, source in zip(values, copies, strict=True):
                    target.copy_(source)


def wrap_optimizers() -> None:
    """Make the known schedule-free optimizers report their switches, and wrappers their steps."""
    if wrapper_type := getattr(sys.modules.get("schedulefree"), "ScheduleFreeWrapper", None):
        _wrap_methods(wrapper_type, is_wrapper=True)  # before its first step
    for optimizer in filter(list_iterates, list_optimizers()):
        find_switch(optimizer)


def is_schedule_free(optimizer: Optimizer) -> bool:
    """An optimizer that wraps a schedule-free one, such as Lookahead, only shares its groups."""
    return has_train_mode(optimizer) and hasattr(type(optimizer), "eval")


def list_iterates(optimizer: Optimizer) -> list[tuple[Tensor, Tensor]]:
    """A trainer's proxy of an optimizer has no `state` of its own."""
    states = list(vars(optimizer).get("state", {}).items())
    return [(key, state["z"]) for key, state in states if isinstance(state, dict) and "z" in state]


def find_switch(optimizer: Optimizer) -> ModeSwitch | None:
    """`optimizer` must have iterates. The search for its wrapper traverses the heap, once."""
    if optimizer not in _switches or ((switch := _switches[optimizer]) and not switch.get_owner()):
        owners: list[Any] = [optimizer]
        if not has_train_mode(optimizer):
            owners = gc.get_referrers(optimizer)
            owners += gc.get_referrers(*(x for x in owners if isinstance(x, dict)))
            owners = [x for x in owners if "train_mode" in getattr(x, "__dict__", ())]
        switches = (ModeSwitch(optimizer, x) for x in owners if hasattr(type(x), "eval"))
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
                return switch.request_mode(mode)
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
