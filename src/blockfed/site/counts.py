"""Example counts per block, from the counts per modality that a site knows."""

import operator
from collections.abc import Mapping

from blockfed.errors import BlockfedError
from blockfed.model.config import BlockConfig, list_modalities
from blockfed.model.schema import Schema, format_names
from blockfed.protocol.sites import MAX_EXAMPLE_COUNT, MAX_STEP_COUNT, WHOLE_MODEL


class ExampleCountError(BlockfedError, ValueError):
    """A key or a value of `example_counts`, or a `step_count`, is invalid."""


def compute_block_counts(schema: Schema, example_counts: Mapping[str, int]) -> dict[str, int]:
    """Return each shared block's example count, from counts by modality or by block name."""
    counts = {
        key: validate_count(f"example_counts[{key!r}]", count)
        for key, count in example_counts.items()
    }
    if not counts:
        raise ExampleCountError(
            "example_counts is empty; give the number of examples of each modality"
        )
    if max(counts.values()) > MAX_EXAMPLE_COUNT:
        raise ExampleCountError(f"example_counts={counts} has a count above {MAX_EXAMPLE_COUNT}")
    block_names = {block.name for block in schema.blocks}
    modalities = set(list_modalities(schema.blocks))
    # A federation without modalities has no names to check against.
    modalities = modalities or counts.keys() - block_names
    if unknown_keys := counts.keys() - modalities - block_names:
        raise ExampleCountError(
            f"example_counts has the unknown keys {format_names(unknown_keys)}; the modalities are "
            f"{format_names(modalities)} and the blocks are {format_names(block_names)}"
        )
    largest_count = max([counts[key] for key in modalities & counts.keys()] or counts.values())

    def compute_count(block: BlockConfig) -> int:
        if any(counts.get(modality) == 0 for modality in block.modalities):
            return 0
        default = min((counts.get(name, 0) for name in block.modalities), default=largest_count)
        return default if block.name in modalities else counts.get(block.name, default)

    return {block.name: compute_count(block) for block in schema.blocks if not block.private}


def validate_trained_counts(schema: Schema, trained_counts: Mapping[str, int]) -> dict[str, int]:
    """Return the counts to declare. Without modalities, the model has the smallest of them."""
    modalities = list_modalities(schema.blocks)
    known_keys = {*modalities, *(block.name for block in schema.blocks)}
    counts = {
        key: min(validate_count(f"trained_counts[{key!r}]", count), MAX_EXAMPLE_COUNT)
        for key, count in trained_counts.items()
    }
    if unknown_keys := counts.keys() - known_keys:
        if modalities:
            raise ExampleCountError(
                f"trained_counts has the unknown keys {format_names(unknown_keys)}; the modalities "
                f"and blocks are {format_names(known_keys)}"
            )
        counts[WHOLE_MODEL] = min(counts.pop(key) for key in unknown_keys)
    return counts


def validate_step_count(step_count: int | None) -> int | None:
    """Return `step_count` as an int, or None if it is unknown or zero."""
    if step_count is not None and validate_count("step_count", step_count) > MAX_STEP_COUNT:
        raise ExampleCountError(f"{step_count=} is above {MAX_STEP_COUNT}")
    return operator.index(step_count) if step_count else None


def validate_count(label: str, count: int) -> int:
    """Return `count`, which may be a NumPy or PyTorch integer, as an int."""
    try:
        if not isinstance(count, bool) and operator.index(count) >= 0:
            return operator.index(count)
    except TypeError:
        pass
    raise ExampleCountError(f"{label} must be a non-negative integer, not {count!r}")
