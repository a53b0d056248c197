"""Scripted and seeded schedules with three regions."""

import asyncio

import pytest

from blockfed.protocol import sites, workers
from tests.deterministic.regions import (
    REGION_LOSSES,
    REGION_STEPS,
    REGIONS,
    create_region_config,
    run_region_schedule,
    run_with_regions,
)


def run_scenario(scenario, seed=0, features=(), **options):
    result = run_with_regions(seed, create_region_config(**options), scenario, features)
    if result.failures:
        lines = [*result.format_trace(is_verbose=False), *result.failures]
        pytest.fail("\n".join(lines), pytrace=False)
    return result


async def assert_sites_use_their_regions(simulation):
    counts = simulation.region_auditor.counts
    fallback_count = counts["fallback_updates"]
    await simulation.wait_for_progress()
    assert counts["fallback_updates"] == fallback_count


def select_region(simulation, has_leader):
    region = simulation.cluster.find_leader().region
    others = [other for other in REGIONS if other != region]
    return region if has_leader else simulation.scheduler.random.choice(others)


def test_at_most_six_models_cross_regions_in_a_round():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        byte_counts = simulation.region_auditor.cross_region_bytes
        byte_counts.clear()
        first_count = len(simulation.auditor.versions)
        for _ in range(3):
            await assert_sites_use_their_regions(simulation)

        round_count = len(simulation.auditor.versions) - first_count
        total_bytes = round_count * simulation.cluster.federation.layout.size
        assert byte_counts[sites.STAGE_CHUNKS.path] == 0
        assert 0 < byte_counts[workers.READ_ACCUMULATORS.path] <= 2 * total_bytes
        assert byte_counts.total() <= 6 * total_bytes, byte_counts

    run_scenario(scenario)


@pytest.mark.parametrize("step", REGION_STEPS)
def test_other_regions_resend_nothing_after_a_region_is_lost(step):
    seed = REGION_STEPS.index(step)
    has_leader = seed % 2 == 0

    async def scenario(simulation):
        injector, nodes = simulation.region_injector, simulation.cluster.fabric.nodes
        await simulation.wait_for_progress()
        frame_counts = simulation.region_auditor.staged_frame_counts
        frame_counts.clear()
        region, loss = select_region(simulation, has_leader), REGION_LOSSES[seed // 2 % 2]

        await injector.inject_at_step(step, False, loss, lambda *_: region)
        await simulation.wait_for_progress()

        assert {nodes[key[0]].region for key, n in frame_counts.items() if n > 1} <= {region}
        assert [e for e in simulation.workload.events if getattr(e, "refusal_reason", None)] == []
        assert simulation.region_auditor.counts["fallback_updates"]
        injector.heal_region(region)
        await asyncio.sleep(60)
        await assert_sites_use_their_regions(simulation)

    run_scenario(scenario, seed)


@pytest.mark.parametrize("is_one_way", [False, True], ids=["both directions", "one direction"])
@pytest.mark.parametrize("regions", [("us", "eu"), ("eu", "asia"), ("asia", "us")], ids="-".join)
def test_every_site_counts_while_a_link_is_cut(regions, is_one_way):
    async def scenario(simulation):
        injector = simulation.region_injector
        await simulation.wait_for_progress()
        simulation.auditor.faulty_regions.update(regions)
        sources, targets = map(injector.list_nodes, regions)
        injector.block_links(sources, targets)
        if not is_one_way:
            injector.block_links(targets, sources)

        await simulation.wait_for_progress()
        injector.heal_region(regions[0])
        await simulation.wait_for_progress()

    run_scenario(scenario)


def test_restricted_site_counts_and_crosses_only_in_sums_of_k():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        await simulation.wait_for_progress()
        outcomes = [u.outcome for u in simulation.workload.sites[2].updates if u.is_committed]
        assert "encoder.rare" in outcomes[-1].counted_blocks

    run_scenario(scenario, allowed_regions={"site-2": ("eu",)})


def test_site_that_sends_to_two_regions_counts_once():
    async def scenario(simulation):
        for _ in range(4):
            await simulation.wait_for_progress()

    run_scenario(scenario, features=("twin_site",))


def test_region_schedules_keep_every_promise():
    results = [run_region_schedule(seed) for seed in range(8)]
    names = (
        "region_faults",
        "lasting_faults",
        "fallback_updates",
        "cross_region_sums",
        "voided_rounds",
    )
    while len(results) < 64 and not all(any(r.counts[n] for r in results) for n in names):
        results.append(run_region_schedule(len(results)))  # about one schedule in ten has a void

    assert {result.seed: result.failures for result in results if result.failures} == {}
    for name in names:
        assert any(result.counts[name] for result in results), name


def test_masked_region_schedules_keep_every_promise():
    results = [run_region_schedule(seed, is_masked=True) for seed in range(2)]

    assert {result.seed: result.failures for result in results if result.failures} == {}
    assert all(result.counts["cross_region_sums"] for result in results)
