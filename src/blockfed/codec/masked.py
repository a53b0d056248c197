"""Secure aggregation's arithmetic: masked fixed-point values in the ring of 32-bit integers.

A site sends `round(weight * value / scale) + mask`. The sum of such payloads, minus the sum of
their masks, is the weighted sum of the values. `docs/encodings.md` specifies the format.
"""

from collections.abc import Iterable, Iterator

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from blockfed.model.codec import Encoding, Payload

SEED_BYTES = 32
MAX_SUM_MAGNITUDE = 2**30  # half of the values under a wrong mask exceed it
PRODUCT_ERROR_UNITS = 2**10  # bounds the float32 rounding of all products in one sum
MAX_TERM_COUNT = 2**20  # fixed, so that a new site does not change the scale of a pending update
PIECE_VALUE_COUNT = 2**15  # a piece and its temporary arrays fit in the L2 cache
AES_BLOCK_VALUE_COUNT = 4

RingValues = NDArray[np.uint32]

_ZERO_BYTES = memoryview(bytes(4 * PIECE_VALUE_COUNT))


class ValueRangeError(ValueError):
    """A value is not finite, or so large that a sum could overflow the ring."""


def compute_scale(max_value: float, weight_capacity: float) -> float:
    """Return the weighted value of one unit of the ring.

    No sum overflows that has at most `MAX_TERM_COUNT` terms, whose weights total at most
    `weight_capacity` and whose values have a magnitude of at most `max_value`.
    """
    return max_value * weight_capacity / (MAX_SUM_MAGNITUDE - PRODUCT_ERROR_UNITS - MAX_TERM_COUNT)


def mask_values(
    values: NDArray[np.float32],
    seed: bytes,
    chunk_index: int,
    *,
    weight: float,
    scale: float,
    max_value: float,
) -> Payload:
    """Overwrite `values` with their payload, and return a view of it.

    Raises ValueRangeError, with `values` unchanged, unless every magnitude is at most `max_value`.
    Two payloads of one `seed` and `chunk_index` reveal the difference of their values.
    """
    if not (largest := float(np.maximum(-values.min(), values.max()))) <= max_value:
        raise ValueRangeError(f"chunk {chunk_index} has the magnitude {largest}; {max_value=}")
    factor, output = np.float32(weight / scale), values.view(np.uint32)
    units = np.empty(min(len(values), PIECE_VALUE_COUNT), np.int32)
    for window, mask in _generate_mask(seed, chunk_index, len(values)):
        piece, piece_units = values[window], units[: len(mask)]
        np.rint(np.multiply(piece, factor, out=piece), out=piece)
        np.copyto(piece_units, piece, casting="unsafe")
        np.add(piece_units.view(np.uint32), mask, out=output[window])
    return Payload(Encoding.MASKED, len(values), output.data.cast("B"))


def add_payloads(
    output: RingValues, parent: RingValues | None, contents: Iterable[memoryview]
) -> None:
    """Set `output`, which may be `parent`, to the sum of `parent` and at least one payload."""
    for content in contents:
        np.add(np.frombuffer(content, np.uint32), 0 if parent is None else parent, out=output)
        parent = output


def add_masks(total: RingValues, seeds: Iterable[bytes], chunk_index: int) -> None:
    """Add the chunk's mask of each seed to `total`, in place."""
    for seed in seeds:
        for window, mask in _generate_mask(seed, chunk_index, len(total)):
            total[window] += mask


def sum_masks(seeds: Iterable[bytes], chunk_index: int, value_count: int) -> RingValues:
    total = np.zeros(value_count, np.uint32)
    add_masks(total, seeds, chunk_index)
    return total


def unmask_sum(
    masked_sum: memoryview, mask_sum: memoryview, scale: float
) -> NDArray[np.float32] | None:
    """Return the weighted sum of the values, or None if a payload or `mask_sum` is invalid.

    A wrong mask passes with probability 2 ** -value_count.
    """
    units = np.frombuffer(masked_sum, np.int32) - np.frombuffer(mask_sum, np.int32)
    if max(int(units.max()), -int(units.min())) > MAX_SUM_MAGNITUDE:
        return None
    weighted_sum: NDArray[np.float32] = np.multiply(units, np.float32(scale), dtype=np.float32)
    return weighted_sum


def _generate_mask(
    seed: bytes, chunk_index: int, value_count: int
) -> Iterator[tuple[slice, RingValues]]:
    """Yield the AES-256-CTR keystream in pieces, each valid until the next one.

    The counter's high 64 bits are `chunk_index`, so the ranges of two chunks are disjoint.
    """
    counter = (chunk_index << 64).to_bytes(16, "big")
    encryptor = Cipher(algorithms.AES256(seed), modes.CTR(counter)).encryptor()
    buffer = np.empty(min(value_count, PIECE_VALUE_COUNT) + AES_BLOCK_VALUE_COUNT, np.uint32)
    for start in range(0, value_count, PIECE_VALUE_COUNT):
        count = min(PIECE_VALUE_COUNT, value_count - start)
        encryptor.update_into(_ZERO_BYTES[: 4 * count], buffer.data.cast("B"))
        yield slice(start, start + count), buffer[:count]
