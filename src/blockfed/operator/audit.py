"""Reads the audit trail, and verifies it against every replica's disk."""

import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from blockfed.errors import BlockfedError
from blockfed.model.ledger import Action
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.operator.session import OperatorSession
from blockfed.protocol import control
from blockfed.protocol.control import MAX_ITEMS_PER_CHECK, StoredItems
from blockfed.protocol.replicas import GET_REPLICA_STATUS
from blockfed.protocol.rpc import Address, Call, Empty, Reply, Request

CERTIFICATE_COMMANDS = (
    "certificate ",
    "authority ",
    "operator ",
    "site join",
    "site revoke",
    "node revoke",
)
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
        weights = {update.site: update.weights.get(block, 0) for update in counted}
        total_weight = sum(weights.values()) or 1  # a masked block of constants has no weights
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


def list_actions(operator: OperatorSession, timeout: float | None = None) -> list[Action]:
    """Return the whole audit log, oldest first. Only ledgers that have actions are read."""
    recent = operator.call(control.GET_RECENT_ACTIONS, Empty(), timeout)
    actions = list(recent.actions)
    number: int | None = recent.latest.number
    while number is not None and number >= 0:
        if record := operator.find_record(number, timeout):
            actions += record.ledger.actions
            number = record.ledger.previous_action_version
        else:  # the parent has actions, or links to the last version that has some
            number -= 1
    return sorted(actions, key=lambda action: action.sequence)


def walk_chain(
    operator: OperatorSession, latest: VersionId, timeout: float | None
) -> Iterator[VersionRecord]:
    """Yield `latest` and its ancestors, each verified against the digest in its successor.

    A lost record is omitted, and no digest then verifies its parent.
    """
    expected_digest: Digest | None = latest.digest
    is_successor_lost = False
    for number in range(latest.number, -1, -1):
        if (record := operator.find_record(number, timeout)) is None:
            is_successor_lost = True
            continue
        if is_successor_lost:
            expected_digest, is_successor_lost = record.digest, False
        if not record.matches_digest(expected_digest or "") or record.header.number != number:
            raise BrokenChainError(f"version {number} does not have the digest {expected_digest}")
        expected_digest = record.header.parent_digest
        yield record


def verify_history(operator: OperatorSession, timeout: float | None = None) -> Verification:
    """Have every replica reread all records and all retained chunks. Raises for a broken chain."""
    status = operator.get_status(timeout)
    checks = [
        _StorageCheck(operator, address, timeout) for address in operator.list_replicas(timeout)
    ]
    for check in checks:
        check.wait_until_stored(status.latest.number)
    versions, retained_digests = [], {}
    frozen_digests = operator.fetch_schema(timeout).frozen_digests
    lost_numbers = set(range(status.latest.number + 1))
    for record in walk_chain(operator, status.latest, timeout):
        versions.append(version := record.id)
        lost_numbers.remove(version.number)
        if version.number in status.retained_versions:
            retained_digests[version.number] = record.chunk_digests | frozen_digests
        if version.number % MAX_ITEMS_PER_CHECK == 0 or len(versions) == MAX_ITEMS_PER_CHECK:
            for check in checks:
                check.verify_items(StoredItems(versions=tuple(versions)))
            versions.clear()
    for check in checks:
        if versions:  # the record of version 0 is lost
            check.verify_items(StoredItems(versions=tuple(versions)))
        check.corrupt_numbers += sorted(lost_numbers)
    digests = tuple(sorted(frozenset[Digest]().union(*retained_digests.values())))
    for start in range(0, len(digests), MAX_ITEMS_PER_CHECK):
        items = StoredItems(chunk_digests=digests[start : start + MAX_ITEMS_PER_CHECK])
        for check in checks:
            check.verify_items(items)
    # Retention may have deleted chunks during the check.
    numbers = retained_digests.keys() & operator.get_status(timeout).retained_versions
    retained_digests = {number: retained_digests[number] for number in sorted(numbers)}
    faults = {check.address.node: check.list_faults(retained_digests) for check in checks}
    return Verification(status.latest, len(digests), faults)


class _StorageCheck:
    """Collects what one replica lacks. After a timeout, that replica is not called again."""

    def __init__(self, operator: OperatorSession, address: Address, timeout: float | None) -> None:
        self.address = address
        self._operator = operator
        self._timeout = timeout
        self._error: TimeoutError | None = None
        self.corrupt_numbers: list[int] = []
        self._corrupt_digests: set[Digest] = set()

    def wait_until_stored(self, number: int) -> None:
        """Give the replica up to the timeout to copy version `number` and the earlier records."""
        start_time = time.monotonic()
        while self._timeout is None or time.monotonic() - start_time < self._timeout:
            if (status := self._call_replica(GET_REPLICA_STATUS, Empty())) is None:
                return
            is_stored = status.stored_version is not None and status.stored_version >= number
            if is_stored and (status.is_caught_up or status.alerts):
                return
            time.sleep(POLL_INTERVAL_SECONDS)

    def verify_items(self, items: StoredItems) -> None:
        if corrupt_items := self._call_replica(control.CHECK_STORAGE, items):
            self.corrupt_numbers += (version.number for version in corrupt_items.versions)
            self._corrupt_digests.update(corrupt_items.chunk_digests)

    def list_faults(self, retained_digests: Mapping[int, frozenset[Digest]]) -> list[str]:
        if self._error:
            return [f"not checked: {self._error}"]
        return [
            f"the record of version {number} is missing or corrupt"
            for number in self.corrupt_numbers
        ] + [
            f"version {number} has {len(corrupt)} missing or corrupt chunks"
            for number, digests in retained_digests.items()
            if (corrupt := digests & self._corrupt_digests)
        ]

    def _call_replica(self, endpoint: Call[Request, Reply], request: Request) -> Reply | None:
        if self._error is None:
            try:
                return self._operator.call_replica(self.address, endpoint, request, self._timeout)
            except TimeoutError as error:
                self._error = error
        return None
