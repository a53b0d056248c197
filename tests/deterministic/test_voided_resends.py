"""A round waits for the voided updates that must count in it, and for no other."""

import asyncio
from dataclasses import replace

import pytest

from blockfed.protocol import replicas, sites
from blockfed.protocol.errors import RefusalReason
from blockfed.server.coordinator.rules.schedule import MIN_EXTENSION_SECONDS
from blockfed.server.coordinator.scheduler import MIN_RESEND_DURATION_COUNT
from blockfed.server.coordinator.updates import submission
from tests.deterministic.network import SimulatedNetwork
from tests.deterministic.regions import REGIONS, create_region_config, run_with_regions
from tests.deterministic.steering import set_finished
from tests.deterministic.test_accepted_updates import close_round, void_round
from tests.deterministic.test_group_faults import accept_all_sites, get_context, set_paused
from tests.deterministic.test_region_blame import block_links
from tests.deterministic.test_region_conflicts import CONFLICTING_POLICIES
from tests.deterministic.test_region_updates import permit_deferral_voids

DURATION_SECONDS = 50  # with an extension of `MIN_EXTENSION_SECONDS`
RESEND_SECONDS = 2.5 * MIN_EXTENSION_SECONDS


@pytest.fixture(autouse=True)
def uncertain_attendance(monkeypatch):
    monkeypatch.setattr(submission, "check_residency", lambda *_: None)


def run_scenario(
    scenario, max_staleness=3, expected_failures=(), duration_seconds=DURATION_SECONDS, **options
):
    async def run_calm_scenario(simulation):
        simulation.workload.is_calm = True
        await scenario(simulation)

    config = create_region_config(**options)
    rounds = config.settings.rounds.replace(
        duration_seconds=duration_seconds, max_staleness=max_staleness
    )
    config = replace(
        config,
        settings=config.settings.replace(rounds=rounds),
        probe=config.probe.replace(max_staleness=max_staleness),
    )
    result = run_with_regions(0, config, run_calm_scenario)
    assert len(result.failures) == len(expected_failures), result.format_report()
    assert all(map(str.__contains__, result.failures, expected_failures)), result.format_report()


def delay_next_upload(simulation, monkeypatch, site, seconds):
    """Keep the next upload of `site` active, but incomplete, for `seconds`."""
    advance_upload, start_times = submission._advance_upload, []

    def advance_slowly(context, upload, request):
        if upload.site == site:
            start_times.append(simulation.scheduler.now)
            if start_times[-1] < start_times[0] + seconds:
                request = request.replace(completion=None)
        return advance_upload(context, upload, request)

    monkeypatch.setattr(submission, "_advance_upload", advance_slowly)


def test_round_awaits_the_slow_resend_of_a_deferred_sites_group(monkeypatch):
    async def scenario(simulation):
        permit_deferral_voids(simulation, monkeypatch, CONFLICTING_POLICIES)
        number = await accept_all_sites(simulation)
        delay_next_upload(simulation, monkeypatch, "site-5", RESEND_SECONDS)

        ledgers = [(await close_round(simulation, number)).ledger]
        if "site-2" in ledgers[0].updates_by_site:  # the next round defers eu's site
            await wait_for_all_sites(simulation)
            delay_next_upload(simulation, monkeypatch, "site-5", RESEND_SECONDS)
            ledgers.append((await close_round(simulation, number + 1)).ledger)

        assert "site-2" not in ledgers[-1].updates_by_site
        assert "site-5" in ledgers[-1].updates_by_site
        await set_paused(simulation, False)

    run_scenario(scenario, allowed_regions=CONFLICTING_POLICIES)


async def void_all_groups(simulation):
    simulation.auditor.faulty_regions.update(REGIONS)
    await void_round(simulation)


async def wait_for_all_sites(simulation):
    state_store, site_count = get_context(simulation).state_store, len(simulation.workload.sites)
    await simulation.wait_until(lambda: len(state_store.round.updates) == site_count, "acceptances")


@pytest.mark.parametrize(("max_staleness", "is_awaited"), [(0, True), (3, False)])
def test_round_awaits_a_slow_resend_only_at_max_staleness(monkeypatch, max_staleness, is_awaited):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        delay_next_upload(simulation, monkeypatch, "site-5", RESEND_SECONDS)
        await void_all_groups(simulation)

        record = await close_round(simulation, number)

        assert ("site-5" in record.ledger.updates_by_site) == is_awaited
        await set_paused(simulation, False)

    run_scenario(scenario, max_staleness)


def throttle_uploads(monkeypatch, site, seconds_per_chunk):
    """Have `site` send one chunk in each `seconds_per_chunk`, over all of its streams."""
    upload, lock = SimulatedNetwork.upload, asyncio.Lock()

    async def delay_frames(frames):
        async for frame in frames:
            async with lock:
                await asyncio.sleep(seconds_per_chunk)
            yield frame

    def upload_slowly(network, address, endpoint, request, frames, timeout):
        if endpoint is sites.STAGE_CHUNKS and request.site == site:
            frames = delay_frames(frames)
        return upload(network, address, endpoint, request, frames, timeout)

    monkeypatch.setattr(SimulatedNetwork, "upload", upload_slowly)


async def measure_close(simulation, number):
    """Return the sites that round `number` counts, and the seconds that its close takes."""
    started_at = simulation.scheduler.now
    record = await close_round(simulation, number)
    return record.ledger.updates_by_site, simulation.scheduler.now - started_at


@pytest.mark.parametrize("has_failed_commit", [False, True])
def test_round_awaits_a_progressing_resend_beyond_its_duration(monkeypatch, has_failed_commit):
    async def scenario(simulation):
        def fail_first_vote(step, *_):
            if step == replicas.VOTE.path and not vote_times:
                vote_times.append(simulation.scheduler.now)
                for replica in simulation.cluster.replicas:
                    simulation.injector.fill_disk(replica, 40)

        number, vote_times = await accept_all_sites(simulation), []
        if has_failed_commit:
            simulation.cluster.fabric.step_observers.append(fail_first_vote)
        with monkeypatch.context() as patch:
            throttle_uploads(patch, "site-0", 2.5)  # it has 10 chunks
            await void_all_groups(simulation)

            counted_sites, seconds = await measure_close(simulation, number)

        assert "site-0" in counted_sites
        assert seconds > 2 * MIN_EXTENSION_SECONDS
        await set_paused(simulation, False)

    options = {"allowed_regions": {"site-0": ("us",)}, "duration_seconds": MIN_EXTENSION_SECONDS}
    run_scenario(scenario, max_staleness=0, **options)


def test_round_awaits_a_site_that_reaches_no_worker_for_one_duration():
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        block_links(simulation, [simulation.workload.sites[3].node], simulation.cluster.workers)
        await void_all_groups(simulation)

        _, seconds = await measure_close(simulation, number)

        assert seconds < 2 * DURATION_SECONDS
        simulation.region_injector.heal_region("us")
        await set_paused(simulation, False)

    run_scenario(scenario, max_staleness=0)


def test_site_that_trickles_its_resend_delays_the_round_by_a_bounded_time(monkeypatch):
    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        with monkeypatch.context() as patch:
            throttle_uploads(patch, "site-0", 9)
            await void_all_groups(simulation)

            counted_sites, seconds = await measure_close(simulation, number)

        assert "site-0" not in counted_sites
        assert 0 < seconds / MIN_EXTENSION_SECONDS - MIN_RESEND_DURATION_COUNT < 2
        await set_paused(simulation, False)

    run_scenario(scenario, max_staleness=0, duration_seconds=MIN_EXTENSION_SECONDS)


def test_finish_does_not_await_the_deadline_for_a_deferred_update(monkeypatch):
    async def scenario(simulation):
        permit_deferral_voids(simulation, monkeypatch, CONFLICTING_POLICIES)
        number = await accept_all_sites(simulation)
        await close_round(simulation, number)
        await wait_for_all_sites(simulation)
        simulation.workload.is_stopping = True
        await set_paused(simulation, False)
        started_at = simulation.scheduler.now

        assert await set_finished(simulation, True) == number + 2

        assert simulation.scheduler.now - started_at < DURATION_SECONDS / 2
        await set_finished(simulation, False)

    run_scenario(scenario, allowed_regions=CONFLICTING_POLICIES)


def test_refused_resend_ends_the_extension(monkeypatch):
    """The refusal stands for a new mask key, which the simulation and its checkers lack."""

    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        simulation.checked_promises = {f"P{index}" for index in range(1, 11)} - {"P7"}
        context = get_context(simulation)
        update_id = context.updates.folded["site-5"].update_id

        async def validate_updates(declarations):
            refusal = sites.build_refusal(RefusalReason.INVALID_ENVELOPE, "the key has changed")
            return {s: refusal for s, d in declarations.items() if d.update_id == update_id}

        monkeypatch.setattr(context.aggregation, "validate_updates", validate_updates)
        await void_all_groups(simulation)
        await simulation.wait_until(lambda: context.updates.refusals, "the resend is refused")
        await asyncio.sleep(1)

        assert not context.schedule.is_awaited("site-5")
        await close_round(simulation, number)
        await set_paused(simulation, False)

    run_scenario(scenario, expected_failures=["was accepted, then refused"])
