"""Synthetic tensor values, as windows into random tables. See journal/simulator.md."""

import functools

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from blockfed.codec.kernels import Values, encode_values
from blockfed.model.codec import GROUP_SIZE, Encoding, Payload
from blockfed.model.dtypes import get_dtype
from blockfed.model.layout import Chunk
from blockfed.simulation.workload import ValueKind, Workload

WEIGHT_SCALE = 0.04
DELTA_SCALE = 3e-4
COMMON_VARIANCE_FRACTION = 0.3  # of a delta; it keeps the mean of many sites from shrinking
PERIOD = 1024  # of that common component. All windows of one chunk and base have one phase.
WINDOW_COUNT = 4099
# Encoding every large chunk would cost the sites more CPU time than the servers' whole round.
# Those chunks therefore draw on fewer windows, whose payloads are cached.
MIN_CACHED_CHUNK_BYTES = 1 << 20
CACHED_WINDOW_COUNT = 47

Indexes = slice | NDArray[np.int64]  # a slice selects every element


class ValueTable:
    """The initial model and every delta of a workload."""

    def __init__(self, workload: Workload) -> None:
        self.encoding = workload.upload_encoding
        self._chunk_bytes = workload.cluster.chunk_bytes
        generator = np.random.default_rng(workload.seed)
        size = (WINDOW_COUNT + self._chunk_bytes // 4 // PERIOD + 1) * PERIOD
        self._weights = _generate_weights(generator, size)
        if workload.values is ValueKind.REALISTIC:
            self._deltas = _generate_realistic_deltas(generator, self._weights)
        else:
            self._deltas = _generate_incompressible_deltas(generator, size)
        self._deltas.flags.writeable = False
        self._encode_cached_window = functools.cache(self._encode_window)

    def get_delta(self, site_index: int, base_version: int, chunk: Chunk) -> Values:
        offset = self._get_offset(site_index, base_version, chunk)
        return self._deltas[offset : offset + chunk.value_count]

    def generate_payload(self, site_index: int, base_version: int, chunk: Chunk) -> Payload:
        """Return a site's upload in the workload's encoding."""
        encode = self._encode_cached_window if self._is_cached(chunk) else self._encode_window
        return encode(self._get_offset(site_index, base_version, chunk), chunk.value_count)

    def decode_delta(
        self, site_index: int, base_version: int, chunk: Chunk, indexes: Indexes
    ) -> NDArray[np.floating]:
        """Return the exact values that `indexes` of an upload denote, without the decoders."""
        if self.encoding.is_exact or self.encoding is Encoding.MASKED:
            return self.get_delta(site_index, base_version, chunk)[indexes]
        return _decode_payload(self.generate_payload(site_index, base_version, chunk), indexes)

    def generate_initial_values(self, name: str, start: int, stop: int) -> Values:
        """Return the elements `start:stop` of tensor `name` in version 0."""
        offset = (xxh3_64_intdigest(name.encode()) * GROUP_SIZE + start) % len(self._weights)
        head = self._weights[offset:][: stop - start]
        tail_size = stop - start - len(head)
        return np.concatenate([head, np.resize(self._weights[:tail_size], tail_size)])

    def _is_cached(self, chunk: Chunk) -> bool:
        return chunk.size == self._chunk_bytes >= MIN_CACHED_CHUNK_BYTES

    def _get_offset(self, site_index: int, base_version: int, chunk: Chunk) -> int:
        is_cached = self._is_cached(chunk)
        window_count = CACHED_WINDOW_COUNT if is_cached else WINDOW_COUNT
        chunk_key = xxh3_64_intdigest(chunk.index.to_bytes(8), seed=base_version)
        # Two sites that share a window in one chunk have independent ones in the next.
        key = xxh3_64_intdigest((site_index // window_count).to_bytes(8), seed=chunk_key)
        window_index = (key + site_index) % window_count * (WINDOW_COUNT // window_count)
        phase = base_version % 2 * PERIOD // 2 if is_cached else chunk_key % PERIOD
        return window_index * PERIOD + phase

    def _encode_window(self, offset: int, value_count: int) -> Payload:
        return encode_values(self._deltas[offset : offset + value_count], self.encoding)


def _generate_weights(generator: np.random.Generator, size: int) -> Values:
    """Return normal values whose scale varies between groups, as between a layer's rows."""
    scales = WEIGHT_SCALE * generator.lognormal(0, 0.5, size // GROUP_SIZE).astype(np.float32)
    return generator.standard_normal(size, np.float32) * scales.repeat(GROUP_SIZE)


def _generate_realistic_deltas(generator: np.random.Generator, weights: Values) -> Values:
    half_period = generator.standard_normal(PERIOD // 2, np.float32)
    # The halves cancel over two rounds, so the weights do not drift.
    common = np.resize(np.concatenate([half_period, -half_period]), len(weights))
    own, spread = generator.standard_normal((2, len(weights)), np.float32)
    noise = COMMON_VARIANCE_FRACTION**0.5 * common + (1 - COMMON_VARIANCE_FRACTION) ** 0.5 * own
    trained: Values = weights + DELTA_SCALE * np.exp(0.3 * spread) * noise
    return trained - weights  # its low mantissa bits are zero, as at a real site


def _generate_incompressible_deltas(generator: np.random.Generator, size: int) -> Values:
    """Return full mantissas with exponents that are too far apart to share one in a group."""
    exponents = generator.integers(-24, 3, size, np.int32)
    deltas: Values = np.ldexp(DELTA_SCALE * generator.standard_normal(size, np.float32), exponents)
    return deltas


def _decode_payload(payload: Payload, indexes: Indexes) -> NDArray[np.floating]:
    encoding, value_count, content = payload
    if encoding is Encoding.BFLOAT16:
        return (np.frombuffer(content, np.uint16)[indexes].astype(np.uint32) << 16).view(np.float32)
    positions = np.arange(value_count) if isinstance(indexes, slice) else indexes
    scale_dtype = get_dtype("BF16" if encoding is Encoding.TERNARY else "F32")
    scales = np.frombuffer(content, scale_dtype, -(-value_count // GROUP_SIZE))
    packed = np.frombuffer(content, np.int8, offset=scales.nbytes)
    groups, offsets = np.divmod(positions, GROUP_SIZE)
    if (bits := encoding.value_bits) < 8:
        byte_counts = (np.minimum(value_count - groups * GROUP_SIZE, GROUP_SIZE) * bits + 7) // 8
        field_indexes, byte_offsets = np.divmod(offsets, byte_counts)
        fields = packed[groups * (GROUP_SIZE * bits // 8) + byte_offsets] >> bits * field_indexes
        elements = (fields + 2 ** (bits - 1)) % 2**bits - 2 ** (bits - 1)
    else:
        elements = packed[positions]
    values: NDArray[np.float64] = scales[groups].astype(np.float64) * elements
    return values
