"""The arithmetic that touches every uploaded byte."""

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from blockfed.aggregation import numpy_kernels
from blockfed.model.codec import Encoding
from blockfed.model.dtypes import get_dtype

try:
    from blockfed.aggregation import _native as _backend
except ImportError:  # installed without a C compiler
    if not TYPE_CHECKING:
        _backend = numpy_kernels

IS_NATIVE = _backend is not numpy_kernels

Values = NDArray[np.float32]


def view_values(payload: memoryview) -> Values:
    return np.frombuffer(payload, np.float32)


def view_bytes(values: Values) -> memoryview:
    return values.data.cast("B")


def encode_values(values: Values, encoding: Encoding) -> memoryview:
    """Return the payload of `values`, which for float32 is a view of them."""
    if encoding is Encoding.FLOAT32:
        return view_bytes(values)
    payload = np.empty(encoding.get_payload_size(len(values)), np.uint8)
    if encoding is Encoding.INT8:
        _backend.quantize(payload, values)
    else:
        with np.errstate(all="ignore"):
            payload.view(get_dtype("BF16"))[:] = values
    return payload.data


def decode_values(payload: memoryview, encoding: Encoding) -> Values:
    return fold_chunks(None, [payload], [1], encoding)


def compute_payload_squared_norm(payload: memoryview, encoding: Encoding) -> float:
    """Return the sum of squares. It is finite if and only if every value and scale is valid."""
    value_count = encoding.count_values(len(payload))
    squared_norm = _backend.compute_squared_norm(payload, value_count, encoding)
    if math.isinf(squared_norm):  # a finite value's square may overflow float32
        values = decode_values(payload, encoding)
        return float(np.square(values, dtype=np.float64).sum())
    return squared_norm


def compute_squared_norm(values: Values) -> float:
    return compute_payload_squared_norm(view_bytes(values), Encoding.FLOAT32)


def fold_chunks(
    parent: Values | None,
    payloads: Sequence[memoryview],
    weights: Sequence[float],
    encoding: Encoding = Encoding.FLOAT32,
) -> Values:
    """Return a new array: `parent` plus the weighted sum of `payloads`.

    The result is the same on every machine. An overflow holds the block at finalization.
    """
    result = np.empty(encoding.count_values(len(payloads[0])), np.float32)
    _backend.fold(result, parent, tuple(zip(payloads, weights, strict=True)), encoding)
    return result
