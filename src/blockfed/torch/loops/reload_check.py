"""Finds the held parameters, or this rank's shards of them, that are back at the version's values.

It only reads: one element of each parameter, and the whole one if that element has returned.

A tensor with under 16 elements, or under 16 that changed by about a rounding error, is not checked.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from blockfed.torch.stale_weights.constraint_edits import TOLERANCE
from blockfed.torch.tensors.arrays import copy_to_host, get_local_values
from blockfed.torch.tensors.naming import is_sharded_tensor

MIN_ELEMENT_COUNT = 16  # training or clipping can return fewer elements to their earlier bits


class _Probe(NamedTuple):
    tensor: Tensor
    start: Tensor  # its local values without the progress
    element_index: tuple[int, ...]  # of the element with the most progress
    start_value: float  # of that element
    is_certain: bool  # training cannot return the whole tensor to `start`


class ReloadCheck:
    def __init__(self, model: nn.Module) -> None:
        self.allows_constants = False  # the merge of an adapter zeroes it, as a reload might
        self._model = model
        self._probes: dict[str, _Probe] = {}  # by the parameter's path

    def watch_tensors(self, starts: Mapping[str, Tensor]) -> None:
        """Call it once the parameters that had the values `starts` have their progress."""
        for path, tensor in self._model.named_parameters():
            if path not in starts:
                continue
            values = get_local_values(tensor).cpu()
            start = starts[path].to(values.dtype)
            changes = (values - start).abs_()
            if changed_count := int(changes.count_nonzero()):
                index = tuple(map(int, np.unravel_index(int(changes.argmax()), values.shape)))
                # Rounding absorbs most elements' steps in 16 bits, or if they are that small.
                is_rounded = values.itemsize < 4 or changes[index] <= TOLERANCE * start[index].abs()
                count = changed_count if is_rounded else values.numel()
                self._probes[path] = _Probe(
                    tensor, starts[path], index, float(start[index]), count >= MIN_ELEMENT_COUNT
                )

    def bind_tensors(self) -> None:
        """Follow the parameters that the program has replaced."""
        for path, tensor in self._model.named_parameters() if self._probes else ():
            probe = self._probes.get(path)
            if probe and not is_sharded_tensor(probe.tensor) and tensor.shape == probe.start.shape:
                self._probes[path] = probe._replace(tensor=tensor)

    def list_reloaded_paths(self) -> set[str]:
        probes = self._probes
        elements = [get_local_values(x.tensor)[x.element_index] for x in probes.values()]
        values = map(float, copy_to_host(elements))
        return {
            path
            for (path, probe), value in zip(probes.items(), values, strict=True)
            if value == probe.start_value
            and torch.equal(live := get_local_values(probe.tensor), probe.start.to(live))
        }

    def select_certain_paths(self, paths: set[str]) -> set[str]:
        """Return those of the reloaded `paths` that only a reload explains."""
        return {
            path
            for path in paths
            if (probe := self._probes[path]).is_certain
            and not (self.allows_constants and probe.start.min() == probe.start.max())
        }
