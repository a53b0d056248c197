"""Follows each block's values through the ledgers, across holds and rollbacks."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass

from blockfed.errors import ConfigurationError
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate, Ledger
from blockfed.model.schema import TensorKind
from blockfed.model.version import VersionRecord
from blockfed.operator.session import OperatorSession
from blockfed.protocol.operators import ClusterStatus


@dataclass(frozen=True)
class InfluenceRange:
    """Consecutive versions in which the same blocks depend on a site."""

    first_version: int
    last_version: int
    direct_blocks: tuple[str, ...]  # their values include an update of the site
    indirect_blocks: tuple[str, ...]  # others trained them from a base that depends on the site


@dataclass(frozen=True)
class Influence:
    ranges: list[InfluenceRange]  # together, every version
    influenced_names: dict[str, int]  # the named versions that depend on the site
    independent_version: int | None  # the newest retained version that does not


def list_counted_updates(ledger: Ledger) -> Iterator[tuple[str, AcceptedUpdate]]:
    """Yield each block with each update that changed its parameters or its buffers."""
    for update in ledger.updates:
        for block in update.example_counts:
            if not ledger.blocks[block].is_held_for(is_buffer_only=True):
                yield block, update


def walk_lineage(
    find_record: Callable[[int], VersionRecord | None], newest: VersionRecord
) -> Iterator[tuple[VersionRecord, set[str]]]:
    """Yield `newest` and its ancestors, newest first, each with the blocks it supplies.

    A version whose record is lost is omitted, and taken to descend from its parent.
    """
    pending_blocks = defaultdict(set, {newest.manifest.number: set(newest.manifest.blocks)})
    while pending_blocks:
        blocks = pending_blocks.pop(number := max(pending_blocks))
        if (record := find_record(number)) is None:
            if number > 0:
                pending_blocks[number - 1] |= blocks
            continue
        if blocks := blocks & record.manifest.blocks.keys():  # a lost version may have added some
            yield record, blocks
        if (source := record.manifest.rollback_of) is not None:
            # A block that was appended after the source returns to its initial values.
            extensions = record.manifest.extensions
            first_numbers = {b.name: e.version_number for e in extensions for b in e.blocks}
            for block in blocks:
                pending_blocks[max(source, first_numbers.get(block, 0))].add(block)
            continue
        if extension := record.manifest.new_extension:
            blocks = blocks - {block.name for block in extension.blocks}
        if blocks and number > 0:
            pending_blocks[number - 1] |= blocks


def find_discarded_versions(
    operator: OperatorSession,
    status: ClusterStatus,
    numbers: Collection[int],
    timeout: float | None,
) -> frozenset[int]:
    """Return the `numbers` from which the latest version does not descend."""
    if status.rollbacks:
        return frozenset(filter(status.rollbacks.is_discarded, numbers))
    remaining_numbers, number = set(numbers) - {0}, status.latest.number
    while remaining_numbers and number >= min(remaining_numbers):
        remaining_numbers.discard(number)
        record = operator.find_record(number, timeout)
        source = record.manifest.rollback_of if record else None
        number = number - 1 if source is None else source
    return frozenset(remaining_numbers)


def list_untrained_blocks(
    operator: OperatorSession, layout: Layout, record: VersionRecord, timeout: float | None
) -> list[str]:
    """Return the blocks whose trainable parameters all have their initial values in `record`."""
    manifest, names = record.manifest, []
    first_numbers = {b.name: e.version_number for e in manifest.extensions for b in e.blocks}
    first_records = {n: operator.find_record(n, timeout) for n in {0, *first_numbers.values()}}
    for name, block in layout.select_extensions(manifest.extensions).blocks.items():
        indexes = [i for i, chunk in enumerate(block.chunks) if chunk.kind is TensorKind.PARAMETER]
        entry, is_initial = manifest.blocks[name], manifest.blocks[name].revision == 0
        if first_record := first_records[first_numbers.get(name, 0)]:
            initial_chunks = first_record.manifest.blocks[name].chunks
            is_initial = all(entry.chunks[i].digest == initial_chunks[i].digest for i in indexes)
        if indexes and is_initial:
            names.append(name)
    return names


def list_influence_ranges(records: Iterable[VersionRecord], site_name: str) -> list[InfluenceRange]:
    """Return the ranges of `records`, which ascend from version 0.

    A missing record may have counted an update of the site in any block.
    """
    empty = frozenset[str]()
    state = empty, empty  # the blocks with direct influence, and those with any
    states: list[tuple[frozenset[str], frozenset[str]]] = []  # by version
    for record in records:
        while len(states) < record.manifest.number:
            all_blocks = frozenset(record.manifest.blocks) if states else empty
            states.append(state := (all_blocks, all_blocks))
        source = record.manifest.rollback_of
        direct, influenced = map(set, state if source is None else states[source])
        for block, update in list_counted_updates(record.ledger):
            if update.site == site_name:
                direct.add(block)
            if update.site == site_name or states[update.base_version][1]:
                influenced.add(block)
        new_state = frozenset(direct), frozenset(influenced)
        state = state if new_state == state else new_state  # equal states share their memory
        states.append(state)
    ranges = []
    for blocks, group in itertools.groupby(range(len(states)), states.__getitem__):
        numbers, indirect = list(group), sorted(blocks[1] - blocks[0])
        ranges.append(
            InfluenceRange(numbers[0], numbers[-1], tuple(sorted(blocks[0])), tuple(indirect))
        )
    return ranges


def trace_influence(operator: OperatorSession, site_name: str, timeout: float | None) -> Influence:
    if all(site.name != site_name for site in operator.get_registry(timeout).sites):
        # A restore can lose an enrollment whose updates a surviving disk has kept.
        latest = operator.get_record(operator.get_status(timeout).latest.number, timeout)
        if site_name not in latest.ledger.last_counted_bases:
            raise ConfigurationError(f"there is no site {site_name!r}; see `blockfed site list`")
    status = operator.get_status(timeout)
    records = operator.read_records(range(status.latest.number + 1), timeout)
    ranges = list_influence_ranges(records, site_name)
    numbers = {
        number
        for item in ranges
        if item.direct_blocks or item.indirect_blocks
        for number in range(item.first_version, item.last_version + 1)
    }
    names = {name: number for name, number in status.version_names.items() if number in numbers}
    return Influence(ranges, names, max(set(status.retained_versions) - numbers, default=None))
