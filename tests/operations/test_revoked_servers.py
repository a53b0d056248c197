"""A server with a reissued worker's old key must receive no request."""

import asyncio
import shutil
from contextlib import asynccontextmanager

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Router
from blockfed.protocol.sites import GET_VERSION, LIST_STAGED_CHUNKS, VersionRequest
from blockfed.protocol.workers import RECONCILE, REGISTER_WORKER, WorkerInfo
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.leader import LeaderClient
from blockfed.transport.tls import Credentials
from tests.operations.harness import (
    build_declaration,
    capture_error,
    request_plan,
    run_as,
    run_command,
    start_cluster,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("revoked"), replica_count=1) as cluster:
        worker = cluster.workers[0]
        worker.stop()
        ignore = shutil.ignore_patterns("data")
        shutil.copytree(worker.directory, cluster.directory / "copy", ignore=ignore)
        run_command(cluster, "node", "revoke", worker.directory)
        run_command(cluster, "node", "reissue", worker.name)
        worker.start()
        cluster.wait_until_ready()
        yield cluster


@asynccontextmanager
async def serve_with_old_key(cluster):
    """Yield the server's address, and the list of its callers."""
    callers = []

    async def record_request(peer, request):
        callers.append(peer.name)
        raise RequestError(ErrorCode.UNAVAILABLE, "recorded")

    router = Router(lambda peer: None)
    for endpoint in (LIST_STAGED_CHUNKS, RECONCILE):
        router.add_call(endpoint, record_request)
    async with serve_router(
        router, Credentials(cluster.directory / "copy"), "127.0.0.1", 0
    ) as port:
        yield cluster.workers[0].address.replace(host="127.0.0.1", port=port), callers


@pytest.mark.parametrize("reply_kind", ["offer", "plan"])
def test_site_sends_nothing_to_the_old_key_even_on_an_open_connection(cluster, reply_kind):
    directory, base = cluster.enroll_site(reply_kind), cluster.operator.get_status(60).latest
    declaration = build_declaration(base)
    grant = run_as(directory, lambda leader: request_plan(leader, declaration)).grant

    async def call_old_key(leader):
        async with serve_with_old_key(cluster) as (address, callers):
            await capture_error(leader.network.call(address, LIST_STAGED_CHUNKS, grant, 30))
            assert callers == [reply_kind]  # no reply of the leader has named the key yet
            if reply_kind == "offer":
                await leader.call(GET_VERSION, VersionRequest())
            else:
                await request_plan(leader, declaration)
            for _ in ("pooled", "new"):
                error = await capture_error(
                    leader.network.call(address, LIST_STAGED_CHUNKS, grant, 30)
                )
                assert "is revoked" in error.detail
                assert not error.is_permanent
            assert callers == [reply_kind]

    run_as(directory, call_old_key)


def test_leader_sends_no_command_to_the_old_key(cluster):
    async def register_at_old_key(leader):
        async with serve_with_old_key(cluster) as (address, callers):
            info = WorkerInfo(
                worker_id="other", address=address, machine="m", memory_bytes=1 << 30, disk_bytes=0
            )
            await leader.call(REGISTER_WORKER, info)
            message = f"{address}: the certificate of {address.node!r} is revoked"
            while not callers and message not in cluster.replicas[0].read_log():
                await asyncio.sleep(0.1)
            return callers

    async def run_as_successor():
        credentials = Credentials(cluster.workers[0].directory)
        async with HttpNetwork(credentials) as network, asyncio.timeout(120):
            return await register_at_old_key(LeaderClient(network, [cluster.replicas[0].address]))

    assert asyncio.run(run_as_successor()) == []
