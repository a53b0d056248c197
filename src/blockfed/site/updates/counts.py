"""Example counts per block, from the counts per modality and label that a site knows."""

import contextlib
import operator
from collections.abc import Collection, Mapping
from typing import Any

from blockfed.errors import BlockfedError
from blockfed.model.config import BlockConfig, list_modalities
from blockfed.model.schema import Schema, format_names
from blockfed.protocol.sites import (
    MAX_EXAMPLE_COUNT,
    MAX_STEP_COUNT,
    MAX_TRAINED_COUNT_KEYS,
    WHOLE_MODEL,
)


class ExampleCountError(BlockfedError, ValueError):
    """A key or a value of `example_counts`, or a `step_count`, is invalid."""


def compute_block_counts(schema: Schema, example_counts: Mapping[str, int]) -> dict[str, int]:
    """Return each shared block's example count, from counts by modality, label or block name."""
    counts = validate_counts(schema, "example_counts", example_counts)
    if not counts:
        raise ExampleCountError(
            "example_counts is empty; give the number of examples of each modality"
        )
    if max(counts.values()) > MAX_EXAMPLE_COUNT:
        raise ExampleCountError(f"example_counts={counts} has a count above {MAX_EXAMPLE_COUNT}")
    explicit_blocks = list_explicit_blocks(schema, counts)
    modalities = counts.keys() - explicit_blocks - list_labels(schema)
    largest_count = max([counts[key] for key in modalities] or counts.values())

    def compute_count(block: BlockConfig) -> int:
        keys = (*block.modalities, *block.labels)
        if any(counts.get(key) == 0 for key in keys):
            return 0
        if block.name in explicit_blocks:
            return counts[block.name]
        return min((counts.get(key, 0) for key in keys), default=largest_count)

    return {block.name: compute_count(block) for block in schema.blocks if not block.private}


def list_explicit_blocks(schema: Schema, counts: Mapping[str, int]) -> set[str]:
    """Return the keys of `counts` that name a block, and neither a modality nor a label."""
    block_names = counts.keys() & {block.name for block in schema.blocks}
    return block_names.difference(list_modalities(schema.blocks), list_labels(schema))


def validate_counts(schema: Schema, argument: str, counts: Mapping[str, int]) -> dict[str, int]:
    """A federation that started without modalities accepts any key as the name of its examples."""
    modalities, labels = list_modalities(schema.blocks), list_labels(schema)
    block_names = {block.name for block in schema.blocks}
    has_modalities = any(
        b.modalities for b in schema.blocks if b.name not in schema.appended_blocks
    )
    if has_modalities and (unknown_keys := counts.keys() - {*modalities, *labels, *block_names}):
        raise ExampleCountError(
            f"{argument} has the unknown keys {format_names(unknown_keys)}; the modalities and "
            f"labels are {format_names(labels.union(modalities))} and the blocks are "
            f"{format_names(block_names)}"
        )
    return {key: validate_count(f"{argument}[{key!r}]", count) for key, count in counts.items()}


def add_modality_counts(schema: Schema, counts: Mapping[str, int]) -> dict[str, int]:
    """Return `counts` without labels, and with the modalities that only a block's count implies."""
    implied: dict[str, int] = {}
    for block in schema.blocks:
        for modality in block.modalities if block.name in counts else ():
            implied[modality] = max(implied.get(modality, 0), counts[block.name])
    labels = list_labels(schema)
    return implied | {key: count for key, count in counts.items() if key not in labels}


def derive_trained_counts(
    schema: Schema, site_modalities: Collection[str], example_counts: Mapping[str, Any]
) -> dict[str, int]:
    """Return what the example threshold infers if it receives all of `example_counts`."""
    counts = {}
    for block in (block for block in schema.blocks if block.name in example_counts):
        with contextlib.suppress(ExampleCountError):  # the encoder reports it
            counts[block.name] = validate_count(block.name, example_counts[block.name])
    # Any encoder may have run. The block with the fewest other modalities has a modality's count.
    modalities = set(list_modalities(schema.blocks)).intersection(site_modalities)
    inferred = dict.fromkeys(sorted(modalities), min(counts.values(), default=0))
    blocks = [block for block in schema.blocks if block.name in counts]
    for block in sorted(blocks, key=lambda block: (-len(block.modalities), -counts[block.name])):
        inferred |= dict.fromkeys(block.modalities, counts[block.name])
    return inferred | counts


def validate_trained_counts(schema: Schema, trained_counts: Mapping[str, int]) -> dict[str, int]:
    """Return the counts to declare. Without modalities, the model has the smallest of them."""
    counts = add_modality_counts(schema, validate_counts(schema, "trained_counts", trained_counts))
    known_keys = {*list_modalities(schema.blocks), *(block.name for block in schema.blocks)}
    if other_keys := counts.keys() - known_keys:
        counts[WHOLE_MODEL] = min(counts.pop(key) for key in other_keys)
    if len(counts) > MAX_TRAINED_COUNT_KEYS:
        counts = {WHOLE_MODEL: min(filter(None, counts.values()), default=0)}
    private_blocks = {block.name for block in schema.blocks if block.private}
    private_blocks &= list_explicit_blocks(schema, counts)
    return {k: min(n, MAX_EXAMPLE_COUNT) for k, n in counts.items() if k not in private_blocks}


def select_trained_counts(
    schema: Schema, trained_counts: Mapping[str, int], blocks: Collection[str]
) -> dict[str, int]:
    """Return the count that the result of `validate_trained_counts` states for each of `blocks`."""
    counts = {}
    for block in (block for block in schema.blocks if block.name in blocks):
        keys = [block.name] if block.name in trained_counts else block.modalities or [WHOLE_MODEL]
        if own_counts := [trained_counts[key] for key in keys if key in trained_counts]:
            counts[block.name] = min(own_counts)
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


def describe_record_batch(keys: Collection[str]) -> str:
    """Return the line that a PyTorch program needs, which only that program can complete."""
    inputs = "{" + ", ".join(f'"{key}": ...' for key in sorted(keys)) + "}"
    return (
        f"call blockfed.torch.record_batch(model, {inputs}) with the rows of each training batch, "
        f"or pass select_inputs=lambda batch: {inputs} to FederationCallback"
    )


def list_labels(schema: Schema) -> set[str]:
    labels = {label for block in schema.blocks for label in block.labels}
    return labels.difference(list_modalities(schema.blocks))
