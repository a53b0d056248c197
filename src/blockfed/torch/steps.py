"""Counts the optimizer steps on a model, which the server's norm guard compares across sites.

PyTorch's global optimizer hook attaches nothing to the model. It does not see a step that is
compiled, replayed from a CUDA graph or written by hand.
"""

import threading
import weakref

import torch
from torch import nn
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook


class StepCounter:
    """Counts from its creation, for every optimizer that has one of the model's parameters."""

    def __init__(self, model: nn.Module) -> None:
        self.step_count = 0
        self.parameter_ids = set(map(id, model.parameters()))
        with _lock:
            _counters.add(self)


_counters: weakref.WeakSet[StepCounter] = weakref.WeakSet()
_lock = threading.Lock()


def _count_step(optimizer: Optimizer, *_: object) -> None:
    if torch.compiler.is_compiling():  # a changing count would force recompilations
        return
    with _lock:
        for counter in _counters:
            parameters = (value for group in optimizer.param_groups for value in group["params"])
            counter.step_count += not counter.parameter_ids.isdisjoint(map(id, parameters))


# Once, because a change of the hooks would break a step that another thread is running.
register_optimizer_step_post_hook(_count_step)
