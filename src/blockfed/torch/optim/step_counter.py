"""Which of a module's parameters each optimizer step trains, directly or by master weights."""

from weakref import WeakKeyDictionary

from torch import nn
from torch.optim.optimizer import Optimizer

from blockfed.torch.optim.optimizers import find_master_parameters
from blockfed.torch.optim.steps import (
    is_capturing_graph,
    is_continued_step,
    list_parameters,
    observe_step_starts,
    observe_steps,
)

_PathsByIds = dict[tuple[int, ...], frozenset[str]]


class StepCounter:
    """Counts the steps from its creation, until `close`."""

    def __init__(self, model: nn.Module) -> None:
        self.step_count = 0
        self.stepped_paths: set[str] = set()  # the caller may clear it
        self._model: nn.Module | None = model
        # DeepSpeed steps one optimizer with each of its parameter groups in turn.
        self._paths: WeakKeyDictionary[Optimizer, _PathsByIds] = WeakKeyDictionary()
        observe_step_starts(self)
        observe_steps(self)

    def close(self) -> None:
        self._model = None

    def list_paths(self, optimizer: Optimizer) -> frozenset[str]:
        """Return the paths, in the module, of the parameters that the next step trains."""
        if self._model is None:
            return frozenset()
        ids, known_paths = (
            tuple(map(id, list_parameters(optimizer))),
            self._paths.get(optimizer, {}),
        )
        if ids not in known_paths:
            paths = {id(value): path for path, value in self._model.named_parameters()}
            trained_ids = paths.keys() & ids
            if len(trained_ids) < len(ids) and not is_capturing_graph():
                masters = find_master_parameters(self._model)
                trained_ids |= {id(value) for key in ids for value in masters.get(key, ())}
            known_paths[ids] = frozenset(paths[key] for key in trained_ids)
            self._paths[optimizer] = known_paths
        return known_paths[ids]

    def record_step_start(self, optimizer: Optimizer) -> None:
        self.list_paths(optimizer)  # master weights match the module only before a step

    def record_step(self, optimizer: Optimizer) -> None:
        paths = self.list_paths(optimizer)
        self.step_count += bool(paths) and not is_continued_step(optimizer)
        self.stepped_paths |= paths
