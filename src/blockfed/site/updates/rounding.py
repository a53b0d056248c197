"""Separates a site's training from the rounding of its base. See journal/input-rounding.md.

The client recognizes a tensor that was rounded to 16 bits by its values, except for a base of a few
distinct integers in float32 input.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.codec.kernels import Values
from blockfed.model.dtypes import get_dtype, is_bfloat16

Casts = tuple[str, ...]  # dtypes, in the order of the casts

# The bits of a float32 that are zero in every value of a 16-bit dtype. The coarser one is first.
UNUSED_BITS = {"BF16": 0xFFFF, "F16": 0x1FFF}
SAMPLE_SIZE = 1024
MIN_DISTINCT_VALUES = 8  # fewer can be exact in 16 bits by chance, or as constants
MAX_DRIFT = 128 * 2.0**-23  # relative; see `is_accumulated_rounding`
MAX_RELATIVE_STEP = 2**-4  # of each element, in a tensor with fewer
# The dtypes through which a base can reach a trainer's output of each dtype, the likeliest first.
CASTS: dict[str, list[Casts]] = {
    "BF16": [("BF16",), ("F16", "BF16")],
    "F32": [("BF16",), ("F16",), ("F16", "BF16"), ("BF16", "F16")],
}


@np.errstate(all="ignore")
def round_base(base: NDArray[Any], trained: NDArray[Any]) -> NDArray[Any]:
    """Return what `trained` would be without training: `base` at the precision of the trainer.

    The trainer may have cast `base` to either 16-bit dtype, or to both, before the dtype of
    `trained`. Both arrays are one-dimensional, and `base` holds the values that the site fetched.
    """
    if is_bfloat16(trained.dtype):
        casts = _select_casts(base, trained, CASTS["BF16"])
        # Each encoding thread's heap would keep the memory of the copies.
        return base if is_bfloat16(base.dtype) and len(casts) == 1 else _round_values(base, casts)
    base = base.astype(np.float32, copy=False)
    if trained.itemsize == 1:
        return base.astype(trained.dtype).astype(np.float32)
    values = trained.astype(np.float32, copy=False)
    bits = values.view(np.uint32)
    if not values.size or not may_be_rounded(int(bits[-1])):  # true of most float32 input
        return base
    used_bits = int(np.bitwise_or.reduce(bits))
    if trained.dtype == np.float16:
        rounded = _round_values(base, ("F16",))
        if not (used_bits & UNUSED_BITS["BF16"] or np.array_equal(values, rounded)):
            candidate = _round_values(base, ("BF16", "F16"))
            if np.array_equal(values, candidate) or _is_trained_from(values, candidate):
                return candidate
        return rounded
    if not may_be_rounded(used_bits):
        return base
    is_coarse = not used_bits & UNUSED_BITS["BF16"]
    casts = _select_casts(base, values, CASTS["F32"]) if is_coarse else ("F16",)
    candidate = _round_values(base, casts)
    if _is_cast_of(values, candidate, base) or (
        _is_trained_from(values, candidate)
        and (is_coarse or np.array_equal(values, _round_values(values, casts)))
    ):
        return candidate
    return base


def may_be_rounded(used_bits: int) -> bool:
    """Return whether float32 values whose bits have this union can come from a 16-bit dtype."""
    return not used_bits & UNUSED_BITS["F16"]


@np.errstate(all="ignore")
def is_accumulated_rounding(reference: NDArray[Any], current: NDArray[Any]) -> bool:
    """Return whether float32 arithmetic that preserves `reference` can have produced `current`.

    A moving average of an unchanged tensor drifts so, as does merging and unmerging an adapter.
    """
    if current.dtype not in (np.float32, np.float64):
        return False
    magnitudes = np.abs(reference.astype(np.float32, copy=False))
    tolerance = MAX_DRIFT * (magnitudes + np.median(_select_sample(magnitudes.ravel())))
    return bool((np.abs(current - reference.astype(current.dtype)) <= tolerance).all())


def _round_values(values: NDArray[Any], casts: Casts) -> Values:
    values = values.astype(np.float32, copy=False)
    for name in casts:
        values = values.astype(get_dtype(name)).astype(np.float32)
    return values


def _select_sample(values: NDArray[Any]) -> Values:
    return values[:: (values.size // SAMPLE_SIZE) | 1].astype(np.float32)


def _select_casts(base: Values, trained: NDArray[Any], candidates: list[Casts]) -> Casts:
    """Return the first of `candidates`, unless the elements that did not train show another."""
    base_sample, sample = _select_sample(base), _select_sample(trained)
    first = _round_values(base_sample, candidates[0])
    undecided = candidates[:1]  # they differ only outside the sample, as in subnormal values
    for casts in candidates[1:]:
        other = _round_values(base_sample, casts)
        is_disputed = first != other
        match_count = int((sample == other)[is_disputed].sum())
        is_equal = np.array_equal(sample, other)
        has_majority = (
            match_count >= MIN_DISTINCT_VALUES and 4 * match_count > 3 * is_disputed.sum()
        )
        if match_count and (is_equal or has_majority):
            return casts
        if not is_disputed.any():
            undecided.append(casts)
    if len(undecided) > 1 and len(sample) < len(trained) and np.array_equal(sample, first):
        values = trained.astype(np.float32, copy=False)
        matches = (x for x in undecided if np.array_equal(values, _round_values(base, x)))
        return next(matches, candidates[0])
    return candidates[0]


def _is_cast_of(values: Values, rounded_base: Values, base: Values) -> bool:
    """Return whether most elements are untrained casts, or all are small steps from their casts.

    Float32 arithmetic on integers, as in a counter, has results that are exact in 16 bits.
    """
    sample, rounded, original = map(_select_sample, (values, rounded_base, base))
    if all(np.array_equal(x, np.rint(x)) for x in (original, base)):
        return (
            np.array_equal(values, rounded_base) and _count_values(original) >= MIN_DISTINCT_VALUES
        )
    is_inexact = rounded != original
    if 2 * (sample == rounded)[is_inexact].sum() >= is_inexact.sum():
        return bool(is_inexact.any()) or np.array_equal(values, rounded_base)
    is_near = np.abs(sample - rounded) <= MAX_RELATIVE_STEP * np.abs(rounded)
    return bool(is_near.all()) and _count_values(sample) > 1


def _is_trained_from(values: Values, rounded_base: Values) -> bool:
    """Values that replace the base, such as a constant or a mask, show no trainer's precision."""
    sample, base_sample = _select_sample(values), _select_sample(rounded_base)
    is_near = np.linalg.norm(sample - base_sample) < np.linalg.norm(base_sample)
    return bool(is_near) and _count_values(sample) >= MIN_DISTINCT_VALUES


def _count_values(values: Values) -> int:
    return np.unique(values).size
