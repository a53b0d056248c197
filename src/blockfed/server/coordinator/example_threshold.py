"""Holds a block whose step would come from too few examples to conceal their tokens."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from blockfed.model.config import Settings
from blockfed.model.ledger import AcceptedUpdate, HoldReason, Ledger
from blockfed.model.schema import Schema
from blockfed.model.table_readers import compute_min_examples


def count_examples_without_largest(updates: Iterable[AcceptedUpdate]) -> dict[str, int]:
    """Return each block's examples that remain if its largest contributor subtracts its update.

    Contributors of buffers only do not count where others trained the parameters, because they
    are not part of that step.
    """
    buffer_counts: dict[str, list[int]] = defaultdict(list)
    parameter_counts: dict[str, list[int]] = defaultdict(list)
    for update in updates:
        for block, count in update.example_counts.items():
            is_buffer_only = block in update.buffer_only_blocks
            (buffer_counts if is_buffer_only else parameter_counts)[block].append(count)
    counts = buffer_counts | parameter_counts
    return {block: sum(values) - max(values) for block, values in counts.items()}


def find_blocks_below_threshold(
    schema: Schema, settings: Settings, updates: Iterable[AcceptedUpdate]
) -> set[str]:
    counts, thresholds = (
        count_examples_without_largest(updates),
        compute_min_examples(schema, settings),
    )
    return {block for block, threshold in thresholds.items() if counts.get(block, 0) < threshold}


def record_hold_reason(ledger: Ledger, held_blocks: Collection[str]) -> Ledger:
    """Return `ledger` with the threshold as the reason for `held_blocks`."""
    changes = {
        name: ledger.blocks[name].replace(hold_reason=HoldReason.TOO_FEW_EXAMPLES)
        for name in held_blocks
    }
    return ledger.replace(blocks=ledger.blocks | changes)
