"""The leader's load from sites that only wait, and how they learn of its successor."""

import asyncio

import pytest

from blockfed.protocol.control import SET_PAUSED, PauseRequest
from blockfed.protocol.operators import GET_LATEST
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_VERSION, READ_CHUNKS, SUBMIT_UPDATE
from blockfed.server.coordinator.api import versions
from tests.deterministic.config import BASE_PROBE
from tests.deterministic.schedule import run_schedule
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


def test_poll_for_an_outcome_answers_the_polls_for_the_next_version(monkeypatch):
    monkeypatch.setattr(versions, "POLLING_SITES_PER_SECOND", len(BASE_PROBE.site_names) / 6)
    paths, announcements = [], []

    async def scenario(simulation):
        await simulation.wait_for_progress()
        operator, node = connect_operator(simulation), simulation.workload.sites[0].node
        await operator.call(SET_PAUSED, PauseRequest(is_paused=True))
        await asyncio.sleep(20)
        number = simulation.auditor.state.latest.number
        old_fetch = node.loop.create_task(node.service.fetch_version(after=number - 1))
        await simulation.wait_until(old_fetch.done, "a committed version is fetched", timeout=1)

        def record_request(path, is_reply, caller, *_):
            paths.extend([path] * (caller is node and not is_reply))

        simulation.cluster.fabric.step_observers.append(record_request)
        node.service._leader.on_announcement = announcements.append
        fetch = node.loop.create_task(node.service.fetch_version(after=number))
        await asyncio.sleep(30)

        assert GET_VERSION.path not in paths
        assert len(announcements) >= 4
        assert not fetch.done()
        await operator.call(SET_PAUSED, PauseRequest(is_paused=False))
        await simulation.wait_until(
            lambda: simulation.auditor.state.latest.number > number, "a commit"
        )
        await simulation.wait_until(fetch.done, "the next version is fetched", timeout=1)
        assert fetch.result().number == number + 1

    run_scenario(scenario)


def test_schedules_keep_every_promise_with_shared_polls(monkeypatch):
    monkeypatch.setattr(versions, "choose_poll_seconds", lambda _: 6)

    results = [run_schedule(seed) for seed in range(8)]

    assert [result.format_report() for result in results if result.failures] == []


def test_sites_of_a_large_federation_wait_longer_for_a_busy_worker(monkeypatch):
    monkeypatch.setattr(versions, "POLLING_SITES_PER_SECOND", len(BASE_PROBE.site_names) / 20)

    async def scenario(simulation):
        await simulation.wait_for_progress()
        node = simulation.workload.sites[0].node

        def delay_reads(name, is_reply, caller, *_):
            return 25 if name == READ_CHUNKS.path and caller is node and not is_reply else None

        simulation.cluster.fabric.step_observers.append(delay_reads)
        number = simulation.auditor.state.latest.number
        fetch = node.loop.create_task(node.service.fetch_version(after=number + 1))

        await simulation.wait_until(fetch.done, "the fetch ends", timeout=90)
        assert fetch.result().number > number
        simulation.cluster.fabric.step_observers.remove(delay_reads)

    run_scenario(scenario, recent_versions=30)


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
