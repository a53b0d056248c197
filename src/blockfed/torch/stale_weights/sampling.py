"""Reads the same elements of some tensors at every step. See journal/step-rate.md."""

import functools
from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from blockfed.torch.tensors import native
from blockfed.torch.tensors.arrays import get_local_values

SAMPLED_ELEMENT_COUNT = 4096
RUN_LENGTH = 32  # adjacent elements, which one prefetch loads

Positions = NDArray[np.int64]  # indexed by axis and element


class ElementSampler:
    """A sample is one float32 vector, in the same order for every memory layout. Never modify it.

    A tensor may be larger than the one of its `positions`, as a full tensor is than its shard.
    """

    def __init__(self, positions: Sequence[Positions]) -> None:
        self.positions = positions
        self._get_indexes = functools.cache(lambda i, x: torch.from_numpy(positions[i]).to(x))
        self._list_ranges = functools.cache(lambda i, *x: _list_ranges(positions[i], *x))
        self.release_views()

    def release_views(self) -> None:
        self._addresses: list[int] = []  # of the tensors of the last `read_sample`
        self._aliases: list[Tensor] = []  # so that no other storage gets one of those addresses
        self._views: list[Tensor] = []  # of all their ranges, which are slow to create
        self._table, self._content = b"", bytearray()  # for the native kernel, and its last result

    def read_values(self, tensors: Sequence[Tensor]) -> Tensor:
        """Return the sample of any tensors, or its start if they are fewer than `positions`."""
        return _join_parts(self._select_parts(tensors))

    def read_sample(self, tensors: Sequence[Tensor]) -> Tensor:
        """Like `read_values`, for the same tensors in each step. It synchronizes no device.

        If the result is the same object as the last one, no bit has changed.
        """
        if type(tensors[0]) not in native.PLAIN_TYPES:
            tensors = [getattr(tensor, "_local_tensor", tensor) for tensor in tensors]
        if (addresses := [tensor.data_ptr() for tensor in tensors]) != self._addresses:
            self._locate_tensors(tensors)
            self._addresses = addresses
        if not self._table:
            return _join_parts(self._views or self._select_parts(tensors))
        if (content := native.kernels.read_ranges(self._table, self._content)) is not self._content:
            self._content = content
            self._sample = torch.frombuffer(content, dtype=self._aliases[0].dtype).float()
        return self._sample

    def _locate_tensors(self, tensors: Sequence[Tensor]) -> None:
        self.release_views()
        self._aliases = [tensor.detach() for tensor in tensors]
        if all(native.is_native_input(x) and x.dtype == tensors[0].dtype for x in tensors):
            for index, x in enumerate(tensors):
                ranges = self._list_ranges(index, x.shape, x.stride()) * x.itemsize
                self._table += np.add(ranges, (x.data_ptr(), 0)).tobytes()
        elif all(map(Tensor._is_view, parts := self._select_parts(tensors))):
            self._views = parts

    def _select_parts(self, tensors: Sequence[Tensor]) -> list[Tensor]:
        """One `cat` of views takes fewer kernels than a gather for each tensor."""
        parts: list[Tensor] = []
        for index, values in enumerate(map(get_local_values, tensors)):
            ranges = self._list_ranges(index, values.shape, values.stride())
            if len(ranges) > 2 or type(values) is not Tensor:
                parts.append(values[self._get_indexes(index, values.device).unbind()])
            else:
                start = int(values.storage_offset())
                parts += (values.as_strided((n,), (1,), start + x) for x, n in ranges.tolist())
        return parts


def select_positions(
    shape: torch.Size, generator: np.random.Generator, count: int = SAMPLED_ELEMENT_COUNT
) -> Positions:
    size = shape.numel()
    # Training may change few rows of a lookup table, and runs would reach too few of them.
    run_length = 1 if shape[:1] > (SAMPLED_ELEMENT_COUNT,) else RUN_LENGTH
    run_length = max(size, 1) if size <= count else run_length
    starts = generator.choice(size // run_length, min(size, count) // run_length, replace=False)
    indexes = np.sort(starts)[:, None] * run_length + np.arange(run_length)
    return np.array(np.unravel_index(indexes.ravel(), shape or (1,)))


def _list_ranges(positions: Positions, shape: torch.Size, strides: tuple[int, ...]) -> Positions:
    """Return pairs of an offset and a length, in elements."""
    np.ravel_multi_index(tuple(positions), shape or (1,))  # raises for an element outside `shape`
    offsets = np.array(strides or (1,)) @ positions
    starts = np.flatnonzero(np.diff(offsets, prepend=-2) != 1)
    return np.stack([offsets[starts], np.diff(starts, append=len(offsets))], axis=1)


def _join_parts(parts: list[Tensor]) -> Tensor:
    device = parts[0].device
    return torch.cat([x if x.device == device else x.to(device) for x in parts]).float()
