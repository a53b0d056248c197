"""Decodes who was counted in each version from its tensor values, and checks P3, P4 and P6."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np

from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.events import Fault, ResidualLoss, Submit
from blockfed.testing.history.index import History, UpdateKey, Violation
from blockfed.testing.history.masking import fit_staleness, may_withhold_sum
from blockfed.testing.history.probe import MAX_WEIGHT_SHARE, Probe, SlotContent
from blockfed.testing.history.site_work import MAX_COUNT_RATIO, MIN_MEDIAN_COUNT
from blockfed.testing.history.ternary import Residual

Residuals = dict[tuple[str, int], Residual]  # by block and chunk index


@dataclass
class Contributions:
    """What the tensor values show. It has no input from outcomes or from the server's ledger."""

    advanced_blocks: dict[int, set[str]] = field(default_factory=dict)  # by decoded version
    # The blocks that contain an update, by update and then by version.
    counted_blocks: dict[UpdateKey, dict[int, set[str]]] = field(default_factory=dict)
    # The version and name of each advanced block whose parameters did not change.
    held_parameters: set[tuple[int, str]] = field(default_factory=set)
    # Likewise for each block that must not advance, such as one that the mask service holds.
    required_holds: set[tuple[int, str]] = field(default_factory=set)
    violations: list[Violation] = field(default_factory=list)

    def get_advanced_blocks(self, number: int, update: Submit) -> set[str]:
        """Return the blocks of version `number` in which `update` counts if it declared them."""
        return {
            block
            for block in self.advanced_blocks[number]
            if block in update.buffer_only_blocks or (number, block) not in self.held_parameters
        }


def decode_contributions(probe: Probe, history: History) -> Contributions:
    contributions = Contributions()
    residuals: Residuals = defaultdict(Residual)
    lost_chunks = {event.number: event.chunks for event in history.get_events(ResidualLoss)}
    for number in range(1, history.latest_number + 1):
        for key in lost_chunks.get(number, ()):  # its step must then lack all of the residual
            residuals.pop(key, None)
        if number in history.rollbacks:
            contributions.advanced_blocks[number] = set()
            residuals.clear()
        elif history.has_patterns(number - 1) and history.has_patterns(number):
            old, new = history.get_digests(number - 1), history.get_digests(number)
            blocks = [block for block in old if old[block] != new[block]]
            contributions.advanced_blocks[number] = set(blocks)
            for block in blocks:
                contributions.violations += _decode_block(
                    probe, history, number, block, contributions, residuals
                )
    return contributions


def _decode_block(
    probe: Probe,
    history: History,
    number: int,
    block: str,
    contributions: Contributions,
    residuals: Residuals,
) -> Iterator[Violation]:
    old, new = history.versions[number - 1][block], history.versions[number][block]
    chunks, tolerance, quanta = probe.decode_block(block, old, new)
    location = f"version {number}, block {block}"
    if new.spread > old.spread + tolerance + max(quanta):
        yield Violation("P6", f"{location}: parts of one chunk differ by {new.spread:.3g}")
    if probe.encodings.download == "ternary":
        slots, wrong_indexes = _decode_ternary(probe, history, number, block, chunks[-1], residuals)
        chunks[:-1] = [slots] * probe.chunk_count
        if wrong_indexes:
            detail = f"the steps of chunks {wrong_indexes} do not encode the mean plus the residual"
            yield Violation("P10", f"{location}: {detail}")

    chunk_indexes = defaultdict(list)
    for index, slots in enumerate(chunks):
        yield from _check_chunk(history, number, block, index, slots, tolerance, quanta[index])
        for site, sequence, _ in slots:
            if sequence is not None and UpdateKey(site, sequence) in history.updates:
                chunk_indexes[UpdateKey(site, sequence)].append(index)
    buffer_keys = {key for key in chunk_indexes if block in history.updates[key].buffer_only_blocks}
    # Without a buffer-only contributor, unchanged parameters mean that updates are partial.
    are_parameters_held = bool(buffer_keys) and not any(chunks[:-1])
    if are_parameters_held:
        contributions.held_parameters.add((number, block))
    for key, indexes in chunk_indexes.items():
        if key in buffer_keys or not are_parameters_held:
            contributions.counted_blocks.setdefault(key, {}).setdefault(number, set()).add(block)
        if key in buffer_keys:
            if indexes != [len(chunks) - 1]:
                yield Violation("P3", f"{location}: {key} is in parameters that it did not declare")
        elif len(indexes) < len(chunks) and not are_parameters_held:
            yield Violation("P6", f"{location}: {key} is only in chunks {indexes} of {len(chunks)}")
    minimum = history.rules.get_min_contributors(block)
    site_count = len({key.site for key in chunk_indexes})
    trainer_count = len({key.site for key in chunk_indexes.keys() - buffer_keys})
    if (count := site_count if are_parameters_held else trainer_count) < minimum:
        yield Violation("P4", f"{location}: advanced with {count} contributors, K={minimum}")
    if are_parameters_held and trainer_count >= minimum:
        yield Violation("P4", f"{location}: holds parameters with {trainer_count} contributors")


def _decode_ternary(
    probe: Probe,
    history: History,
    number: int,
    block: str,
    buffer_slots: list[SlotContent],
    residuals: Residuals,
) -> tuple[list[SlotContent], list[int]]:
    """Return the slots of the parameters' mean, and the chunks whose step does not follow from it.

    A ternary step does not show its updates, so they come from the block's buffer, which is exact.
    """
    steps, tolerance = probe.compute_steps(
        *(history.versions[n][block] for n in (number - 1, number))
    )
    weighted_sum, slots = np.zeros_like(steps), []
    for slot in buffer_slots:
        update = (
            None
            if slot.sequence is None
            else history.updates.get(UpdateKey(slot.site, slot.sequence))
        )
        if update and block not in update.buffer_only_blocks:
            weighted_sum += slot.weight * probe.create_patterns(block, slot.site, update.sequence)
            slots.append(slot)
    if not steps[:-1].any():
        return [], []
    total_weight, wrong_indexes = sum(slot.weight for slot in slots) or 1, []
    for index, step in enumerate(steps[:-1]):
        residual = residuals[block, index]
        mean, mean_tolerance = weighted_sum[index] / total_weight, tolerance / total_weight
        expected, step_tolerance = residual.add_round(mean, mean_tolerance, step)
        is_lossless = np.all(np.abs(residual.values) <= residual.tolerance)
        if not (is_lossless or np.all(np.abs(step - expected) <= step_tolerance + tolerance)):
            wrong_indexes.append(index)
    return [slot._replace(weight=slot.weight / total_weight) for slot in slots], wrong_indexes


def _check_chunk(
    history: History,
    number: int,
    block: str,
    index: int,
    slots: list[SlotContent],
    tolerance: float,
    quantum: float,
) -> Iterator[Violation]:
    """Check that a chunk is the weighted mean of submitted updates that declared `block`.

    A quantized step keeps its largest magnitude exactly, which shows any error in the total weight.
    """
    location = f"version {number}, block {block}, chunk {index}"
    weights = {}
    for site, sequence, weight in slots:
        update = None if sequence is None else history.updates.get(UpdateKey(site, sequence))
        if update is None or update.base_version >= number:
            yield Violation("P3", f"{location}: the slot of {site} is not one submitted update")
            return
        key = UpdateKey(site, update.sequence)
        if update.example_counts.get(block, 0) <= 0:
            yield Violation("P3", f"{location}: contains {key}, which did not declare the block")
            return
        staleness = number - 1 - update.base_version
        weights[key] = (weight, update.example_counts[block] / math.sqrt(1 + staleness))
    if history.is_masked and weights:
        weights = fit_staleness(
            history, number, block, {key: pair[0] for key, pair in weights.items()}
        )
        if (share := max(weights.values())[0]) > MAX_WEIGHT_SHARE + tolerance:
            yield Violation("P4", f"{location}: one site has {share:.1%} of a masked sum")
    total_weight = sum(expected_weight for _, expected_weight in weights.values())
    differences = [
        f"{key} has weight {weight:.6f}, expected {expected_weight / total_weight:.6f}"
        for key, (weight, expected_weight) in weights.items()
        if abs(weight - expected_weight / total_weight) > tolerance + quantum
    ]
    if quantum and weights and not differences:
        largest, largest_weight = map(max, zip(*weights.values(), strict=True))
        if abs(largest - (expected := largest_weight / total_weight)) > tolerance:
            differences.append(f"the largest weight is {largest:.6f}, expected {expected:.6f}")
    if differences:
        yield Violation("P3", f"{location}: {'; '.join(differences)}")


def check_counted_updates(history: History, contributions: Contributions) -> Iterator[Violation]:
    """Check each update that the values contain."""
    for key, blocks_by_version in contributions.counted_blocks.items():
        update = history.updates[key]
        if len(blocks_by_version) > 1:
            yield Violation("P3", f"{key} is counted in versions {sorted(blocks_by_version)}")
        if update.defect is not None:
            promise = "P9" if update.defect is RefusalReason.NON_FINITE_VALUE else "P3"
            yield Violation(promise, f"{key} is counted despite its defect {update.defect}")
        for number, blocks in blocks_by_version.items():
            advanced_blocks = contributions.get_advanced_blocks(number, update)
            expected_blocks = advanced_blocks & update.example_counts.keys()
            if missing_blocks := sorted(expected_blocks - blocks):
                detail = f"{key} is in {sorted(blocks)} but not in the advanced {missing_blocks}"
                yield Violation("P6", f"version {number}: {detail}")


def check_residual_losses(history: History) -> Iterator[Violation]:
    """A loss needs faults of two workers, between the parent's round and its own commit."""
    for loss in history.get_events(ResidualLoss):
        commits = [event for number, event in history.acknowledgements if number >= loss.number]
        workers = {
            worker
            for fault in history.get_events(Fault)
            if history.find_max_latest_number(fault) >= loss.number - 2
            and not any(commit.precedes(fault) for commit in commits)
            for worker in fault.workers
        }
        if len(workers) < 2 and not loss.is_audited:
            detail = f"version {loss.number} lost residuals after faults of only {sorted(workers)}"
            yield Violation("P10", detail)


def check_rounds(history: History, contributions: Contributions) -> Iterator[Violation]:
    """Check each round's members: the updates in its values, and those reported as committed."""
    members = {(n, key) for key, blocks in contributions.counted_blocks.items() for n in blocks}
    members |= {
        (outcome.version_number, key)
        for key, outcome in history.outcomes.items()
        if outcome.version_number is not None and key in history.updates
    }
    rounds_by_site = defaultdict(list)
    updates_by_block: dict[tuple[int, str], dict[str, Submit]] = defaultdict(dict)
    for number, key in sorted(members):
        update = history.updates[key]
        base = update.base_version
        rounds_by_site[key.site].append((number, base, key))
        for block in update.example_counts:
            updates_by_block[number, block][key.site] = update
        if number in history.extensions:
            yield Violation("P7", f"extension version {number} is the outcome of {key}")
        if history.is_stale(base, number - 1):
            staleness = number - 1 - base
            yield Violation("P4", f"version {number} counts {key} with staleness {staleness}")
        if any(base < rollback <= number for rollback in history.rollbacks):
            yield Violation("P2", f"version {number} counts {key}, whose base {base} was undone")
    for rounds in rounds_by_site.values():
        for (number, base, key), (next_number, next_base, next_key) in pairwise(rounds):
            if key != next_key and (next_number == number or next_base <= base):
                yield Violation(
                    "P3",
                    f"{key} (base {base}) counts in version {number} and "
                    f"{next_key} (base {next_base}) in version {next_number}",
                )
    sampled_blocks: set[str] = set()  # for which the guard has a count limit
    for (number, block), updates_by_site in sorted(updates_by_block.items()):
        is_hold_required = (number, block) in contributions.required_holds
        if number in contributions.advanced_blocks and not is_hold_required:
            is_held = block not in contributions.advanced_blocks[number]
            updates = list(updates_by_site.values())
            yield from _check_hold(
                history, number, block, updates, is_held, block in sampled_blocks
            )
        if len(updates_by_site) >= max(history.rules.get_min_contributors(block), 2):
            sampled_blocks.add(block)


def _check_hold(
    history: History,
    number: int,
    block: str,
    updates: list[Submit],
    is_held: bool,
    has_count_limit: bool,
) -> Iterator[Violation]:
    """With `has_count_limit`, an outlying count must be limited or refused, and holds nothing."""
    trainers = [update for update in updates if block not in update.buffer_only_blocks]
    example_count = sum(sorted(update.example_counts[block] for update in trainers or updates)[:-1])
    if example_count < history.get_min_examples(number, block):
        if not is_held:
            detail = f"version {number} advances {block} with {example_count} examples"
            yield Violation("P4", detail)
    elif (
        is_held
        and len(updates) >= history.rules.get_min_contributors(block)
        and not (history.is_masked and may_withhold_sum(history, number, block, updates))
    ):
        counts = [update.example_counts[block] for update in updates]
        if not has_count_limit and _has_outlying_count(counts):
            return
        yield Violation("P4", f"version {number} holds {block} with {len(updates)} contributors")


def _has_outlying_count(counts: list[int]) -> bool:
    """Return whether the guard may hold a block. No probe's norms differ enough for that."""
    return max(counts) > MAX_COUNT_RATIO * max(statistics.median_low(counts), MIN_MEDIAN_COUNT)
