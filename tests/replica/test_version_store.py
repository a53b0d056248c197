"""What a replica requests for a vote."""

import asyncio
from contextlib import asynccontextmanager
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
from blockfed.protocol.rpc import Address, FrameHeader
from blockfed.protocol.sites import Routing
from blockfed.server.replica.chunk_store import ChunkStore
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
