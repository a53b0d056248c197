"""The definition of the functions in `_native.c`, and their replacement where it is not built."""

import math

import numpy as np
from numpy.typing import NDArray

from blockfed.model.codec import GROUP_SIZE, Encoding

Values = NDArray[np.float32]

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
    if encoding is Encoding.INT8:
        scales, _ = _split_int8(payload, value_count)
        if not ((scales >= 0) & np.isfinite(scales * 128)).all():
            return math.nan
    values = _decode_payload(payload, value_count, encoding)
    return float(np.dot(values, values))


@np.errstate(all="ignore")
def quantize(output: NDArray[np.uint8], values: Values) -> None:
    """Write `values` as int8. A group with a non-finite value gets a non-finite scale."""
    scales, elements = _split_int8(output.data, len(values))
    largest = np.maximum.reduceat(np.abs(values), np.arange(0, len(values), GROUP_SIZE))
    scales[:] = np.maximum(largest / 127, _FLOAT32.smallest_normal)
    elements[:] = np.nan_to_num(np.rint(values / scales.repeat(GROUP_SIZE)[: len(values)]))


def _decode_payload(payload: memoryview, value_count: int, encoding: Encoding) -> Values:
    return _DECODERS[encoding](payload, value_count).reshape(value_count)


def _decode_float32(payload: memoryview, value_count: int) -> Values:
    return np.frombuffer(payload, np.float32)


def _decode_bfloat16(payload: memoryview, value_count: int) -> Values:
    return np.left_shift(np.frombuffer(payload, np.uint16), 16, dtype=np.uint32).view(np.float32)


def _decode_int8(payload: memoryview, value_count: int) -> Values:
    scales, elements = _split_int8(payload, value_count)
    return np.multiply(elements, scales.repeat(GROUP_SIZE)[:value_count], dtype=np.float32)


_DECODERS = {
    Encoding.FLOAT32: _decode_float32,
    Encoding.BFLOAT16: _decode_bfloat16,
    Encoding.INT8: _decode_int8,
}


def _split_int8(payload: memoryview, value_count: int) -> tuple[Values, NDArray[np.int8]]:
    scales_size = Encoding.INT8.get_payload_size(value_count) - value_count
    elements = np.frombuffer(payload[scales_size:], np.int8).reshape(value_count)
    return np.frombuffer(payload[:scales_size], np.float32), elements
