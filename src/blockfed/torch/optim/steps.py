"""Observes the optimizer steps of this process.

PyTorch's global optimizer hooks attach nothing to a model. They do not see a step that is
compiled, replayed from a CUDA graph or written by hand.
"""

import contextlib
import threading
import weakref
from collections.abc import Iterator
from contextlib import AbstractContextManager
from itertools import chain
from operator import itemgetter
from typing import Protocol

import torch
from torch import Tensor
from torch.fx.experimental.proxy_tensor import get_proxy_mode
from torch.optim.optimizer import (
    Optimizer,
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)


class StepObserver(Protocol):
    def record_step(self, optimizer: Optimizer) -> None: ...


class StepStartObserver(Protocol):
    def record_step_start(self, optimizer: Optimizer) -> None: ...


class ModeSwitchObserver(Protocol):
    def record_mode_switch(self, parameters: list[Tensor]) -> AbstractContextManager[None]:
        """In the body, a schedule-free optimizer's `train` or `eval` moves `parameters`."""


observer_lock = threading.RLock()  # held while any observer runs
_observers: weakref.WeakSet[StepObserver] = weakref.WeakSet()
_start_observers: weakref.WeakKeyDictionary[StepStartObserver, None] = weakref.WeakKeyDictionary()
_switch_observers: weakref.WeakSet[ModeSwitchObserver] = weakref.WeakSet()
_wrapped_optimizer_ids: set[int] = set()  # during their wrapper's step
# The ID of the first parameter in each call of an optimizer's current step.
_step_parts: weakref.WeakKeyDictionary[Optimizer, set[int]] = weakref.WeakKeyDictionary()


def is_capturing_graph() -> bool:
    """Return whether a CUDA graph or `make_fx` is recording. Both forbid reading a value."""
    if torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing():  # type: ignore[no-untyped-call]
        return True
    return get_proxy_mode() is not None


def has_train_mode(optimizer: Optimizer) -> bool:
    """ZeRO steps each group in turn, so an inner optimizer may have none during a step."""
    return any("train_mode" in group for group in optimizer.param_groups)


def list_parameters(optimizer: Optimizer) -> list[Tensor]:
    return list(chain.from_iterable(map(itemgetter("params"), optimizer.param_groups)))


def is_continued_step(optimizer: Optimizer) -> bool:
    """For `record_step`: DeepSpeed's step calls `optimizer` with each parameter group in turn."""
    return len(_step_parts.get(optimizer, ())) > 1


def observe_steps(observer: StepObserver) -> None:
    """Report every eager optimizer step to `observer`, for as long as it exists."""
    with observer_lock:
        _observers.add(observer)


def observe_step_starts(observer: StepStartObserver) -> None:
    """Unlike those of `observe_steps`, these observers run in the order of their registration."""
    with observer_lock:
        _start_observers[observer] = None


def observe_mode_switches(observer: ModeSwitchObserver) -> None:
    with observer_lock:
        _switch_observers.add(observer)


@contextlib.contextmanager
def report_mode_switch(parameters: list[Tensor]) -> Iterator[None]:
    with observer_lock, contextlib.ExitStack() as stack:
        for observer in list(_switch_observers):
            stack.enter_context(observer.record_mode_switch(parameters))
        yield


@contextlib.contextmanager
def report_outer_step(optimizer: Optimizer) -> Iterator[None]:
    """Report the body as a step of `optimizer`, instead of the step that it calls."""
    _report_step_start(optimizer)
    try:
        _wrapped_optimizer_ids.add(id(optimizer))
        yield
    finally:
        _wrapped_optimizer_ids.discard(id(optimizer))
    _report_step(optimizer)


def _report_step_start(optimizer: Optimizer, *_: object) -> None:
    if not torch.compiler.is_compiling() and id(optimizer) not in _wrapped_optimizer_ids:
        with observer_lock:
            for observer in list(_start_observers):
                observer.record_step_start(optimizer)


def _record_step_part(optimizer: Optimizer) -> None:
    groups, parts = optimizer.param_groups, _step_parts.setdefault(optimizer, set())
    keys = set(map(id, groups[0]["params"][:1])) if len(groups) == 1 else set()
    if keys <= parts:
        parts.clear()
    parts |= keys


def _report_step(optimizer: Optimizer, *_: object) -> None:
    if not torch.compiler.is_compiling() and id(optimizer) not in _wrapped_optimizer_ids:
        with observer_lock, contextlib.ExitStack() as stack:
            _record_step_part(optimizer)
            for observer in _observers:  # each sees the step, even if another raises SystemExit
                stack.callback(observer.record_step, optimizer)


# Once, because a change of the hooks would break a step that another thread is running.
register_optimizer_step_pre_hook(_report_step_start)
register_optimizer_step_post_hook(_report_step)
