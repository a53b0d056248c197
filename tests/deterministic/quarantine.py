"""Schedules in which the operator quarantines sites and undoes that, under faults and voids."""

import asyncio

from blockfed.protocol.membership import UPDATE_SITE, SiteChange
from blockfed.testing.history import events
from blockfed.transport.leader import LeaderClient
from tests.deterministic.steering import run_steering_schedule

QUARANTINE_COUNT = 4


def run_quarantine_schedule(seed):
    return run_steering_schedule(seed, _quarantine_sites)


async def set_quarantined(simulation, name, is_quarantined):
    leader = LeaderClient(simulation.node.network, simulation.cluster.replica_addresses)
    started_at = simulation.scheduler.now
    await leader.call(UPDATE_SITE, SiteChange(name=name, is_quarantined=is_quarantined))
    simulation.workload.record(
        events.Quarantine, events.OPERATOR, started_at, site=name, is_quarantined=is_quarantined
    )


async def _quarantine_sites(simulation):
    scheduler, values = simulation.scheduler, simulation.cluster.consensus.values
    for _ in range(QUARANTINE_COUNT):
        name = scheduler.random.choice(simulation.workload.sites).name
        await simulation.wait_until(lambda name=name: f"sites/{name}" in values, "the enrollment")
        await asyncio.sleep(scheduler.random.uniform(0, 4))
        await set_quarantined(simulation, name, True)
        if scheduler.draw_chance(0.5):
            for node in simulation.cluster.workers:
                if node.is_running:
                    simulation.injector.crash_node(node, scheduler.random.uniform(0, 1))
        await asyncio.sleep(scheduler.random.uniform(0, 10))
        await set_quarantined(simulation, name, False)
