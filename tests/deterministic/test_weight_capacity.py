"""The weight capacity stays constant, unless an operator changes it between two rounds."""

import asyncio
import math

import pytest

from blockfed.protocol import control, operators, sites
from blockfed.protocol.errors import RequestError
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.rpc import Empty
from blockfed.server.coordinator.records import WEIGHT_CAPACITY_KEY
from blockfed.server.coordinator.rules.weight_capacity import WeightCapacity
from blockfed.server.coordinator.state import initial_state
from tests.deterministic.test_accepted_updates import close_round, void_round
from tests.deterministic.test_masked_rounds import (
    LARGE_SITE,
    SITES,
    change_roster,
    get_hold_reasons,
    run_with_history,
    run_without_history,
)
from tests.deterministic.test_persistence import accept_all_sites, get_context, set_paused
from tests.deterministic.test_regressions import connect_operator


async def get_status(simulation):
    return await connect_operator(simulation).call(operators.GET_STATUS, Empty())


async def set_capacity(simulation, value):
    request = control.CapacityChange(weight_capacity=value)
    await connect_operator(simulation).call(control.SET_WEIGHT_CAPACITY, request)


async def replace_leader(simulation):
    simulation.injector.crash_node(simulation.cluster.find_leader(), 1)
    await asyncio.sleep(2)  # until its restart has replaced `node.service`
    await simulation.wait_until(simulation.cluster.find_leader, "a new leader")


def drop_requests(simulation, endpoint):
    """Returns the function that ends it."""
    observers = simulation.cluster.fabric.step_observers
    observers.append(observer := lambda step, *_: math.inf if step == endpoint.path else None)
    return lambda: observers.remove(observer)


def test_operator_raises_the_capacity_after_the_alert():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        await change_roster(simulation, [LARGE_SITE.replace(weight_limit=2**21)])
        await replace_leader(simulation)
        status = await get_status(simulation)
        assert status.weight_capacity == 2**18
        assert any(f"round set-capacity {2**25}`" in alert for alert in status.alerts)
        with pytest.raises(RequestError, match="round pause"):
            await set_capacity(simulation, 2**22)
        number = await accept_all_sites(simulation)
        resume_masking = drop_requests(simulation, sites.GET_MASKING_PARAMETERS)
        await close_round(simulation, number)
        await asyncio.sleep(2)
        with pytest.raises(RequestError, match="the total of"):
            await set_capacity(simulation, 2**20)

        await set_capacity(simulation, 2**22)

        await replace_leader(simulation)
        resume_masking()
        await set_paused(simulation, False)
        await simulation.wait_for_progress()
        await set_capacity(simulation, 2**22)  # a late retry
        status = await get_status(simulation)
        assert status.weight_capacity == 2**22
        assert not any("capacity" in alert for alert in status.alerts)

    run_with_history(scenario)


def test_upload_of_a_crashed_site_prevents_no_change():
    async def scenario(simulation):
        change = control.SettingsChange(values={"rounds.duration_seconds": 600})
        number = await accept_all_sites(simulation)
        await connect_operator(simulation).call(control.CHANGE_SETTINGS, change)
        drop_requests(simulation, sites.STAGE_CHUNKS)
        await asyncio.sleep(2 * sites.POLL_SECONDS)
        await close_round(simulation, number)
        await asyncio.sleep(3)
        for site in simulation.workload.sites:
            site.node.crash()
        context = get_context(simulation)
        await asyncio.sleep(context.federation.cluster.upload_stall_seconds + 1)
        assert context.updates.uploads_by_site

        await set_capacity(simulation, 2**22)

        assert (await get_status(simulation)).weight_capacity == 2**22

    run_without_history(scenario)


@pytest.mark.parametrize("state", ["accepted", "voided", "uploading"])
def test_pending_update_prevents_a_change(state):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        endpoint = sites.SUBMIT_UPDATE if state == "voided" else sites.STAGE_CHUNKS
        resume_uploads = drop_requests(simulation, endpoint)
        await asyncio.sleep(2 * sites.POLL_SECONDS)
        if state == "voided":
            await void_round(simulation)
        elif state == "uploading":
            await close_round(simulation, number)
            await asyncio.sleep(3)
        context = get_context(simulation)
        assert bool(context.state_store.round.updates) == (state == "accepted")
        assert bool(context.updates.queues[DEFAULT_GROUP_NAME].by_site) == (state == "uploading")

        with pytest.raises(RequestError, match="pending updates"):
            await set_capacity(simulation, 2**22)

        resume_uploads()
        await set_paused(simulation, False)

    run_without_history(scenario)


def test_upgraded_federation_keeps_the_capacity_of_its_roster(monkeypatch):
    monkeypatch.setattr(initial_state, "INITIAL_WEIGHT_CAPACITY", WeightCapacity())

    async def scenario(simulation):
        await simulation.wait_for_progress()
        await change_roster(simulation, [LARGE_SITE])
        await replace_leader(simulation)
        await simulation.wait_for_progress()

        assert (await get_status(simulation)).weight_capacity == 16 * 512

    run_with_history(scenario)


@pytest.mark.parametrize("is_voided", [False, True])
@pytest.mark.parametrize("stored", [WeightCapacity(), WeightCapacity(value=2**13)])
def test_leader_adopts_the_capacity_that_an_older_leader_accepted(stored, is_voided):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        resume_uploads = drop_requests(simulation, sites.SUBMIT_UPDATE)
        await asyncio.sleep(2 * sites.POLL_SECONDS)
        if is_voided:
            await void_round(simulation)
        simulation.cluster.consensus.values[WEIGHT_CAPACITY_KEY] = stored.encode()

        await replace_leader(simulation)

        resume_uploads()
        state_store = get_context(simulation).state_store
        await simulation.wait_until(lambda: state_store.round.updates.keys() == SITES, "resends")
        assert get_hold_reasons(await close_round(simulation, number)) == {}
        assert (await get_status(simulation)).weight_capacity == 2**18

    run_without_history(scenario)
