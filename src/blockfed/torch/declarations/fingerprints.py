"""One integer for each row of a batch, computed on the row's device.

Every error of a fingerprint, such as a collision, makes rows equal and so lowers a count.
"""

import functools
import math
import random
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
import xxhash
from torch import Tensor, nn

from blockfed.torch.tensors import native

BLANK_FINGERPRINT = 0
MAX_ELEMENT_COUNT = 1 << 14  # of a larger row, only some lines along the last axis are read
MIN_LINE_COUNT = 4
NAN_WORD = 0x7FC0  # each device and kernel has its own bits for a NaN

_random = random.SystemRandom()  # differs between forked ranks, and ignores the program's seeds


def compute_fingerprints(key: str, rows: Any) -> Tensor | list[int]:
    """Return one integer for each row. For a mask, it adds `BLANK_FINGERPRINT`."""
    if native.is_native_input(rows) and rows.dtype == torch.float32:
        is_matrix = rows.ndim > 1 and rows.shape[-1] > 1 and rows.numel() > 0
        if is_matrix and rows.is_contiguous():
            return _hash_host_rows(rows)
    return _hash_input(key, rows)


def _hash_input(key: str, rows: Any) -> Tensor:
    if isinstance(rows, np.ndarray):
        rows = torch.from_numpy(rows.copy()) if rows.dtype.kind in "biuf" else rows.tolist()
    if isinstance(rows, Tensor) and rows.is_nested:
        rows = rows.unbind()
    if rows is None or isinstance(rows, list | tuple):
        return _hash_items(key, rows or ())
    if not isinstance(rows, Tensor) or not rows.ndim or rows.layout != torch.strided:
        raise TypeError(
            f"inputs[{key!r}] of record_batch must be a dense tensor with one row for each "
            f"example, or a list of tensors, strings, IDs or Booleans, not {type(rows).__name__}"
        )
    rows = rows.detach().as_subclass(Tensor)
    if rows.dtype != torch.bool or rows.numel() != len(rows):
        return _hash_rows(rows)
    # A mask is trusted: each true element is a new example.
    start = _random.getrandbits(62)
    serial_numbers = torch.arange(start, start + len(rows), device=rows.device)
    return nn.functional.pad(serial_numbers * rows.flatten(), (0, 1))


def _hash_items(key: str, items: Sequence[Any]) -> Tensor:
    items = [item.item() if isinstance(item, np.generic) else item for item in items]
    if items and all(isinstance(item, bool) for item in items):
        return _hash_input(key, torch.tensor(items, dtype=torch.bool, device="cpu"))
    if all(isinstance(item, str | int | None) for item in items):
        values = [
            xxhash.xxh32_intdigest(str(x).encode()) if x else BLANK_FINGERPRINT for x in items
        ]
        return torch.tensor(values, dtype=torch.int64, device="cpu")
    if not all(isinstance(item, Tensor | np.ndarray | None) for item in items):
        raise TypeError(
            f"the items of inputs[{key!r}] of record_batch must be tensors, strings, integer IDs "
            f"or Booleans, not {sorted({type(item).__name__ for item in items})}"
        )
    parts = [_hash_input(key, item[None]) for item in items if item is not None]
    fingerprints = torch.cat([part.to(parts[0].device) for part in parts])
    return nn.functional.pad(fingerprints, (0, len(items) - len(parts)))


def _hash_rows(rows: Tensor) -> Tensor:
    """Sum each element's difference from the end of its last axis, with a weight for its index.

    So a row whose channels are constant has `BLANK_FINGERPRINT` at any size and brightness, and
    right padding changes nothing. Integer sums are equal on every device and in every batch.
    """
    if not rows.numel():
        return torch.zeros(len(rows), dtype=torch.int32, device=rows.device)
    rows = torch.view_as_real(rows.resolve_conj()) if rows.is_complex() else rows
    rows = rows.reshape(len(rows), *(size for size in rows.shape[1:] if size > 1))
    if (indexes := _select_lines(rows.shape[1:], rows.device)) is not None:
        rows = rows.flatten(1, -2).index_select(1, indexes)
    if rows.is_floating_point():  # the cast hides rounding errors, and the sum turns -0 into 0
        words = (rows.to(torch.bfloat16) + 0).view(torch.int16).masked_fill(rows.isnan(), NAN_WORD)
    else:
        words = rows.to(torch.int32)
    if words.ndim == 1:
        return words.to(torch.int32, copy=True)
    differences = (words - words[..., -1:]).flatten(1)
    size = differences.shape[1]
    weights = _create_weights(1 << size.bit_length(), rows.device)[:size]
    return (differences * weights).sum(1, dtype=torch.int32)


def _hash_host_rows(rows: Tensor) -> list[int]:
    """The result of `_hash_rows` for contiguous float32 rows with a last axis of 2 or more."""
    row_shape = tuple(size for size in rows.shape[1:] if size > 1)
    row_size, line_size = math.prod(row_shape), row_shape[-1]
    indexes = _select_lines(row_shape, rows.device)
    line_count = row_size // line_size if indexes is None else len(indexes)
    weights = _create_weights(1 << (line_count * line_size).bit_length(), rows.device)
    indexes_address = 0 if indexes is None else indexes.data_ptr()
    lines = indexes_address, line_count, line_size
    return native.kernels.hash_rows(
        rows.data_ptr(), len(rows), row_size, *lines, weights.data_ptr()
    )


@functools.lru_cache
def _select_lines(row_shape: tuple[int, ...], device: torch.device) -> Tensor | None:
    """Return the indexes of the lines to read, with the first, or None for all."""
    if len(row_shape) < 2 or math.prod(row_shape) <= MAX_ELEMENT_COUNT:
        return None
    line_count = max(MIN_LINE_COUNT, MAX_ELEMENT_COUNT // row_shape[-1])
    offsets = _create_weights(MAX_ELEMENT_COUNT, device)[:line_count] >> 2
    return (offsets - offsets[0]) % math.prod(row_shape[:-1])


@functools.cache
def _create_weights(size: int, device: torch.device) -> Tensor:
    """The weight of an index is the same for every `size`, rank and job."""
    words = np.random.PCG64(0).random_raw(size).astype(np.uint32) | 1
    return torch.from_numpy(words.view(np.int32)).to(device)
