"""The arithmetic that touches every uploaded byte."""

import itertools
import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from blockfed.codec import numpy_kernels
from blockfed.codec.numpy_lossless import decode_lossless
from blockfed.model.codec import Encoding, Payload
from blockfed.model.dtypes import get_dtype

try:
    from blockfed.codec import _native as _backend
except ImportError:  # installed without a C compiler
    if not TYPE_CHECKING:
        _backend = numpy_kernels

try:
    from blockfed.codec import _lossless
except ImportError:
    HAS_LOSSLESS_EXTENSION = False
else:
    HAS_LOSSLESS_EXTENSION = True

IS_NATIVE = _backend is not numpy_kernels and HAS_LOSSLESS_EXTENSION

Values = NDArray[np.float32]


def view_values(payload: memoryview) -> Values:
    return np.frombuffer(payload, np.float32)


def view_bytes(values: Values) -> memoryview:
    return values.data.cast("B")


def encode_values(values: Values, encoding: Encoding = Encoding.FLOAT32) -> Payload:
    """Return the payload of `values`, which for float32 is a view of them."""
    if encoding is Encoding.FLOAT32:
        return Payload(encoding, len(values), view_bytes(values))
    if encoding is Encoding.LOSSLESS:
        return compress_payload(encode_values(values))
    content = np.empty(encoding.get_payload_size(len(values)), np.uint8)
    if encoding is Encoding.INT8:
        _backend.quantize(content, values)
    else:
        with np.errstate(all="ignore"):
            content.view(get_dtype("BF16"))[:] = values
    return Payload(encoding, len(values), content.data)


def select_upload_encoding(precision: Encoding) -> Encoding:
    """Return what `compress_payload` makes of payloads in a schema's upload encoding."""
    is_compressed = precision is Encoding.FLOAT32 and HAS_LOSSLESS_EXTENSION
    return Encoding.LOSSLESS if is_compressed else precision


def compress_payload(payload: Payload) -> Payload:
    """Return a smaller payload of the same values, or else `payload`."""
    encoding, value_count, content = payload
    if select_upload_encoding(encoding) is Encoding.LOSSLESS:
        content = _lossless.encode(content)
    elif _is_zero(payload):
        content = content[:0]
    is_smaller = len(content) < len(payload.content)
    return Payload(Encoding.LOSSLESS, value_count, content) if is_smaller else payload


def _is_zero(payload: Payload) -> bool:
    elements = np.frombuffer(payload.content, np.uint8)
    if payload.encoding is Encoding.INT8:
        if not math.isfinite(compute_payload_squared_norm(payload)):
            return False
        elements = elements[-payload.value_count :]
    return not elements.max()


def decode_values(payload: Payload) -> Values:
    return fold_payloads(None, [(payload, 1)])


def compute_payload_squared_norm(payload: Payload) -> float:
    """Return the sum of squares. It is finite if and only if the payload and values are valid."""
    encoding, value_count, content = payload
    if encoding is not Encoding.LOSSLESS:
        squared_norm = _backend.compute_squared_norm(content, value_count, encoding)
    elif HAS_LOSSLESS_EXTENSION:
        squared_norm = _lossless.compute_squared_norm(content, value_count)
    else:
        try:
            return compute_squared_norm(decode_lossless(content, value_count))
        except ValueError:
            return math.nan
    if math.isinf(squared_norm):  # a finite value's square may overflow float32
        return float(np.square(decode_values(payload), dtype=np.float64).sum())
    return squared_norm


def compute_squared_norm(values: Values) -> float:
    return compute_payload_squared_norm(encode_values(values))


def fold_payloads(parent: Values | None, terms: Sequence[tuple[Payload, float]]) -> Values:
    """Return a new array: `parent` plus each (payload, weight) of `terms`, added in order.

    The result depends on the decoded values only, and is the same on every machine. An overflow
    holds the block at finalization.
    """
    result = np.empty(terms[0][0].value_count, np.float32)
    for encoding, run in itertools.groupby(terms, lambda term: term[0].encoding):
        contents = tuple((payload.content, weight) for payload, weight in run)
        if encoding is not Encoding.LOSSLESS:
            _backend.fold(result, parent, contents, encoding)
        elif HAS_LOSSLESS_EXTENSION:
            _lossless.fold(result, parent, contents)
        else:
            decoded = tuple((view_bytes(decode_lossless(c, len(result))), w) for c, w in contents)
            _backend.fold(result, parent, decoded, Encoding.FLOAT32)
        parent = result
    return result
