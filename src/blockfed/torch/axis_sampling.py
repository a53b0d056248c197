"""Samples tensors along each of their axes, which shows an edit of a range of rows or columns.

An adapter of a fused projection changes only such a range.
"""

from collections.abc import Mapping

import numpy as np
import torch
from torch import Tensor

from blockfed.torch.arrays import get_local_values
from blockfed.torch.host_copy import get_trained_tensor

MAX_AXIS_ELEMENT_COUNT = 256  # evenly spaced; of 12,288 rows, two or more in each head of 128

_Index = tuple[int | slice | None, ...]


class AxisSampler:
    """A sample is one vector, with the lines through the center of each tensor in `names`."""

    def __init__(self, tensors: Mapping[str, Tensor]) -> None:
        self._indexes: dict[str, list[_Index]] = {}
        self._lengths: list[int] = []  # of each tensor's part of a sample
        for name, tensor in tensors.items():
            if torch.nn.parameter.is_lazy(tensor):
                continue
            values = get_local_values(get_trained_tensor(tensor))  # the first shard, under FSDP2
            is_dense = type(values) is Tensor and values.layout == torch.strided
            if is_dense and not values.is_meta and values.numel() and values.itemsize > 1:
                self._indexes[name] = indexes = _build_indexes(values.shape)
                self._lengths.append(sum(values[index].numel() for index in indexes))
        self.names = list(self._indexes)
        self.select_tensors(tensors)

    def select_tensors(self, tensors: Mapping[str, Tensor]) -> None:
        self._tensors = [get_trained_tensor(tensors[name]) for name in self.names]
        self._addresses: list[int] = []
        self._lines: list[Tensor] = []  # views, which are slow to create

    def read_values(self, tensors: Mapping[str, Tensor]) -> Tensor:
        """Return the sample of full tensors in host memory, rounded as a load would round it."""
        lines = (
            tensors[name][index].to(live.dtype).float()
            for name, live in zip(self.names, self._tensors, strict=True)
            for index in self._indexes[name]
        )
        return torch.cat(list(lines))

    def read_sample(self) -> Tensor | None:
        """Read the training tensors, without synchronizing their device.

        Returns None if there are none, or if one has shrunk.
        """
        if (addresses := [tensor.data_ptr() for tensor in self._tensors]) != self._addresses:
            pairs = zip(map(get_local_values, self._tensors), self._indexes.values(), strict=True)
            try:
                self._lines = [values[index] for values, indexes in pairs for index in indexes]
            except IndexError:
                self._lines = []
            if sum(line.numel() for line in self._lines) != sum(self._lengths):
                self._lines = []
            self._addresses = addresses if len({x.device for x in self._lines}) == 1 else []
        if not self._lines:
            return None
        lines = self._lines
        return torch.cat(lines if self._addresses else [x.to(lines[0].device) for x in lines])

    def compute_norms(self, sample: Tensor) -> Tensor:
        """Return the norm of each tensor's part of `sample`, in host memory."""
        parts = sample.cpu().double().split_with_sizes(self._lengths)
        return torch.stack([part.norm() for part in parts])

    def select_names(self, mask: Tensor) -> list[str]:
        return [self.names[index] for index in mask.nonzero()[:, 0].tolist()]

    def reduce_mask(self, mask: Tensor) -> Tensor:
        """Return, by tensor, whether any of its elements is set in a sample's `mask`."""
        offsets = np.cumsum([0, *self._lengths[:-1]])
        return torch.from_numpy(np.logical_or.reduceat(mask.numpy(), offsets))


def _build_indexes(shape: torch.Size) -> list[_Index]:
    if not shape:
        return [(None,)]
    center = [size // 2 for size in shape]
    indexes: list[_Index] = []
    for axis, size in enumerate(shape):
        if size > 1 or not axis:
            stride = -(-size // MAX_AXIS_ELEMENT_COUNT) | 1  # odd, for interleaved rows
            line = slice(center[axis] % stride, size, stride)
            indexes.append((*center[:axis], line, *center[axis + 1 :]))
    return indexes
