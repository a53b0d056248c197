"""A replica's storage without its service, and a worker that advances a small model."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import numpy as np

from blockfed.codec.kernels import CODECS, view_bytes, view_values
from blockfed.codec.steps import trim_chain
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
from blockfed.server.replica.history import History
from blockfed.server.replica.record_store import RecordStore
from blockfed.server.replica.version_store import VersionStore
from blockfed.transport.download import ChunkDownloader

WORKER, PEER = (Address(node=name, host="127.0.0.1", port=1) for name in ("worker", "peer"))


class Model:
    """Has the blocks `common` and `rare`, of `chunk_count` chunks each."""

    def __init__(self, encoding, chunk_bytes=64 << 10, chunk_count=7, has_optimizer=False):
        config = parse_config(
            'name = "x"\nblocks = [{ name = "common", tensors = ["common"] }, '
            f'{{ name = "rare", tensors = ["rare"] }}]\n[cluster]\nchunk_bytes = {chunk_bytes}'
        )
        header = TensorHeader(dtype="F32", shape=(chunk_count * chunk_bytes // 4,))
        self.layout = Layout(build_schema(config, {"common": header, "rare": header}))
        self.routing = Routing(addresses=(WORKER,), owners=(0,) * len(self.layout.chunks))
        self.contents, self.records = {}, []
        self._encoding, self._has_optimizer = encoding, has_optimizer
        self._value_count, self._generator = chunk_bytes // 4, np.random.default_rng(0)
        blocks = {}
        for name in self.layout.blocks:
            chunks = [StoredChunk(digest=self._add_noise()) for _ in range(chunk_count)]
            blocks[name] = BlockEntry(revision=0, contributor_count=0, chunks=chunks)
        self.add_version(blocks)

    def advance_blocks(self, names=("common", "rare")):
        blocks = dict(self.records[-1].manifest.blocks)
        for name in names:
            chunks = tuple(map(self._advance_chunk, blocks[name].chunks))
            blocks[name] = blocks[name].replace(revision=blocks[name].revision + 1, chunks=chunks)
        return self.add_version(blocks)

    def add_version(self, blocks):
        parent = self.records[-1].id if self.records else None
        self.records.append(VersionRecord.build(parent, "0" * 64, blocks, Ledger(), 0))
        return self.records[-1]

    def _advance_chunk(self, old):
        base = view_values(self.contents[old.digest])
        noise = self._generator.standard_normal(len(base), np.float32)
        values, (encoding, _, content), *_ = CODECS[self._encoding].apply_step(base, noise / 1000)
        digest = self._add_content(content)
        step = StoredStep(
            digest=digest, base_digest=old.digest, encoding=encoding, size=len(content)
        )
        return StoredChunk(
            digest=self._add_content(view_bytes(values)),
            optimizer_digests=[self._add_noise()] if self._has_optimizer else [],
            steps=trim_chain((*old.steps, step), base.nbytes),
        )

    def _add_noise(self):
        values = 1 + self._generator.random(self._value_count, np.float32)
        return self._add_content(view_bytes(values))

    def _add_content(self, content):
        self.contents[digest := compute_digest(content)] = content
        return digest


class Storage:
    """Also acts as its own network, in which `model` is the worker and `peer` another `Storage`."""

    def __init__(self, directory, model, peer=None):
        self.directory, self.model, self.peer = directory, model, peer
        self.chunks, records = ChunkStore(directory / "chunks"), RecordStore(directory)
        self.requested_digests = []
        self.required_digests = set()  # of the retained and the voted versions
        self._history = History(records, None, [])
        downloader = ChunkDownloader(self, [PEER], 1)
        self._versions = VersionStore(model.layout, self.chunks, records, self._history, downloader)

    def store_candidate(self, record, is_early=False):
        asyncio.run(self._versions.store_candidate(record, self.model.routing, is_early=is_early))
        self.required_digests = self.required_digests | record.chunk_digests

    def commit_version(self, record, recent_count=4, archived_numbers=()):
        self.store_candidate(record)
        assert self.maintain_disk(record, recent_count, archived_numbers) == []

    def maintain_disk(self, latest, recent_count=4, archived_numbers=()):
        """Follow the commit of `latest`, and return the numbers of the incomplete versions."""
        recent_numbers = set(range(latest.manifest.number + 1)[-recent_count:])
        state = SimpleNamespace(
            latest=latest.id,
            recent_versions=recent_numbers,
            archived_versions=set(archived_numbers),
            retained_versions=sorted({*recent_numbers, *archived_numbers}),
        )
        records = self.model.records
        for record in records[self._history.highest_number + 1 : latest.manifest.number + 1]:
            self._history.append_record(record)
            asyncio.run(self._history.save_records())
        self.required_digests = {
            d for n in state.retained_versions for d in records[n].chunk_digests
        }

        async def maintain_versions():
            incomplete_numbers, _ = await self._versions.synchronize_versions(state, None)
            await self._versions.compact_versions(latest.manifest.number)
            return incomplete_numbers

        return asyncio.run(maintain_versions())

    def list_file_sizes(self):
        return {path.name: path.stat().st_size for path in self.chunks.directory.iterdir()}

    def assert_complete(self):
        """Check what another process would read from this disk."""
        chunks = ChunkStore(self.chunks.directory, is_read_only=True)
        for digest in self.required_digests:
            assert bytes(chunks.read_chunk(digest) or b"") == bytes(self.model.contents[digest])

    @asynccontextmanager
    async def download(self, address, endpoint, request, timeout):
        self.requested_digests += request.digests
        read_chunk = self.peer.chunks.read_chunk if self.peer else {}.get
        contents = map(
            self.model.contents.get if address == WORKER else read_chunk, request.digests
        )
        frames = {index: content for index, content in enumerate(contents) if content is not None}
        headers = (FrameHeader(index, len(payload)) for index, payload in frames.items())
        payloads = iter(frames.values())
        yield SimpleNamespace(
            read_header=lambda: asyncio.sleep(0, next(headers, None)),
            read_payload=lambda: asyncio.sleep(0, next(payloads)),
        )


def build_storage(directory, model, version_count, **options):
    """Return a `Storage` that has committed the first `version_count` versions of `model`."""
    storage = Storage(directory, model, **options)
    for number in range(version_count):
        is_known = number < len(model.records)
        storage.commit_version(model.records[number] if is_known else model.advance_blocks())
    return storage
