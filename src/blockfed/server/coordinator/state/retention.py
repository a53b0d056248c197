"""Applies changed retention settings without a commit, which a full disk would prevent."""

import time

from blockfed.server.coordinator.state.records import STATE_KEY
from blockfed.server.coordinator.state.state_store import StateStore, serialize_requests
from blockfed.server.metadata.leadership import Leadership
from blockfed.server.metadata.store import Transaction


@serialize_requests
async def apply_retention(state_store: StateStore, leadership: Leadership) -> None:
    state = await state_store.evaluation_history.update_retention(
        state_store.state, state_store.round.parent, state_store.evaluations
    )
    live_leases = state_store.lease_timer.list_live_leases(state)
    if (state := state.apply_retention(time.time(), live_leases)) != state_store.state:
        await leadership.write_transaction(Transaction(puts={STATE_KEY: state.encode()}))
        state_store.state = state
