"""Decides from the values alone which blocks of a trainer's file were trained."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from enum import Enum
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.codec.kernels import Values
from blockfed.model.dtypes import is_bfloat16
from blockfed.model.schema import Schema, TensorKind
from blockfed.site.rounding import round_base

WINDOW_ELEMENTS = 1 << 18
MAX_DECAY_RATE = 0.45  # in one round
DECAY_RATE_TOLERANCE = 0.25  # relative; the rounding of many small steps is biased
MIN_DECAYED_VALUES = 16  # training moves each one toward zero with probability 1/2

Arrays = Mapping[str, NDArray[Any]]


class BlockChange(Enum):
    NONE = "unchanged"
    DECAY = "changed only by weight decay"
    BUFFERS = "only its buffers changed"
    TRAINED = "trained"


def classify_blocks(
    schema: Schema, trained: Arrays, base: Arrays, explicit_blocks: Collection[str]
) -> dict[str, BlockChange]:
    """Return the change of each shared block.

    Any change to the parameters of `explicit_blocks` is training. So is a parameter that is
    missing or malformed, which leaves it to the encoder to name the fault.
    """
    names: dict[tuple[str, TensorKind], list[str]] = defaultdict(list)
    for name, tensor in schema.tensors.items():
        names[tensor.block, tensor.kind].append(name)

    def has_changed(name: str) -> bool:
        return not _is_comparable(name, trained, base) or not all(
            np.array_equal(old, new) for old, new in _split_windows(base[name], trained[name])
        )

    def classify_block(block: str) -> BlockChange:
        parameters = names[block, TensorKind.PARAMETER]
        decayed_count = 0
        for name in filter(has_changed, parameters):
            if block in explicit_blocks or not _is_comparable(name, trained, base):
                return BlockChange.TRAINED
            if not (count := _count_decayed_values(base[name], trained[name])):
                return BlockChange.TRAINED
            decayed_count += count
        if 0 < decayed_count < MIN_DECAYED_VALUES:
            return BlockChange.TRAINED
        buffers = names[block, TensorKind.BUFFER]
        if any(has_changed(name) for name in buffers if name in trained or not parameters):
            return BlockChange.BUFFERS if parameters else BlockChange.TRAINED
        return BlockChange.DECAY if decayed_count else BlockChange.NONE

    return {block.name: classify_block(block.name) for block in schema.blocks if not block.private}


def _is_comparable(name: str, trained: Arrays, base: Arrays) -> bool:
    if name not in trained or name not in base:
        return False
    tensor = trained[name]
    is_float = tensor.dtype.kind == "f" or is_bfloat16(tensor.dtype)
    return is_float and tensor.shape == base[name].shape


def _split_windows(base: NDArray[Any], trained: NDArray[Any]) -> Iterator[tuple[Values, Values]]:
    """Yield the untrained and the trained values. The first window normally decides."""
    base, trained = base.ravel(), trained.ravel()
    for start in range(0, base.size, WINDOW_ELEMENTS):
        old, new = base[start : start + WINDOW_ELEMENTS], trained[start : start + WINDOW_ELEMENTS]
        with np.errstate(over="ignore"):
            values = new.astype(np.float32)
        yield round_base(old.astype(np.float32), new), values


@np.errstate(all="ignore")
def _count_decayed_values(base: NDArray[Any], trained: NDArray[Any]) -> int:
    """Return how many distinct values shrank by a common factor, or 0 if any did otherwise."""
    epsilon, count = 2.0 ** (-7 if trained.itemsize == 2 else -21), 0
    for old, new in _split_windows(base, trained):
        if (is_changed := old != new).any():
            magnitudes, steps = np.abs(old), (old - new) * np.sign(old)
            rate = steps.sum() / magnitudes.sum()
            tolerances = (DECAY_RATE_TOLERANCE * rate + epsilon) * magnitudes
            is_decayed = (steps > 0) == is_changed
            is_decayed &= np.abs(steps - rate * magnitudes) <= tolerances
            if not (rate < MAX_DECAY_RATE and is_decayed.all()):
                return 0
            count += np.unique(magnitudes[is_changed][: 16 * MIN_DECAYED_VALUES]).size
    return count
