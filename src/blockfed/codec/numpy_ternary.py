"""The definition of the functions in `_ternary.c`, and their replacement where it is not built.

A group has m values, which is 128 except in the last one. A payload has a bfloat16 scale for each
group, then q = ceil(m/4) bytes for each group. From its lowest bits, byte i has the signed 2-bit
codes of values i, q + i, 2q + i and 3q + i. A code is 0 up to 0.7 of the group's mean magnitude.
The scale is the other values' mean magnitude, which an upload enlarges by up to half.
"""

import math

import numpy as np
from numpy.typing import NDArray

from blockfed.codec.numpy_kernels import Values, split_groups
from blockfed.model.codec import GROUP_SIZE, Encoding
from blockfed.model.dtypes import get_dtype

Codes = NDArray[np.int8]

ZERO_THRESHOLD = np.float32(0.7)  # of a group's mean magnitude
MAX_GAIN = np.float32(1.5)  # an outlier must not inflate its neighbors; see journal/ternary.md
CODES_PER_BYTE = 4


@np.errstate(all="ignore")
def fold(
    output: Values, parent: Values | None, terms: tuple[tuple[memoryview, float], ...]
) -> None:
    """Set `output` to `parent` plus each (payload, weight) of `terms`, added in order."""
    output[:] = 0 if parent is None else parent
    for payload, weight in terms:
        scales, codes = _read_payload(payload, len(output))
        output += codes * scales * np.float32(weight)


@np.errstate(all="ignore")
def compute_squared_norm(payload: memoryview, value_count: int) -> float:
    """Return the sum of squares, or NaN for a malformed scale."""
    scales, codes = _read_payload(payload, value_count)
    if not ((scales >= 0) & np.isfinite(scales * 2)).all():
        return math.nan
    return float(np.square(codes * scales, dtype=np.float64).sum())


@np.errstate(all="ignore")
def quantize(output: NDArray[np.uint8], values: Values, has_gain: bool) -> None:
    """Write `values`. A group whose magnitudes have no finite sum gets the scale NaN.

    The scale with the least error shortens a group by about a fifth. `has_gain` undoes that.
    """
    groups = np.pad(values, (0, -len(values) % GROUP_SIZE)).reshape(-1, GROUP_SIZE)
    sizes = np.minimum(len(values) - GROUP_SIZE * np.arange(len(groups)), GROUP_SIZE)
    magnitudes = np.abs(groups)
    thresholds = _sum_halves(magnitudes) / sizes.astype(np.float32) * ZERO_THRESHOLD
    is_kept = magnitudes > thresholds[:, None]
    kept_counts = is_kept.sum(1, np.float32).clip(1)
    scales = _sum_halves(magnitudes * is_kept) / kept_counts
    is_subnormal = scales < np.finfo(np.float32).smallest_normal
    if has_gain:
        gains = _sum_halves(np.square(groups * (1 / scales)[:, None])) / kept_counts
        scales *= np.minimum(gains, MAX_GAIN)
    scales[is_subnormal] = is_kept[is_subnormal] = 0
    scales[~np.isfinite(thresholds)] = np.nan
    codes = (is_kept.view(np.int8) + 2 * (is_kept & (groups < 0)).view(np.int8)).ravel()
    parts = [scales.astype(get_dtype("BF16")).view(np.int8)]
    for rows in split_groups(codes[: len(values) + -len(values) % CODES_PER_BYTE], GROUP_SIZE):
        first, second, third, fourth = np.hsplit(rows, CODES_PER_BYTE)
        parts.append(first | second << 2 | third << 4 | fourth << 6)
    np.concatenate(parts, axis=None, out=output.view(np.int8))


def _sum_halves(groups: Values) -> Values:
    """Return each row's sum, in an order that vector instructions of any width can follow."""
    while groups.shape[1] > 1:
        groups = np.add(*np.hsplit(groups, 2))
    return groups[:, 0]


def _read_payload(payload: memoryview, value_count: int) -> tuple[Values, Codes]:
    """Return the scale and the code of each value."""
    content = np.frombuffer(payload, np.int8).reshape(
        Encoding.TERNARY.get_payload_size(value_count)
    )
    scale_bytes, packed = np.split(content, [2 * -(-value_count // GROUP_SIZE)])
    scales = scale_bytes.view(get_dtype("BF16")).astype(np.float32).repeat(GROUP_SIZE)
    groups = [
        np.hstack([rows << shift >> 6 for shift in (6, 4, 2, 0)])
        for rows in split_groups(packed, GROUP_SIZE // CODES_PER_BYTE)
    ]
    return scales[:value_count], np.concatenate(groups, axis=None, dtype=np.int8)[:value_count]
