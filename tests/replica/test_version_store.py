"""What a replica requests for a vote, and what it keeps."""

import asyncio
from contextlib import asynccontextmanager, suppress
from types import SimpleNamespace

import numpy as np
import pytest

from blockfed.codec.kernels import CODECS, HAS_LOSSLESS_EXTENSION, view_bytes
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.ledger import Ledger
from blockfed.model.manifest import BlockEntry, StoredChunk, StoredStep
from blockfed.model.record import compute_digest
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address, FrameHeader
from blockfed.protocol.sites import Routing
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.history import History
from blockfed.server.replica.record_store import RecordStore
from blockfed.server.replica.version_store import VersionStore
from blockfed.transport.download import ChunkDownloader

pytestmark = pytest.mark.skipif(not HAS_LOSSLESS_EXTENSION, reason="no C extension")

ROUTING = Routing(addresses=(Address(node="worker", host="worker", port=1),), owners=(0,))


class WorkerNetwork:
    def __init__(self, contents):
        self.contents = contents
        self.requested_digests = []

    @asynccontextmanager
    async def download(self, address, endpoint, request, timeout):
        self.requested_digests += request.digests
        frames = {i: self.contents[d] for i, d in enumerate(request.digests) if d in self.contents}
        headers = (FrameHeader(index, len(payload)) for index, payload in frames.items())
        payloads = iter(frames.values())
        yield SimpleNamespace(
            read_header=lambda: asyncio.sleep(0, next(headers, None)),
            read_payload=lambda: asyncio.sleep(0, next(payloads)),
        )


@pytest.mark.parametrize("encoding", ["lossless", "int8"])
@pytest.mark.parametrize("fault", [None, "no base", "corrupt base", "no step", "corrupt step"])
def test_replica_receives_the_chunk_only_if_the_step_cannot_rebuild_it(tmp_path, encoding, fault):
    config = parse_config('name = "x"\nblocks = [{ name = "all", tensors = ["*"] }]')
    layout = Layout(build_schema(config, {"weight": TensorHeader(dtype="F32", shape=(1000,))}))
    base, noise = np.random.default_rng(0).standard_normal((2, 1000), np.float32)
    values, payload, *_ = CODECS[encoding].apply_step(base, noise / 1000)
    contents = {compute_digest(c): c for c in (view_bytes(values), payload.content)}
    (digest, step_digest), base_digest = contents, compute_digest(view_bytes(base))
    size = len(payload.content)
    step = StoredStep(digest=step_digest, base_digest=base_digest, encoding=encoding, size=size)
    entry = BlockEntry(
        revision=1, contributor_count=3, chunks=[StoredChunk(digest=digest, steps=[step])]
    )
    chunks, network = ChunkStore(tmp_path / "chunks"), WorkerNetwork(contents)
    if fault != "no base":
        chunks.write_chunk(base_digest, view_bytes(-base if fault == "corrupt base" else base))
    if fault == "no step":
        del contents[step_digest]
    if fault == "corrupt step":
        contents[step_digest] = memoryview(bytes(size))
    store = VersionStore(
        layout, chunks, RecordStore(tmp_path), None, ChunkDownloader(network, [], 1)
    )

    record = VersionRecord.build(None, digest, {"all": entry}, Ledger(), 0)
    asyncio.run(store.store_candidate(record, ROUTING))

    assert chunks.read_chunk(digest) == values.tobytes()
    assert (
        digest in network.requested_digests if fault else network.requested_digests == [step_digest]
    )
    is_step_stored = encoding == "int8" and fault not in ("no step", "corrupt step")
    assert (step_digest in chunks.list_digests()) == is_step_stored


@pytest.mark.parametrize("unreadable_numbers", [[1], [2], [0, 1, 2]], ids=str)
@pytest.mark.parametrize("fault", ["read error", "corrupt"])
def test_chunks_of_an_unreadable_record_are_kept(tmp_path, fault, unreadable_numbers):
    config = parse_config('name = "x"\nblocks = [{ name = "all", tensors = ["*"] }]')
    layout = Layout(build_schema(config, {"weight": TensorHeader(dtype="F32", shape=(4,))}))
    chunks, records, parent = ChunkStore(tmp_path / "chunks"), RecordStore(tmp_path), None

    def write_chunk(value):
        content = view_bytes(np.full(4, value, np.float32))
        chunks.write_chunk(digest := compute_digest(content), content)
        return digest

    digests = [write_chunk(number) for number in range(3)]
    for number, digest in enumerate(digests):
        entry = BlockEntry(
            revision=number, contributor_count=3, chunks=[StoredChunk(digest=digest)]
        )
        record = VersionRecord.build(parent, digests[0], {"all": entry}, Ledger(), 0)
        records.commit_record(record)
        parent = record.id
    paths = sorted((tmp_path / "versions").iterdir())
    contents = {paths[number]: paths[number].read_bytes() for number in unreadable_numbers}
    for path in contents:
        path.unlink()
        path.mkdir() if fault == "read error" else path.write_text("corrupt")
    store = VersionStore(layout, chunks, records, History(records, None, []), None)

    async def synchronize_versions():
        state = SimpleNamespace(latest=parent, retained_versions=[0, 1, 2])
        for _ in range(2):
            with suppress(RequestError):
                await store.synchronize_versions(state, None)
            assert sorted(chunks.list_digests()) == sorted(digests)
            write_chunk(9)  # garbage from after the fault must not accumulate

        for path, content in contents.items():
            path.rmdir() if fault == "read error" else path.unlink()
            path.write_bytes(content)
        assert await store.synchronize_versions(state, None) == ([], [])
        assert sorted(chunks.list_digests()) == sorted(digests)
        state.retained_versions = [2]
        await store.synchronize_versions(state, None)
        assert chunks.list_digests() == digests[2:]

    asyncio.run(synchronize_versions())
