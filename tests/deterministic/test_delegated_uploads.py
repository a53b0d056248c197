"""Small updates and versions travel through few workers."""

import pytest

from blockfed.protocol import sites, workers
from blockfed.protocol.rpc import Role
from tests.deterministic.delegated import force_delegation, run_delegated_schedule
from tests.deterministic.test_home_workers import get_home, wait_for_homes
from tests.deterministic.test_regressions import delay_next_request, run_scenario


def record_transfers(simulation, site, path):
    """Return the growing list of the workers to which `site` sends `path`."""
    callees = []

    def record_request(step, is_reply, caller, callee, _message):
        if caller is site is not callee and not is_reply and path in (step, None):
            callees.append(callee)

    simulation.cluster.fabric.step_observers.append(record_request)
    return callees


@pytest.mark.parametrize("first_seed", [0, 10])
def test_delegated_schedules_keep_every_promise(first_seed):
    results = [run_delegated_schedule(seed) for seed in range(first_seed, first_seed + 10)]

    assert {result.seed: result.failures for result in results if result.failures} == {}
    assert sum(result.counts["delegations"] for result in results) > 100


@pytest.mark.parametrize("is_masked", [False, True])
def test_site_talks_to_its_home_alone_which_needs_no_foreign_space(is_masked):
    async def scenario(simulation):
        await wait_for_homes(simulation)
        site, prepared_ids = simulation.workload.sites[0].node, []
        for node in simulation.cluster.workers:
            node.service.staging._foreign_budget = 0

        def record_prepare(step, is_reply, _caller, _callee, message):
            if step == workers.PREPARE.path and not is_reply:
                prepared_ids.extend(message.upload_ids)

        simulation.cluster.fabric.step_observers.append(record_prepare)
        callees = record_transfers(simulation, site, None)
        await wait_for_homes(simulation)

        assert set(callees) == {get_home(simulation, site)}
        assert len(set(prepared_ids)) == len(prepared_ids) >= 4

    with force_delegation(1):
        run_scenario(scenario, worker_count=4, is_masked=is_masked)


@pytest.mark.parametrize("step", [sites.STAGE_CHUNKS, workers.PREPARE, workers.READ_PARTIAL_SUMS])
def test_update_of_a_lost_delegate_goes_to_one_other_worker(step):
    async def scenario(simulation):
        await wait_for_homes(simulation)
        site = simulation.workload.sites[0].node
        home = get_home(simulation, site)
        callees = record_transfers(simulation, site, sites.STAGE_CHUNKS.path)
        await simulation.wait_until(lambda: callees, "the site uploads")
        await delay_next_request(simulation, step.path, 0.1)

        simulation.injector.crash_node(home, 30)
        await wait_for_homes(simulation)

        (other,) = set(callees) - {home}
        assert other.peer.role is Role.WORKER

    with force_delegation(1):
        run_scenario(scenario, worker_count=4)


def test_updates_that_reach_a_new_leader_before_its_assignment_get_delegates():
    async def scenario(simulation):
        await wait_for_homes(simulation)
        site = simulation.workload.sites[0].node
        await delay_next_request(simulation, sites.READ_CHUNKS.path, 0)
        simulation.injector.crash_node(simulation.cluster.find_leader(), 30)
        callees = record_transfers(simulation, site, sites.STAGE_CHUNKS.path)

        await delay_next_request(simulation, workers.ASSIGN.path, 0.8)
        await wait_for_homes(simulation)

        assert len(set(callees)) == 1

    with force_delegation(1):
        run_scenario(scenario, worker_count=4)
