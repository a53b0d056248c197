"""A leader keeps nothing about an update that is final."""

import asyncio

from blockfed.server.coordinator.persistence import copies
from tests.deterministic.test_partial_faults import assert_sites_persist
from tests.deterministic.test_persistence import accept_all_sites, get_context, set_paused
from tests.deterministic.test_regressions import run_scenario


def test_update_that_is_removed_during_its_check_leaves_no_id(monkeypatch):
    locate_chunks, removed_ids = copies.locate_chunks, set()

    async def locate_until_removed(context, update, **options):
        inventory = await locate_chunks(context, update, **options)
        while update.key in context.persisted.updates:
            await asyncio.sleep(0.1)
        removed_ids.add(update.persisted_id)
        return inventory

    monkeypatch.setattr(copies, "locate_chunks", locate_until_removed)

    async def scenario(simulation):
        await accept_all_sites(simulation)
        await assert_sites_persist(simulation)
        get_context(simulation).persisted.checked_ids.clear()
        await asyncio.sleep(2 * copies.CHECK_INTERVAL_SECONDS)

        await set_paused(simulation, False)
        await simulation.wait_until(lambda: removed_ids, "a check ends")

        assert removed_ids.isdisjoint(get_context(simulation).persisted.checked_ids)

    run_scenario(scenario)
