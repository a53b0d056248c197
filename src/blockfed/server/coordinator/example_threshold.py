"""Holds a block whose step would come from too few examples to conceal their tokens."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from blockfed.model.config import BlockConfig, Settings, list_modalities
from blockfed.model.ledger import AcceptedUpdate, HoldReason, Ledger
from blockfed.model.schema import Schema, TensorKind, format_names
from blockfed.model.thresholds import TokenSource, compute_thresholds
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import WHOLE_MODEL, Declaration, Refusal, build_refusal

Counts = dict[str, int]  # by modality or block


def check_threshold_fields(schema: Schema, declaration: Declaration) -> Refusal | None:
    known_keys = {WHOLE_MODEL, *list_modalities(schema.blocks), *(b.name for b in schema.blocks)}
    if unknown_keys := declaration.trained_counts.keys() - known_keys:
        detail = f"trained_counts has the unknown keys {format_names(unknown_keys)}"
    elif len(declaration.unchanged_mask) > len(schema.tensors) // 4 + 1:
        detail = f"unchanged_mask is too long for {len(schema.tensors)} tensors"
    else:
        return None
    return build_refusal(RefusalReason.SCHEMA_MISMATCH, detail)


class Cohort(NamedTuple):
    """The examples with tokens that one tensor's step, or a whole block's, comes from."""

    example_count: int  # without those of the largest site, which can subtract its own update
    site_count: int
    tensor: str  # empty: the whole block
    modalities: list[str]


def _complete_counts(schema: Schema, update: AcceptedUpdate, site: SiteRecord | None) -> Counts:
    """Return the update's counts, with one for each modality that it may have trained on."""
    counts, modalities = (
        update.trained_counts or update.example_counts,
        list_modalities(schema.blocks),
    )
    inferred: Counts = {}
    if not any(map(update.trained_counts.get, modalities)):  # any frozen encoder may have run
        inferred = dict.fromkeys(site.modalities if site else modalities, min(counts.values()))
    # Of the declared blocks that need a modality, the one with the fewest others has its count.
    blocks = [block for block in schema.blocks if block.name in update.example_counts]
    for block in sorted(blocks, key=lambda b: (-len(b.modalities), -counts.get(b.name, 0))):
        inferred |= dict.fromkeys(block.modalities, counts.get(block.name, 0))
    unused_modalities = {name for name in modalities if not counts.get(name)} - inferred.keys()
    return {
        key: count for key, count in (inferred | counts).items() if key not in unused_modalities
    }


def _count_examples(counts: Counts, block: BlockConfig, source: TokenSource) -> int:
    keys = {*block.modalities, *source} | (counts.keys() & {block.name, WHOLE_MODEL})
    return min(counts[key] for key in keys) if keys else max(counts.values(), default=0)


def find_smallest_cohorts(
    schema: Schema,
    settings: Settings,
    updates: Iterable[AcceptedUpdate],
    sites: Mapping[str, SiteRecord],
) -> dict[str, Cohort]:
    """Return one for each block with a threshold, unless no tokens went into its step."""
    if not (thresholds := compute_thresholds(schema, settings)):
        return {}
    contributors = [
        (u, _complete_counts(schema, u, sites.get(u.site)), int(u.unchanged_mask or "0", 16))
        for u in updates
    ]
    tensor_bits: dict[str, dict[str, int]] = defaultdict(dict)
    for index, (name, tensor) in enumerate(sorted(schema.tensors.items())):
        if tensor.kind is TensorKind.PARAMETER:
            tensor_bits[tensor.block][name] = index
    cohorts = defaultdict(list)
    for block in (block for block in schema.blocks if block.name in thresholds):
        for source in thresholds[block.name].sources:
            counts_by_mask = defaultdict(list)
            for update, totals, mask in contributors:
                if block.name in update.example_counts and source <= totals.keys():
                    key = -1 if block.name in update.buffer_only_blocks else mask
                    count = _count_examples(totals, block, source)
                    counts_by_mask[key].append(min(count, update.example_counts[block.name]))
            # One tensor stands for all that the same sites changed.
            tensors_by_masks = {
                tuple(mask for mask in counts_by_mask if not mask >> bit & 1): name
                for name, bit in tensor_bits[block.name].items()
            } | {tuple(counts_by_mask): ""}
            for masks, name in tensors_by_masks.items():
                if counts := [count for mask in masks for count in counts_by_mask[mask]]:
                    cohort = Cohort(sum(counts) - max(counts), len(counts), name, sorted(source))
                    cohorts[block.name].append(cohort)
    return {name: min(candidates) for name, candidates in cohorts.items()}


def find_blocks_below_threshold(
    schema: Schema,
    settings: Settings,
    updates: Iterable[AcceptedUpdate],
    sites: Mapping[str, SiteRecord],
) -> set[str]:
    thresholds = compute_thresholds(schema, settings)
    cohorts = find_smallest_cohorts(schema, settings, updates, sites)
    return {name for name in cohorts if cohorts[name].example_count < thresholds[name].min_examples}


def record_hold_reason(ledger: Ledger, held_blocks: Collection[str]) -> Ledger:
    """Return `ledger` with the threshold as the reason for `held_blocks`."""
    changes = {
        name: ledger.blocks[name].replace(hold_reason=HoldReason.TOO_FEW_EXAMPLES)
        for name in held_blocks
    }
    return ledger.replace(blocks=ledger.blocks | changes)
