"""Which digests a site computes for a step, and that no corruption passes the cheaper checks."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import numpy as np
import pytest

from blockfed.client import chunk_io
from blockfed.client.fetch import Profile, VersionFetcher
from blockfed.client.version_cache import VersionCache
from blockfed.codec import steps
from blockfed.codec.kernels import CODECS, view_bytes
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.manifest import BlockEntry, Manifest, StoredChunk, StoredStep
from blockfed.model.record import compute_digest
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.protocol.rpc import Address, FrameHeader
from blockfed.protocol.sites import Routing, VersionOffer
from blockfed.transport.leader import LeaderClient

SERVER = Address(node="a", host="127.0.0.1", port=1)
VALUE_COUNT = 1 << 16
DIGEST = "0" * 64


class OneChunkFederation:
    """The `Network` of a site, and the versions that it serves."""

    def __init__(self, directory):
        config = parse_config('name = "x"\nblocks = [{ name = "all", tensors = ["*"] }]')
        header = TensorHeader(dtype="F32", shape=(VALUE_COUNT,))
        self.layout, self.directory = Layout(build_schema(config, {"weight": header})), directory
        self.payloads, self.requested_digests, self.manifest, self.verified = {}, [], None, None
        self._generator = np.random.default_rng(0)
        self.values = self._generator.standard_normal(VALUE_COUNT, np.float32)
        self.commit_version()

    def commit_step(self, checksum_offset=0):
        base_digest = compute_digest(view_bytes(self.values))
        direction = self._generator.standard_normal(VALUE_COUNT, np.float32)
        self.values, (_, _, content), *_ = CODECS["int8"].apply_step(self.values, direction)
        self.payloads[digest := compute_digest(content)] = content
        step = StoredStep(
            digest=digest, base_digest=base_digest, encoding="int8", size=len(content)
        )
        checksum = compute_chunk_checksum(0, view_bytes(self.values)) + checksum_offset
        [old] = self.manifest.blocks["all"].chunks
        self.commit_version(steps=(*old.steps, step), checksum=checksum)
        return digest

    def commit_version(self, **fields):
        content = view_bytes(self.values)
        self.payloads[digest := compute_digest(content)] = content
        number = self.manifest.number + 1 if self.manifest else 0
        chunks = (StoredChunk(digest=digest, **fields),)
        self.manifest = Manifest(
            number=number,
            parent_digest=self.manifest and compute_digest(self.manifest.encode()),
            schema_digest=DIGEST,
            ledger_digest=DIGEST,
            created_at=0,
            blocks={"all": BlockEntry(revision=number, contributor_count=0, chunks=chunks)},
        )

    def fetch_weight(self, is_preloaded=False):
        """Fetch the latest version, check it, and return its tensor."""
        cache = VersionCache(self.directory, self.layout, self.verified)

        async def preload_bases():  # `asyncio.run` joins the thread
            cache.take_preloader(is_waiting=True)

        if is_preloaded:
            asyncio.run(preload_bases())
        self.requested_digests.clear()
        fetcher = VersionFetcher(LeaderClient(self, [SERVER]), Profile(self.layout, DIGEST, ()))
        version = cache.open_version(*asyncio.run(fetcher.fetch_version(cache, ["all"])), ["all"])
        self.verified = cache.verified
        assert version.tensors["weight"].tobytes() == self.values.tobytes()
        assert version.read_values(self.layout.chunks[0]).tobytes() == self.values.tobytes()
        return version.tensors["weight"]

    def corrupt_cache(self):
        [path] = self.directory.glob("*.chunks")
        with path.open("r+b") as file:
            file.write(b"corrupt")

    async def call(self, address, endpoint, request, timeout):
        content = self.manifest.encode()
        routing = Routing(addresses=(SERVER,), owners=(0,))
        return VersionOffer(digest=compute_digest(content), manifest_json=content, routing=routing)

    @asynccontextmanager
    async def download(self, address, endpoint, request, timeout):
        self.requested_digests += request.digests
        payloads = [self.payloads[digest] for digest in request.digests]
        headers = iter([FrameHeader(index, len(p)) for index, p in enumerate(payloads)])
        yield SimpleNamespace(
            read_header=lambda: asyncio.sleep(0, next(headers, None)),
            read_payload=lambda: asyncio.sleep(0, payloads.pop(0)),
        )


@pytest.fixture
def federation(tmp_path):
    federation = OneChunkFederation(tmp_path)
    federation.fetch_weight()
    return federation


@pytest.fixture
def hashed_results(monkeypatch):
    digests = []

    def record_digest(content):
        digests.append(compute_digest(content))
        return digests[-1]

    monkeypatch.setattr(steps, "compute_digest", record_digest)
    return digests


@pytest.mark.parametrize("is_preloaded", [False, True])
@pytest.mark.parametrize("step_count", [1, 2])
def test_result_over_a_verified_base_is_not_hashed(
    federation, hashed_results, is_preloaded, step_count
):
    for _ in range(2):
        step_digests = [federation.commit_step() for _ in range(step_count)]

        federation.fetch_weight(is_preloaded)[:] = 0  # the caller may train in place

        assert federation.requested_digests == step_digests
    assert not hashed_results


@pytest.mark.parametrize("cause", ["new process", "wrong checksum"])
def test_result_is_hashed_if_the_checksum_does_not_apply(federation, hashed_results, cause):
    step_digest = federation.commit_step(checksum_offset=int(cause == "wrong checksum"))
    if cause == "new process":
        federation.verified = None

    federation.fetch_weight()

    assert federation.requested_digests == [step_digest]
    assert hashed_results == [compute_digest(view_bytes(federation.values))]


def test_replaced_step_is_refused_although_its_result_has_the_checksum(federation, monkeypatch):
    step_digest = federation.commit_step()
    federation.payloads[step_digest] = CODECS["int8"].encode_values(federation.values).content
    checksum = compute_chunk_checksum(0, view_bytes(federation.values))
    monkeypatch.setattr("blockfed.transport.download.compute_chunk_checksum", lambda *_: checksum)

    federation.fetch_weight()

    assert len(federation.requested_digests) == 2


@pytest.mark.parametrize("is_preloaded", [False, True])
@pytest.mark.parametrize("commit", ["commit_step", "commit_version"], ids=["advanced", "held"])
def test_corrupt_cache_is_downloaded_again(federation, is_preloaded, commit):
    getattr(federation, commit)()
    federation.corrupt_cache()

    federation.fetch_weight(is_preloaded)

    assert federation.requested_digests[-1] == compute_digest(view_bytes(federation.values))


def test_preloaded_base_is_read_once_and_before_the_download(federation, monkeypatch):
    read_chunk, request_counts = chunk_io.read_chunk, []

    def record_read(*arguments):
        request_counts.append(len(federation.requested_digests))
        return read_chunk(*arguments)

    federation.requested_digests.clear()
    federation.commit_step()
    monkeypatch.setattr(chunk_io, "read_chunk", record_read)

    federation.fetch_weight(is_preloaded=True)

    assert request_counts == [0, 1]  # the second read is the check of `fetch_weight`
