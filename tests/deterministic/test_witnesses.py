"""Every replica returns with an earlier store and disk, so only workers and sites know better."""

import asyncio

import pytest

from blockfed.server.coordinator.version_loss import VERSION_LOSS_KEY, VersionLoss
from tests.deterministic.test_regressions import run_scenario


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


@pytest.mark.parametrize("has_worker_witnesses", [True, False], ids=["workers", "sites"])
def test_outdated_replicas_commit_nothing(has_worker_witnesses):
    async def scenario(simulation):
        cluster, auditor = simulation.cluster, simulation.auditor
        await simulation.wait_for_progress()
        outdated = copy_replicas(cluster)
        await simulation.wait_for_progress()
        await asyncio.sleep(2)
        auditor.is_void_justified = True
        await crash_replicas(cluster)
        newest, state = copy_replicas(cluster), auditor.state
        for node in () if has_worker_witnesses else cluster.workers:
            node.crash()
            node.start()

        await start_replicas(cluster, *outdated)
        await asyncio.sleep(60)

        assert auditor.state == state
        assert not cluster.list_leaders()
        loss = VersionLoss.decode(cluster.consensus.values[VERSION_LOSS_KEY])
        assert loss.number == state.latest.number
        assert has_worker_witnesses or loss.witness.startswith("site/")
        await crash_replicas(cluster)
        await start_replicas(cluster, *newest)
        await simulation.wait_for_progress()

    run_scenario(scenario)
