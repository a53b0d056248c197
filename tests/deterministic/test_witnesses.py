"""Every replica returns with an earlier store and disk, so only workers and sites know better."""

import asyncio

import pytest

from blockfed.protocol.control import SET_PAUSED, SET_PINNED, PauseRequest, PinRequest
from blockfed.protocol.operators import CLOSE_ROUND, GET_LATEST, VersionNumber
from blockfed.protocol.rpc import Empty
from blockfed.server.coordinator.records import VERSION_LOSS_KEY
from blockfed.server.coordinator.recovery.version_loss import VersionLoss
from tests.deterministic.test_regressions import block_links, connect_operator, run_scenario


def copy_replicas(cluster):
    images = [node.disk.read_durable_image() for node in cluster.replicas]
    return dict(cluster.consensus.values), images


async def crash_replicas(cluster):
    for node in cluster.replicas:
        node.crash()
    await asyncio.sleep(5)  # the transactions in flight end


async def start_replicas(cluster, values, images):
    cluster.consensus.values = values
    for node, image in zip(cluster.replicas, images, strict=True):
        node.disk.restore_image(image)
        node.start()


@pytest.mark.parametrize("witnesses", ["workers", "restarted workers", "sites"])
def test_outdated_replicas_commit_nothing(witnesses):
    async def scenario(simulation):
        cluster, auditor = simulation.cluster, simulation.auditor
        await simulation.wait_for_progress()
        outdated = copy_replicas(cluster)
        await simulation.wait_for_progress()
        await asyncio.sleep(2)
        auditor.is_void_justified = True
        await crash_replicas(cluster)
        newest, state = copy_replicas(cluster), auditor.state
        for node in () if witnesses == "workers" else cluster.workers:
            image = node.disk.read_durable_image()
            image.pop("attestation.json" if witnesses == "sites" else None, None)
            node.crash()
            node.disk.restore_image(image)
            node.start()
        for site in simulation.workload.sites if witnesses == "restarted workers" else ():
            block_links(simulation, site.node, cluster.replicas)

        await start_replicas(cluster, *outdated)
        await asyncio.sleep(60)

        assert auditor.state == state
        assert not cluster.list_leaders()
        loss = VersionLoss.decode(cluster.consensus.values[VERSION_LOSS_KEY])
        assert loss.number == state.latest.number
        assert witnesses != "sites" or loss.witness.startswith("site/")
        await crash_replicas(cluster)
        await start_replicas(cluster, *newest)
        cluster.fabric.blocked_until.clear()
        await simulation.wait_for_progress()

    run_scenario(scenario)


@pytest.mark.parametrize("has_power_loss", [False, True])
def test_lost_action_suspends_the_service(has_power_loss):
    """No site has seen the action, and no version has followed it."""

    async def scenario(simulation):
        cluster, operator = simulation.cluster, connect_operator(simulation)
        await simulation.wait_for_progress()
        await operator.call(SET_PAUSED, PauseRequest(is_paused=True))
        await asyncio.sleep(5)
        outdated = copy_replicas(cluster)
        await operator.call(SET_PINNED, PinRequest(number=1, is_pinned=True))
        await asyncio.sleep(2)
        simulation.auditor.is_void_justified = True
        for node in simulation.workload.sites:
            block_links(simulation, node.node, cluster.replicas)
        await crash_replicas(cluster)
        newest = copy_replicas(cluster)
        for node in cluster.workers if has_power_loss else ():
            node.crash(node.disk.read_durable_image())
        await asyncio.sleep(1)
        for node in cluster.workers if has_power_loss else ():
            node.start()

        await start_replicas(cluster, *outdated)
        await asyncio.sleep(30)

        assert not cluster.list_leaders()
        assert (
            VersionLoss.decode(cluster.consensus.values[VERSION_LOSS_KEY]).witness[:6] == "worker"
        )
        await crash_replicas(cluster)
        await start_replicas(cluster, *newest)
        cluster.fabric.blocked_until.clear()
        await operator.call(SET_PAUSED, PauseRequest(is_paused=False))

    run_scenario(scenario)


@pytest.mark.parametrize("round_count", [0, 1, 3])
@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "kept"])
def test_late_witness_exposes_a_lost_action_after_as_many_others(is_lost, round_count):
    async def scenario(simulation):
        cluster, operator = simulation.cluster, connect_operator(simulation)
        await simulation.wait_for_progress()
        await operator.call(SET_PAUSED, PauseRequest(is_paused=True))
        await asyncio.sleep(5)
        outdated = copy_replicas(cluster)
        await operator.call(SET_PINNED, PinRequest(number=1, is_pinned=True))
        await asyncio.sleep(2)
        simulation.auditor.is_void_justified = True
        for site in simulation.workload.sites:
            block_links(simulation, site.node, cluster.replicas)
        await crash_replicas(cluster)
        newest, (witness, *others) = copy_replicas(cluster), cluster.workers
        for node in cluster.workers:
            image = node.disk.read_durable_image()
            node.crash(image if node is witness else {})
        await asyncio.sleep(1)
        for node in others:
            node.start()
        await start_replicas(cluster, *(outdated if is_lost else newest))
        await operator.call(SET_PINNED, PinRequest(number=0, is_pinned=True))
        for _ in range(round_count):
            request = VersionNumber(number=(await operator.call(GET_LATEST, Empty())).number + 1)
            while (await operator.call(CLOSE_ROUND, request)).number is None:
                pass
        assert VERSION_LOSS_KEY not in cluster.consensus.values

        witness.start()
        await asyncio.sleep(30)

        assert (VERSION_LOSS_KEY in cluster.consensus.values) == is_lost
        assert bool(cluster.list_leaders()) != is_lost
        if is_lost:
            assert (
                witness.name
                in VersionLoss.decode(cluster.consensus.values[VERSION_LOSS_KEY]).witness
            )
            await crash_replicas(cluster)  # the final checks need a cluster that serves
            values, images = copy_replicas(cluster)
            del values[VERSION_LOSS_KEY]
            witness.crash({})
            await start_replicas(cluster, values, images)
            witness.start()
        cluster.fabric.blocked_until.clear()
        await operator.call(SET_PAUSED, PauseRequest(is_paused=False))

    run_scenario(scenario)
