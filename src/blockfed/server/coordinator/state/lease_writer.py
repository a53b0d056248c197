"""Combines concurrent changes of leases, so that etcd's load does not grow with the readers."""

import asyncio
from collections.abc import Callable

from blockfed.concurrency import get_monotonic_time, run_to_completion
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.state_store import StateStore

WRITE_INTERVAL_SECONDS = 0.1

StateChange = Callable[[ClusterState], ClusterState]


class LeaseWriter:
    def __init__(self, state_store: StateStore) -> None:
        self._state_store = state_store
        self._changes: list[StateChange] = []
        self._next_write: asyncio.Task[None] | None = None  # which will apply `_changes`
        self._next_write_at = 0.0

    async def apply_change(self, change: StateChange) -> None:
        """Return once `change`, which must not raise, is durable."""
        self._changes.append(change)
        if self._next_write is None:
            self._next_write = asyncio.create_task(self._write_changes())
        await run_to_completion(self._next_write)

    async def _write_changes(self) -> None:
        await asyncio.sleep(self._next_write_at - get_monotonic_time())
        await self._state_store.change_state(self._take_changes, None)

    def _take_changes(self, state: ClusterState) -> ClusterState:
        changes, self._changes, self._next_write = self._changes, [], None
        self._next_write_at = get_monotonic_time() + WRITE_INTERVAL_SECONDS
        for change in changes:
            state = change(state)
        return state
