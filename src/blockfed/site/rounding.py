"""Separates a site's training from the rounding of its base. See journal/input-rounding.md."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.codec.kernels import Values
from blockfed.model.dtypes import get_dtype

# The bits of a float32 that are zero in every value of a 16-bit dtype. The coarser one is first.
UNUSED_BITS = {"BF16": 0xFFFF, "F16": 0x1FFF}
SAMPLE_SIZE = 1024
MIN_DISTINCT_VALUES = 8  # fewer can be exact in 16 bits by chance, or as constants


@np.errstate(all="ignore")
def round_base(base: Values, trained: NDArray[Any]) -> Values:
    """Return what `trained` would be without training: `base` at the precision of the trainer.

    That precision is the dtype of `trained`, or a 16-bit one from which it was converted.
    Both arrays are one-dimensional, and `base` holds the values that the site fetched.
    """
    if trained.itemsize < 4 and trained.dtype != np.float16:  # no coarser dtype is inferred
        return _round_values(base, trained.dtype)
    values = trained.astype(np.float32, copy=False)
    bits = values.view(np.uint32)
    if not values.size or not may_be_rounded(int(bits[-1])):  # true of most float32 input
        return base
    used_bits = int(np.bitwise_or.reduce(bits))
    dtypes = [get_dtype(name) for name, mask in UNUSED_BITS.items() if not used_bits & mask]
    candidates = [_round_values(base, dtype) for dtype in dtypes]
    for candidate in candidates:
        if np.array_equal(values, candidate):
            return candidate
    for dtype, candidate in zip(dtypes, candidates, strict=True):
        if dtype == trained.dtype or _is_trained_from(values, candidate, dtype):
            return candidate
    return base


def may_be_rounded(used_bits: int) -> bool:
    """Return whether float32 values whose bits have this union can come from a 16-bit dtype."""
    return not used_bits & UNUSED_BITS["F16"]


def _round_values(values: Values, dtype: np.dtype[Any]) -> Values:
    return values.astype(dtype).astype(np.float32)


def _is_trained_from(values: Values, rounded_base: Values, dtype: np.dtype[Any]) -> bool:
    """Values that replace the base, such as a constant or a mask, show no trainer's precision."""
    stride = (values.size // SAMPLE_SIZE) | 1
    sample, base_sample = values[::stride], rounded_base[::stride]
    return bool(
        np.unique(sample).size >= MIN_DISTINCT_VALUES
        and np.linalg.norm(sample - base_sample) < np.linalg.norm(base_sample)
        and np.array_equal(values, _round_values(values, dtype))
    )
