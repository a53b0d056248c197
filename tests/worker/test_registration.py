"""A worker that must read chunks right after the leader's machine has stopped answering."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from blockfed.concurrency import cancel_tasks
from blockfed.model.config import ClusterConfig
from blockfed.model.layout import Layout
from blockfed.model.schema import Schema
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.protocol.sites import READ_CHUNKS, ChunkRequest
from blockfed.server.worker.service import Worker

REPLICAS = [Address(node=f"replica-{index}", host="127.0.0.1", port=1) for index in range(5)]


class PartlySilentNetwork:
    def __init__(self, answering_replica):
        self.answering_replica = answering_replica
        self.download_addresses = []

    async def call(self, address, *_):
        if address != self.answering_replica:
            await asyncio.Event().wait()
        raise RequestError(ErrorCode.NO_QUORUM, "no leader yet")

    @asynccontextmanager
    async def download(self, address, *_):
        self.download_addresses.append(address)
        yield SimpleNamespace(read_header=lambda: asyncio.sleep(0))  # no frames


@pytest.mark.parametrize("answering_replica", REPLICAS, ids=lambda address: address.node)
def test_worker_reads_first_from_a_replica_that_answered_its_registration(
    answering_replica, tmp_path
):
    async def read_chunk():
        info = SimpleNamespace(worker_id="worker", memory_bytes=0, disk_bytes=0)
        layout = Layout(Schema(chunk_bytes=512, blocks=(), tensors={}))
        federation = SimpleNamespace(
            layout=layout, secure_aggregation=None, cluster=ClusterConfig(), study_name=None
        )
        worker = Worker(info, federation, REPLICAS, network, tmp_path)
        task = asyncio.create_task(worker.run())
        await asyncio.sleep(0.05)
        _, handler = worker.router.routes[READ_CHUNKS.path]
        assert [
            frame
            async for frame in handler(
                Peer(Role.REPLICA, "replica-0", ""), ChunkRequest(digests=["0" * 64])
            )
        ] == []
        await cancel_tasks([task])

    network = PartlySilentNetwork(answering_replica)

    asyncio.run(read_chunk())

    assert network.download_addresses[0] == answering_replica
