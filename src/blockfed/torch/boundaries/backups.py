"""Finds a boundary's values in the backup that a program keeps while it has swapped its weights.

A result has the boundary's checksums, so it is no guess. See journal/bug-swap-at-an-exit.md.
"""

import contextlib
import gc
import itertools
from collections import defaultdict
from collections.abc import Collection, Iterator

import torch
from torch import Tensor, nn

from blockfed.torch.declarations.arguments import is_readable
from blockfed.torch.tensors.checksums import (
    ChecksumReader,
    Checksums,
    compute_signature,
    list_signatures,
)

MAX_COMBINATION_COUNT = 64  # of tensors that differ only outside an accelerator's samples


def find_backups(checksums: Checksums, tensors: list[Tensor]) -> list[Tensor] | None:
    """Return a tensor for each of `tensors`, such that they have `checksums` together."""
    if len(tensors) != len(checksums.devices):
        return None
    signatures, layouts = list_signatures(checksums, tensors), list(map(_describe_layout, tensors))
    devices = dict(zip(layouts, checksums.devices, strict=True))
    options: dict[object, list[Tensor]] = defaultdict(list)
    expected_keys = set(keys := list(zip(layouts, signatures, strict=True)))
    for tensor in (*tensors, *_list_live_tensors(devices)):
        layout = _describe_layout(tensor)
        key = layout, compute_signature(tensor, devices[layout])
        if key in expected_keys and not any(_is_equal(tensor, x) for x in options[key]):
            options[key].append(tensor)
    combinations = itertools.product(*(options[key] for key in keys))
    for combination in itertools.islice(combinations, MAX_COMBINATION_COUNT):
        if ChecksumReader().matches_tensors(checksums, combination):
            return list(combination)
    return None


def _list_live_tensors(layouts: Collection[object]) -> Iterator[Tensor]:
    """This traverses the heap. FSDP frees storages, and functorch's wrappers have none."""
    for value in gc.get_referrers(Tensor, nn.Parameter):
        if type(value) in (Tensor, nn.Parameter) and is_readable(value):
            with contextlib.suppress(RuntimeError):
                is_plain = not (value.is_conj() or value.is_neg())
                storage = value.untyped_storage()
                has_values = storage.data_ptr() and storage.nbytes() >= value.nbytes
                if is_plain and has_values and _describe_layout(value) in layouts:
                    yield value


def _describe_layout(tensor: Tensor) -> object:
    """Checksums read the memory in order, so they are equal for a transposed view."""
    strides = (x for x, size in zip(tensor.stride(), tensor.shape, strict=True) if size > 1)
    return tensor.shape, tensor.dtype, tuple(strides)


def _is_equal(first: Tensor, second: Tensor) -> bool:
    return torch.equal(first, second.to(first.device))
