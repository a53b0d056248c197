"""A ternary residual reaches the replicas after the commit. The checker tracks its value."""

import asyncio
import math
from itertools import product

import pytest

from blockfed.protocol import workers
from blockfed.server.coordinator.rounds import reduction, residuals
from blockfed.server.coordinator.rules import seal
from blockfed.server.worker.step_verifier import StepVerifier
from tests.deterministic.residuals import RESIDUAL_STEPS
from tests.deterministic.test_commit_faults import run_scenario


def count_disks(simulation, digest):
    return sum(
        digest in simulation.auditor.read_intact_files(n) for n in simulation.cluster.replicas
    )


def list_losses(simulation):
    return [v.ledger.lost_residuals for v in simulation.auditor.versions if v.ledger.lost_residuals]


async def wait_for_residuals(simulation):
    """Return the next version with new residuals, and their holders, before any replica has one."""
    await simulation.wait_for_progress()
    versions, committed = simulation.auditor.versions, asyncio.get_running_loop().create_future()
    count = len(versions)

    def observe_write(_):
        is_new = len(versions) > count and not committed.done()
        if is_new and versions[-1].residual_digests - versions[-2].residual_digests:
            committed.set_result(versions[-1].residual_digests - versions[-2].residual_digests)

    simulation.cluster.consensus.write_observers.append(observe_write)
    digests = await committed
    assert not any(count_disks(simulation, digest) for digest in digests)
    return {digest: set(simulation.auditor._residual_holders[digest]) for digest in sorted(digests)}


def test_residuals_reach_every_replica_after_the_commit():
    async def scenario(simulation):
        holders = await wait_for_residuals(simulation)
        await simulation.wait_until(
            lambda: all(count_disks(simulation, digest) == 3 for digest in holders),
            "the replicas have the residuals",
            timeout=2,
        )

    assert run_scenario(scenario, "ternary").failures == []


@pytest.mark.parametrize(
    ("fault", "name"),
    [
        *product(["cut_power", "pause_node", "isolate_node"], ["worker-1", "worker-2", "leader"]),
        ("drain_worker", "worker-1"),
    ],
)
def test_one_failure_at_the_commit_loses_no_residual(fault, name):
    async def scenario(simulation):
        await wait_for_residuals(simulation)
        cluster = simulation.cluster
        node = cluster.find_leader() if name == "leader" else cluster.fabric.nodes[name]
        getattr(simulation.injector, fault)(node, 15)
        await asyncio.sleep(15)
        await simulation.wait_for_progress()
        assert list_losses(simulation) == []

    assert run_scenario(scenario, "ternary").failures == []


@pytest.mark.parametrize("gap_seconds", [0, 1])
@pytest.mark.parametrize("has_failover", [False, True])
def test_both_holders_drain_only_after_the_copy(monkeypatch, gap_seconds, has_failover):
    monkeypatch.setattr(residuals, "compute_offer_seconds", lambda _: 2)  # as with a large model

    async def scenario(simulation):
        holders = await wait_for_residuals(simulation)
        simulation.auditor.is_void_justified = True
        for node in sorted(next(iter(holders.values())), key=lambda node: node.name):
            simulation.injector.drain_worker(node, 15)
            await asyncio.sleep(gap_seconds)
        if has_failover:
            await asyncio.sleep(0.5)
            simulation.injector.crash_node(simulation.cluster.find_leader(), 5)
        await asyncio.sleep(15)
        await simulation.wait_for_progress()
        assert list_losses(simulation) == []

    assert run_scenario(scenario, "ternary", 4).failures == []


def test_loss_of_both_holders_is_recorded_and_costs_only_their_residuals():
    async def scenario(simulation):
        holders = await wait_for_residuals(simulation)
        parent, pair = simulation.auditor.versions[-1], next(iter(holders.values()))
        simulation.auditor.is_void_justified = True
        for node in sorted(pair, key=lambda node: node.name):
            simulation.injector.cut_power(node, 5)
        await simulation.wait_for_progress()
        await simulation.wait_for_progress()
        [lost_residuals] = list_losses(simulation)
        digests = {
            parent.manifest.blocks[block].chunks[position].residual_digest
            for block, positions in lost_residuals.items()
            for position in positions
        }
        assert digests == {digest for digest, nodes in holders.items() if nodes == pair}
        assert len(digests) < len(holders)

    assert run_scenario(scenario, "ternary", 4).failures == []


def test_checker_reports_a_loss_that_no_ledger_records(monkeypatch):
    build_version = seal.RoundSnapshot.build_version

    def omit_losses(*arguments):
        entries, ledger = build_version(*arguments)
        return entries, ledger.replace(lost_residuals={})

    async def scenario(simulation):
        await wait_for_residuals(simulation)
        simulation.auditor.is_void_justified = True
        for node in simulation.cluster.workers:
            simulation.injector.cut_power(node, 5)
        await simulation.wait_for_progress()
        await simulation.wait_for_progress()

    monkeypatch.setattr(seal.RoundSnapshot, "build_version", omit_losses)

    assert "the mean plus the residual" in str(run_scenario(scenario, "ternary").failures)


def test_auditor_reports_the_loss_of_a_residual_whose_holder_is_healthy(monkeypatch):
    async def drop_residuals(context):
        return context.state_store.round.parent.residual_digests

    async def scenario(simulation):
        simulation.auditor.is_void_justified = True
        await simulation.wait_for_progress()
        await simulation.wait_for_progress()

    monkeypatch.setattr(reduction, "find_lost_residuals", drop_residuals)

    assert "although a healthy worker held it" in str(run_scenario(scenario, "ternary").failures)


def test_auditor_reports_an_omitted_residual_that_only_its_owner_holds(monkeypatch):
    monkeypatch.setattr(StepVerifier, "_copy_residuals", lambda *_: asyncio.sleep(0))

    result = run_scenario(lambda simulation: simulation.wait_for_progress(), "ternary")

    assert "P1: version" in str(result.failures)


@pytest.mark.parametrize("worker_count", [1, 3])
def test_residual_stays_in_the_vote_without_a_second_worker(worker_count):
    """The auditor requires each residual on a majority, unless two workers hold it."""

    async def scenario(simulation):
        simulation.cluster.fabric.step_observers.append(
            lambda step, *_: math.inf if step == workers.VERIFY_STEPS.path else None
        )
        await simulation.wait_for_progress()
        assert simulation.auditor.versions[-1].residual_digests

    assert run_scenario(scenario, "ternary", worker_count).failures == []


@pytest.mark.parametrize("seed", range(6))
def test_faults_around_the_copy_apply_no_residual_twice(seed):
    async def scenario(simulation):
        while len(simulation.auditor.versions) < 8:
            await simulation.injector.inject_faults(8)
            await simulation.wait_for_progress()

    features = (
        "cut_power",
        "cut_all_power",
        "pause_node",
        "cut_links",
        "corrupt_file",
        "fill_disk",
    )

    result = run_scenario(scenario, "ternary", 3, seed, features, RESIDUAL_STEPS)

    assert result.failures == []
