"""The chunks of the frozen base, and the comparison of a site's values with it.

Each tensor has its own chunks, so a site verifies and downloads only the tensors that it has.
See journal/constants.md.
"""

from collections.abc import Collection
from itertools import permutations
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.errors import ConfigurationError
from blockfed.model.dtypes import get_dtype
from blockfed.model.record import Digest, compute_digest
from blockfed.model.schema import Schema, format_names

# The relative error that merging and unmerging an adapter may leave, by the name of the dtype.
ROUNDING_TOLERANCES = {"bfloat16": 2.0**-8, "float16": 2.0**-11}
DEFAULT_ROUNDING_TOLERANCE = 2.0**-19
MAX_ELEMENT_TOLERANCES = 4  # for one element, relative to the largest magnitude
WINDOW_ELEMENTS = 1 << 20
# The dtypes through which a trainer may have cast a tensor, in order.
TRAINING_DTYPES = [x for n in range(3) for x in permutations(map(get_dtype, ("BF16", "F16")), n)]


class ChangedConstantError(ConfigurationError):
    """A program has changed constants, which no update can hold. Nothing was sent."""

    def __init__(self, names: Collection[str]) -> None:
        super().__init__(names := sorted(names))
        self.names = names

    def __str__(self) -> str:
        return (
            f"the program has changed the constants {format_names(self.names)}, which no update "
            "can hold. Keep them frozen, and unmerge any merged adapter before the update. To "
            "share the base instead, the operator must remove it from model.constants in "
            "federation.toml, and create the federation again"
        )


def split_tensor(values: NDArray[Any], chunk_bytes: int) -> list[memoryview]:
    """Return the chunks of `values`, which are views if it is contiguous."""
    content = np.ascontiguousarray(values).reshape(-1).view(np.uint8).data
    return [content[start : start + chunk_bytes] for start in range(0, len(content), chunk_bytes)]


def compute_chunk_digests(values: NDArray[Any], chunk_bytes: int) -> tuple[Digest, ...]:
    return tuple(map(compute_digest, split_tensor(values, chunk_bytes)))


@np.errstate(all="ignore")
def matches_frozen_tensor(schema: Schema, name: str, values: NDArray[Any]) -> bool:
    """Return whether `values` are exactly those of the tensor `name`, possibly in a wider dtype."""
    stored = values.astype(get_dtype(schema.tensors[name].dtype), copy=False)
    return (
        values.shape == schema.tensors[name].shape
        and compute_chunk_digests(stored, schema.chunk_bytes) == schema.frozen_base[name]
        and (stored is values or np.array_equal(stored.astype(values.dtype), values))
    )


@np.errstate(all="ignore")
def is_rounding_of(values: NDArray[Any], expected: NDArray[Any]) -> bool:
    """Return whether a cast, or a merge that was undone, can turn `expected` into `values`."""
    if values.shape != expected.shape or expected.dtype.kind in "biuc":
        return False
    tolerance = ROUNDING_TOLERANCES.get(values.dtype.name, DEFAULT_ROUNDING_TOLERANCE)
    values, expected = values.reshape(-1), expected.reshape(-1)
    for start in range(0, len(values), WINDOW_ELEMENTS):
        new, old = (x[start : start + WINDOW_ELEMENTS].astype(float) for x in (values, expected))
        casts = (_cast_values(old, *x, values.dtype) for x in TRAINING_DTYPES)
        if any(np.array_equal(new, cast, equal_nan=True) for cast in casts):
            continue
        errors, magnitudes = np.abs(new - old), np.abs(old)
        if not (
            np.square(errors).sum() <= tolerance**2 * np.square(magnitudes).sum() < np.inf
            and errors.max() <= MAX_ELEMENT_TOLERANCES * tolerance * magnitudes.max()
        ):
            return False
    return True


def _cast_values(values: NDArray[Any], *dtypes: np.dtype[Any]) -> NDArray[Any]:
    for dtype in dtypes:
        values = values.astype(dtype).astype(float)
    return values
