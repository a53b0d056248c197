"""Observes the optimizer steps of this process.

PyTorch's global optimizer hooks attach nothing to a model. They do not see a step that is
compiled, replayed from a CUDA graph or written by hand.
"""

import threading
import weakref
from typing import Protocol

import torch
from torch import Tensor, nn
from torch.optim.optimizer import (
    Optimizer,
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)


class StepObserver(Protocol):
    def record_step(self, optimizer: Optimizer) -> None: ...


class StepStartObserver(Protocol):
    def record_step_start(self, optimizer: Optimizer) -> None: ...


observer_lock = threading.RLock()  # held while any observer runs
_observers: weakref.WeakSet[StepObserver] = weakref.WeakSet()
_start_observers: weakref.WeakKeyDictionary[StepStartObserver, None] = weakref.WeakKeyDictionary()


class StepCounter:
    """Counts from its creation, for every optimizer that has one of the model's parameters."""

    def __init__(self, model: nn.Module) -> None:
        self.step_count = 0
        self._parameter_ids = set(map(id, model.parameters()))
        observe_steps(self)

    def record_step(self, optimizer: Optimizer) -> None:
        self.step_count += not self._parameter_ids.isdisjoint(map(id, list_parameters(optimizer)))


def list_parameters(optimizer: Optimizer) -> list[Tensor]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def observe_steps(observer: StepObserver) -> None:
    """Report every eager optimizer step to `observer`, for as long as it exists."""
    with observer_lock:
        _observers.add(observer)


def observe_step_starts(observer: StepStartObserver) -> None:
    """Unlike those of `observe_steps`, these observers run in the order of their registration."""
    with observer_lock:
        _start_observers[observer] = None


def _report_step_start(optimizer: Optimizer, *_: object) -> None:
    if not torch.compiler.is_compiling():
        with observer_lock:
            for observer in list(_start_observers):
                observer.record_step_start(optimizer)


def _report_step(optimizer: Optimizer, *_: object) -> None:
    if not torch.compiler.is_compiling():
        with observer_lock:
            for observer in _observers:
                observer.record_step(optimizer)


# Once, because a change of the hooks would break a step that another thread is running.
register_optimizer_step_pre_hook(_report_step_start)
register_optimizer_step_post_hook(_report_step)
