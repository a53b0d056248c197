"""Finds the held parameters, or this rank's shards of them, that a program has overwritten.

Without `resume_progress`, an average or a copy from the round's start lacks the held training. It
changes most elements between two steps, unlike clipping or pruning; each by its own amount, unlike
weight decay, normalization or centering; and along that training, unlike noise. A tensor that is
too small for those statistics must return to its start exactly. Only samples are read.
"""

import contextlib
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.torch.loops.reload_check import MIN_ELEMENT_COUNT
from blockfed.torch.optim.optimizers import has_slow_weights
from blockfed.torch.optim.step_counter import StepCounter
from blockfed.torch.optim.steps import is_capturing_graph, list_parameters, observe_mode_switches
from blockfed.torch.optim.weight_copies import find_linked_ids
from blockfed.torch.stale_weights.constraint_edits import TOLERANCE
from blockfed.torch.tensors.arrays import get_local_values

SAMPLE_SIZE = 256  # the elements with the most progress
MAX_EDIT_RATIO = 0.1  # the sum of an element's edits, over its progress
MIN_T_STATISTIC = 5  # of the regression of those sums on the progress


@dataclass
class _Sample:
    """Row 0 has the sampled elements, and rows 1 and 2 the next ones in their rows and columns."""

    parameter: Tensor
    indexes: Tensor
    start: Tensor  # the values without the progress
    progress: Tensor
    edits: Tensor  # their sum, for row 0
    is_reloaded: Tensor
    values: Tensor | None = None  # as of the last read

    def read_values(self) -> Tensor:
        values = get_local_values(self.parameter)
        return values.take(self.indexes.to(values.device)).to(self.progress)

    def record_edit(self) -> None:
        if self.values is None:
            return
        previous, self.values = self.values, self.read_values()
        tolerance = max(TOLERANCE, torch.finfo(self.parameter.dtype).eps)
        if len(self.edits) < MIN_ELEMENT_COUNT:
            self._record_reload(previous[0], self.values[0], tolerance)
        else:
            self._add_changes(previous, self.values, tolerance)

    @property
    def is_overwritten(self) -> bool:
        edits, progress = self.edits.cpu().double(), self.progress[0].cpu().double()
        is_edited = edits.abs() > MAX_EDIT_RATIO * progress.abs()
        if 2 * int(is_edited.count_nonzero()) <= len(edits):
            return bool(self.is_reloaded)
        share = float((edits @ progress).square() / (edits @ edits) / (progress @ progress))
        return share * (len(edits) - 1) > MIN_T_STATISTIC**2 * (1 - share)

    def _record_reload(self, previous: Tensor, values: Tensor, tolerance: float) -> None:
        """A clamp returns only what a step has moved past the start, and pruning only to zero."""
        start, progress = self.start[0], self.progress[0]
        had_progress = ((previous - start) / progress > 0.5) & (start != 0)
        had_progress &= progress.abs() > 2 * tolerance * start.abs()
        self.is_reloaded = self.is_reloaded | ((values == start).all() & had_progress.any())

    def _add_changes(self, previous: Tensor, values: Tensor, tolerance: float) -> None:
        """A return to the start can scale small values, and shifts those with equal progress."""
        changes, ratios = values - previous, values / previous
        is_scaled = (ratios[1:] - ratios[0]).abs() <= tolerance
        is_scaled &= (ratios[0] - 1).abs() < MAX_EDIT_RATIO
        is_shifted = (changes[1:] - changes[0]).abs() <= tolerance * previous.abs().amax(0)
        is_shifted &= ~torch.isclose(self.progress[1:], self.progress[0], MAX_EDIT_RATIO, 0)
        self.edits = self.edits + changes[0].masked_fill((is_scaled | is_shifted).any(0), 0)


def _add_neighbors(indexes: Tensor, shape: torch.Size) -> Tensor:
    """A tensor with one row or column counts as one row."""
    size = shape.numel()
    width = size // shape[0] if shape and 1 < shape[0] < size else size
    row_neighbors = indexes - indexes % width + (indexes + 1) % width
    column_neighbors = (indexes + width) % size if width < size else row_neighbors
    return torch.stack([indexes, row_neighbors, column_neighbors])


class OverwriteCheck:
    def __init__(self, model: nn.Module, counter: StepCounter) -> None:
        self._model, self._counter = model, counter
        self._samples: dict[str, _Sample] = {}  # by the parameter's path
        self._master_paths: set[str] = set()  # the program writes them after each step
        observe_mode_switches(self)

    def watch_tensors(self, starts: Mapping[str, Tensor]) -> None:
        """Call it once the parameters that had the values `starts` have their progress."""
        linked_ids = find_linked_ids()  # their copies have the progress too
        for path, parameter in self._model.named_parameters():
            if path not in starts or not parameter.requires_grad:  # as a momentum encoder does not
                continue
            values = get_local_values(parameter)
            if id(parameter) in linked_ids:
                continue
            start = starts[path].to(values.dtype).flatten()
            progress = values.cpu().flatten() - start
            if count := int(progress.count_nonzero()):
                indexes = progress.abs().topk(min(count, SAMPLE_SIZE)).indices
                indexes = _add_neighbors(indexes, values.shape)
                dtype = torch.promote_types(values.dtype, torch.float32)
                start, progress = (x[indexes].to(values.device, dtype) for x in (start, progress))
                zeros = progress[0] * 0
                sample = _Sample(
                    parameter, indexes.to(values.device), start, progress, zeros, zeros.any()
                )
                self._samples[path] = sample
                sample.values = sample.read_values()

    def record_edits(self) -> None:
        """Whatever has changed since the last step is an edit. It synchronizes no device."""
        for sample in self._samples.values():
            sample.record_edit()

    def record_step(self, optimizer: Optimizer) -> None:
        if is_capturing_graph():  # its replays call no hook
            self.close()
        elif self._samples and (paths := self._counter.list_paths(optimizer)):
            # Lookahead writes them after its inner step, and may create them only then.
            self._samples = {
                k: x for k, x in self._samples.items() if not has_slow_weights(x.parameter)
            }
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
        samples = (item for item in self._samples.items() if item[1].is_overwritten)
        return {path for path, sample in samples if not has_slow_weights(sample.parameter)}

    def close(self) -> None:
        self._samples = {}
