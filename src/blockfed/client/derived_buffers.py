"""Buffers that are functions of other tensors, found by the names that PyTorch saves them under."""

import json
import logging
import re
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.model.dtypes import is_bfloat16
from blockfed.model.schema import Schema, TensorKind, format_names
from blockfed.model.statistics import find_spectral_norms

POWER_ITERATION_COUNT = 64
MIN_NORM_TOLERANCE = 1e-4
BFLOAT16_EPSILON = 2**-7  # ml_dtypes has it too, but is slow to import
CHAINED_VECTOR_NAME = re.compile(r"(.*\.)?parametrizations\.\w+\.[1-9]\d*\._u")
# By the name prefix of each `FakeQuantize`: its integer range, or null for a fixed zero point.
QUANTIZERS_KEY = "blockfed.quantizers"
QUANTIZER_MARKER = "fake_quant_enabled"
SPECTRAL_AXES_KEY = "blockfed.spectral_axes"  # the output axis, by the left vector's name
MIN_TRANSPOSED_COSINE = 0.9

logger = logging.getLogger(__name__)


def recompute_arrays(
    arrays: Mapping[str, NDArray[Any]],
    file_metadata: Mapping[str, str],
    parameter_names: Collection[str] = (),
) -> dict[str, NDArray[Any]]:
    """Return `arrays` with the buffers of spectral normalization and `FakeQuantize` recomputed."""
    names = list(filter(CHAINED_VECTOR_NAME.fullmatch, arrays))  # their matrix is in no file
    quantizers = json.loads(file_metadata.get(QUANTIZERS_KEY, "{}"))
    for name in (name for name in arrays if name.endswith(QUANTIZER_MARKER)):
        if name.removesuffix(QUANTIZER_MARKER) not in quantizers:
            names.append(name)
    if names:
        logger.warning(
            "the buffers of %s cannot be computed without the module; call "
            "blockfed.torch.recompute_buffers(model) after loading this file",
            format_names([name.rpartition(".")[0] for name in names]),
        )
    buffers = _compute_buffers(arrays, file_metadata)
    return {**arrays, **{k: x for k, x in buffers.items() if k not in parameter_names}}


def repair_derived_buffers(arrays: Mapping[str, NDArray[Any]], schema: Schema) -> None:
    """Like `recompute_arrays`, but in place, without a warning, and never for a parameter."""
    for name, values in _compute_buffers(arrays, schema.file_metadata).items():
        if name in arrays and schema.tensors[name].kind is not TensorKind.PARAMETER:
            arrays[name][...] = values


def _compute_buffers(
    arrays: Mapping[str, NDArray[Any]], file_metadata: Mapping[str, str]
) -> dict[str, NDArray[Any]]:
    result: dict[str, NDArray[Any]] = {}
    axes = json.loads(file_metadata.get(SPECTRAL_AXES_KEY, "{}"))
    for names in find_spectral_norms({name: x.shape for name, x in arrays.items()}):
        left, right, weight = (arrays[name] for name in names)
        vectors = _fit_vectors(left, right, weight, axes.get(names[0]))
        result.update(zip(names, vectors or (), strict=False))
    for prefix, integer_range in json.loads(file_metadata.get(QUANTIZERS_KEY, "{}")).items():
        if integer_range and prefix + QUANTIZER_MARKER in arrays:
            result |= _compute_quantization_grid(arrays, prefix, *integer_range)
    return result


def compute_singular_vectors(
    matrix: Any, left: Any, right: Any, epsilon: float
) -> tuple[Any, Any] | None:
    """Return the first singular vectors, for arrays or tensors, or None to keep the estimates.

    Estimates are kept if a power iteration on `matrix` produced them, as in an untrained layer.
    `epsilon` is the resolution of their stored dtype.
    """
    left_error = _compute_norm(left - _normalize_vector(matrix @ right))
    right_error = _compute_norm(right - _normalize_vector(left @ matrix))
    if right.any() and min(left_error, right_error) <= max(MIN_NORM_TOLERANCE, epsilon):
        return None
    if not right.any():  # the mean of opposite vectors
        right = matrix[(matrix * matrix).sum(1).argmax()]
    for _ in range(POWER_ITERATION_COUNT):
        left = _normalize_vector(matrix @ right)
        right = _normalize_vector(left @ matrix)
    return (left, right) if right.any() else None  # zero vectors would never recover


def _fit_vectors(
    left: NDArray[Any], right: NDArray[Any], weight: NDArray[Any], output_axis: int | None
) -> tuple[Any, Any] | None:
    if not (left.dtype.kind == "f" or is_bfloat16(left.dtype)):
        return None
    axes = [axis for axis, size in enumerate(weight.shape) if size == left.size]
    epsilon = BFLOAT16_EPSILON if is_bfloat16(left.dtype) else float(np.finfo(left.dtype).eps)
    left, right, weight = (np.asarray(array, np.float32) for array in (left, right, weight))
    axes = [axis for axis in axes if axis == output_axis] or axes
    # Without a recorded axis: the mean vectors usually have the largest product along it.
    matrices = [np.moveaxis(weight, axis, 0).reshape(left.size, -1) for axis in axes]
    matrix = max(matrices, key=lambda matrix: float(abs(left @ matrix @ right)))
    cosine = abs(_normalize_vector(left) @ _normalize_vector(matrix @ right))
    if weight.ndim == 2 and cosine < MIN_TRANSPOSED_COSINE:  # PyTorch transposes only on request
        matrix = matrices[0]
    return compute_singular_vectors(matrix, left, right, epsilon)


def _compute_quantization_grid(
    arrays: Mapping[str, NDArray[Any]], prefix: str, min_integer: int, max_integer: int
) -> dict[str, NDArray[Any]]:
    """As an observer's `calculate_qparams` does for an affine scheme."""
    minimum, maximum = (
        np.asarray(arrays.get(f"{prefix}activation_post_process.{key}", 0), np.float32)
        for key in ("min_val", "max_val")
    )
    if not (minimum.size and (minimum < maximum).all()):  # the observer has never run
        return {}
    minimum, maximum = np.minimum(minimum, 0), np.maximum(maximum, 0)
    scale = np.maximum((maximum - minimum) / (max_integer - min_integer), np.finfo(np.float32).eps)
    zero_point = np.clip(min_integer - np.round(minimum / scale), min_integer, max_integer)
    return {f"{prefix}scale": scale, f"{prefix}zero_point": zero_point}


def _compute_norm(vector: Any) -> Any:
    return (vector * vector).sum() ** 0.5


def _normalize_vector(vector: Any) -> Any:
    return vector / _compute_norm(vector).clip(min=1e-12)
