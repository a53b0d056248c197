import numpy as np
from numpy.typing import NDArray

from blockfed.codec._native import AdvanceCall

def fold(
    output: NDArray[np.float32],
    parent: NDArray[np.float32] | None,
    terms: tuple[tuple[memoryview, float], ...],
    /,
) -> None: ...
def compute_squared_norm(payload: memoryview, value_count: int, /) -> float: ...
def quantize(output: NDArray[np.uint8], values: NDArray[np.float32], has_gain: bool, /) -> None: ...
def advance(call: AdvanceCall, /) -> tuple[float, float, float]: ...
