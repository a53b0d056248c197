"""Counts the examples in the unsubmitted progress of each block that reads a lookup table.

The example threshold relies on these counts, so an ambiguous call counts as the smaller batch.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import Any

from torch import Tensor, nn

from blockfed.model.lookup_tables import IndexSource
from blockfed.model.table_readers import find_table_readers
from blockfed.torch.binding import ModelBinding


class ExampleCounter:
    """A step counts the largest call of a table, because two calls may have the same examples."""

    def __init__(self, binding: ModelBinding) -> None:
        schema, modules = binding.schema, list(binding.model.modules())
        modalities = {block.name: set(block.modalities) for block in schema.blocks}
        table_modalities = {
            id(binding.tensors[name]): modalities[schema.tensors[name].block]
            for name, source in schema.lookup_tables.items()
            if source is IndexSource.DATA and name in binding.tensors
        }
        self._table_ids = {  # by block: the IDs of the table modules that it may read
            block: {
                id(module)
                for module in modules
                for key in table_modalities.keys() & map(id, module.parameters(recurse=False))
                if not modalities[block] or table_modalities[key] <= modalities[block]
            }
            for block in find_table_readers(schema)
        }
        self._all_table_ids = set().union(*self._table_ids.values())
        self._is_batch_first = all(getattr(module, "batch_first", True) for module in modules)
        self._row_counts: dict[int, int] = {}  # by table module, in the current step
        self._visible_blocks: set[str] = set()  # a call of one of their tables was recorded
        self._counts: Counter[str] = Counter()  # not in the snapshot
        self._snapshot_counts: Counter[str] = Counter()

    def record_call(self, module: nn.Module, output: Any) -> None:
        if id(module) not in self._all_table_ids or not isinstance(output, Tensor):
            return
        # A vector of indexes may be the tokens of one example.
        is_vector = output.ndim < (3 if isinstance(module, nn.Embedding) else 2)
        if is_vector or output.is_nested:
            row_count = 1
        else:
            row_count = len(output) if self._is_batch_first else min(output.shape[:-1][:2])
        self._row_counts[id(module)] = max(row_count, self._row_counts.get(id(module), 0))

    def discard_calls(self) -> None:
        self._row_counts = {}

    def count_step(self, example_count: int | None) -> None:
        """Add `example_count`, or else the recorded rows, or 1 if calls are not visible."""
        for block, table_ids in self._table_ids.items():
            row_counts = [self._row_counts[key] for key in table_ids if key in self._row_counts]
            if row_counts:
                self._visible_blocks.add(block)
            inferred_count = min(row_counts, default=int(block not in self._visible_blocks))
            self._counts[block] += inferred_count if example_count is None else example_count
        self.discard_calls()

    def limit_counts(self, block_counts: Mapping[str, int]) -> dict[str, int]:
        return {
            block: min(count, max(1, self._counts[block])) if block in self._table_ids else count
            for block, count in block_counts.items()
        }

    def record_snapshot(self) -> None:
        self._snapshot_counts, self._counts = self._counts, Counter()

    def record_merge(self, kept_blocks: Collection[str], carried_blocks: Collection[str]) -> None:
        for block in self._table_ids:
            if block in kept_blocks:
                self._counts[block] += self._snapshot_counts[block]
            elif block not in carried_blocks:
                self._counts[block] = 0
