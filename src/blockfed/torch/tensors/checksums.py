"""Checksums of many tensors, cheap enough for every step. See journal/boundary-checksums.md."""

import ctypes
from array import array
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

import torch
import xxhash
from torch import Tensor

from blockfed.torch.tensors import native

GROUP_COUNT = 16  # each takes two operations, and a temporary of this fraction of the tensors
COLUMN_COUNT = 1021  # a prime, so that a permutation of rows moves words to other columns


class Checksums(NamedTuple):
    values: list[int | Tensor]
    devices: list[torch.device | None]  # of each tensor; None is the host, which has another hash


class ChecksumReader:
    """Reads every bit of the tensors, without a device synchronization."""

    def __init__(self) -> None:
        self._layout: object = None  # of the tensors that `_groups` are views of
        self._groups: list[list[Tensor]] = []

    def compute_checksums(self, tensors: Iterable[Tensor]) -> Checksums:
        tensors = list(tensors)
        return self._compute_as_on(tensors, _list_devices(tensors))

    def matches_tensors(self, expected: Checksums, tensors: Iterable[Tensor]) -> bool:
        """Return whether `tensors` have the bits of `expected`, also after a move."""
        tensors, reader = list(tensors), self
        if len(tensors) != len(expected.devices):
            return False
        if _list_devices(tensors) != expected.devices:
            tensors, reader = [tensor.detach().cpu() for tensor in tensors], ChecksumReader()
        return are_checksums_equal(expected, reader._compute_as_on(tensors, expected.devices))

    def _compute_as_on(
        self, tensors: list[Tensor], devices: list[torch.device | None]
    ) -> Checksums:
        host_tensors = [] if any(devices) else tensors
        groups: dict[object, list[Tensor]] = defaultdict(list)
        for tensor, device in () if host_tensors else zip(tensors, devices, strict=True):
            (groups[device, tensor.dtype] if device else host_tensors).append(tensor)
        values: list[int | Tensor] = [*_hash_host_tensors(host_tensors)]
        if groups:
            values += map(_sum_words, self._get_groups(list(groups.values())))
        return Checksums(values, devices)

    def _get_groups(self, tensor_groups: list[list[Tensor]]) -> list[list[Tensor]]:
        if _describe_layout(tensor_groups) != self._layout:
            vectors = [list(map(_flatten_tensor, group)) for group in tensor_groups]
            self._groups = [x for group in vectors for x in _split_evenly(group)]
            # A vector that is a copy has another address, so the next call replaces it.
            self._layout = _describe_layout(vectors)
        return self._groups


def are_checksums_equal(first: Checksums, second: Checksums) -> bool:
    first_values, second_values = (
        [x if isinstance(x, int) else x.tolist() for x in checksums.values]
        for checksums in (first, second)
    )
    return first_values == second_values


def group_by_type(tensors: Iterable[Tensor]) -> list[list[Tensor]]:
    """Return one list for each device and dtype, as a multi-tensor kernel requires."""
    groups = defaultdict(list)
    for tensor in tensors:
        groups[tensor.device, tensor.dtype].append(tensor)
    return list(groups.values())


@torch.inference_mode()
def _sum_words(views: list[Tensor]) -> Tensor:
    return torch.cat(views).view(torch.int64).view(-1, COLUMN_COUNT).sum(0)


def _list_devices(tensors: list[Tensor]) -> list[torch.device | None]:
    return [None if tensor.is_cpu else tensor.device for tensor in tensors]


def _describe_layout(groups: list[list[Tensor]]) -> object:
    return [(x.data_ptr(), x.numel(), x.dtype) for group in groups for x in group]


def _hash_host_tensors(tensors: list[Tensor]) -> list[int]:
    """`Tensor.numpy` is slower, and forbids any later resize of the storage."""
    tensors = [x if x.is_contiguous() else _flatten_tensor(x) for x in tensors]
    ranges = [(tensor.data_ptr(), tensor.nbytes) for tensor in tensors]
    if native.IS_NATIVE:
        return [native.kernels.hash_ranges(bytes(array("Q", chain(*ranges))), native.XXH3_ADDRESS)]
    return [xxhash.xxh3_64_intdigest((ctypes.c_char * n).from_address(x)) for x, n in ranges]


def _flatten_tensor(tensor: Tensor) -> Tensor:
    """Return the elements in memory order, as a view unless they have gaps or overlap."""
    axes = sorted(range(tensor.ndim), key=tensor.stride, reverse=True)
    return tensor.detach().permute(axes).contiguous().view(-1)


def _split_evenly(vectors: list[Tensor]) -> list[list[Tensor]]:
    """Return at most `GROUP_COUNT` lists of views, each a multiple of `COLUMN_COUNT` words long."""
    row_size = COLUMN_COUNT * 8  # in elements, which makes whole rows for every item size
    element_count = sum(map(len, vectors))
    row_count = -(-element_count // row_size)
    group_size = -(-row_count // GROUP_COUNT) * row_size
    groups: list[list[Tensor]] = []
    free_size = 0
    for vector in (*vectors, vectors[0].new_zeros(-element_count % row_size)):
        while len(vector):
            if not free_size:
                groups.append([])
                free_size = group_size
            groups[-1].append(view := vector[:free_size])
            vector, free_size = vector[free_size:], free_size - len(view)
    return groups
