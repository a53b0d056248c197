"""Counts the examples that conceal one another's tokens in a block's step."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from blockfed.model.config import Settings, list_modalities
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.schema import Schema, TensorKind
from blockfed.model.thresholds import (
    Threshold,
    build_default_settings,
    compute_thresholds,
    list_token_modalities,
)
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
    updates = list(updates)
    if not (thresholds := _compute_enforced_thresholds(schema, settings, updates)):
        return {}
    contributors = [(update, _complete_counts(schema, update, sites)) for update in updates]
    # By contributor and tensor. The last row is that of a contribution of buffers only.
    changed_tensors = np.zeros((len(contributors) + 1, len(schema.tensors)), bool)
    for index, (update, _) in enumerate(contributors):
        mask = int(update.unchanged_mask or "0", 16)
        content = np.frombuffer(mask.to_bytes(mask.bit_length() // 8 + 1, "little"), np.uint8)
        unchanged = np.unpackbits(content, count=len(schema.tensors), bitorder="little")
        changed_tensors[index] = unchanged == 0
    tensor_bits: dict[str, dict[str, int]] = defaultdict(dict)
    for index, (name, tensor) in enumerate(schema.tensors.items()):
        if tensor.kind is TensorKind.PARAMETER:
            tensor_bits[tensor.block][name] = index
    table_blocks = {schema.tensors[name].block for name in schema.token_tables}
    table_blocks.intersection_update(b.name for b in schema.blocks if not b.modalities)
    for _, totals in contributors:  # without a modality, the tables' blocks have its count
        if table_counts := [totals[name] for name in table_blocks if totals.get(name)]:
            totals.setdefault(WHOLE_MODEL, min(table_counts))
    cohorts = defaultdict(list)
    for block in (block for block in schema.blocks if block.name in thresholds):
        minimum, sources = thresholds[block.name]
        for source in sources:
            keys = {block.name, *block.modalities, *source, WHOLE_MODEL}
            counts, rows = [], []
            for index, (update, totals) in enumerate(contributors):
                if (weight := update.example_counts.get(block.name)) and source <= totals.keys():
                    counts.append(min(weight, *[totals.get(key, weight) for key in keys]))
                    rows.append(-1 if block.name in update.buffer_only_blocks else index)
            if not counts:
                continue
            cohorts[block.name].append(
                Cohort(sum(counts) - max(counts), minimum, len(counts), "", source)
            )
            bits = tensor_bits[block.name]
            is_changed = changed_tensors[np.ix_(rows, list(bits.values()))]  # by site and tensor
            tensor_counts = np.array(counts, np.int64)[:, None] * is_changed
            example_counts = tensor_counts.sum(axis=0) - tensor_counts.max(axis=0)
            cohorts[block.name] += (
                Cohort(example_count, minimum, site_count, name, source)
                for name, example_count, site_count in zip(
                    bits, example_counts.tolist(), is_changed.sum(axis=0).tolist(), strict=True
                )
                if 0 < site_count < len(counts)
            )
    return {name: min(candidates) for name, candidates in cohorts.items()}


def find_site_minimums(updates: Iterable[AcceptedUpdate]) -> dict[str, int]:
    """Return the highest minimum among each block's contributors, if one has declared any."""
    minimums: dict[str, int] = {}
    for update in updates:
        for name, minimum in update.min_examples.items():
            if name in update.example_counts:
                minimums[name] = max(minimum, minimums.get(name, 0))
    return minimums


def _compute_enforced_thresholds(
    schema: Schema, settings: Settings, updates: Iterable[AcceptedUpdate]
) -> dict[str, Threshold]:
    """No setting lowers a contributor's minimum, or removes a token table from its count."""
    thresholds = compute_thresholds(schema, settings)
    if minimums := find_site_minimums(updates):
        default_settings = build_default_settings(list_token_modalities(settings))
        defaults = compute_thresholds(schema, default_settings)
        for name, minimum in minimums.items():
            current = thresholds.get(name, Threshold(0, set()))
            sources = defaults[name].sources if name in defaults else current.sources
            thresholds[name] = Threshold(
                max(minimum, current.min_examples), sources or {frozenset()}
            )
    return thresholds


def _complete_counts(schema: Schema, update: AcceptedUpdate, sites: Sites) -> dict[str, int]:
    """Return the update's counts, with one for each modality that it may have trained on."""
    counts, inferred = update.trained_counts or update.example_counts, {}
    modalities, site = list_modalities(schema.blocks), sites.get(update.site)
    if not any(map(update.trained_counts.get, modalities)):  # any frozen encoder may have run
        names = site.list_usable_modalities(update.base_version) if site else modalities
        inferred = dict.fromkeys(names, min(counts.values()))
    elif site and any(b.name in counts.keys() - update.example_counts for b in schema.blocks):
        # A client that omits a frozen block infers these counts from its current modalities.
        removed_names = set(site.list_usable_modalities(update.base_version)) - {*site.modalities}
        inferred = dict.fromkeys(removed_names, min(filter(None, counts.values())))
    # Of the declared blocks that need a modality, the one with the fewest others has its count.
    blocks = [block for block in schema.blocks if block.name in update.example_counts]
    for block in sorted(blocks, key=lambda b: (-len(b.modalities), -counts.get(b.name, 0))):
        inferred |= dict.fromkeys(block.modalities, counts.get(block.name, 0))
    unused_names = {name for name in modalities if not counts.get(name)} - inferred.keys()
    return {key: count for key, count in (inferred | counts).items() if key not in unused_names}
