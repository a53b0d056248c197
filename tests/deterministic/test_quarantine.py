"""A quarantine refuses a site's later updates, and ends no accepted one."""

from unittest import mock

import pytest

from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import build_refusal
from blockfed.server.coordinator.state.state_store import StateStore
from tests.deterministic.quarantine import run_quarantine_schedule, set_quarantined
from tests.deterministic.test_accepted_updates import void_round
from tests.deterministic.test_persistence import (
    accept_all_sites,
    assert_sites_are_counted,
    exit_sites,
)
from tests.deterministic.test_regressions import run_scenario

CHECK_DECLARATION = StateStore.check_declaration


@pytest.mark.parametrize("seed", range(3))
def test_random_schedule(seed):
    result = run_quarantine_schedule(seed)

    assert not result.failures, result.format_report()


def ignore_quarantine(store, site, declaration):
    return CHECK_DECLARATION(store, site.replace(is_quarantined=False), declaration)


def refuse_resent_update(store, site, declaration):
    if site.is_quarantined:
        return build_refusal(RefusalReason.SITE_QUARANTINED, "")
    return CHECK_DECLARATION(store, site, declaration)


@pytest.mark.parametrize(
    ("mutation", "message"),
    [(ignore_quarantine, "during its site's quarantine"), (refuse_resent_update, "accepted, then")],
)
def test_schedules_detect_a_seeded_bug(mutation, message):
    with mock.patch.object(StateStore, "check_declaration", mutation):
        failures = (f for seed in range(1, 20) for f in run_quarantine_schedule(seed).failures)

        assert any(message in failure for failure in failures)


@pytest.mark.parametrize("is_masked", [False, True])
def test_persisted_update_counts_after_a_quarantine_a_void_and_a_failover(is_masked):
    async def scenario(simulation):
        number, sites = await accept_all_sites(simulation), simulation.workload.sites
        await exit_sites(simulation)

        await set_quarantined(simulation, sites[0].name, True)
        await void_round(simulation, has_failover=True)

        await assert_sites_are_counted(simulation, number, sites)
        for site in sites:
            site.node.start()
        await set_quarantined(simulation, sites[0].name, False)
        await simulation.wait_for_progress()

    run_scenario(scenario, is_masked=is_masked)
