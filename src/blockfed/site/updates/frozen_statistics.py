"""Finds training that changed batch-norm statistics which the federation freezes."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.aggregation.value_range import VARIANCE_NAME
from blockfed.client.version_cache import Version
from blockfed.errors import ConfigurationError
from blockfed.model.dtypes import get_dtype
from blockfed.model.layout import Layout
from blockfed.model.schema import TensorKind, format_names
from blockfed.site.updates.rounding import MAX_DRIFT

MAX_AVERAGE_DRIFT = 2**-11  # relative; of a float32 moving average with a decay up to 0.9999


def validate_frozen_statistics(changed_constants: Collection[str]) -> None:
    if names := [name for name in changed_constants if _is_variance(name)]:
        raise ConfigurationError(
            f"the federation freezes the statistics {format_names(names)}, but they have changed, "
            "so the trained weights do not fit them and are not sent; keep those layers in "
            "evaluation mode in every copy, trace or export of the module that trains"
        )


def find_changed_variances(
    layout: Layout, base: Version, tensors: Mapping[str, Any], site_modalities: Sequence[str]
) -> set[str]:
    """Compare with the stored base, because a trainer may change `base.tensors` in place.

    An undeclared block is checked if `site_modalities` permit it: the trained blocks may use it.
    """
    block_names = base.block_revisions.keys() & layout.get_permitted_blocks(site_modalities)
    blocks = (layout.blocks[name] for name in block_names)
    names = set()
    for chunk in (c for block in blocks for c in block.chunks if c.kind is TensorKind.CONSTANT):
        if pieces := [p for p in chunk.slices if _is_variance(p.name) and p.name in tensors]:
            stored = base.read_content(chunk).view(get_dtype(chunk.dtype))
            for piece in pieces:
                values = np.asarray(tensors[piece.name], np.float32).reshape(-1)
                if not _is_rounding_of(values[piece.start : piece.stop], stored[piece.chunk_range]):
                    names.add(piece.name)
    return names


def _is_variance(name: str) -> bool:
    return name.rpartition(".")[2] == VARIANCE_NAME


@np.errstate(all="ignore")
def _is_rounding_of(values: NDArray[np.float32], stored: NDArray[Any]) -> bool:
    """An average of an unchanged tensor drifts, before or after the casts, which are monotonic."""
    if values.shape != stored.shape:
        return False
    limits = np.outer((1 - MAX_AVERAGE_DRIFT, 1 + MAX_AVERAGE_DRIFT), stored.astype(np.float32))
    return any(
        ((lower * (1 - MAX_DRIFT) <= values) & (values <= upper * (1 + MAX_DRIFT))).all()
        for lower, upper in _list_roundings(limits)
    ) or any(np.array_equal(values, rounded) for rounded in _list_roundings(stored))


def _list_roundings(values: NDArray[Any]) -> Iterator[NDArray[np.float32]]:
    """A trainer may hold its module in one 16-bit dtype, and save it in the other."""
    for dtypes in ((), ("F16",), ("BF16",), ("F16", "BF16"), ("BF16", "F16")):
        rounded = values.astype(np.float32)
        for dtype in dtypes:
            with np.errstate(over="ignore"):
                rounded = rounded.astype(get_dtype(dtype)).astype(np.float32)
        yield rounded
