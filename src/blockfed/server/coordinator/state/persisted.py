"""The updates that exiting sites have left on the workers' disks, or are sending there."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass, field

from blockfed.concurrency import Signal, run_to_completion
from blockfed.protocol.sites import SequenceId
from blockfed.server.coordinator.records import PersistedUpdate
from blockfed.server.coordinator.state.state_store import StateStore

MAX_FAST_TRANSFERS = 64
MAX_PARALLEL_LISTINGS = 16  # each has a connection to every worker

# The workers of the placement, and those that answer and do not drain.
HolderIds = tuple[frozenset[str], frozenset[str]]


@dataclass(eq=False)
class Transfer:
    """One attempt to persist an update. Soft state."""

    update: PersistedUpdate
    is_sending: bool = False  # admitted, and not reported complete
    changed: Signal = field(default_factory=Signal)
    task: asyncio.Task[bool] = field(init=False)  # returns whether the update is persisted


class PersistenceTracker:
    """The soft state of transfers, repairs and replays."""

    def __init__(self, state_store: StateStore) -> None:
        self.updates = state_store.updates.persisted
        self.failed_replay_ids: set[SequenceId] = set()  # of the updates whose last replay failed
        # The updates whose copies need no repair, and the workers for which that holds.
        self.checked_ids: set[SequenceId] = set()
        self.checked_holder_ids: HolderIds | None = None
        self.transfers: dict[str, Transfer] = {}  # by key
        self.transfer_slots = asyncio.Semaphore(MAX_FAST_TRANSFERS)
        self.listing_slots = asyncio.Semaphore(MAX_PARALLEL_LISTINGS)
        self._unsaved_updates: dict[str, PersistedUpdate] = {}
        self._state_store = state_store
        self._lock = asyncio.Lock()

    def list_updates(self) -> list[PersistedUpdate]:
        """Return every update whose files the workers must keep."""
        return [*self.updates.values(), *(transfer.update for transfer in self.transfers.values())]

    def list_unchecked_updates(self) -> list[PersistedUpdate]:
        return [u for u in self.updates.values() if u.persisted_id not in self.checked_ids]

    def list_ids(self, region: str | None) -> tuple[SequenceId, ...]:
        """Return those of the updates whose files a worker in `region` may keep."""
        updates = (
            u for u in self.list_updates() if not u.regions or u.regions.allows_region(region)
        )
        return tuple(update.persisted_id for update in updates)

    async def save_update(self, update: PersistedUpdate) -> None:
        """Record `update`, unless it is removed first. Concurrent calls share a transaction."""
        self._unsaved_updates[update.key] = update
        await run_to_completion(self._save_updates())  # a cancelled write would end the term

    async def remove_updates(self, keys: Sequence[str]) -> None:
        async with self._lock:
            removed_ids = {self.updates[key].persisted_id for key in keys if key in self.updates}
            await self._state_store.write_persisted_updates((), keys)
            self.failed_replay_ids -= removed_ids
            self.checked_ids -= removed_ids
            for key in keys:
                self._unsaved_updates.pop(key, None)
                if transfer := self.transfers.get(key):
                    transfer.task.cancel()

    async def _save_updates(self) -> None:
        async with self._lock:
            updates, self._unsaved_updates = self._unsaved_updates, {}
            await self._state_store.write_persisted_updates(updates.values(), ())
