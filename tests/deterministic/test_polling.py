"""The leader's load from sites that only wait, and how they learn of its successor."""

import asyncio

import pytest

from blockfed.protocol.control import SET_PAUSED, PauseRequest
from blockfed.protocol.operators import GET_LATEST
from blockfed.protocol.rpc import Empty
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


@pytest.mark.parametrize("call_delay_seconds", [0, 2, 5])
def test_call_to_a_paused_leader_moves_to_its_successor_at_once(call_delay_seconds):
    async def scenario(simulation):
        await simulation.wait_for_progress()
        cluster, client = simulation.cluster, connect_operator(simulation)
        await client.call(GET_LATEST, Empty())
        client.poll_seconds = 20
        simulation.injector.pause_node(old_leader := cluster.find_leader(), 30)
        await asyncio.sleep(call_delay_seconds)

        call = asyncio.create_task(client.call(GET_LATEST, Empty()))
        await simulation.wait_until(
            lambda: set(cluster.list_leaders()) - {old_leader}, "another replica leads"
        )

        await simulation.wait_until(call.done, "the new leader answers", timeout=1.5)
        assert client.presumed_leader.node != old_leader.name

    run_scenario(scenario)
