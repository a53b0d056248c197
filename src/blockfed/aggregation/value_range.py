"""The bounds on uploaded values that hold whatever the other sites send."""

import math

from blockfed.codec.kernels import Values, view_values
from blockfed.model.dtypes import MAX_INITIAL_BUFFER_VALUE, MAX_VALUES
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind, format_names

# Times the largest example count, it is still finite in float32. The factor allows for rounding.
MAX_MAGNITUDE = 2 * MAX_INITIAL_BUFFER_VALUE
VARIANCE_NAME = "running_var"


def describe_range_fault(chunk: Chunk, payload: memoryview, squared_norm: float) -> str | None:
    if chunk.kind is TensorKind.PARAMETER:
        return describe_norm_fault(chunk, squared_norm)
    return describe_buffer_fault(chunk, payload)


def describe_norm_fault(chunk: Chunk, squared_norm: float) -> str | None:
    """Describe a finite delta that could overflow the block."""
    if (norm := math.sqrt(squared_norm)) <= MAX_MAGNITUDE or chunk.kind is not TensorKind.PARAMETER:
        return None
    names = format_names([piece.name for piece in chunk.slices], limit=3)
    return f"the delta of the chunk of {names} has norm {norm:.4g}, above {MAX_MAGNITUDE:g}"


def describe_buffer_fault(chunk: Chunk, payload: memoryview) -> str | None:
    """Describe a finite value in `payload` that could overflow the block, or is no variance."""
    values, maximum = view_values(payload), min(MAX_MAGNITUDE, MAX_VALUES[chunk.dtype])
    for piece in chunk.slices:
        minimum = 0 if piece.name.rpartition(".")[2] == VARIANCE_NAME else -maximum
        window = values[piece.chunk_range]
        for value in (float(window.min()), float(window.max())):
            if not minimum <= value <= maximum:
                return (
                    f"buffer {piece.name!r} has value {value:.4g}, outside {minimum:g}..{maximum:g}"
                )
    return None


def raise_zero_variances(chunk: Chunk, weighted_sums: Values, scale: float) -> None:
    """Give a masked variance at least one unit: batch norm would amplify the rounding of a mean."""
    for piece in chunk.slices:
        if piece.name.rpartition(".")[2] == VARIANCE_NAME:
            window = weighted_sums[piece.chunk_range]
            window[window == 0] = scale
