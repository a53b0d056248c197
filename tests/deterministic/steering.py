"""Schedules in which a study finishes, by command or by budget, and resumes under faults."""

import asyncio
import random
from dataclasses import replace
from functools import partial

from blockfed.concurrency import run_all
from blockfed.model.config import EncodingConfig
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.protocol.operators import GET_LATEST
from blockfed.protocol.rpc import Empty
from blockfed.protocol.study import SET_FINISHED, FinishRequest
from blockfed.testing.history import events
from blockfed.transport.leader import LeaderClient
from tests.deterministic import masked, schedule
from tests.deterministic.config import draw_config
from tests.deterministic.evaluations import EvaluationProgram

FINISH_COUNT = 3


def run_steering_schedule(seed, steer=None):
    """Every third seed uses secure aggregation. `steer` replaces the operator's commands."""
    generator = random.Random(seed)
    config, features = draw_config(generator), None
    if seed % 3 == 0:
        config = replace(
            config, probe=config.probe.replace(is_masked=True, encodings=EncodingConfig())
        )
        features = [name for name in masked.FEATURES if generator.random() < 0.25]
    return schedule.run_schedule(
        seed, features, config=config, scenario=partial(_run_scenario, steer or _steer_and_evaluate)
    )


async def set_finished(simulation, is_finished):
    leader = LeaderClient(simulation.node.network, simulation.cluster.replica_addresses)
    started_at, latest = simulation.scheduler.now, await leader.call(GET_LATEST, Empty())
    request = FinishRequest(is_finished=is_finished, after=latest.number)
    while (number := (progress := await leader.call(SET_FINISHED, request)).number) is None:
        request = request.replace(is_poll=progress.accepts_polls)
    assert bool(simulation.auditor.versions[number].manifest.finish_reason) == is_finished
    if is_finished:
        simulation.workload.record(events.Finish, events.OPERATOR, started_at, number=number)
    return number


async def _run_scenario(steer, simulation):
    simulation.auditor.is_void_justified = True
    mask_auditor = masked.MaskAuditor(simulation) if simulation.cluster.probe.is_masked else None
    await run_all([simulation.injector.inject_faults(schedule.FAULT_SECONDS), steer(simulation)])
    await simulation.wait_for_progress()
    if mask_auditor:
        mask_auditor.check_hold_reasons()


async def _steer_and_evaluate(simulation):
    async def steer_study():
        await _steer_study(simulation)
        program.is_stopping = True

    program = EvaluationProgram(simulation)
    await run_all([steer_study(), program.run_requests()])
    if program.has_stopping_metric:
        await simulation.wait_for_progress()
        await program.check_plateau()
        await set_finished(simulation, False)


async def _steer_study(simulation):
    scheduler, auditor = simulation.scheduler, simulation.auditor
    await simulation.wait_until(lambda: auditor.state, "version 0")
    for index in range(FINISH_COUNT):
        await asyncio.sleep(scheduler.random.uniform(0, 6))
        if scheduler.draw_chance(0.4):
            site = scheduler.random.choice(simulation.workload.sites)
            for node in (*simulation.cluster.workers, site.node):
                if node.is_running:
                    seconds = scheduler.random.uniform(0, 25 if node is site.node else 1)
                    simulation.injector.crash_node(node, seconds)
        if scheduler.draw_chance(0.3):
            await _spend_budget(simulation)
        else:
            await set_finished(simulation, True)
        await _change_settings(
            simulation, {"stopping.max_rounds": None, "hyperparameters.index": index}
        )
        await asyncio.sleep(scheduler.random.uniform(0, 6))
        assert auditor.versions[-1].manifest.finish_reason
        number = await set_finished(simulation, False)
        assert auditor.versions[number].manifest.hyperparameters == {"index": index}


async def _spend_budget(simulation):
    versions, started_at = simulation.auditor.versions, simulation.scheduler.now
    max_rounds = versions[-1].manifest.round_count + 1
    await _change_settings(simulation, {"stopping.max_rounds": max_rounds})
    await simulation.wait_until(lambda: versions[-1].manifest.finish_reason, "the budget is spent")
    final = next(r.manifest for r in reversed(versions) if r.manifest.rollback_of is None)
    assert final.round_count >= max_rounds
    simulation.workload.record(events.Finish, events.OPERATOR, started_at, number=final.number)


async def _change_settings(simulation, values):
    leader = LeaderClient(simulation.node.network, simulation.cluster.replica_addresses)
    await leader.call(CHANGE_SETTINGS, SettingsChange(values=values))
