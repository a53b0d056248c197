"""A node that cannot learn of revocations stops serving sites."""

import asyncio

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer, Role
from blockfed.protocol.sites import READ_CHUNKS
from blockfed.security.revocation import MAX_LIST_AGE_SECONDS
from tests.deterministic.test_regressions import run_scenario


async def collect_error_codes(simulation, nodes):
    async def authorize_read(node):
        try:
            node.service.router.authorize_peer(Peer(Role.SITE, "reader", "id"), READ_CHUNKS)
        except RequestError as error:
            return error.code
        return None

    tasks = [node.loop.create_task(authorize_read(node)) for node in nodes]
    await simulation.wait_until(lambda: all(task.done() for task in tasks), "the nodes answer")
    return {task.result() for task in tasks}


def test_nodes_without_a_majority_serve_chunks_only_while_their_list_is_recent():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        replica, *other_replicas = simulation.cluster.replicas
        nodes = [replica, *simulation.cluster.workers]
        for node in other_replicas:
            simulation.injector.crash_node(node, MAX_LIST_AGE_SECONDS + 25)

        await asyncio.sleep(MAX_LIST_AGE_SECONDS - 5)
        assert await collect_error_codes(simulation, nodes) == {None}
        await asyncio.sleep(25)
        assert await collect_error_codes(simulation, nodes) == {ErrorCode.NO_QUORUM}

    run_scenario(scenario)
