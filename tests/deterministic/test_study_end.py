"""The final version counts every confirmed update, and no round follows it."""

import asyncio
from unittest import mock

import pytest

from blockfed.model.site_comparison import VersionComparer
from blockfed.protocol.study import SET_FINISHED, FinishRequest
from blockfed.server.coordinator.state import stopping
from blockfed.server.coordinator.state.state_store import StateStore
from tests.deterministic.steering import run_steering_schedule, set_finished
from tests.deterministic.test_accepted_updates import void_round
from tests.deterministic.test_persistence import accept_all_sites, exit_sites
from tests.deterministic.test_regressions import connect_operator, run_scenario


@pytest.mark.parametrize("seed", range(6))
def test_random_schedule(seed):
    result = run_steering_schedule(seed)

    assert not result.failures, result.format_report()


async def finish_with_an_offline_site(simulation):
    number = await accept_all_sites(simulation)
    simulation.injector.crash_node(simulation.workload.sites[0].node, 18)
    await void_round(simulation)

    assert await set_finished(simulation, True) >= number

    await asyncio.sleep(20)
    await set_finished(simulation, False)
    await simulation.wait_for_progress()


def test_rounds_continue_until_a_voided_update_is_resent():
    run_scenario(finish_with_an_offline_site)


def test_final_version_without_a_voided_update_is_detected():
    with (
        mock.patch.object(StateStore, "list_awaited_sites", return_value=[]),
        pytest.raises(pytest.fail.Exception, match="accepted before the final version"),
    ):
        run_scenario(finish_with_an_offline_site)


@pytest.mark.parametrize("is_masked", [False, True])
def test_finish_replays_exited_sites_and_survives_a_failover(is_masked):
    async def scenario(simulation):
        number, sites = await accept_all_sites(simulation), simulation.workload.sites
        await exit_sites(simulation)
        await void_round(simulation, has_failover=True)

        assert await set_finished(simulation, True) == number

        assert len(simulation.auditor.versions[number].ledger.updates) == len(sites)
        simulation.injector.crash_node(simulation.cluster.find_leader(), 1)
        for site in sites:
            site.node.start()
        await asyncio.sleep(30)
        assert simulation.auditor.state.latest.number == number
        assert await set_finished(simulation, False) == number + 1
        await simulation.wait_for_progress()

    run_scenario(scenario, is_masked=is_masked)


def test_resume_takes_effect_although_a_round_has_committed_since_it_started():
    async def scenario(simulation):
        number, auditor = await accept_all_sites(simulation), simulation.auditor
        simulation.injector.crash_node(simulation.workload.sites[0].node, 40)
        await void_round(simulation)
        operator = connect_operator(simulation)
        request = FinishRequest(is_finished=True, after=number - 1)
        await operator.call(SET_FINISHED, request)
        await simulation.wait_until(lambda: auditor.state.latest.number >= number, "a commit")
        assert auditor.state.finish_reason

        while (
            await operator.call(SET_FINISHED, request.replace(is_finished=False))
        ).number is None:
            pass

        assert auditor.state.finish_reason is None

    run_scenario(scenario)


def test_outdated_best_versions_are_detected():
    async def list_stored_versions(state_store):
        return state_store.state.best_versions

    with mock.patch.object(StateStore, "list_best_versions", list_stored_versions):
        assert any(
            "the best version" in "".join(run_steering_schedule(n).failures) for n in range(8)
        )


def test_comparison_of_means_is_detected():
    with mock.patch.object(VersionComparer, "_compute_common_gain", return_value=None):
        assert any(
            "the best version" in "".join(run_steering_schedule(n).failures) for n in range(60)
        )


def test_missed_plateau_is_detected():
    with mock.patch.object(stopping, "_has_plateau", mock.AsyncMock(return_value=False)):
        assert any("on a plateau" in "".join(run_steering_schedule(n).failures) for n in range(8))
