"""The chain of committed versions, from this replica's disk or from its peers."""

import asyncio
from collections.abc import Sequence

from blockfed.errors import BlockfedError
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import READ_RECORD
from blockfed.protocol.rpc import Address, Network
from blockfed.replica.record_store import RecordStore

CACHED_RECORD_COUNT = 8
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
        self._complete_through = -1  # every digest up to this number is known
        self._cache: dict[Digest, VersionRecord] = {}
        self._save_lock = asyncio.Lock()

    @property
    def highest_number(self) -> int:
        return max(self._digests, default=-1)

    def get_digest(self, number: int) -> Digest | None:
        return self._digests.get(number)

    def append_record(self, record: VersionRecord) -> None:
        self._mark_committed(record.id)
        self._cache_record(record)

    async def load_chain(self, latest: VersionId) -> None:
        self._mark_committed(latest)
        for number in range(latest.number, self._complete_through + 1, -1):
            if number - 1 not in self._digests or number in self._unsaved_numbers:
                parent_digest = (await self.read_version(number)).manifest.parent_digest
                self._mark_committed(VersionId(number=number - 1, digest=parent_digest or ""))
        self._complete_through = max(self._complete_through, latest.number)

    async def save_records(self) -> None:
        """Put the record of every known version on this replica's disk."""
        async with self._save_lock:
            for number in sorted(self._unsaved_numbers):
                await asyncio.to_thread(self._store.commit_record, await self.read_version(number))
                self._unsaved_numbers.discard(number)

    async def verify_record(self, number: int) -> bool:
        """Return whether the record of version `number` is intact. `save_records` repairs it."""
        version = VersionId(number=number, digest=self._digests[number])
        if await asyncio.to_thread(self._store.read_record, version) is None:
            self._unsaved_numbers.add(number)
            return False
        return True

    async def read_version(self, number: int) -> VersionRecord:
        return await self.read_record(VersionId(number=number, digest=self._digests[number]))

    async def read_local_record(self, version: VersionId) -> VersionRecord | None:
        return self._cache.get(version.digest) or await asyncio.to_thread(
            self._store.read_record, version
        )

    async def read_record(self, version: VersionId) -> VersionRecord:
        record = await self.read_local_record(version) or await self._read_from_peers(version)
        self._cache_record(record)
        return record

    async def _read_from_peers(self, version: VersionId) -> VersionRecord:
        for peer in list(self._peers):
            try:
                record = await self._network.call(peer, READ_RECORD, version, PEER_TIMEOUT_SECONDS)
                if record.matches_digest(version.digest):
                    return record
            except RequestError:
                self._peers.remove(peer)
                self._peers.append(peer)
        detail = f"no reachable replica has the record of version {version.number}"
        raise RequestError(ErrorCode.UNAVAILABLE, detail)

    def _mark_committed(self, version: VersionId) -> None:
        known_digest = self._digests.get(version.number)
        if known_digest is None:
            self._digests[version.number] = version.digest
            self._unsaved_numbers.add(version.number)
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
