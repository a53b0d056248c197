"""The chain of committed versions, from this replica's disk or from its peers."""

import asyncio
from collections.abc import Iterable, Iterator, Sequence

from blockfed.concurrency import run_all
from blockfed.errors import BlockfedError
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import READ_CHAIN, ChainRequest
from blockfed.protocol.rpc import Address, Network
from blockfed.server.replica.record_store import RecordStore

CACHED_RECORD_COUNT = 8
MAX_CHAIN_LENGTH = 64  # records that are read in one call, and then synced concurrently
PEER_TIMEOUT_SECONDS = 3


class ForkedHistoryError(BlockfedError):
    """etcd and this replica's disk disagree on a committed version. The replica must stop."""


class History:
    """Knowing a version needs no disk write, so a leader with a full disk can still lead."""

    def __init__(self, store: RecordStore, network: Network, peers: Sequence[Address]) -> None:
        self._store = store
        self._network = network
        self._peers = list(peers)
        self._digests = {
            version.number: version.digest for version in store.list_committed_versions()
        }
        self._unsaved_numbers: set[int] = set()
        # The versions whose parent is unknown, or has not been compared with their record yet.
        self._unlinked_numbers = {n for n in self._digests if n and n - 1 not in self._digests}
        self._cache: dict[Digest, VersionRecord] = {}
        self._save_lock = asyncio.Lock()

    @property
    def highest_number(self) -> int:
        return max(self._digests, default=-1)

    @property
    def highest_version(self) -> VersionId | None:
        number = self.highest_number
        return VersionId(number=number, digest=self._digests[number]) if self._digests else None

    def get_digest(self, number: int) -> Digest | None:
        return self._digests.get(number)

    def append_record(self, record: VersionRecord) -> None:
        self._mark_committed(record.id)
        self._cache_record(record)

    async def load_chain(self, latest: VersionId) -> None:
        self._mark_committed(latest)
        while number := max((n for n in self._unlinked_numbers if n <= latest.number), default=0):
            for record in await self._read_unsaved_chain(number):
                if parent := record.header.parent_id:
                    self._mark_committed(parent)
                self._unlinked_numbers.discard(record.header.number)

    async def save_records(self) -> None:
        """Put the record of every known version on this replica's disk."""
        async with self._save_lock:
            for number in sorted(self._unsaved_numbers, reverse=True):
                if number in self._unsaved_numbers:
                    records = await self._read_unsaved_chain(number)
                    await run_all(asyncio.to_thread(self._store.commit_record, r) for r in records)
                    await asyncio.to_thread(self._store.sync_records)
                    self._unsaved_numbers.difference_update(r.header.number for r in records)

    async def verify_record(self, number: int) -> bool:
        """Return whether the record of version `number` is intact. `save_records` repairs it."""
        version = VersionId(number=number, digest=self._digests[number])
        if await asyncio.to_thread(self._store.read_record, version) is None:
            self._unsaved_numbers.add(number)
            return False
        return True

    async def read_version(self, number: int) -> VersionRecord:
        return await self.read_record(VersionId(number=number, digest=self._digests[number]))

    async def read_record(self, version: VersionId) -> VersionRecord:
        return (await self._read_chain(version, 1))[0]

    async def read_local_chain(self, newest: VersionId, max_count: int) -> list[VersionRecord]:
        """Return `newest` and some of its ancestors. Empty: this replica lacks `newest`."""
        cached_record = self._cache.get(newest.digest)
        if cached_record and max_count == 1:
            return [cached_record]
        records = await asyncio.to_thread(self._store.read_chain, newest, max_count)
        return records or ([cached_record] if cached_record else [])

    async def _read_unsaved_chain(self, number: int) -> list[VersionRecord]:
        """Return version `number`, and some of the ancestors that this disk lacks."""
        count = 1
        while count <= min(number, MAX_CHAIN_LENGTH - 1) and not self._is_saved(number - count):
            count += 1
        return await self._read_chain(VersionId(number=number, digest=self._digests[number]), count)

    async def _read_chain(self, newest: VersionId, max_count: int) -> list[VersionRecord]:
        records = await self.read_local_chain(newest, max_count)
        records = records or await self._read_from_peers(newest, max_count)
        self._cache_record(records[0])
        return records

    async def _read_from_peers(self, newest: VersionId, max_count: int) -> list[VersionRecord]:
        request = ChainRequest(newest=newest, max_count=max_count)
        for peer in list(self._peers):
            try:
                chain = await self._network.call(peer, READ_CHAIN, request, PEER_TIMEOUT_SECONDS)
                if records := list(_verify_chain(chain.records, newest)):
                    return records
            except RequestError:
                pass
            self._peers.remove(peer)
            self._peers.append(peer)
        detail = f"no reachable replica has the record of version {newest.number}"
        raise RequestError(ErrorCode.UNAVAILABLE, detail)

    def _is_saved(self, number: int) -> bool:
        return number in self._digests and number not in self._unsaved_numbers

    def _mark_committed(self, version: VersionId) -> None:
        known_digest = self._digests.get(version.number)
        if known_digest is None:
            self._digests[version.number] = version.digest
            self._unsaved_numbers.add(version.number)
            self._unlinked_numbers.add(version.number)
        elif known_digest != version.digest:
            raise ForkedHistoryError(
                f"version {version.number} is {known_digest} on this disk, but {version.digest} "
                "in the cluster; move the data directory aside to rejoin"
            )

    def _cache_record(self, record: VersionRecord) -> None:
        self._cache.pop(record.digest, None)
        self._cache[record.digest] = record
        if len(self._cache) > CACHED_RECORD_COUNT:
            del self._cache[next(iter(self._cache))]


def _verify_chain(records: Iterable[VersionRecord], newest: VersionId) -> Iterator[VersionRecord]:
    """Yield `records` as long as they are `newest` and its ancestors, in that order."""
    expected: VersionId | None = newest
    for record in records:
        if expected is None or not record.matches_digest(expected.digest):
            return
        yield record
        expected = record.header.parent_id
