"""The updates that exiting sites have left on the workers' disks, or are sending there."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Self

from blockfed.concurrency import Signal, run_to_completion
from blockfed.model.layout import Layout
from blockfed.model.record import Record
from blockfed.protocol.sites import Declaration, SequenceId
from blockfed.server.coordinator.state.records import PERSISTED_PREFIX
from blockfed.server.coordinator.updates.uploads import limit_batch
from blockfed.server.metadata.leadership import Leadership
from blockfed.server.metadata.store import MetadataStore, Transaction

MAX_KEYS_PER_TRANSACTION = 100  # etcd allows 128 operations
MAX_FAST_TRANSFERS = 64
MAX_PARALLEL_LISTINGS = 16  # each has a connection to every worker

# The workers of the placement, and those that answer and do not drain.
HolderIds = tuple[frozenset[str], frozenset[str]]


class PersistedUpdate(Record):
    site: str
    credential_id: str  # a site that is enrolled again does not inherit the update
    declaration: Declaration
    persisted_id: SequenceId  # names the workers' files
    checksum: int | None = None  # None: the site is still sending

    @property
    def key(self) -> str:
        return f"{PERSISTED_PREFIX}{self.site}/{self.declaration.update_id}"

    def list_chunk_indexes(self, layout: Layout) -> list[int]:
        declaration = self.declaration
        blocks, buffer_only_blocks = declaration.example_counts, declaration.buffer_only_blocks
        return [chunk.index for chunk in layout.get_trainable_chunks(blocks, buffer_only_blocks)]


@dataclass(eq=False)
class Transfer:
    """One attempt to persist an update. Soft state."""

    update: PersistedUpdate
    is_sending: bool = False  # admitted, and not reported complete
    changed: Signal = field(default_factory=Signal)
    task: asyncio.Task[bool] = field(init=False)  # returns whether the update is persisted


class PersistedTable:
    def __init__(self, leadership: Leadership, updates: Iterable[PersistedUpdate]) -> None:
        self.updates = {update.key: update for update in updates}  # as in etcd
        self.failed_replay_ids: set[SequenceId] = set()  # of the updates whose last replay failed
        # The updates whose copies need no repair, and the workers for which that holds.
        self.checked_ids: set[SequenceId] = set()
        self.checked_holder_ids: HolderIds | None = None
        self._keys_by_site: defaultdict[str, set[str]] = defaultdict(set)
        for key, update in self.updates.items():
            self._keys_by_site[update.site].add(key)
        self.transfers: dict[str, Transfer] = {}  # by key
        self.transfer_slots = asyncio.Semaphore(MAX_FAST_TRANSFERS)
        self.listing_slots = asyncio.Semaphore(MAX_PARALLEL_LISTINGS)
        self._unsaved_updates: dict[str, PersistedUpdate] = {}
        self._leadership = leadership
        self._lock = asyncio.Lock()

    @classmethod
    async def load_updates(cls, store: MetadataStore, leadership: Leadership) -> Self:
        values = (await store.get_prefix(PERSISTED_PREFIX)).values()
        return cls(leadership, map(PersistedUpdate.decode, values))

    def list_updates(self) -> list[PersistedUpdate]:
        """Return every update whose files the workers must keep."""
        return [*self.updates.values(), *(transfer.update for transfer in self.transfers.values())]

    def list_site_updates(self, site: str) -> list[PersistedUpdate]:
        return [self.updates[key] for key in sorted(self._keys_by_site.get(site, ()))]

    def list_unchecked_updates(self) -> list[PersistedUpdate]:
        return [u for u in self.updates.values() if u.persisted_id not in self.checked_ids]

    def list_ids(self) -> tuple[SequenceId, ...]:
        return tuple(update.persisted_id for update in self.list_updates())

    async def save_update(self, update: PersistedUpdate) -> None:
        """Record `update`, unless it is removed first. Concurrent calls share a transaction."""
        self._unsaved_updates[update.key] = update
        await run_to_completion(self._save_oldest_updates())  # a cancelled write would end the term

    async def remove_updates(self, keys: Sequence[str]) -> None:
        for start in range(0, len(keys), MAX_KEYS_PER_TRANSACTION):
            part = keys[start : start + MAX_KEYS_PER_TRANSACTION]
            async with self._lock:
                await self._leadership.write_transaction(Transaction(deletes=part))
                for key in part:
                    if update := self.updates.pop(key, None):
                        self._keys_by_site[update.site].discard(key)
                        self.failed_replay_ids.discard(update.persisted_id)
                        self.checked_ids.discard(update.persisted_id)
                    self._unsaved_updates.pop(key, None)
                    if transfer := self.transfers.get(key):
                        transfer.task.cancel()

    async def _save_oldest_updates(self) -> None:
        async with self._lock:
            oldest = itertools.islice(self._unsaved_updates.values(), MAX_KEYS_PER_TRANSACTION)
            if batch := {update.key: update for update in limit_batch(list(oldest))}:
                puts = {key: self._unsaved_updates.pop(key).encode() for key in batch}
                await self._leadership.write_transaction(Transaction(puts=puts))
                self.updates |= batch
                for key, update in batch.items():
                    self._keys_by_site[update.site].add(key)
