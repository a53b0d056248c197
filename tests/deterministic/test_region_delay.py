"""With the default timeouts, a region's loss delays the other regions' round by at most 15 s."""

import asyncio

import pytest

from blockfed.protocol import replicas, sites, workers
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from tests.deterministic import workload
from tests.deterministic.test_regions import run_scenario, select_region
from tests.deterministic.test_regressions import connect_operator

MAX_DELAY_SECONDS = 15
STEPS = (sites.STAGE_CHUNKS.path, workers.FOLD.path, workers.FINALIZE.path, replicas.VOTE.path)
LOSSES = ("cut_region_power", "isolate_region")  # the second also cuts off the region's sites


async def measure_round(simulation, step, inject_fault):
    """Return the seconds from the next `step` until the commit, and the version's sites."""
    started, versions = asyncio.get_running_loop().create_future(), simulation.auditor.versions
    version_count = len(versions)
    await simulation.wait_until(lambda: len(versions) > version_count, "a round starts")

    def observe_step(name, is_reply, *_):
        if name == step and not (is_reply or started.done()):
            started.set_result((simulation.scheduler.now, len(versions)))
            inject_fault()

    simulation.cluster.fabric.step_observers.append(observe_step)
    started_at, version_count = await started
    await simulation.wait_until(lambda: len(versions) > version_count, "the round commits")
    counted_sites = set(versions[version_count].ledger.updates_by_site)
    return simulation.scheduler.now - started_at, counted_sites


def measure_delay(loss, step, has_leader, seed=0):
    delays = []

    async def scenario(simulation):
        operator, injector = connect_operator(simulation), simulation.region_injector
        await simulation.wait_for_progress()
        values = {"rounds.close_when_complete": True, "rounds.duration_seconds": 600}
        await operator.call(CHANGE_SETTINGS, SettingsChange(values=values))
        usual_seconds, _ = await measure_round(simulation, step, lambda: None)
        region = select_region(simulation, has_leader)

        seconds, counted_sites = await measure_round(
            simulation, step, lambda: injector.inject_fault(loss, region)
        )

        delays.append(seconds - usual_seconds)
        assert counted_sites >= {
            s.name for s in simulation.workload.sites if s.node.region != region
        }
        injector.heal_region(region)
        values = {"rounds.close_when_complete": False, "rounds.duration_seconds": 10}
        await operator.call(CHANGE_SETTINGS, SettingsChange(values=values))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(workload, "MAX_TRAINING_SECONDS", 0.1)
        run_scenario(scenario, seed)
    return delays[0]


@pytest.mark.parametrize("has_leader", [False, True], ids=["follower", "leader"])
@pytest.mark.parametrize("step", STEPS)
def test_lost_region_adds_at_most_the_target_delay(step, has_leader):
    loss = LOSSES[(STEPS.index(step) + has_leader) % 2]

    assert measure_delay(loss, step, has_leader) <= MAX_DELAY_SECONDS
