"""What a replica requests for a vote, and what it keeps."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest

from blockfed.codec.kernels import HAS_LOSSLESS_EXTENSION, view_bytes
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.ledger import Ledger
from blockfed.model.manifest import BlockEntry, StoredChunk
from blockfed.model.record import compute_digest
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import RequestError
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.history import History
from blockfed.server.replica.record_store import RecordStore
from blockfed.server.replica.version_store import VersionStore
from blockfed.testing.faults.chunk_files import corrupt_chunk
from tests.replica.storage_harness import Model, build_storage

pytestmark = pytest.mark.skipif(not HAS_LOSSLESS_EXTENSION, reason="no C extension")


@pytest.mark.parametrize("encoding", ["lossless", "int8"])
@pytest.mark.parametrize(
    "fault", [None, "no base", "corrupt base", "no step", "corrupt step", "wrong step"]
)
def test_replica_receives_the_chunk_only_if_the_step_cannot_rebuild_it(tmp_path, encoding, fault):
    model = Model(encoding, chunk_count=1)
    storage = build_storage(tmp_path, model, 1)
    record = model.advance_blocks()
    entry, other_entry = record.manifest.blocks.values()
    digest, (step,) = entry.chunks[0].digest, entry.chunks[0].steps
    if fault == "no base":
        (storage.chunks.directory / step.base_digest).unlink()
    if fault == "corrupt base":
        corrupt_chunk(tmp_path, step.base_digest)
    if fault == "no step":
        del model.contents[step.digest]
    if fault == "corrupt step":
        model.contents[step.digest] = memoryview(bytes(step.size))
    if fault == "wrong step":
        step = other_entry.chunks[0].steps[0].replace(base_digest=step.base_digest)
        entry = entry.replace(chunks=(entry.chunks[0].replace(steps=(step,)),))
        record = model.add_version(model.records[0].manifest.blocks | {"common": entry})
        with pytest.raises(RequestError, match="the step of chunk 0 does not rebuild its digest"):
            storage.store_candidate(record)
        assert digest not in storage.chunks.list_digests()
        return

    storage.store_candidate(record)

    assert storage.chunks.read_chunk(digest) == model.contents[digest]
    assert step.digest in storage.requested_digests or fault == "no base"
    assert (digest in storage.requested_digests) == bool(fault)
    is_linked = not fault
    is_kept = encoding == "int8" and fault not in ("no step", "corrupt step")
    assert (step.digest in storage.chunks.list_digests()) == (is_linked or is_kept)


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
        state = SimpleNamespace(
            latest=parent,
            retained_versions=[0, 1, 2],
            archived_versions=set(),
            recent_versions=set(),
        )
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
        assert chunks.list_digests() == {digests[2]}

    asyncio.run(synchronize_versions())
