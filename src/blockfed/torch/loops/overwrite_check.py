"""Finds the held parameters, or this rank's shards of them, that a program has overwritten.

Without `resume_progress`, an average or a copy from the round's start lacks the held training. It
changes most elements between two steps, unlike clipping or pruning. Only samples are read.
"""

import contextlib
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.torch.loops.reload_check import MIN_ELEMENT_COUNT
from blockfed.torch.optim.step_counter import StepCounter
from blockfed.torch.optim.steps import is_capturing_graph, list_parameters, observe_mode_switches
from blockfed.torch.tensors.arrays import get_local_values

SAMPLE_SIZE = 256  # the elements with the most progress
MAX_EDIT_RATIO = 0.1  # the sum of an element's edits, over its progress


@dataclass
class _Sample:
    parameter: Tensor
    indexes: Tensor
    limits: Tensor
    edits: Tensor  # their sum
    values: Tensor | None = None  # as of the last read

    def read_values(self) -> Tensor:
        values = get_local_values(self.parameter)
        return values.take(self.indexes.to(values.device)).to(self.limits)


class OverwriteCheck:
    def __init__(self, model: nn.Module, counter: StepCounter) -> None:
        self._model, self._counter = model, counter
        self._samples: dict[str, _Sample] = {}  # by the parameter's path
        self._master_paths: set[str] = set()  # the program writes them after each step
        observe_mode_switches(self)

    def watch_tensors(self, starts: Mapping[str, Tensor]) -> None:
        """Call it once the parameters that had the values `starts` have their progress."""
        for path, parameter in self._model.named_parameters():
            if path not in starts or not parameter.requires_grad:  # as a momentum encoder does not
                continue
            values = get_local_values(parameter)
            progress = (values.cpu() - starts[path].to(values.dtype)).abs_().flatten()
            if (count := int(progress.count_nonzero())) and len(progress) >= MIN_ELEMENT_COUNT:
                sizes, indexes = (
                    x.to(values.device) for x in progress.topk(min(count, SAMPLE_SIZE))
                )
                limits = MAX_EDIT_RATIO * sizes.float()
                self._samples[path] = sample = _Sample(parameter, indexes, limits, limits * 0)
                sample.values = sample.read_values()

    def record_edits(self) -> None:
        """Whatever has changed since the last step is an edit. It synchronizes no device."""
        for sample in self._samples.values():
            if sample.values is not None:
                previous, sample.values = sample.values, sample.read_values()
                sample.edits = sample.edits + (sample.values - previous)

    def record_step(self, optimizer: Optimizer) -> None:
        if is_capturing_graph():  # its replays call no hook
            self.close()
        elif self._samples and (paths := self._counter.list_paths(optimizer)):
            ids = set(map(id, list_parameters(optimizer)))
            stepped = (path for path in paths if path in self._samples)
            self._master_paths |= {x for x in stepped if id(self._samples[x].parameter) not in ids}
            for path, sample in self._samples.items():
                sample.values = None if path in self._master_paths else sample.read_values()

    def finish_step(self) -> None:
        for path in self._master_paths & self._samples.keys():
            self._samples[path].values = self._samples[path].read_values()

    @contextlib.contextmanager
    def follow_write(self) -> Iterator[None]:
        """The body's writes are no edits."""
        self.record_edits()
        yield
        for sample in self._samples.values():
            if sample.values is not None:
                sample.values = sample.read_values()

    def record_mode_switch(self, _: list[Tensor]) -> contextlib.AbstractContextManager[None]:
        return self.follow_write()

    def list_overwritten_paths(self) -> set[str]:
        return {
            path
            for path, sample in self._samples.items()
            if 2 * torch.count_nonzero(sample.limits < sample.edits.abs()) > len(sample.limits)
        }

    def close(self) -> None:
        self._samples = {}
