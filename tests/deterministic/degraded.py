"""Schedules in which machines get slow links, slow disks or lose packets, beside the other faults.

One worker's link stays slow until every site has had a new update committed.
"""

import asyncio
import random
from dataclasses import replace
from unittest import mock

from blockfed.concurrency import run_all
from blockfed.server.coordinator.rules import blame
from tests.deterministic import schedule
from tests.deterministic.config import draw_config


def run_degraded_schedule(seed):
    generator = random.Random(seed)
    config = replace(draw_config(generator), worker_count=generator.choice([3, 4, 5]))
    blames = mock.Mock(wraps=blame.Blame)
    with (
        mock.patch.object(blame, "MIN_QUEUED_STREAM_COUNT", 0.5),  # there are few sites
        mock.patch.object(blame, "Blame", blames),
    ):
        result = schedule.run_schedule(seed, config=config, scenario=_inject_faults)
    slow_count = sum(len(call.args) > 2 for call in blames.call_args_list)  # those with a share
    return replace(result, counts=result.counts | {"slow_workers": slow_count})


async def _inject_faults(simulation):
    cluster, scheduler = simulation.cluster, simulation.scheduler
    simulation.auditor.is_void_justified = True  # a retransmission can outlast every timeout
    rates = cluster.fabric.ingress_rates
    slow_worker = scheduler.random.choice(cluster.workers)
    rates[slow_worker] = cluster.probe.chunk_bytes / scheduler.draw_seconds(0.01, 1)
    await run_all(
        [
            simulation.injector.inject_faults(schedule.FAULT_SECONDS),
            *(_degrade_nodes(simulation, slow_worker) for _ in range(2)),
        ]
    )
    await simulation.wait_for_progress()
    rates.clear()


async def _degrade_nodes(simulation, excluded_node):
    cluster, scheduler = simulation.cluster, simulation.scheduler
    fabric = cluster.fabric
    while scheduler.now < schedule.FAULT_SECONDS:
        nodes = [n for n in (*cluster.workers, *cluster.replicas) if n is not excluded_node]
        node, seconds = scheduler.random.choice(nodes), scheduler.draw_seconds(0.5, 10)
        fault = scheduler.random.choice(["slow_link", "packet_loss", "slow_disk"])
        scheduler.log_event(node.name, "FAULT", fault, f"for {seconds:.2f} s")
        if fault == "slow_link":
            fabric.ingress_rates[node] = cluster.probe.chunk_bytes / scheduler.draw_seconds(0.01, 2)
        elif fault == "packet_loss":
            fabric.packet_loss[node] = scheduler.random.uniform(0.05, 0.5)
        else:
            simulation.injector.slow_disk(node, seconds)
        await asyncio.sleep(seconds)
        fabric.ingress_rates.pop(node, None)
        fabric.packet_loss.pop(node, None)
