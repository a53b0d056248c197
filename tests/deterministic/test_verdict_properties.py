"""Any arrival order, void or failover gives a round the same verdicts, weights and holds.

Each seed draws a few rounds of updates. A whole simulated cluster runs them once in the sites'
order without a fault, and then in other orders and batches, with faults in the last round.
"""

import asyncio
import contextlib
import itertools
import math
import random
from collections import Counter
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pytest

from blockfed.codec.kernels import has_fused_norm
from blockfed.model.codec import Encoding
from blockfed.model.config import EncodingConfig
from blockfed.protocol.errors import UpdateRefusedError
from blockfed.server.worker.speculation import SpeculativeSums
from blockfed.testing.history.probe import MASKING_CONFIG
from tests.deterministic.combined import force_mechanisms
from tests.deterministic.config import BASE_PROBE, draw_config
from tests.deterministic.schedule import run_schedule
from tests.deterministic.test_accepted_updates import close_round
from tests.deterministic.test_persistence import set_paused

PROBE = BASE_PROBE.replace(site_count=6, chunk_count=1, encodings=EncodingConfig())
SEED_COUNT = 6


class PlannedUpdate(NamedTuple):
    site_index: int
    example_counts: dict[str, int]
    deltas: dict[str, float]  # by tensor name, of each value
    step_count: int | None


def draw_round(generator, outlier_probability, is_masked):
    """Outliers spread over the limits, so a median that depends on the order changes verdicts."""

    def draw_factor():
        is_outlier = generator.random() < outlier_probability
        return 10 ** (generator.uniform(2, 4) if is_outlier else generator.uniform(0, 1))

    updates, scale = [], 10 ** generator.uniform(-6, -4.5)
    for index in sorted(generator.sample(range(PROBE.site_count), generator.randint(4, 6))):
        blocks = PROBE.get_permitted_blocks(PROBE.site_names[index])
        blocks = [block for block in blocks if block == "trunk" or generator.random() < 0.8]
        max_count = MASKING_CONFIG.local_weight_limit if is_masked else math.inf
        counts = dict.fromkeys(blocks, round(min(5 * draw_factor(), max_count)))
        deltas = {f"{block}.weight": scale * draw_factor() for block in blocks}
        updates.append(PlannedUpdate(index, counts, deltas, generator.choice([None, 10, 30])))
    return updates


async def submit_update(site, update, submitted_event):
    """Return the counted and the held blocks, or the reason of the refusal."""
    base = await site.fetch_version()
    tensors = {n: v + np.float32(update.deltas.get(n, 0)) for n, v in base.tensors.items()}
    try:
        pending = await site.submit_update(
            base, tensors, update.example_counts, step_count=update.step_count
        )
        await pending.wait_until_accepted()
        submitted_event.set()
        outcome = await pending.wait_until_committed()
    except UpdateRefusedError as error:
        submitted_event.set()
        return error.reason
    return outcome.counted_blocks, outcome.held_blocks


async def run_round(simulation, groups, inject_fault):
    """Submit the updates of each group at once. Return the outcomes and the round's ledger."""
    tasks, cluster = {}, simulation.cluster
    for group in groups:
        events = [asyncio.Event() for _ in group]
        for update, event in zip(group, events, strict=True):
            node = simulation.workload.sites[update.site_index].node
            tasks[node.name] = node.loop.create_task(submit_update(node.service, update, event))
        for event in events:
            await simulation.wait_until(event.is_set, "the update has a verdict")
        await inject_fault()

    def is_round_complete():
        leader = cluster.find_leader()
        updates = leader.service.coordinator.context.state_store.round.updates if leader else ()
        return all(task.done() or site in updates for site, task in tasks.items())

    await simulation.wait_until(is_round_complete, "every voided update is resent")
    record = await close_round(simulation, simulation.auditor.state.latest.number + 1)
    await simulation.wait_until(lambda: all(t.done() for t in tasks.values()), "the outcomes")
    return {site: task.result() for site, task in tasks.items()}, record.ledger


def run_rounds(seed, rounds, is_masked, variant):
    """Return the last round's result and the run's counts. Variant 0 has no shuffle or fault."""
    generator, results, counts = random.Random(f"{seed}/{variant}"), [], Counter()
    config = draw_config(random.Random(seed))
    round_config = config.settings.rounds.replace(max_count_ratio=10 if is_masked else 200)
    config = replace(
        config,
        settings=config.settings.replace(rounds=round_config),
        probe=PROBE.replace(is_masked=is_masked),
        cluster=config.cluster.replace(batch_size=generator.choice([1, 2, 25])),
        worker_count=2,
    )

    def split_updates(updates):
        if not variant:
            return [[update] for update in updates]
        updates, size = generator.sample(updates, len(updates)), generator.choice([1, 2, 3])
        return [updates[start : start + size] for start in range(0, len(updates), size)]

    async def scenario(simulation):
        cluster, workload = simulation.cluster, simulation.workload
        simulation.checked_promises = {"P1"}  # the updates are not the probe's
        workload.is_calm = workload.is_stopping = simulation.auditor.is_void_justified = True

        async def inject_fault():
            await simulation.wait_until(cluster.find_leader, "a replica leads")
            leader = [cluster.find_leader()]
            nodes = generator.choice([[], leader, cluster.workers, cluster.workers + leader])
            for node in nodes if variant and len(results) == len(rounds) - 1 else ():
                if node.is_running:
                    counts["failovers"] += node in leader
                    simulation.injector.crash_node(node, generator.uniform(0, 1))

        await set_paused(simulation, True)
        await simulation.wait_until(lambda: all(s.node.service for s in workload.sites), "sites")
        for updates in rounds:
            results.append(await run_round(simulation, split_updates(updates), inject_fault))

    with force_mechanisms(config, True) if variant == 2 else contextlib.nullcontext():
        result = run_schedule(generator.getrandbits(32), (), config=config, scenario=scenario)
    assert not result.failures, result.failures
    return results[-1], counts + Counter(resent_updates=result.counts["resent_updates"])


def summarize_round(outcomes, ledger):
    weights = {update.site: update.weights for update in ledger.updates}
    holds = {block: (h.hold_reason, h.contributor_count) for block, h in ledger.blocks.items()}
    return outcomes, weights, holds


def check_seed(seed, is_masked):
    """Return how often each kind of verdict and fault occurred."""
    generator = random.Random(seed)
    rounds = [draw_round(generator, p, is_masked) for p in [0.05] * (seed % 3) + [0.2]]
    (outcomes, ledger), counts = run_rounds(seed, rounds, is_masked, 0)
    for variant in (1, 2):
        actual, fault_counts = run_rounds(seed, rounds, is_masked, variant)

        assert summarize_round(*actual) == summarize_round(outcomes, ledger), f"{seed=}, {variant=}"
        for block, health in actual[1].blocks.items():  # the workers applied those weights
            expected_norm = pytest.approx(ledger.blocks[block].step_norm, rel=1e-2)
            assert health.step_norm == expected_norm, f"step norm of {block}"
        counts += fault_counts
    counts.update(outcome for outcome in outcomes.values() if isinstance(outcome, str))
    counts.update(health.hold_reason or "advanced" for health in ledger.blocks.values())
    counts.update("limited" for update in ledger.updates if update.limited_counts)
    return counts


@pytest.mark.parametrize("is_masked", [False, True])
def test_order_void_and_failover_change_no_verdict_weight_or_hold(is_masked):
    counts = sum((check_seed(seed, is_masked) for seed in range(SEED_COUNT)), Counter())

    assert counts.keys() >= {"failovers", "resent_updates", "advanced", "outlier", "norm_outlier"}
    assert is_masked or "limited" in counts


@pytest.mark.skipif(not has_fused_norm(Encoding.LOSSLESS), reason="no C extension")
def test_speculative_sum_that_ignores_a_verdict_is_detected(monkeypatch):
    def take_any_sum(speculative_sums, index, weights):
        sums = (sums[index] for _, sums in speculative_sums._speculations if index in sums)
        return next((total for total in sums if total.weights.keys() & weights.keys()), None)

    monkeypatch.setattr(SpeculativeSums, "take_sum", take_any_sum)

    with pytest.raises(AssertionError, match="step norm"):
        list(map(check_seed, range(4 * SEED_COUNT), itertools.repeat(False)))
