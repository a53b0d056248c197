"""The arithmetic that touches every uploaded byte."""

import contextlib
import itertools
import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from blockfed.codec import numpy_kernels, numpy_ternary
from blockfed.codec.numpy_lossless import decode_lossless
from blockfed.model.codec import Encoding, Payload
from blockfed.model.dtypes import get_dtype

try:
    from blockfed.codec import _native as _backend
    from blockfed.codec import _ternary
except ImportError:  # installed without a C compiler
    if not TYPE_CHECKING:
        _backend, _ternary = numpy_kernels, numpy_ternary

try:
    from blockfed.codec import _lossless
except ImportError:
    HAS_LOSSLESS_EXTENSION = False
else:
    HAS_LOSSLESS_EXTENSION = True

IS_NATIVE = _backend is not numpy_kernels and HAS_LOSSLESS_EXTENSION
LOSSLESS_VALUE_BITS = 20  # about the least that a nonzero value of a lossy encoding takes

Values = NDArray[np.float32]
Terms = tuple[tuple[memoryview, float], ...]  # each payload's content and weight


def view_values(payload: memoryview) -> Values:
    return np.frombuffer(payload, np.float32)


def view_bytes(values: Values) -> memoryview:
    return values.data.cast("B")


class AppliedStep(NamedTuple):
    values: Values
    payload: Payload | None  # its sum with the base has the bits of `values`
    squared_norm: float  # of the step
    largest_magnitude: float  # of `values`; NaN if any of them is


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

    def encode_step(self, values: Values) -> Payload:
        return self.encode_values(values)

    def apply_step(
        self, base: Values, direction: Values, divisor: float = 1, factor: float = 1
    ) -> AppliedStep:
        """Advance `base` by the step `direction / divisor * factor`.

        A lossy encoding rounds the step. An exact one keeps the sum, and may give no payload.
        """
        if self.encoding.is_exact:
            return add_quotients(base, direction, divisor, factor)
        payload = self.encode_step(add_quotients(None, direction, divisor, factor).values)
        values = fold_payloads(base, [(payload, 1)])
        squared_norm = compute_payload_squared_norm(payload)
        step = AppliedStep(values, payload, squared_norm, find_largest_magnitude(values))
        return self.compress_step(step, base)

    def compress_step(self, step: AppliedStep, base: Values) -> AppliedStep:
        """Return a lossy `step`, possibly with a smaller payload that gives the same values."""
        return step

    def allocate_sum(self, parent: Values | None, payloads: Sequence[Payload]) -> Values:
        return np.empty(payloads[0].value_count, np.float32)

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

    def apply_step(
        self, base: Values, direction: Values, divisor: float = 1, factor: float = 1
    ) -> AppliedStep:
        """Encode `values - base`. Unlike the step, it has no bits below the last one of `base`."""
        result = add_quotients(base, direction, divisor, factor)
        return result._replace(payload=_encode_difference(result.values, base, base.nbytes))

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


class _Int4Codec(Codec):
    def compress_step(self, step: AppliedStep, base: Values) -> AppliedStep:
        """Prefer a smaller lossless step."""
        if step.payload and _is_sparse(step.payload):
            payload = _encode_difference(step.values, base, len(step.payload.content))
            return step._replace(payload=payload or step.payload)
        return step


class _TernaryCodec(_Int4Codec):
    def encode_step(self, values: Values) -> Payload:
        """Unlike an upload, a step needs no gain, because its residual follows later."""
        return Payload(self.encoding, len(values), _encode_ternary(values, has_gain=False))

    def fold_terms(self, output: Values, parent: Values | None, terms: Terms) -> None:
        _ternary.fold(output, parent, terms)

    def compute_squared_norm(self, content: memoryview, value_count: int) -> float:
        return _ternary.compute_squared_norm(content, value_count)


class _MaskedCodec(Codec):
    """Its `Values` hold the bits of uint32 ring elements, which no float operation may touch."""

    def allocate_sum(self, parent: Values | None, payloads: Sequence[Payload]) -> Values:
        """A sum is wide only if all of its terms are: a subset's fractions cannot be unmasked."""
        word_count = min(payload.content.nbytes // 4 for payload in payloads)
        return np.empty(word_count if parent is None else min(word_count, len(parent)), np.float32)

    def fold_terms(self, output: Values, parent: Values | None, terms: Terms) -> None:
        """Ignore the weights. Sites apply them, because a server's could isolate one update."""
        for content, _ in terms:
            total = 0 if parent is None else parent[: len(output)].view(np.uint32)
            np.add(
                np.frombuffer(content, np.uint32, len(output)), total, out=output.view(np.uint32)
            )
            parent = output

    def compute_squared_norm(self, content: memoryview, value_count: int) -> float:
        """Return 0: every payload is valid, and the site declares its norms."""
        return 0


def _is_sparse(payload: Payload) -> bool:
    """Return whether a lossy payload has enough zeros, as of frozen tensors, to be compressible."""
    nonzero_bytes = int(np.count_nonzero(np.frombuffer(payload.content, np.uint8)))
    return nonzero_bytes * LOSSLESS_VALUE_BITS <= len(payload.content) * payload.encoding.value_bits


def _encode_difference(values: Values, base: Values, size_limit: int) -> Payload | None:
    """Return `values - base` as lossless, if that is exact and below `size_limit` bytes."""
    if not HAS_LOSSLESS_EXTENSION:
        return None
    content = _lossless.encode(view_bytes(values), view_bytes(base))
    if content is None or len(content) >= size_limit:
        return None
    # The copy releases the encoder's buffer, which is larger than `values`.
    return Payload(Encoding.LOSSLESS, len(values), memoryview(bytes(content)))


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


def _encode_ternary(values: Values, has_gain: bool = True) -> memoryview:
    content = np.empty(Encoding.TERNARY.get_payload_size(len(values)), np.uint8)
    _ternary.quantize(content, values, has_gain)
    return content.data


CODECS = {
    codec.encoding: codec
    for codec in (
        Codec(Encoding.FLOAT32, view_bytes),
        _LosslessCodec(Encoding.LOSSLESS, _encode_lossless),
        Codec(Encoding.BFLOAT16, _encode_bfloat16),
        Codec(Encoding.INT8, partial(_quantize_values, Encoding.INT8)),
        _Int4Codec(Encoding.INT4, partial(_quantize_values, Encoding.INT4)),
        _TernaryCodec(Encoding.TERNARY, _encode_ternary),
        _MaskedCodec(Encoding.MASKED, view_bytes),
    )
}


def encode_values(values: Values, encoding: Encoding = Encoding.FLOAT32) -> Payload:
    """Return the payload of `values`, which for float32 is a view of them."""
    return CODECS[encoding].encode_values(values)


def select_upload_encoding(precision: Encoding) -> Encoding:
    """Return what `compress_payload` makes of payloads in `precision`."""
    is_compressed = precision is Encoding.FLOAT32 and HAS_LOSSLESS_EXTENSION
    return Encoding.LOSSLESS if is_compressed else precision


def compress_payload(payload: Payload) -> Payload:
    """Return a smaller payload of the same values, or else `payload`."""
    encoding, _, content = payload
    if encoding is Encoding.FLOAT32:
        values = view_values(content)
    elif _is_sparse(payload):
        values = decode_values(payload)
    else:
        return payload
    compressed = encode_values(values, Encoding.LOSSLESS)
    return compressed if len(compressed.content) < len(content) else payload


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


def find_largest_magnitude(values: Values) -> float:
    """Return NaN if any value is."""
    return float(np.maximum(-values.min(), values.max()))


def add_quotients(
    base: Values | None, values: Values, divisor: float, factor: float = 1
) -> AppliedStep:
    """Return `values / divisor * factor`, plus `base` unless that is None, from one pass."""
    output = np.empty_like(values)
    squared_norm, largest = _backend.add_quotients(output, base, values, divisor, factor)
    if math.isinf(squared_norm):  # a finite value's square may overflow float32
        squared_norm = compute_squared_norm(values) * (factor / divisor) * (factor / divisor)
    return AppliedStep(output, None, squared_norm, largest)


def add_with_compensation(
    parent: Values, addend: Values, compensation: memoryview | None
) -> tuple[Values, memoryview]:
    """Return one step of Kahan summation: the sum, and the next `compensation`, as bfloat16."""
    output, errors = np.empty_like(parent), np.empty(len(parent), np.uint16)
    _backend.add_with_compensation(
        output, errors, parent, addend, compensation or np.zeros_like(errors).data
    )
    return output, errors.data


def add_rounded_products(
    output: NDArray[np.uint32], values: Values, factor: float
) -> tuple[float, float]:
    """Add the integers nearest to `values * factor`.

    Returns the squared norm of `values` and their largest magnitude, which is NaN if any value is.
    """
    squared_norm, largest = _backend.add_rounded_products(output, values, factor)
    return compute_squared_norm(values) if math.isinf(squared_norm) else squared_norm, largest


def fold_payloads(
    parent: Values | None, terms: Sequence[tuple[Payload, float]], output: Values | None = None
) -> Values:
    """Return `parent` plus each (payload, weight) of `terms`, added in order.

    `output` is a new array by default, and may be `parent`. The result depends on the decoded
    values only, and is the same on every machine. An overflow holds the block at finalization.
    """
    if output is None:
        output = CODECS[terms[0][0].encoding].allocate_sum(parent, [term[0] for term in terms])
    for encoding, run in itertools.groupby(terms, lambda term: term[0].encoding):
        contents = tuple((payload.content, weight) for payload, weight in run)
        CODECS[encoding].fold_terms(output, parent, contents)
        parent = output
    return output


def has_fused_norm(encoding: Encoding) -> bool:
    """Return whether a norm costs as much as a fold, so that `fold_and_measure` joins the two."""
    return encoding is Encoding.LOSSLESS and HAS_LOSSLESS_EXTENSION


def fold_and_measure(terms: Sequence[tuple[Payload, float]]) -> tuple[Values | None, list[float]]:
    """Return the sum of `terms` and each `compute_payload_squared_norm`, from one decoding.

    Requires `has_fused_norm`. The sum is None if a payload is invalid or its squares overflow.
    """
    output = np.empty(terms[0][0].value_count, np.float32)
    contents = tuple([(payload.content, weight) for payload, weight in terms])
    with contextlib.suppress(ValueError):
        if math.isfinite(sum(squared_norms := _lossless.fold(output, None, contents, True))):
            return output, squared_norms
    return None, [compute_payload_squared_norm(payload) for payload, _ in terms]
