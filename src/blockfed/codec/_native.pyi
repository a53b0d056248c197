import numpy as np
from numpy.typing import NDArray

from blockfed.model.codec import Encoding

AdvanceCall = tuple[
    NDArray[np.uint8], tuple[NDArray[np.float32] | None, ...], float, float, float
]  # see _advance.h

def fold(
    output: NDArray[np.float32],
    parent: NDArray[np.float32] | None,
    terms: tuple[tuple[memoryview, float], ...],
    encoding: Encoding,
    /,
) -> None: ...
def compute_squared_norm(payload: memoryview, value_count: int, encoding: Encoding, /) -> float: ...
def quantize(
    output: NDArray[np.uint8], values: NDArray[np.float32], encoding: Encoding, /
) -> None: ...
def advance(call: AdvanceCall, encoding: Encoding, /) -> tuple[float, float, float]: ...
def add_quotients(
    output: NDArray[np.float32],
    base: NDArray[np.float32] | None,
    values: NDArray[np.float32],
    divisor: float,
    factor: float,
    /,
) -> tuple[float, float]: ...
def add_with_compensation(
    output: NDArray[np.float32],
    errors: NDArray[np.uint16],
    parent: NDArray[np.float32],
    addend: NDArray[np.float32],
    compensation: memoryview,
    /,
) -> None: ...
def add_rounded_products(
    output: NDArray[np.uint32], values: NDArray[np.float32], factor: float, /
) -> tuple[float, float]: ...
