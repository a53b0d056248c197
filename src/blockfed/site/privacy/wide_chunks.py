"""Adds the wide chunks that a site's own values need. See journal/masked-precision.md."""

import math
from collections.abc import Collection

from blockfed.model.layout import Layout
from blockfed.model.schema import TensorKind
from blockfed.protocol.masks import contains_chunk, encode_chunk_set

MIN_NARROW_UNITS = 32  # a tensor with a smaller largest magnitude needs wide chunks
MAX_SHORT_TENSOR_VALUE_COUNT = 1 << 16  # as in a bias or a normalization layer


class NarrowChunkError(Exception):
    """An update has to be masked again, with a new seed and `wide_chunks`."""

    def __init__(self, wide_chunks: str) -> None:
        super().__init__(wide_chunks)
        self.wide_chunks = wide_chunks


def widen_chunks(layout: Layout, wide_chunks: str, tensor_names: Collection[str]) -> str:
    """Return `wide_chunks` with the chunks of each tensor's group.

    The servers see the result, so it must not identify a tensor that the site has hardly trained.
    A group has a section's short tensors, or all of its others.
    """

    def get_group(name: str) -> tuple[str, TensorKind, bool]:
        tensor = layout.schema.tensors[name]
        return tensor.block, tensor.kind, math.prod(tensor.shape) <= MAX_SHORT_TENSOR_VALUE_COUNT

    if not (groups := set(map(get_group, tensor_names))):
        return wide_chunks
    return encode_chunk_set(
        [
            chunk.index
            for chunk in layout.chunks
            if contains_chunk(wide_chunks, chunk.index)
            or (chunk.can_be_wide and any(get_group(s.name) in groups for s in chunk.slices))
        ]
    )
