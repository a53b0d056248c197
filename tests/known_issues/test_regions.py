"""What regions reveal with `allow_unmasked_sums`, and what they cost. See docs/known-issues.md."""

import asyncio
from contextlib import ExitStack
from dataclasses import replace

import numpy as np
import pytest

from blockfed import Client
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.protocol import replicas, sites, workers
from blockfed.server.coordinator.rules.residency import select_deferred_sites
from blockfed.server.coordinator.updates import submission
from blockfed.testing import LocalCluster
from tests.coordinator.test_tensor_residency import seal_updates
from tests.deterministic import test_voided_resends as resends
from tests.deterministic.regions import REGIONS, create_region_config, run_with_regions
from tests.deterministic.test_accepted_updates import close_round
from tests.deterministic.test_group_faults import accept_all_sites
from tests.deterministic.test_operator_commands import wait_for_record
from tests.deterministic.test_persistence import set_paused
from tests.deterministic.test_region_blame import block_links, list_uncounted_sites
from tests.deterministic.test_region_conflicts import CONFLICTING_POLICIES, list_hold_reasons
from tests.deterministic.test_region_updates import (
    commit_round,
    exit_sites,
    get_update_ids,
    list_counted_ids,
    list_sites,
    restart_region,
)
from tests.deterministic.test_regions import run_scenario
from tests.support import write_init_inputs

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")

CONFIG = 'name = "regions"\n[[blocks]]\nname = "trunk"\ntensors = ["trunk"]\n'
TIMEOUT_SECONDS = 60


def test_region_cannot_subtract_its_updates_from_a_version(tmp_path):
    regions, generator = ["us", "us", "us", "eu"], np.random.default_rng(0)
    deltas = generator.normal(size=(len(regions), 1024)).astype(np.float32)
    paths = write_init_inputs(tmp_path, CONFIG, {"trunk": np.zeros(1024, np.float32)})
    with (
        LocalCluster(*paths, tmp_path, 1, 2, regions=["us", "eu"]) as cluster,
        ExitStack() as stack,
    ):
        for index, (region, delta) in enumerate(zip(regions, deltas, strict=True)):
            directory = cluster.enroll_site(f"site-{index}")
            policy = f'allowed_regions = ["{region}"]\nallow_unmasked_sums = true'
            (directory / "policy.toml").write_text(policy)
            client = stack.enter_context(Client(directory))
            base = client.fetch_version(timeout=TIMEOUT_SECONDS)
            client.submit_update(base, {"trunk": delta}, {"trunk": 8}, timeout=TIMEOUT_SECONDS)
        cluster.close_round()
        step = client.fetch_version(timeout=TIMEOUT_SECONDS).tensors["trunk"]

    assert np.abs(len(regions) * step - deltas[:-1].sum(axis=0) - deltas[-1]).max() > 0.01


def test_region_cannot_subtract_fallback_updates_from_a_crossed_sum():
    """eu has the restricted site-2 and the unrestricted site-5, and is lost during a commit."""
    summed_sites, uploaded_sites = {}, set()  # as us receives them; the first by chunk index

    async def scenario(simulation):
        def observe_frame(path, source, target, request, frame):
            if target.region != "us":
                return
            if path == workers.READ_ACCUMULATORS.path and source.region == "eu":
                chunk = simulation.cluster.fabric.layout.chunks[frame.index]
                if not summed_sites:
                    simulation.region_injector.inject_fault("cut_region_power", "eu", 40)
                summed_sites[frame.index] = auditor._decode_sites(chunk, frame.payload)
            elif path == sites.STAGE_CHUNKS.path and request.declaration.base.number == number - 1:
                uploaded_sites.add(request.site)

        number, auditor = await accept_all_sites(simulation), simulation.region_auditor
        simulation.cluster.fabric.transfer_observers.append(observe_frame)
        await set_paused(simulation, False)
        await asyncio.sleep(35)
        simulation.cluster.fabric.transfer_observers.remove(observe_frame)

    run_scenario(scenario, allowed_regions={"site-2": ("eu",)})

    assert {"site-2"} not in [set(names) - uploaded_sites for names in summed_sites.values()]


def test_conflicting_updates_that_cannot_wait_hold_no_block(monkeypatch):
    monkeypatch.setattr(submission, "check_residency", lambda *_: None)  # attendance is uncertain
    hold_reasons = []

    async def scenario(simulation):
        simulation.workload.is_calm = True
        await wait_for_record(simulation, 2)
        hold_reasons.extend(list_hold_reasons(simulation))

    config = create_region_config(allowed_regions=CONFLICTING_POLICIES)
    settings = config.settings.replace(rounds=config.settings.rounds.replace(max_staleness=0))
    config = replace(config, settings=settings, probe=config.probe.replace(max_staleness=0))
    run_with_regions(0, config, scenario)

    assert "region_policy" not in hold_reasons


def test_conflicting_updates_that_other_blocks_need_hold_no_block():
    config = CONFIG + "".join(f'[[blocks]]\nname = "{n}"\ntensors = ["{n}"]\n' for n in REGIONS[:2])
    headers = dict.fromkeys(["trunk", "us", "eu"], TensorHeader(dtype="F32", shape=(8,)))
    blocks_by_site = {f"asia-{index}": ["trunk", "us", "eu"] for index in range(2)}
    blocks_by_site |= {"asia-2": ["trunk"], "us-0!": ["trunk", "us"], "eu-0!": ["trunk", "eu"]}
    options = {"layout": Layout(build_schema(parse_config(config), headers))}
    options["blocks_by_site"] = blocks_by_site

    deferred_sites = select_deferred_sites(
        seal_updates(" ".join(blocks_by_site), **options), REGIONS
    )
    sealed = seal_updates(" ".join(blocks_by_site.keys() - deferred_sites), **options)

    assert sealed.parameter_weights.keys() == headers.keys()


def test_voided_update_at_max_staleness_counts_after_a_stall_longer_than_a_round(monkeypatch):
    counted_sites = set()

    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        resends.delay_next_upload(simulation, monkeypatch, "site-5", 2 * resends.DURATION_SECONDS)
        await resends.void_all_groups(simulation)
        counted_sites.update((await close_round(simulation, number)).ledger.updates_by_site)
        await set_paused(simulation, False)

    resends.run_scenario(scenario, max_staleness=0)

    assert "site-5" in counted_sites


def test_voided_update_at_max_staleness_counts_after_a_resend_beyond_the_wait(monkeypatch):
    counted_sites = set()

    async def scenario(simulation):
        number = await accept_all_sites(simulation)
        with monkeypatch.context() as patch:
            resends.throttle_uploads(patch, "site-0", 9)
            await resends.void_all_groups(simulation)
            counted_sites.update((await close_round(simulation, number)).ledger.updates_by_site)
        await set_paused(simulation, False)

    resends.run_scenario(scenario, max_staleness=0, duration_seconds=resends.MIN_EXTENSION_SECONDS)

    assert "site-0" in counted_sites


def test_persisted_update_counts_although_its_region_stays_lost():
    uncounted_ids = set()

    async def scenario(simulation):
        number, programs = await accept_all_sites(simulation), list_sites(simulation, "eu")
        uncounted_ids.update(get_update_ids(simulation, programs))
        await exit_sites(simulation, programs)
        simulation.region_injector.inject_fault("cut_region_power", "eu")
        await commit_round(simulation, number)
        for offset in range(create_region_config().settings.rounds.max_staleness + 1):
            await wait_for_record(simulation, number + offset + 1)
        await restart_region(simulation, "eu")
        uncounted_ids.difference_update(list_counted_ids(simulation))

    run_scenario(scenario)

    assert not uncounted_ids


def test_crashed_site_at_a_cut_link_counts_although_its_sum_may_pass_no_relay():
    allowed_regions = {"site-2": ("eu",), "site-6": ("asia", "eu")}
    options = {"worker_locations": REGIONS, "crashing_sites": ("site-6",), "ends": ("eu", "asia")}

    assert list_uncounted_sites(allowed_regions, **options) == []


def test_restricted_site_that_returns_after_a_failed_commit_counts_at_max_staleness():
    counted_sites = set()

    async def scenario(simulation):
        def fail_first_vote(step, *_):
            if step == replicas.VOTE.path and not is_voting.is_set():
                is_voting.set()
                for replica in simulation.cluster.replicas:
                    simulation.injector.fill_disk(replica, 25)

        number, is_voting = await accept_all_sites(simulation), asyncio.Event()
        block_links(simulation, [simulation.workload.sites[3].node], simulation.cluster.workers)
        await resends.void_all_groups(simulation)
        simulation.cluster.fabric.step_observers.append(fail_first_vote)
        await set_paused(simulation, False)
        await simulation.wait_until(is_voting.is_set, "the sums have crossed")
        simulation.region_injector.heal_region("us")
        counted_sites.update((await wait_for_record(simulation, number)).ledger.updates_by_site)

    resends.run_scenario(scenario, max_staleness=0, allowed_regions={"site-3": ("us",)})

    assert "site-3" in counted_sites
