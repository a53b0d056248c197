"""Reads the audit trail, and verifies it against every replica's disk."""

import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from blockfed.errors import BlockfedError
from blockfed.model.ledger import Action
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.operator.operator import Operator
from blockfed.protocol import control
from blockfed.protocol.control import MAX_ITEMS_PER_CHECK, StoredItems
from blockfed.protocol.replicas import GET_REPLICA_STATUS
from blockfed.protocol.rpc import Address, Empty

POLL_INTERVAL_SECONDS = 0.1


class BrokenChainError(BlockfedError):
    """A manifest or a ledger does not have the digest that its successor names."""


@dataclass(frozen=True)
class Contribution:
    version: int
    block: str
    site: str
    update_id: str
    base_version: int
    example_count: int
    share: float  # of the block's total weight; 0 in a held block
    hold_reason: str | None


@dataclass(frozen=True)
class Verification:
    latest: VersionId
    chunk_count: int
    faults: dict[str, list[str]]  # by replica


def list_contributions(record: VersionRecord) -> list[Contribution]:
    contributions = []
    for block, health in record.ledger.blocks.items():
        updates = [update for update in record.ledger.updates if block in update.example_counts]
        # The share is that in the block's parameters or, if they did not advance, in its buffers.
        trainers = [update for update in updates if block not in update.buffer_only_blocks]
        counted = updates if health.hold_reason or not trainers else trainers
        weights = {update.site: update.weights[block] for update in counted}
        total_weight = sum(weights.values())
        contributions += [
            Contribution(
                version=record.manifest.number,
                block=block,
                site=update.site,
                update_id=update.update_id,
                base_version=update.base_version,
                example_count=update.example_counts[block],
                share=0 if health.is_held_for(True) else weights.get(update.site, 0) / total_weight,
                hold_reason=health.hold_reason,
            )
            for update in sorted(updates, key=lambda update: update.site)
        ]
    return contributions


def list_actions(operator: Operator, timeout: float | None = None) -> list[Action]:
    """Return the whole audit log, oldest first. Only ledgers that have actions are read."""
    recent = operator.call(control.GET_RECENT_ACTIONS, Empty(), timeout)
    actions = list(recent.actions)
    number: int | None = recent.latest.number
    while number is not None:
        ledger = operator.get_record(number, timeout).ledger
        actions += ledger.actions
        number = ledger.previous_action_version
    return sorted(actions, key=lambda action: action.sequence)


def walk_chain(
    operator: Operator, latest: VersionId, timeout: float | None
) -> Iterator[VersionRecord]:
    """Yield `latest` and its ancestors, each verified against the digest in its successor."""
    expected_digest: Digest | None = latest.digest
    for number in range(latest.number, -1, -1):
        record = operator.get_record(number, timeout)
        if not record.matches_digest(expected_digest or "") or record.manifest.number != number:
            raise BrokenChainError(f"version {number} does not have the digest {expected_digest}")
        expected_digest = record.manifest.parent_digest
        yield record


def verify_history(operator: Operator, timeout: float | None = None) -> Verification:
    """Have every replica reread all records and all retained chunks. Raises for a broken chain."""
    status = operator.get_status(timeout)
    versions, retained_digests = [], {}
    for record in walk_chain(operator, status.latest, timeout):
        versions.append(record.id)
        if record.manifest.number in status.retained_versions:
            retained_digests[record.manifest.number] = record.chunk_digests
    digests = sorted(frozenset[Digest]().union(*retained_digests.values()))

    def check_replica(address: Address) -> list[str]:
        try:
            _wait_until_stored(operator, address, status.latest.number, timeout)
            corrupt_versions, corrupt_digests = _find_corrupt_items(
                operator, address, versions, digests, timeout
            )
        except TimeoutError as error:
            return [f"not checked: {error}"]
        # Retention may have deleted chunks during the check.
        numbers = retained_digests.keys() & operator.get_status(timeout).retained_versions
        return [
            f"the record of version {version.number} is missing or corrupt"
            for version in corrupt_versions
        ] + [
            f"version {number} has {len(corrupt)} missing or corrupt chunks"
            for number in sorted(numbers)
            if (corrupt := retained_digests[number] & corrupt_digests)
        ]

    faults = {address.node: check_replica(address) for address in operator.connection.replicas}
    return Verification(status.latest, len(digests), faults)


def _wait_until_stored(
    operator: Operator, address: Address, number: int, timeout: float | None
) -> None:
    """Give a replica that did not vote for version `number` up to `timeout` to copy it."""
    start_time = time.monotonic()
    while timeout is None or time.monotonic() - start_time < timeout:
        status = operator.call_replica(address, GET_REPLICA_STATUS, Empty(), timeout)
        if status.stored_version is not None and status.stored_version >= number:
            return
        time.sleep(POLL_INTERVAL_SECONDS)


def _find_corrupt_items(
    operator: Operator,
    address: Address,
    versions: Sequence[VersionId],
    digests: Sequence[Digest],
    timeout: float | None,
) -> tuple[list[VersionId], set[Digest]]:
    corrupt_versions: list[VersionId] = []
    corrupt_digests: set[Digest] = set()
    for start in range(0, max(len(versions), len(digests)), MAX_ITEMS_PER_CHECK):
        batch = slice(start, start + MAX_ITEMS_PER_CHECK)
        items = StoredItems(versions=tuple(versions[batch]), chunk_digests=tuple(digests[batch]))
        corrupt_items = operator.call_replica(address, control.CHECK_STORAGE, items, timeout)
        corrupt_versions += corrupt_items.versions
        corrupt_digests.update(corrupt_items.chunk_digests)
    return corrupt_versions, corrupt_digests
