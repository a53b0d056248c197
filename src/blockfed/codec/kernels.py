"""The arithmetic that touches every uploaded byte."""

import itertools
import math
from collections.abc import Callable, Sequence
from functools import partial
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
Terms = tuple[tuple[memoryview, float], ...]  # each payload's content and weight


def view_values(payload: memoryview) -> Values:
    return np.frombuffer(payload, np.float32)


def view_bytes(values: Values) -> memoryview:
    return values.data.cast("B")


class Codec:
    """The kernels of an encoding of fixed size, which `_backend` decodes."""

    def __init__(self, encoding: Encoding, encode: Callable[[Values], memoryview]) -> None:
        self.encoding = encoding
        self._encode = encode

    @property
    def is_fast(self) -> bool:
        """False if this machine decodes more slowly than it would receive float32."""
        return True

    def encode_values(self, values: Values) -> Payload:
        return Payload(self.encoding, len(values), self._encode(values))

    def encode_step(self, base: Values, step: Values) -> tuple[Values, Payload | None]:
        """Return `base` advanced by `step`, and a payload whose sum with `base` has those bits.

        A lossy encoding rounds the step. An exact one never changes the sum, and may give None.
        """
        if self.encoding.is_exact:
            return base + step, None
        payload = self.encode_values(step)
        return fold_payloads(base, [(payload, 1)]), payload

    def fold_terms(self, output: Values, parent: Values | None, terms: Terms) -> None:
        _backend.fold(output, parent, terms, self.encoding)

    def compute_squared_norm(self, content: memoryview, value_count: int) -> float:
        """Return the sum of squares, which may overflow, or NaN if `content` is malformed."""
        return _backend.compute_squared_norm(content, value_count, self.encoding)


class _LosslessCodec(Codec):
    """Gives float32 for values that do not shrink. Without the C extension, only zeros do."""

    @property
    def is_fast(self) -> bool:
        return HAS_LOSSLESS_EXTENSION

    def encode_values(self, values: Values) -> Payload:
        payload = super().encode_values(values)
        return payload if len(payload.content) < values.nbytes else encode_values(values)

    def encode_step(self, base: Values, step: Values) -> tuple[Values, Payload | None]:
        """Encode `values - base`. Unlike `step`, it has no bits below the last one of `base`."""
        values = base + step
        content = _lossless.encode(view_bytes(values), view_bytes(base)) if self.is_fast else None
        if content is None or len(content) >= values.nbytes:
            return values, None
        # The copy releases the encoder's buffer, which is larger than `values`.
        return values, Payload(self.encoding, len(values), memoryview(bytes(content)))

    def fold_terms(self, output: Values, parent: Values | None, terms: Terms) -> None:
        if self.is_fast:
            _lossless.fold(output, parent, terms)
        else:
            decoded = tuple((view_bytes(decode_lossless(c, len(output))), w) for c, w in terms)
            _backend.fold(output, parent, decoded, Encoding.FLOAT32)

    def compute_squared_norm(self, content: memoryview, value_count: int) -> float:
        if self.is_fast:
            return _lossless.compute_squared_norm(content, value_count)
        try:
            return compute_squared_norm(decode_lossless(content, value_count))
        except ValueError:
            return math.nan


def _encode_lossless(values: Values) -> memoryview:
    content = view_bytes(values)
    if HAS_LOSSLESS_EXTENSION:
        return _lossless.encode(content)
    return content if values.view(np.uint32).any() else content[:0]


@np.errstate(all="ignore")
def _encode_bfloat16(values: Values) -> memoryview:
    return values.astype(get_dtype("BF16")).view(np.uint8).data


def _quantize_values(encoding: Encoding, values: Values) -> memoryview:
    content = np.empty(encoding.get_payload_size(len(values)), np.uint8)
    _backend.quantize(content, values, encoding)
    return content.data


CODECS = {
    codec.encoding: codec
    for codec in (
        Codec(Encoding.FLOAT32, view_bytes),
        _LosslessCodec(Encoding.LOSSLESS, _encode_lossless),
        Codec(Encoding.BFLOAT16, _encode_bfloat16),
        Codec(Encoding.INT8, partial(_quantize_values, Encoding.INT8)),
        Codec(Encoding.INT4, partial(_quantize_values, Encoding.INT4)),
    )
}


def encode_values(values: Values, encoding: Encoding = Encoding.FLOAT32) -> Payload:
    """Return the payload of `values`, which for float32 is a view of them."""
    return CODECS[encoding].encode_values(values)


def select_upload_encoding(precision: Encoding) -> Encoding:
    """Return what `compress_payload` makes of payloads in a schema's upload encoding."""
    is_compressed = precision is Encoding.FLOAT32 and HAS_LOSSLESS_EXTENSION
    return Encoding.LOSSLESS if is_compressed else precision


def compress_payload(payload: Payload) -> Payload:
    """Return a smaller payload of the same values, or else `payload`."""
    if payload.encoding is Encoding.FLOAT32:
        compressed = encode_values(view_values(payload.content), Encoding.LOSSLESS)
        return payload if compressed.encoding is payload.encoding else compressed
    # The squares of tiny values underflow, so a norm of zero is not sufficient.
    if compute_payload_squared_norm(payload) == 0 and not decode_values(payload).any():
        return Payload(Encoding.LOSSLESS, payload.value_count, payload.content[:0])
    return payload


def decode_values(payload: Payload) -> Values:
    return fold_payloads(None, [(payload, 1)])


def compute_payload_squared_norm(payload: Payload) -> float:
    """Return the sum of squares. It is finite if and only if the payload and values are valid."""
    encoding, value_count, content = payload
    squared_norm = CODECS[encoding].compute_squared_norm(content, value_count)
    if math.isinf(squared_norm):  # a finite value's square may overflow float32
        return float(np.square(decode_values(payload), dtype=np.float64).sum())
    return squared_norm


def compute_squared_norm(values: Values) -> float:
    return compute_payload_squared_norm(encode_values(values))


def fold_payloads(
    parent: Values | None, terms: Sequence[tuple[Payload, float]], output: Values | None = None
) -> Values:
    """Return `parent` plus each (payload, weight) of `terms`, added in order.

    `output` is a new array by default, and may be `parent`. The result depends on the decoded
    values only, and is the same on every machine. An overflow holds the block at finalization.
    """
    if output is None:
        output = np.empty(terms[0][0].value_count, np.float32)
    for encoding, run in itertools.groupby(terms, lambda term: term[0].encoding):
        contents = tuple((payload.content, weight) for payload, weight in run)
        CODECS[encoding].fold_terms(output, parent, contents)
        parent = output
    return output
