"""The supported tensor dtypes, by their names in the safetensors format."""

import functools
import importlib
from typing import Any

import numpy as np

NUMPY_NAMES = {
    "F32": "float32",
    "F16": "float16",
    "BF16": "bfloat16",
    "F64": "float64",
    "C64": "complex64",
    "BOOL": "bool",
    **{f"I{bits}": f"int{bits}" for bits in (8, 16, 32, 64)},
    **{f"U{bits}": f"uint{bits}" for bits in (8, 16, 32, 64)},
}
# The largest finite value of each trainable dtype.
MAX_VALUES = {"F32": (2 - 2**-23) * 2.0**127, "F16": 65504.0, "BF16": (2 - 2**-7) * 2.0**127}
# Buffers are summed with example counts as weights, so a larger value could overflow float32.
MAX_INITIAL_BUFFER_VALUE = 1e24
TRAINABLE_DTYPES = tuple(MAX_VALUES)


@functools.cache
def get_dtype(name: str) -> np.dtype[Any]:
    if name == "BF16":
        # This registers the name. It takes a second, as long as the rest of a process's start-up.
        importlib.import_module("ml_dtypes")
    return np.dtype(NUMPY_NAMES[name])


def is_bfloat16(dtype: np.dtype[Any]) -> bool:
    return dtype.type.__name__ == "bfloat16"
