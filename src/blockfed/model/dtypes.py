"""The supported tensor dtypes, by their names in the safetensors format."""

import functools
import importlib
import re
from typing import Any

import numpy as np

# Only the frozen base has these.
FLOAT8_NAMES = {"F8_E4M3": "float8_e4m3fn", "F8_E5M2": "float8_e5m2"}
NUMPY_NAMES = {
    **FLOAT8_NAMES,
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
_QUANTIZED_NAME = re.compile(r"F[468](_|$)|torch\.(float[468]_|qu?int|bits|u?int[1-7]$)")


@functools.cache
def get_dtype(name: str) -> np.dtype[Any]:
    if name == "BF16" or name in FLOAT8_NAMES:
        # This registers the name. It takes a second, as long as the rest of a process's start-up.
        importlib.import_module("ml_dtypes")
    return np.dtype(NUMPY_NAMES[name])


def is_quantized_dtype(name: str) -> bool:
    """Return whether safetensors' or PyTorch's `name` is that of a float8 or a packed dtype."""
    return _QUANTIZED_NAME.match(name) is not None


def describe_unsupported_dtype(tensor_name: str, dtype_name: str) -> str:
    remedy = (
        "if it is a frozen base that every site has, remove it from the file, as "
        "write_initial_model does; otherwise dequantize it to bfloat16 or float32"
        if is_quantized_dtype(dtype_name)
        else "convert it to complex64 or float32, or register it as a buffer with persistent=False"
    )
    return f"tensor {tensor_name!r} has the unsupported dtype {dtype_name}; {remedy}"


def is_bfloat16(dtype: np.dtype[Any]) -> bool:
    return dtype.type.__name__ == "bfloat16"
