from typing import overload

import numpy as np
from numpy.typing import NDArray

def fold(
    output: NDArray[np.float32],
    parent: NDArray[np.float32] | None,
    terms: tuple[tuple[memoryview, float], ...],
    is_measured: bool = False,
    /,
) -> list[float]:
    """With `is_measured`, return `compute_squared_norm` of each term, from the same decoding."""

def compute_squared_norm(payload: memoryview, value_count: int, /) -> float: ...
@overload
def encode(values: memoryview, /) -> memoryview: ...
@overload
def encode(values: memoryview, base: memoryview, /) -> memoryview | None:
    """Encode `values - base`. None if its sum with `base` does not have the bits of `values`."""

def select_instruction_set(name: str, /) -> bool:
    """For tests and benchmarks: "avx512", "avx2" or "portable". False if the CPU lacks it."""
