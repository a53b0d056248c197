"""A root adds other groups' sums, and the other groups copy its result once."""

import asyncio
from collections import Counter
from contextlib import aclosing, asynccontextmanager
from types import SimpleNamespace

import numpy as np
import pytest

from blockfed.codec.kernels import view_bytes, view_values
from blockfed.concurrency import cancel_tasks
from blockfed.model.codec import Encoding
from blockfed.model.manifest import StoredChunk
from blockfed.model.record import compute_digest
from blockfed.protocol import workers
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Frame, FrameHeader, Peer, Role
from blockfed.protocol.sites import READ_CHUNKS, ChunkRequest, Routing, SequenceId
from blockfed.server.worker.reduction import reduce_sums
from blockfed.server.worker.service import Worker
from blockfed.transport import server_links
from tests.deterministic.cluster import create_federation
from tests.deterministic.config import BASE_PROBE

PEER = Peer(Role.REPLICA, "replica-0", "")
REPLICAS = [Address(node=f"replica-{index}", host="127.0.0.1", port=1) for index in range(3)]
ASSIGNMENT_ID, BATCH_ID, NEXT_BATCH_ID = (SequenceId(1, index) for index in range(3))
TOTAL_WEIGHT = 4


class Groups:
    """One worker in each group, the replicas' chunks, and the network between them."""

    def __init__(self, directory, group_count=3):
        federation = create_federation(BASE_PROBE)[0]
        self.layout = federation.layout
        self.chunks = [c for c in self.layout.blocks["trunk"].chunks if c.kind == "parameter"]
        self.bases = {c.index: np.full(c.value_count, c.index + 1, "f4") for c in self.chunks}
        self.old_chunks = {
            index: StoredChunk(digest=compute_digest(view_bytes(values)))
            for index, values in self.bases.items()
        }
        self.replica_chunks = {self.old_chunks[i].digest: v for i, v in self.bases.items()}
        self.frame_counts = Counter()  # by the sending node
        self.unreachable_nodes = set()
        self.workers = []
        self._sequence = 10
        for index in range(group_count):
            name = f"worker-{index}"
            info = workers.WorkerInfo(
                worker_id=name,
                address=Address(node=name, host="127.0.0.1", port=1),
                machine=name,
                memory_bytes=1,
                disk_bytes=0,
                region=f"region-{index}",
            )
            self.workers.append(Worker(info, federation, REPLICAS, self, directory))

    @asynccontextmanager
    async def download(self, address, endpoint, request, timeout):
        await asyncio.sleep(0)
        if address.node in self.unreachable_nodes:
            raise RequestError(ErrorCode.UNREACHABLE, "timed out")
        handlers = {w.info.address: w.router.routes[endpoint.path][1] for w in self.workers}
        reader = SimpleNamespace()

        async def read_header():
            if (frame := await anext(frames, None)) is None:
                return None
            self.frame_counts[address.node] += 1
            reader.read_payload = lambda: asyncio.sleep(0, memoryview(bytearray(frame.payload)))
            return FrameHeader(frame.index, len(frame.payload))

        reader.read_header = read_header
        async with aclosing(handlers.get(address, self._read_replica)(PEER, request)) as frames:
            yield reader

    async def _read_replica(self, _, request):
        for index, digest in enumerate(request.digests):
            if digest in self.replica_chunks:
                yield Frame(index, view_bytes(self.replica_chunks[digest]))

    async def send_command(self, group_index, endpoint, **fields):
        worker, self._sequence = self.workers[group_index], self._sequence + 1
        fields.setdefault("sequence_id", SequenceId(1, self._sequence))
        command = endpoint.request_type(worker_id=worker.info.worker_id, **fields)
        return await worker.router.routes[endpoint.path][1](PEER, command)

    def run_scenario(self, scenario):
        async def run():
            for index in range(len(self.workers)):
                await self.send_command(
                    index,
                    workers.ASSIGN,
                    sequence_id=ASSIGNMENT_ID,
                    owned_chunks=self.old_chunks,
                    backup=None,
                    mirror=None,
                    last_batch_ids={},
                    sources=(),
                    local_replica_names=[f"replica-{index}"],
                )
            tasks = [asyncio.create_task(worker._distributor.run()) for worker in self.workers]
            try:
                return await asyncio.wait_for(scenario, 60)
            finally:
                await cancel_tasks(tasks)

        return asyncio.run(run())

    def store_sum(self, group_index, value, batch_id=BATCH_ID):
        for chunk in self.chunks:
            values = np.full(chunk.value_count, value * (chunk.index + 1), "f4")
            self.workers[group_index]._accumulators.store_values(chunk.index, batch_id, values)

    def describe_sums(self, group_index, batch_id=BATCH_ID):
        info = self.workers[group_index].info
        source = workers.AccumulatorSource(worker=info, chunk_indexes=list(self.bases))
        return workers.RemoteSums(last_batch_ids={"trunk": batch_id}, sources=[source])

    async def finalize_chunks(self, group_index, remote_sums=(), **fields):
        defaults = {
            "assignment_id": ASSIGNMENT_ID,
            "owned_chunks": self.old_chunks,
            "last_batch_ids": {"trunk": BATCH_ID},
            "total_weights": {"trunk": TOTAL_WEIGHT},
            "parameter_weights": {"trunk": TOTAL_WEIGHT},
            "remote_sums": remote_sums,
        }
        reply = await self.send_command(group_index, workers.FINALIZE, **defaults | fields)
        return reply.new_chunks

    async def distribute_chunks(self, group_index, new_chunks):
        owners = [0] * len(self.layout.chunks)
        await self.send_command(
            group_index,
            workers.DISTRIBUTE,
            assignment_id=ASSIGNMENT_ID,
            new_chunks=new_chunks,
            root_routing=Routing(addresses=[self.workers[0].info.address], owners=owners),
        )

    async def read_payloads(self, group_index, digests):
        handler = self.workers[group_index].router.routes[READ_CHUNKS.path][1]
        return [frame.payload async for frame in handler(PEER, ChunkRequest(digests=digests))]

    async def check_total(self, group_index, new_chunks, expected_total):
        payloads = await self.read_payloads(group_index, [c.digest for c in new_chunks.values()])
        assert new_chunks
        for index, payload in zip(new_chunks, payloads, strict=True):
            expected = self.bases[index] * (1 + expected_total / TOTAL_WEIGHT)
            np.testing.assert_allclose(view_values(payload), expected, rtol=1e-6)


@pytest.mark.parametrize("group_count", [2, 3, 5])
def test_repeated_reduction_counts_each_group_once(tmp_path, group_count, monkeypatch):
    monkeypatch.setattr(server_links, "STREAM_WINDOW_BYTES", 1)
    groups = Groups(tmp_path, group_count)
    for index in range(group_count):
        groups.store_sum(index, 2**index)
    groups.store_sum(1, 102, NEXT_BATCH_ID)
    remote_sums = [groups.describe_sums(index) for index in range(1, group_count)]

    async def finalize_twice():
        total = 2**group_count - 1
        await groups.check_total(0, await groups.finalize_chunks(0, remote_sums), total)
        await groups.check_total(0, await groups.finalize_chunks(0, remote_sums), total)
        assert groups.frame_counts["worker-1"] == len(groups.chunks)
        remote_sums[0] = groups.describe_sums(1, NEXT_BATCH_ID)
        await groups.check_total(0, await groups.finalize_chunks(0, remote_sums), total + 100)

    groups.run_scenario(finalize_twice())


def test_root_without_a_contribution_finalizes_only_its_root_indexes(tmp_path):
    groups = Groups(tmp_path)
    groups.store_sum(1, 8)
    index = groups.chunks[-1].index

    async def finalize_one_chunk():
        new_chunks = await groups.finalize_chunks(
            0, [groups.describe_sums(1)], last_batch_ids={}, root_indexes=[index]
        )
        assert list(new_chunks) == [index]
        await groups.check_total(0, new_chunks, 8)

    groups.run_scenario(finalize_one_chunk())
    assert groups.frame_counts["worker-1"] == 1


@pytest.mark.parametrize("fault", ["no_source", "no_accumulator", "unreachable"])
def test_missing_remote_sum_is_an_error(tmp_path, fault):
    groups = Groups(tmp_path)
    groups.store_sum(0, 1)
    groups.store_sum(1, 1, NEXT_BATCH_ID if fault == "no_accumulator" else BATCH_ID)
    sums = groups.describe_sums(1)
    if fault == "no_source":
        sums = sums.replace(sources=())
    if fault == "unreachable":
        groups.unreachable_nodes.add("worker-1")

    with pytest.raises(RequestError) as raised:
        groups.run_scenario(groups.finalize_chunks(0, [sums]))

    if fault == "unreachable":
        assert (raised.value.code, raised.value.node) == (ErrorCode.PEER_UNREACHABLE, "worker-1")
    else:
        assert raised.value.code is ErrorCode.MISSING_STATE


def test_masked_sums_wrap_and_are_wide_only_if_all_are(tmp_path):
    groups, sums = Groups(tmp_path), {}
    chunk, root = groups.chunks[0], groups.workers[0]
    words = np.random.default_rng(0).integers(1 << 32, size=(3, 8), dtype=np.uint32)
    for worker, row in zip(groups.workers, [words[0], words[1][:4], words[2]], strict=True):
        worker._accumulators.store_values(chunk.index, BATCH_ID, row.view("f4"))
    command = SimpleNamespace(
        sequence_id=NEXT_BATCH_ID,
        last_batch_ids={"trunk": BATCH_ID},
        remote_sums=[groups.describe_sums(1), groups.describe_sums(2)],
    )

    async def store_sums(new_sums):
        sums.update(new_sums)

    async def reduce_masked_sums():
        root._state.shard.sum_encoding = Encoding.MASKED
        await reduce_sums(command, root._state.shard, root._accumulators, [chunk], store_sums)

    groups.run_scenario(reduce_masked_sums())

    assert sums[chunk.index].tobytes() == words[:, :4].sum(axis=0, dtype=np.uint32).tobytes()


@pytest.mark.parametrize("encoding", [Encoding.FLOAT32, Encoding.INT8])
def test_each_chunk_crosses_once_for_all_readers_and_a_repeated_candidate(tmp_path, encoding):
    groups = Groups(tmp_path)
    groups.store_sum(0, 8)

    async def distribute_twice():
        for _ in range(2):
            new_chunks = await groups.finalize_chunks(0, step_encoding=encoding)
            await groups.finalize_chunks(1, root_indexes=())
            await groups.distribute_chunks(1, new_chunks)
            await asyncio.gather(*(groups.check_total(1, new_chunks, 8) for _ in range(3)))
        await groups.check_total(1, groups.old_chunks, 0)

    groups.run_scenario(distribute_twice())

    sources = ["replica-0", "replica-1" if encoding is Encoding.INT8 else "worker-0", "worker-0"]
    assert groups.frame_counts["replica-2"] == 0
    assert [groups.frame_counts[node] for node in sources] == [len(groups.chunks)] * 3


def test_new_root_continues_from_the_distributed_residual(tmp_path):
    groups = Groups(tmp_path)
    for chunk in groups.chunks:
        values = np.random.default_rng(chunk.index).normal(size=chunk.value_count).astype("f4")
        for worker in groups.workers:
            worker._accumulators.store_values(chunk.index, BATCH_ID, values)

    async def change_root():
        first = await groups.finalize_chunks(0, step_encoding=Encoding.TERNARY)
        await groups.distribute_chunks(1, first)
        await groups.read_payloads(1, [stored.residual_digest for stored in first.values()])
        fields = {"owned_chunks": first, "step_encoding": Encoding.TERNARY}
        return [await groups.finalize_chunks(index, **fields) for index in range(2)]

    expected_chunks, actual_chunks = groups.run_scenario(change_root())

    assert actual_chunks == expected_chunks


def test_readers_get_the_local_replicas_chunks_after_the_roots_loss(tmp_path):
    groups = Groups(tmp_path)
    groups.store_sum(0, 8)

    async def lose_root():
        new_chunks = await groups.finalize_chunks(0)
        digests = [stored.digest for stored in new_chunks.values()]
        payloads = await groups.read_payloads(0, digests)
        groups.replica_chunks.update(zip(digests, map(view_values, payloads), strict=True))
        groups.unreachable_nodes.add("worker-0")
        groups.frame_counts.clear()
        await groups.distribute_chunks(2, new_chunks)
        await groups.check_total(2, new_chunks, 8)

    groups.run_scenario(lose_root())

    assert groups.frame_counts == {"replica-2": len(groups.chunks)}
