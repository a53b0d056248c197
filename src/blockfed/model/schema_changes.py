"""Compares a schema with the blocks that a site has pinned."""

from collections import defaultdict
from collections.abc import Iterable

from blockfed.model.schema import Schema, SchemaExtension


def find_changed_blocks(
    pinned_parts: Iterable[Schema | SchemaExtension], schema: Schema
) -> set[str]:
    """A block may be absent from `schema`, but none of its tensors may return in another block."""
    blocks, changed_blocks = _describe_blocks(schema), set()
    for pinned in pinned_parts:
        for name, description in _describe_blocks(pinned).items():
            if blocks.get(name, description) != description:
                changed_blocks.add(name)
        for name in pinned.tensors.keys() & schema.tensors.keys():
            is_table_removed = name in pinned.lookup_tables and name not in schema.lookup_tables
            if is_table_removed or schema.tensors[name].block != pinned.tensors[name].block:
                changed_blocks.add(pinned.tensors[name].block)
    return changed_blocks


def _describe_blocks(schema: Schema | SchemaExtension) -> dict[str, list[object]]:
    """Return what decides the values that leave the site, by block."""
    blocks: dict[str, list[object]] = defaultdict(list)
    for block in schema.blocks:
        blocks[block.name].append(block.private)
    for name, tensor in sorted(schema.tensors.items()):
        blocks[tensor.block].append((name, tensor.dtype, tensor.shape, tensor.kind))
    return blocks
