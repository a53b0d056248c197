"""The leader's load from sites that only wait."""

import asyncio

from blockfed.protocol.control import SET_PAUSED, PauseRequest
from blockfed.protocol.sites import SUBMIT_UPDATE
from blockfed.server.coordinator.api import versions
from tests.deterministic.config import BASE_PROBE
from tests.deterministic.test_regressions import connect_operator, run_scenario


def test_sites_of_a_large_federation_poll_less_often(monkeypatch):
    poll_seconds, site_count = 30, len(BASE_PROBE.site_names)
    monkeypatch.setattr(versions, "POLLING_SITES_PER_SECOND", site_count / poll_seconds)
    paths = []

    async def scenario(simulation):
        await simulation.wait_for_progress()
        leader = connect_operator(simulation)
        await leader.call(SET_PAUSED, PauseRequest(is_paused=True))
        await asyncio.sleep(poll_seconds)
        simulation.cluster.fabric.step_observers.append(
            lambda name, is_reply, *_: None if is_reply else paths.append(name)
        )

        await asyncio.sleep(2 * poll_seconds)

        assert 0 < paths.count(SUBMIT_UPDATE.path) <= 3 * site_count
        await leader.call(SET_PAUSED, PauseRequest(is_paused=False))
        await simulation.wait_for_progress()

    run_scenario(scenario)
