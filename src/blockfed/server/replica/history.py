"""The chain of committed versions, from this replica's disk or from its peers.

A version's record is lost if no replica has an intact copy. That version cannot be fetched, its
ledger is missing from the audit, and the versions before it accept no further evaluation. The audit
commands and `version list` omit it with a warning, and a model card names it. `audit influence`
assumes that it counted the site in every block. Only the latest record is indispensable.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterable, Iterator, Sequence

from blockfed.concurrency import Result, get_monotonic_time, run_all
from blockfed.errors import BlockfedError
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import LIST_ANCESTORS, READ_CHAIN, AncestorList, ChainRequest
from blockfed.protocol.rpc import Address, Call, Network, Reply
from blockfed.server.coordinator.state.history import MissingRecordError
from blockfed.server.replica.digest_table import DIGEST_BYTES, DigestTable, EntryState
from blockfed.server.replica.record_store import UNKNOWN_DIGEST, RecordStore

CACHED_RECORD_COUNT = 8
MAX_CHAIN_LENGTH = 64  # records that are read in one call, and then synced concurrently
RECENT_RECORD_COUNT = 64  # that a replica verifies before it leads, and stores before it votes
MAX_LISTED_DIGEST_COUNT = 1 << 16  # in one call
MAX_SKIPPED_RECORD_COUNT = 16  # in one pass; more suggest that the peers are down
PEER_TIMEOUT_SECONDS = 3
DISK_TIMEOUT_SECONDS = 3  # of a read, after which the peers are asked
SLOW_DISK_SECONDS = 60  # for which they are then asked first

_UNSAVED_STATES = (EntryState.LISTED, EntryState.UNSAVED)


class ForkedHistoryError(BlockfedError):
    """etcd and this replica's disk disagree on a committed version. The replica must stop."""


class History:
    """Knowing a version needs no disk write, so a leader with a full disk can still lead.

    Neither leading nor voting waits for old records. See journal/long-histories.md.
    """

    def __init__(self, store: RecordStore, network: Network, peers: Sequence[Address]) -> None:
        self._store = store
        self._network = network
        self._peers = list(peers)
        self._table = table = DigestTable()
        for number, digest in store.scan_committed_versions():
            table.set_digests(number, bytes.fromhex(digest), EntryState.SAVED)
        # The versions whose parent is unknown, or has not been compared with their record yet.
        self._unlinked_numbers: set[int] = set()
        number = table.highest_number
        while (number := table.find_last(number, EntryState.UNKNOWN)) >= 0:
            self._unlinked_numbers.add(number + 1)
            number = table.find_last(number, EntryState.SAVED)
        self._cache: dict[Digest, VersionRecord] = {}
        self._save_lock = asyncio.Lock()
        self._missing_records: dict[int, bool] = {}  # by number: whether every replica lacks it
        self._disk_slow_until = -math.inf

    @property
    def highest_number(self) -> int:
        return self._table.highest_number

    @property
    def highest_version(self) -> VersionId | None:
        return self._get_version(self.highest_number) if self.highest_number >= 0 else None

    @property
    def has_old_records(self) -> bool:
        """Whether this disk holds every record that `save_old_records` is responsible for."""
        return self._table.find_last(self._first_recent_number, *_UNSAVED_STATES) < 0

    @property
    def _first_recent_number(self) -> int:
        return max(self.highest_number + 1 - RECENT_RECORD_COUNT, 0)

    def get_digest(self, number: int) -> Digest | None:
        digest = self._table.get_digest(number)
        return None if digest == UNKNOWN_DIGEST else digest

    def append_record(self, record: VersionRecord) -> None:
        self._mark_committed(record.id)
        for digest, cached in list(self._cache.items()):
            is_saved = self._table.get_state(cached.header.number) is EntryState.SAVED
            if cached is not record and cached.release_large_ledger() and is_saved:
                del self._cache[digest]
        self._cache_record(record)

    async def load_chain(self, latest: VersionId) -> None:
        self._mark_committed(latest)
        while number := max((n for n in self._unlinked_numbers if n <= latest.number), default=0):
            is_old = latest.number - number >= RECENT_RECORD_COUNT
            if is_old and await self._load_digests(number):
                continue
            try:
                await self._read_unsaved_chain(number)
            except MissingRecordError as error:
                if number == latest.number or not await self._link_without_record(number, error):
                    raise

    async def save_records(self, retained_numbers: Sequence[int] = ()) -> list[int]:
        """Put the recent versions' records, and those of `retained_numbers`, on this disk.

        Returns those that no answering replica has. Only the highest one is required. A vote
        passes no `retained_numbers`, and does not ask again for a missing record.
        """
        first_number, missing_numbers = self._first_recent_number, []
        numbers = set(range(first_number, self.highest_number + 1))
        if retained_numbers:
            numbers.update(retained_numbers)
        else:
            numbers -= self._missing_records.keys() - {self.highest_number}
        async with self._save_lock:
            for number in sorted(numbers, reverse=True):
                if self._table.get_state(number) not in _UNSAVED_STATES:
                    continue
                try:
                    await self._write_records(await self._read_unsaved_chain(number, first_number))
                except MissingRecordError:
                    if number == self.highest_number:
                        raise
                    missing_numbers.append(number)
        return missing_numbers

    async def save_old_records(self) -> None:
        """Copy and verify all other records. One that no peer has does not block older ones."""
        number, errors = self._first_recent_number, list[RequestError]()
        while (number := self._table.find_last(number, *_UNSAVED_STATES)) >= 0:
            try:
                records = await self._read_unsaved_chain(number)
            except RequestError as error:
                errors.append(error)
                if len(errors) > MAX_SKIPPED_RECORD_COUNT:
                    break
            else:
                async with self._save_lock:
                    await self._write_records(records)
        if errors:
            raise errors[0]

    async def verify_record(self, number: int) -> bool:
        """Return whether the record of version `number` is intact. The next save repairs it."""
        version = self._get_version(number)
        if await asyncio.to_thread(self._store.read_record, version, bypasses_cache=True):
            return True
        if self._table.get_state(number) is EntryState.SAVED:
            self._table.set_state(number, EntryState.UNSAVED)
        return False

    async def compress_old_record(self, number: int) -> None:
        if number < self._first_recent_number:
            with contextlib.suppress(OSError):  # such as a full disk; the record stays as it is
                await asyncio.to_thread(self._store.compress_record, self._get_version(number))

    async def read_version(self, number: int) -> VersionRecord:
        return await self.read_record(self._get_version(number))

    async def read_record(self, version: VersionId) -> VersionRecord:
        record = (await self._read_chain(version, 1))[0]
        self._cache_record(record)
        return record

    async def read_local_chain(self, newest: VersionId, max_count: int) -> list[VersionRecord]:
        """Return `newest` and some of its ancestors. Empty: this replica lacks `newest`."""
        cached_record = self._cache.get(newest.digest)
        if cached_record and max_count == 1:
            return [cached_record]
        records = await asyncio.to_thread(self._store.read_chain, newest, max_count)
        return records or ([cached_record] if cached_record else [])

    async def serve_chain(self, request: ChainRequest) -> list[VersionRecord]:
        """Raise for a read error, so that the peer does not conclude that the record is lost."""
        records = await self.read_local_chain(request.newest, request.max_count)
        if not records and self._store.has_read_error(request.newest):
            detail = f"the record of version {request.newest.number} has a read error"
            raise RequestError(ErrorCode.UNAVAILABLE, detail)
        return records

    def list_ancestors(self, newest: VersionId, max_count: int) -> AncestorList:
        """Return the digests that directly precede `newest`, as far as they are linked to it."""
        if self.get_digest(newest.number) != newest.digest:
            return AncestorList(digests="")
        unlinked_numbers = (n for n in self._unlinked_numbers if n <= newest.number)
        start = max(0, newest.number - max_count, *unlinked_numbers)
        return AncestorList(digests=self._table.get_digests(start, newest.number).hex())

    async def _load_digests(self, number: int) -> bool:
        """Return whether a peer has listed the unknown digests below version `number`."""
        if not (count := min(self._count_unknown_ancestors(number), MAX_LISTED_DIGEST_COUNT)):
            return False
        request = ChainRequest(newest=self._get_version(number), max_count=count)
        digests, _ = await self._call_peers(
            LIST_ANCESTORS, request, lambda reply: bytes.fromhex(reply.digests)
        )
        count = len(digests or b"") // DIGEST_BYTES
        if not digests or count > self._count_unknown_ancestors(number):  # a concurrent call's
            return False
        self._table.set_digests(number - count, digests, EntryState.LISTED)
        self._unlinked_numbers.discard(number)
        self._unlinked_numbers.add(number - count)  # its record exposes a disk of another history
        return True

    def _count_unknown_ancestors(self, number: int) -> int:
        return number - 1 - self._table.find_last(number, EntryState.SAVED, *_UNSAVED_STATES)

    async def _link_without_record(self, number: int, error: MissingRecordError) -> bool:
        """Continue the chain below version `number` with the digests in the files' names."""
        if await self._load_digests(number):
            return True
        if count := self._count_unknown_ancestors(number):
            if not error.is_lost or count > MAX_SKIPPED_RECORD_COUNT:
                return False
            digests = bytes.fromhex(UNKNOWN_DIGEST) * count
            self._table.set_digests(number - count, digests, EntryState.LISTED)
        self._unlinked_numbers.discard(number)
        return True

    async def _read_unsaved_chain(self, number: int, min_number: int = 0) -> list[VersionRecord]:
        """Return version `number` and some ancestors that this disk lacks, and link each one."""
        count, max_count = 1, min(number + 1 - min_number, MAX_CHAIN_LENGTH)
        while count < max_count and self._table.get_state(number - count) is not EntryState.SAVED:
            count += 1
        records = await self._read_chain(self._get_version(number), count)
        for record in records:
            if parent := record.header.parent_id:
                self._mark_committed(parent)
            self._unlinked_numbers.discard(record.header.number)
        if number >= self._first_recent_number:
            self._cache_record(records[0])
        return records

    async def _read_chain(self, newest: VersionId, max_count: int) -> list[VersionRecord]:
        local_records = await self._read_with_timeout(newest, max_count)
        records, silent_count = local_records, 0
        if not records:
            records, silent_count = await self._call_peers(
                READ_CHAIN,
                ChainRequest(newest=newest, max_count=max_count),
                lambda reply: list(_verify_chain(reply.records, newest)),
            )
        if not records and local_records is None:
            records = await self.read_local_chain(newest, max_count)
        if not records:
            raise self._record_missing(newest, silent_count)
        for record in records:
            self._missing_records.pop(record.header.number, None)
        return records

    async def _read_with_timeout(
        self, newest: VersionId, max_count: int
    ) -> list[VersionRecord] | None:
        """Return None if the disk blocks: a leader reads while it holds the state's lock."""
        is_cached = max_count == 1 and newest.digest in self._cache
        if is_cached or get_monotonic_time() >= self._disk_slow_until:
            try:
                async with asyncio.timeout(DISK_TIMEOUT_SECONDS if self._peers else None):
                    return await self.read_local_chain(newest, max_count)
            except TimeoutError:
                self._disk_slow_until = get_monotonic_time() + SLOW_DISK_SECONDS
        return None

    def _record_missing(self, version: VersionId, silent_count: int) -> RequestError:
        """Return the error for a record that this disk and each answering peer lack."""
        number = version.number
        is_lost = not silent_count or self._missing_records.get(number, False)
        is_lost &= not self._store.has_read_error(version)
        detail = f"no {'' if is_lost else 'reachable '}replica has the record of version {number}"
        if not is_lost and 2 * silent_count > len(self._peers):
            return RequestError(ErrorCode.UNAVAILABLE, detail)
        self._missing_records[number] = is_lost
        return MissingRecordError(ErrorCode.NOT_FOUND if is_lost else ErrorCode.UNAVAILABLE, detail)

    async def _call_peers(
        self,
        endpoint: Call[ChainRequest, Reply],
        request: ChainRequest,
        parse_reply: Callable[[Reply], Result],
    ) -> tuple[Result | None, int]:
        """Return the first result that is not empty, and the number of failed calls.

        A peer without a result is asked last next time.
        """
        silent_count = 0
        for peer in list(self._peers):
            try:
                reply = await self._network.call(peer, endpoint, request, PEER_TIMEOUT_SECONDS)
            except RequestError:
                silent_count += 1
            else:
                if result := parse_reply(reply):
                    return result, silent_count
            self._peers.remove(peer)
            self._peers.append(peer)
        return None, silent_count

    async def _write_records(self, records: Sequence[VersionRecord]) -> None:
        await run_all(asyncio.to_thread(self._store.commit_record, record) for record in records)
        await asyncio.to_thread(self._store.sync_records)
        for record in records:
            self._table.set_state(record.header.number, EntryState.SAVED)

    def _get_version(self, number: int) -> VersionId:
        if (digest := self._table.get_digest(number)) is None:
            raise KeyError(number)
        return VersionId(number=number, digest=digest)

    def _mark_committed(self, version: VersionId) -> None:
        state = self._table.get_state(version.number)
        if state is EntryState.UNKNOWN:
            self._unlinked_numbers.add(version.number)
        if state is EntryState.LISTED or self.get_digest(version.number) is None:
            digest = bytes.fromhex(version.digest)
            self._table.set_digests(version.number, digest, EntryState.UNSAVED)
        elif (known_digest := self.get_digest(version.number)) != version.digest:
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
