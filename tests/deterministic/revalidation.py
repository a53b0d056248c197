"""Schedules in which every input of the validation changes between an acceptance and its resend.

The operator changes permissions, multipliers, the guard's limits, encodings and freezes, and the
mask service its roster. Rounds are voided often, and sites restart and submit their updates again.
"""

import asyncio
import random
from dataclasses import replace

from blockfed.concurrency import run_all
from blockfed.model.config import EncodingConfig
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.protocol.membership import UPDATE_SITE, SiteChange
from blockfed.server.metadata.store import StoreUnavailableError
from blockfed.testing.history import events
from blockfed.testing.history.probe import MASKING_CONFIG
from blockfed.transport.leader import LeaderClient
from tests.deterministic import masked, schedule
from tests.deterministic.combined import LARGE_EXAMPLE_COUNT
from tests.deterministic.config import draw_config

CHANGE_SECONDS = 40


def run_revalidation_schedule(seed):
    """Odd seeds use secure aggregation."""
    generator = random.Random(seed)
    config = draw_config(generator)
    probe = config.probe.replace(is_masked=bool(seed % 2), encodings=EncodingConfig())
    features = [name for name in masked.FEATURES if generator.random() < 0.25]
    example_count = 10 if probe.is_masked else LARGE_EXAMPLE_COUNT
    config = replace(config, probe=probe, first_site_example_count=example_count)
    return schedule.run_schedule(seed, features, config=config, scenario=_run_scenario)


async def _run_scenario(simulation):
    # The other checks of the history assume constant weights and permissions.
    simulation.checked_promises = {"P1", "P5", "acceptance"}
    simulation.auditor.is_void_justified = True
    await simulation.wait_for_progress()  # gives the guard its samples
    simulation.workload.is_calm = False
    scheduler, end_time = simulation.scheduler, simulation.scheduler.now + CHANGE_SECONDS

    async def repeat_action(action, max_interval_seconds):
        while scheduler.now < end_time:
            await asyncio.sleep(scheduler.random.uniform(0, max_interval_seconds))
            await action(simulation, scheduler.random.choice(simulation.workload.sites))

    async def change_inputs(simulation, site):
        def draw_value(default, *others):
            return scheduler.random.choice(others) if scheduler.draw_chance(0.3) else default

        await _set_inputs(simulation, site, draw_value)

    await run_all(
        [
            simulation.injector.inject_faults(schedule.FAULT_SECONDS),
            repeat_action(change_inputs, 2),
            repeat_action(_submit_again, 1),
            repeat_action(_crash_workers_and_site, 12),
        ]
    )
    for site in simulation.workload.sites:
        await _set_inputs(simulation, site, lambda default, *_: default)
    await simulation.wait_for_progress()


async def _set_inputs(simulation, site, select_value):
    """`select_value` receives each input's default value, and then its other ones."""
    leader = LeaderClient(simulation.node.network, simulation.cluster.replica_addresses)
    change = SiteChange(
        name=site.name,
        is_read_only=select_value(False, True),
        weight_multiplier=select_value(1, 0.8, 0.9),
    )
    await leader.call(UPDATE_SITE, change)
    values = {
        "rounds.max_norm_ratio": select_value(100, 1e9),
        "rounds.max_count_ratio": select_value(200, 1.001),
        "frozen.encoder.image": select_value(False, True),
    }
    if simulation.cluster.probe.is_masked:
        limit = select_value(MASKING_CONFIG.local_weight_limit, 16, 24, 4096)
        await _set_weight_limit(simulation, site.name, limit)
    else:
        values["encodings.upload"] = select_value(["float32"], ["bfloat16"], ["int8"])
    await leader.call(CHANGE_SETTINGS, SettingsChange(values=values))


async def _set_weight_limit(simulation, name, limit):
    cluster = simulation.cluster
    site = masked.get_mask_site(simulation, name).replace(weight_limit=limit)
    while True:
        node = simulation.scheduler.random.choice(cluster.mask_nodes)
        await asyncio.sleep(0.1)
        if node.is_running and node.service:
            task = node.loop.create_task(node.service.store.change_roster([site], []))
            await simulation.wait_until(
                lambda task=task: task.done() or task.get_loop().is_dead, "the roster changes"
            )
            if task.done() and not isinstance(task.exception(), StoreUnavailableError):
                return task.result()


async def _submit_again(simulation, site):
    updates = [update for update in site.updates if update.declaration and not update.outcome]
    if updates and site.node.is_running and site.node.service:
        simulation.workload.record(events.Retry, site.name, sequence=updates[0].event.sequence)
        site.node.loop.create_task(site._submit_update(site.node.service, updates[0]))


async def _crash_workers_and_site(simulation, site):
    """The site may miss the extension of the voided round, and then resends in a later one."""
    for node in (*simulation.cluster.workers, site.node):
        if node.is_running:
            seconds = simulation.scheduler.random.uniform(0, 25 if node is site.node else 1)
            simulation.injector.crash_node(node, seconds)
