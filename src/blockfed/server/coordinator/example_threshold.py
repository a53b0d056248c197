"""Holds a block whose step would come from too few examples to conceal their tokens."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping

from blockfed.model.config import Settings, list_modalities
from blockfed.model.ledger import AcceptedUpdate, HoldReason, Ledger
from blockfed.model.schema import Schema, format_names
from blockfed.model.table_readers import compute_min_examples
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import WHOLE_MODEL, Declaration, Refusal, build_refusal


def check_threshold_fields(schema: Schema, declaration: Declaration) -> Refusal | None:
    known_keys = {WHOLE_MODEL, *list_modalities(schema.blocks), *(b.name for b in schema.blocks)}
    if unknown_keys := declaration.trained_counts.keys() - known_keys:
        detail = f"trained_counts has the unknown keys {format_names(unknown_keys)}"
    elif len(declaration.unchanged_mask) > len(schema.tensors) // 4 + 1:
        detail = f"unchanged_mask is too long for {len(schema.tensors)} tensors"
    else:
        return None
    return build_refusal(RefusalReason.SCHEMA_MISMATCH, detail)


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
    schema: Schema,
    settings: Settings,
    updates: Iterable[AcceptedUpdate],
    sites: Mapping[str, SiteRecord],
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
