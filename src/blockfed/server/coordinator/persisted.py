"""The updates that exiting sites have left on the workers' disks."""

import asyncio
from collections.abc import Iterable, Sequence
from typing import Self

from blockfed.concurrency import run_to_completion
from blockfed.model.layout import Layout
from blockfed.model.record import Record
from blockfed.protocol.sites import Declaration, SequenceId
from blockfed.server.coordinator.state import PERSISTED_PREFIX
from blockfed.server.metadata.leadership import Leadership
from blockfed.server.metadata.store import MetadataStore, Transaction

MAX_DELETES_PER_TRANSACTION = 100  # etcd allows 128 operations


class PersistedUpdate(Record):
    site: str
    credential_id: str  # a site that is enrolled again does not inherit the update
    declaration: Declaration
    persisted_id: SequenceId  # names the workers' files
    checksum: int | None = None  # None: the site is still sending, and etcd has no record

    @property
    def key(self) -> str:
        return f"{PERSISTED_PREFIX}{self.site}/{self.declaration.update_id}"

    def list_chunk_indexes(self, layout: Layout) -> list[int]:
        blocks, buffer_only_blocks = (
            self.declaration.example_counts,
            self.declaration.buffer_only_blocks,
        )
        return [chunk.index for chunk in layout.get_trainable_chunks(blocks, buffer_only_blocks)]


class PersistedTable:
    def __init__(self, leadership: Leadership, updates: Iterable[PersistedUpdate]) -> None:
        self.updates = {update.key: update for update in updates}
        self._leadership = leadership
        self._lock = asyncio.Lock()

    @classmethod
    async def load_updates(cls, store: MetadataStore, leadership: Leadership) -> Self:
        values = (await store.get_prefix(PERSISTED_PREFIX)).values()
        return cls(leadership, map(PersistedUpdate.decode, values))

    def list_ids(self) -> tuple[SequenceId, ...]:
        return tuple(update.persisted_id for update in self.updates.values())

    async def record_checksum(self, update: PersistedUpdate, checksum: int) -> None:
        """Make `update` durable, unless it was removed or recorded meanwhile."""

        async def write_record() -> None:
            async with self._lock:
                if self.updates.get(update.key) is update:
                    record = update.replace(checksum=checksum)
                    transaction = Transaction(puts={record.key: record.encode()})
                    await self._leadership.write_transaction(transaction)
                    self.updates[record.key] = record

        await run_to_completion(write_record())  # a cancelled write would end the term

    async def remove_updates(self, keys: Sequence[str]) -> None:
        for start in range(0, len(keys), MAX_DELETES_PER_TRANSACTION):
            part = keys[start : start + MAX_DELETES_PER_TRANSACTION]
            async with self._lock:
                await self._leadership.write_transaction(Transaction(deletes=part))
                for key in part:
                    del self.updates[key]
