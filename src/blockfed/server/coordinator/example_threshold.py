"""Counts the examples that conceal one another's tokens in a block's step."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from blockfed.model.config import Settings, list_modalities
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.schema import Schema, TensorKind
from blockfed.model.thresholds import compute_thresholds
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import WHOLE_MODEL

Sites = Mapping[str, SiteRecord]


class Cohort(NamedTuple):
    """The examples with tokens that one tensor's step, or a whole block's, comes from."""

    example_count: int  # without those of the largest site, which can subtract its own update
    min_examples: int
    site_count: int
    tensor: str  # empty: the whole block
    modalities: frozenset[str]


def find_smallest_cohorts(
    schema: Schema, settings: Settings, updates: Iterable[AcceptedUpdate], sites: Sites
) -> dict[str, Cohort]:
    """Return one for each block with a threshold, unless no tokens went into its step."""
    if not (thresholds := compute_thresholds(schema, settings)):
        return {}
    contributors = [
        (update, _complete_counts(schema, update, sites), int(update.unchanged_mask or "0", 16))
        for update in updates
    ]
    tensor_bits: dict[str, dict[str, int]] = defaultdict(dict)
    for index, (name, tensor) in enumerate(schema.tensors.items()):
        if tensor.kind is TensorKind.PARAMETER:
            tensor_bits[tensor.block][name] = index
    cohorts = defaultdict(list)
    for block in (block for block in schema.blocks if block.name in thresholds):
        minimum, sources = thresholds[block.name]
        for source in sources:
            keys = {block.name, *block.modalities, *source, WHOLE_MODEL}
            counts_by_mask = defaultdict(list)
            for update, totals, mask in contributors:
                if (weight := update.example_counts.get(block.name)) and source <= totals.keys():
                    count = min(weight, *[totals.get(key, weight) for key in keys])
                    is_buffer_only = block.name in update.buffer_only_blocks
                    counts_by_mask[-1 if is_buffer_only else mask].append(count)
            # One tensor stands for all that the same sites changed.
            tensors_by_masks = {
                tuple(mask for mask in counts_by_mask if not mask >> bit & 1): name
                for name, bit in tensor_bits[block.name].items()
            } | {tuple(counts_by_mask): ""}
            for masks, name in tensors_by_masks.items():
                if counts := [count for mask in masks for count in counts_by_mask[mask]]:
                    cohort = Cohort(sum(counts) - max(counts), minimum, len(counts), name, source)
                    cohorts[block.name].append(cohort)
    return {name: min(candidates) for name, candidates in cohorts.items()}


def _complete_counts(schema: Schema, update: AcceptedUpdate, sites: Sites) -> dict[str, int]:
    """Return the update's counts, with one for each modality that it may have trained on."""
    counts, inferred = update.trained_counts or update.example_counts, {}
    modalities, site = list_modalities(schema.blocks), sites.get(update.site)
    if not any(map(update.trained_counts.get, modalities)):  # any frozen encoder may have run
        inferred = dict.fromkeys(site.modalities if site else modalities, min(counts.values()))
    # Of the declared blocks that need a modality, the one with the fewest others has its count.
    blocks = [block for block in schema.blocks if block.name in update.example_counts]
    for block in sorted(blocks, key=lambda b: (-len(b.modalities), -counts.get(b.name, 0))):
        inferred |= dict.fromkeys(block.modalities, counts.get(block.name, 0))
    unused_names = {name for name in modalities if not counts.get(name)} - inferred.keys()
    return {key: count for key, count in (inferred | counts).items() if key not in unused_names}
