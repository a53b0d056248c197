"""Describes each tensor of an encoded update, for a dry run."""

import itertools
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.client.version_cache import Version
from blockfed.model.dtypes import get_dtype
from blockfed.model.layout import Layout
from blockfed.model.record import Record
from blockfed.model.schema import TensorKind
from blockfed.site.updates.rounding import round_base

MIN_SPARSE_AXIS_LENGTH = 8
DECAY_TOLERANCE = 1e-5  # relative: the float32 rounding error of thousands of steps
DECAY_SAMPLE_COUNT = 100_000


class TensorSummary(Record):
    name: str
    block: str
    kind: TensorKind
    shape: tuple[int, ...]
    payload_bytes: int  # its share of its chunks' payloads
    # Along the first two axes. A change that weight decay alone explains is not counted.
    changed_row_count: int
    changed_column_count: int
    is_sparse: bool  # at most half of its rows or columns changed, as in a lookup table


def summarize_tensors(
    layout: Layout, base: Version, tensors: Mapping[str, Any], payload_sizes: Mapping[int, int]
) -> Iterator[TensorSummary]:
    """`payload_sizes` has the update's chunks, by index."""
    slices = _read_base_slices(layout, base, payload_sizes)
    for name, group in itertools.groupby(slices, key=lambda item: item[0]):
        _, parts, sizes = zip(*group, strict=True)
        schema, trained = layout.schema.tensors[name], np.asarray(tensors[name]).reshape(-1)
        fetched = np.concatenate(parts).astype(get_dtype(schema.dtype)).astype(np.float32)
        is_changed = _find_changed_values(round_base(fetched, trained), trained.astype(np.float32))
        lengths = (*schema.shape, 1, 1)[:2]
        matrix = is_changed.reshape(*lengths, -1)
        counts = [int(matrix.any(axis=axes).sum()) for axes in ((1, 2), (0, 2))]
        yield TensorSummary(
            name=name,
            block=schema.block,
            kind=schema.kind,
            shape=schema.shape,
            payload_bytes=sum(sizes),
            changed_row_count=counts[0],
            changed_column_count=counts[1],
            is_sparse=any(
                length >= MIN_SPARSE_AXIS_LENGTH and 0 < count <= length / 2
                for count, length in zip(counts, lengths, strict=True)
            ),
        )


def _read_base_slices(
    layout: Layout, base: Version, payload_sizes: Mapping[int, int]
) -> Iterator[tuple[str, NDArray[Any], int]]:
    """Yield each slice's tensor name, stored values and share of the payload."""
    for index, size in sorted(payload_sizes.items()):
        values = base.read_values(chunk := layout.chunks[index])
        for piece in chunk.slices:
            window = piece.chunk_range
            share = size * window.stop // len(values) - size * window.start // len(values)
            yield piece.name, values[window], share


def _find_changed_values(base: NDArray[Any], trained: NDArray[Any]) -> NDArray[np.bool_]:
    """If most values only decayed, their median ratio is the factor of the decay."""
    indexes = np.random.default_rng(0).integers(len(base), size=min(len(base), DECAY_SAMPLE_COUNT))
    indexes = indexes[base[indexes] != 0]
    factor = float(np.median(trained[indexes] / base[indexes].astype(float))) if indexes.size else 1
    if 0 < factor < 1:
        is_changed = ~np.isclose(trained, factor * base, rtol=DECAY_TOLERANCE, atol=0)
        if is_changed.any():
            return np.asarray(is_changed)
    return np.asarray(trained != base)
