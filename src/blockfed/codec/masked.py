"""Secure aggregation's arithmetic: masked fixed-point values in the ring of 32-bit integers.

A site sends `round(weight * value / scale) + mask`. The sum of such payloads, minus the sum of
their masks, is the weighted sum of the values. A wide payload appends a masked word for each
value's fraction of a unit.

- The product `value * float32(weight / scale)` is a float32, and ties round to even. One below 8 is
  rounded at random instead, without bias, in a buffer and in a parameter whose delta is that small
  throughout. A worker raises a sum of running variances from 0 to one unit, or if wide to 2^-16.
- `scale` is `max_value * W / (2^30 - 2^20 - 2^10)`, where `max_value` is `max_delta` or
  `max_buffer_value` and W is the weight capacity. The subtracted terms cover rounding.
- The mask is the AES-256-CTR keystream of the update's random seed, from the big-endian counter
  `chunk_index * 2^32 + 2`.
- An unmasked sum beyond 2^30 holds the block. A wrong mask of n values passes that check with
  probability 2^-n.
- A wide payload's further words are `round((product - units) * 2^16) + mask`, where `units` is the
  rounded product and the keystream continues. A sum uses them only if every member has sent them.
- In `wide_chunks`, bit N % 4 of hexadecimal digit N // 4, from the left, stands for chunk N. If it
  is not empty, every offset in the update's outbox, staging and persisted files is doubled.
"""

from collections.abc import Iterable

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from numpy.typing import NDArray

from blockfed.codec.kernels import add_rounded_products
from blockfed.model.codec import Encoding, Payload
from blockfed.model.config import MAX_CHUNK_BYTES

SEED_BYTES = 32
MAX_SUM_MAGNITUDE = 2**30  # half of the values under a wrong mask exceed it
PRODUCT_ERROR_UNITS = 2**10  # bounds the float32 rounding of all products in one sum
MAX_TERM_COUNT = 2**20  # fixed, so that a new site does not change the scale of a pending update
MAX_WEIGHT_PER_CAPACITY = 3  # up to this total, a sum beyond the range cannot wrap back into it
TAG_VALUE_COUNT = 4
MAX_STOCHASTIC_UNITS = 8
FRACTIONS_PER_UNIT = 2**16  # times MAX_SITE_COUNT, it is below MAX_SUM_MAGNITUDE

RingValues = NDArray[np.uint32]

_ZERO_BYTES = memoryview(bytes(MAX_CHUNK_BYTES))  # never written, so it takes no memory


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
    is_wide: bool = False,
) -> tuple[Payload, float]:
    """Return the payload and the squared norm of `values`.

    Raises ValueRangeError unless every magnitude is at most `max_value`.
    Two payloads of one `seed` and `chunk_index` reveal the difference of their values.
    """
    output = _generate_mask(seed, chunk_index, len(values) * (1 + is_wide))
    squared_norm, largest = add_rounded_products(output[: len(values)], values, weight / scale)
    if not largest <= np.float32(max_value):
        raise ValueRangeError(f"chunk {chunk_index} has the magnitude {largest}; {max_value=}")
    if is_wide:
        fractions = values * np.float32(weight / scale)
        fractions -= np.rint(fractions)
        add_rounded_products(output[len(values) :], fractions, FRACTIONS_PER_UNIT)
    return Payload(Encoding.MASKED, len(values), output.data.cast("B")), squared_norm


def round_stochastically(words: RingValues, values: NDArray[np.float32], factor: float) -> None:
    """Correct `words`, from `mask_values`, so that small products are right in expectation.

    Rounding to the nearest unit errs equally at all sites, and erases what is below half a unit.
    `words` has a row of units and, if wide, one of fractions, which compensate the corrections.
    """
    products = values * np.float32(factor)
    offsets = np.random.default_rng().random(len(values), np.float32)
    floors = np.floor(products)
    corrections = (floors + (offsets < products - floors) - np.rint(products)).astype(np.int32)
    corrections *= np.abs(products) < MAX_STOCHASTIC_UNITS
    words[0] += corrections.view(np.uint32)
    if len(words) > 1:
        words[1] -= (corrections * FRACTIONS_PER_UNIT).view(np.uint32)


def add_masks(total: RingValues, seeds: Iterable[bytes], chunk_index: int) -> None:
    """Add the chunk's mask of each seed to `total`, in place."""
    for seed in seeds:
        total += _generate_mask(seed, chunk_index, len(total))


def sum_masks(seeds: Iterable[bytes], chunk_index: int, value_count: int) -> RingValues:
    total = np.zeros(value_count, np.uint32)
    add_masks(total, seeds, chunk_index)
    return total


def unmask_sum(
    masked_sum: memoryview, mask_sum: memoryview, scale: float, *, is_wide: bool = False
) -> NDArray[np.float32] | None:
    """Return the weighted sum of the values, or None if a payload or `mask_sum` is invalid.

    A wrong mask passes with probability 2 ** -value_count.
    """
    units = np.frombuffer(masked_sum, np.int32) - np.frombuffer(mask_sum, np.int32)
    if max(int(units.max()), -int(units.min())) > MAX_SUM_MAGNITUDE:
        return None
    middle = len(units) // 2
    total = units[:middle] + units[middle:] / FRACTIONS_PER_UNIT if is_wide else units
    weighted_sum: NDArray[np.float32] = np.multiply(total, np.float32(scale), dtype=np.float32)
    return weighted_sum


def _generate_mask(seed: bytes, chunk_index: int, value_count: int) -> RingValues:
    """Return the AES-256-CTR keystream from the counter `chunk_index * 2 ** 32 + 2`.

    That is GCM's ciphertext of zeros, which OpenSSL computes twice as fast. The tag is dropped.
    One call for the whole chunk lets threads scale. See journal/mask-service.md.
    """
    mask = np.empty(value_count + TAG_VALUE_COUNT, np.uint32)
    nonce, zeros = chunk_index.to_bytes(12), _ZERO_BYTES[: 4 * value_count]
    AESGCM(seed).encrypt_into(nonce, zeros, None, mask.data.cast("B"))
    return mask[:value_count]
