import numpy as np
from numpy.typing import NDArray

def fold(
    output: NDArray[np.float32],
    parent: NDArray[np.float32] | None,
    terms: tuple[tuple[memoryview, float], ...],
    /,
) -> None: ...
def compute_squared_norm(payload: memoryview, value_count: int, /) -> float: ...
def encode(values: memoryview, /) -> memoryview: ...
def select_instruction_set(name: str, /) -> bool:
    """For tests and benchmarks: "avx512", "avx2" or "portable". False if the CPU lacks it."""
