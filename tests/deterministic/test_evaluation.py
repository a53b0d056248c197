"""Evaluation reports that race with a commit and a change of the leader."""

import asyncio

import pytest

from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS
from blockfed.protocol import replicas
from blockfed.protocol.control import SET_PINNED, PinRequest
from blockfed.protocol.evaluation import (
    GET_EVALUATION,
    REPORT_EVALUATION,
    REQUEST_EVALUATION,
    EvaluationOrder,
)
from blockfed.protocol.operators import GET_LATEST, VersionNumber
from blockfed.protocol.rpc import Empty, Role
from blockfed.site.evaluation import build_evaluation_request
from blockfed.transport.leader import LeaderClient
from tests.deterministic.cluster import Node
from tests.deterministic.network import SimulatedNetwork
from tests.deterministic.test_regressions import connect_operator, run_scenario


@pytest.mark.parametrize("is_requested", [False, True], ids=["recent", "requested"])
@pytest.mark.parametrize("crash_delay_seconds", [0, 3], ids=["before commit", "after commit"])
def test_report_during_a_vote_counts_once_after_the_leader_crashes(
    crash_delay_seconds, is_requested
):
    async def scenario(simulation):
        await simulation.wait_for_progress()
        cluster, operator = simulation.cluster, connect_operator(simulation)
        node = Node(cluster, Role.SITE, "evaluator", None, cluster.probe.site_names[0])
        node.loop = simulation.node.loop  # the scenario calls with a site's identity
        site = LeaderClient(SimulatedNetwork(cluster.fabric, node), cluster.replica_addresses)
        version = await operator.call(GET_LATEST, Empty())
        is_voting = asyncio.Event()
        if is_requested:
            await operator.call(SET_PINNED, PinRequest(number=version.number, is_pinned=True))
            last_number = version.number + MAX_REPORT_DELAY_ROUNDS
            while (await operator.call(GET_LATEST, Empty())).number <= last_number:
                await simulation.wait_for_progress()
            order = EvaluationOrder(number=version.number, request_id="first")
            await operator.call(REQUEST_EVALUATION, order)

        def delay_votes(name, is_reply, *_):
            if name == replicas.VOTE.path and not is_reply:
                is_voting.set()
                return 1
            return None

        async def report_metrics(*names):
            request = build_evaluation_request(version, dict.fromkeys(names, 0.5), 7)
            assert (await site.call(REPORT_EVALUATION, request)).refusal is None

        async def assert_counted_once(*names):
            reply = await operator.call(GET_EVALUATION, VersionNumber(number=version.number))
            counts = {name: summary.example_count for name, summary in reply.metrics.items()}
            assert counts == dict.fromkeys(names, 7)

        await report_metrics("auc")
        cluster.fabric.step_observers.append(delay_votes)
        await is_voting.wait()
        await report_metrics("dice")  # the candidate's ledger is already built
        await asyncio.sleep(crash_delay_seconds)
        cluster.fabric.step_observers.remove(delay_votes)
        leader = cluster.find_leader()
        leader.crash()
        await asyncio.sleep(1)
        leader.start()

        await assert_counted_once("auc", "dice")
        for _ in range(3):
            await report_metrics("auc", "dice", "loss")
            await simulation.wait_for_progress()
        await assert_counted_once("auc", "dice", "loss")

    run_scenario(scenario)
