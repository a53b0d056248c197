"""The definition of the functions in `_native.c`, and their replacement where it is not built.

A chunk of n values is little-endian. Rounding is to nearest, ties to even, with no fused
multiply-add.

- `float32`, `bfloat16`: The values.
- `int8`: A float32 scale for each group of 128 values, then n signed bytes. A value is byte times
  scale. The scale is the group's largest magnitude divided by 127, and at least 2^-126.
- `int4`: Likewise with 7, but h = ceil(m/2) bytes for each group of m values. Byte i has value i in
  its low nibble and value h + i in its high one.
"""

import math
from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from blockfed.model.codec import GROUP_SIZE, Encoding

Values = NDArray[np.float32]
Elements = NDArray[np.int8]

_FLOAT32 = np.finfo(np.float32)


@np.errstate(all="ignore")
def fold(
    output: Values,
    parent: Values | None,
    terms: tuple[tuple[memoryview, float], ...],
    encoding: Encoding,
) -> None:
    """Set `output` to `parent` plus each (payload, weight) of `terms`, added in order."""
    output[:] = 0 if parent is None else parent
    for payload, weight in terms:
        output += _decode_payload(payload, len(output), encoding) * np.float32(weight)


@np.errstate(all="ignore")
def compute_squared_norm(payload: memoryview, value_count: int, encoding: Encoding) -> float:
    """Return the sum of squares, which may overflow, or NaN for a malformed scale."""
    if encoding.group_bytes:
        scales, _ = _split_payload(payload, value_count, encoding)
        if not ((scales >= 0) & np.isfinite(scales * (encoding.max_element + 1))).all():
            return math.nan
    values = _decode_payload(payload, value_count, encoding)
    return float(np.dot(values, values))


@np.errstate(all="ignore")
def quantize(output: NDArray[np.uint8], values: Values, encoding: Encoding) -> None:
    """Write `values` as int8 or int4. A group with a non-finite value gets a non-finite scale."""
    scales, packed = _split_payload(output.data, len(values), encoding)
    largest = np.maximum.reduceat(np.abs(values), np.arange(0, len(values), GROUP_SIZE))
    scales[:] = np.maximum(largest / encoding.max_element, _FLOAT32.smallest_normal)
    quotients = values / scales.repeat(GROUP_SIZE)[: len(values)]
    elements = np.nan_to_num(np.rint(quotients)).astype(np.int8)
    packed[:] = _pack_nibbles(elements) if encoding is Encoding.INT4 else elements


@np.errstate(all="ignore")
def add_quotients(
    output: Values, base: Values | None, values: Values, divisor: float, factor: float
) -> tuple[float, float]:
    """Set `output` to `values / divisor * factor`, plus `base` unless that is None.

    Returns the sum of the squares before `base` is added, which may overflow, and the largest
    magnitude in `output`, which is NaN if any value is.
    """
    step = values / np.float32(divisor) * np.float32(factor)
    output[:] = step if base is None else base + step
    return float(np.dot(step, step)), float(np.abs(output).max())


@np.errstate(all="ignore")
def add_with_compensation(
    output: Values,
    errors: NDArray[np.uint16],
    parent: Values,
    addend: Values,
    compensation: memoryview,
) -> None:
    """Set `output` to `parent + (addend + compensation)`, and `errors` to its rounding error.

    `compensation` and `errors` are bfloat16, rounded to nearest with ties to even.
    """
    corrected = addend + _decode_bfloat16(compensation, len(output))
    output[:] = parent + corrected
    bits = (parent - output + corrected).view(np.uint32)
    errors[:] = (bits + 0x7FFF + (bits >> 16 & 1)) >> 16


@np.errstate(all="ignore")
def add_rounded_products(
    output: NDArray[np.uint32], values: Values, factor: float
) -> tuple[float, float]:
    """Add each integer nearest to `values * factor`, unless its magnitude exceeds 2 ** 30.

    Returns the sum of the squares of `values`, which may overflow, and their largest magnitude.
    """
    products = np.rint(values * np.float32(factor))
    output += np.where(np.abs(products) <= 2**30, products, 0).astype(np.int32).view(np.uint32)
    return float(np.dot(values, values)), float(np.abs(values).max())


def _decode_payload(payload: memoryview, value_count: int, encoding: Encoding) -> Values:
    return _DECODERS[encoding](payload, value_count).reshape(value_count)


def _decode_float32(payload: memoryview, value_count: int) -> Values:
    return np.frombuffer(payload, np.float32)


def _decode_bfloat16(payload: memoryview, value_count: int) -> Values:
    return np.left_shift(np.frombuffer(payload, np.uint16), 16, dtype=np.uint32).view(np.float32)


def _decode_scaled(encoding: Encoding, payload: memoryview, value_count: int) -> Values:
    scales, packed = _split_payload(payload, value_count, encoding)
    elements = _unpack_nibbles(packed)[:value_count] if encoding is Encoding.INT4 else packed
    return np.multiply(elements, scales.repeat(GROUP_SIZE)[:value_count], dtype=np.float32)


_DECODERS: dict[Encoding, Callable[[memoryview, int], Values]] = {
    Encoding.FLOAT32: _decode_float32,
    Encoding.BFLOAT16: _decode_bfloat16,
    Encoding.INT8: partial(_decode_scaled, Encoding.INT8),
    Encoding.INT4: partial(_decode_scaled, Encoding.INT4),
}


def _split_payload(
    payload: memoryview, value_count: int, encoding: Encoding
) -> tuple[Values, Elements]:
    """Return views of the scales and of the bytes that follow them."""
    content = np.frombuffer(payload, np.int8).reshape(encoding.get_payload_size(value_count))
    scales_size = encoding.group_bytes * -(-value_count // GROUP_SIZE)
    return content[:scales_size].view(np.float32), content[scales_size:]


def split_groups(elements: Elements, group_size: int) -> tuple[Elements, Elements]:
    """Return the complete groups and the remainder, each with one row per group."""
    stop = len(elements) - len(elements) % group_size
    return elements[:stop].reshape(-1, group_size), elements[None, stop:]


def _pack_nibbles(elements: Elements) -> Elements:
    padded = np.pad(elements, (0, len(elements) % 2))
    halves = (np.hsplit(groups, 2) for groups in split_groups(padded, GROUP_SIZE))
    return np.concatenate([low & 15 | high << 4 for low, high in halves], axis=None, dtype=np.int8)


def _unpack_nibbles(packed: Elements) -> Elements:
    groups = [np.hstack([g << 4 >> 4, g >> 4]) for g in split_groups(packed, GROUP_SIZE // 2)]
    return np.concatenate(groups, axis=None, dtype=np.int8)
