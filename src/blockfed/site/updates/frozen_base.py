"""Finds changes of the frozen base among the tensors that a caller submits."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.model.frozen_base import ChangedConstantError, is_rounding_of, matches_frozen_tensor
from blockfed.model.schema import Schema


def list_inexact_tensors(schema: Schema, tensors: Mapping[str, Any]) -> list[str]:
    """Return the frozen `tensors` that their digests do not confirm."""
    names = (name for name in tensors if name in schema.frozen_base)
    return [n for n in names if not matches_frozen_tensor(schema, n, np.asarray(tensors[n]))]


def validate_rounding(name: str, tensors: Mapping[str, Any], expected: NDArray[Any]) -> None:
    if not is_rounding_of(np.asarray(tensors[name]), expected):
        raise ChangedConstantError([name])
