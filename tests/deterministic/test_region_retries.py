"""A repeated commit reveals no update of a site with `allowed_regions`."""

import contextlib
from unittest import mock

import pytest

from blockfed.protocol import replicas
from blockfed.server.coordinator.rules.round import OpenRound
from blockfed.server.coordinator.rules.uploads import UploadQueue
from tests.deterministic.regions import create_region_config, run_with_regions
from tests.deterministic.test_operator_commands import wait_for_record
from tests.deterministic.test_persistence import get_context, set_paused

LATE_SITE = "site-3"  # one of the four sites in "us"


def run_repeated_commit(has_failover, allowed_regions, has_closing_batch=False):
    """Return the failures, and whether a site that uploads between two attempts joins the round."""
    ledgers = []

    async def scenario(simulation):
        workload, injector = simulation.workload, simulation.injector
        workload.is_calm, node = True, simulation.cluster.fabric.nodes[LATE_SITE]
        node.crash()
        await wait_for_record(simulation, 1)
        if has_closing_batch:
            stack.enter_context(mock.patch.object(UploadQueue, "is_batch_due", return_value=False))
        await set_paused(simulation, True)
        open_round = get_context(simulation).state_store.round

        def count_sites():
            uploads = open_round.table.uploads_by_site.values() if has_closing_batch else ()
            return len(open_round.updates) + sum(bool(upload.completion) for upload in uploads)

        await simulation.wait_until(lambda: count_sites() == 6, "the others are ready")

        leader, steps = simulation.cluster.find_leader(), set()
        simulation.cluster.fabric.step_observers.append(lambda step, *_: steps.add(step))
        for replica in simulation.cluster.replicas:
            injector.fill_disk(replica, 25)
        await set_paused(simulation, False)
        await simulation.wait_until(lambda: replicas.VOTE.path in steps, "the sums have crossed")
        assert len(open_round.updates) == (0 if has_closing_batch else 6)
        stack.close()
        if has_failover:
            injector.crash_node(leader, 1)
        node.start()

        ledgers.append((await wait_for_record(simulation, open_round.number)).ledger)
        (update, *_) = workload.sites[3].updates
        assert update.base.number == open_round.number - 1
        await simulation.wait_until(lambda: update.is_committed, "the late update counts")

    config = create_region_config(allowed_regions=allowed_regions)
    with contextlib.ExitStack() as stack:
        failures = run_with_regions(0, config, scenario).failures
    return failures, any(LATE_SITE in ledger.updates_by_site for ledger in ledgers)


@pytest.mark.parametrize("has_failover", [False, True], ids=["same leader", "new leader"])
@pytest.mark.parametrize("has_closing_batch", [False, True], ids=["recorded", "closing batch"])
def test_restricted_update_waits_for_the_next_round(has_failover, has_closing_batch):
    assert run_repeated_commit(has_failover, {LATE_SITE: ("us",)}, has_closing_batch) == ([], False)


def test_unrestricted_update_joins_the_repeated_commit():
    assert run_repeated_commit(False, {"site-1": ("us",)}) == ([], True)


def test_auditor_detects_a_restricted_update_in_a_repeated_commit(monkeypatch):
    monkeypatch.setattr(OpenRound, "can_accept_upload", lambda *_: True)

    failures, _ = run_repeated_commit(True, {LATE_SITE: ("us",)})

    assert f"residency: ['{LATE_SITE}'] joined" in "\n".join(failures)
