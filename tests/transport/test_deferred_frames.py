"""A download's deferrable frames travel in runs, and no frame waits for a source that blocks."""

import asyncio
import random
from unittest import mock

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import DeferrableFrame, Frame
from blockfed.protocol.sites import READ_CHUNKS, ChunkRequest
from blockfed.security.chunk_reads import DIGESTS_PER_STEP, add_chunk_route
from blockfed.server.worker.cache import ChunkCache
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http.body import MAX_JOINED_BYTES, MAX_RUN_CHUNKS
from tests.transport.harness import DOWNLOAD, Text, make_router, start_pair, wait_forever


@pytest.mark.usefixtures("record_loops")
@pytest.mark.parametrize("has_error", [False, True])
def test_runs_keep_every_frame_in_order(tmp_path, has_error):
    generator = random.Random(0)
    sizes = [0, 5, 9000, MAX_JOINED_BYTES - 20, 280_000, 2_000_000]
    payloads = list(map(generator.randbytes, generator.choices(sizes, [9, 9, 9, 3, 3, 1], k=150)))

    async def send_frames(peer, request):
        for index, payload in enumerate(payloads):
            yield (DeferrableFrame if index % 50 else Frame)(index, memoryview(payload))
        if has_error:
            raise RequestError(ErrorCode.NOT_FOUND, "after the last frame")

    async def run():
        async with (
            start_pair(tmp_path, download=send_frames) as pair,
            pair.network.download(pair.address, DOWNLOAD, Text(), 60) as reader,
        ):
            for index, payload in enumerate(payloads):
                assert (await reader.read_header()).index == index
                assert bytes(await reader.read_payload()) == payload
            try:
                return await reader.read_header()
            except RequestError as error:
                return error.code

    assert asyncio.run(run()) == (ErrorCode.NOT_FOUND if has_error else None)


@pytest.mark.parametrize("cached_count", [5, DIGESTS_PER_STEP, DIGESTS_PER_STEP + 5])
def test_cached_chunks_do_not_wait_for_a_missing_one(tmp_path, cached_count):
    digests = [f"{index:064x}" for index in range(cached_count + 1)]
    cache, router = ChunkCache(mock.Mock(download_from_majority=wait_forever)), make_router()
    cache.add_pinned_chunks(dict.fromkeys(digests[:-1], memoryview(b"a")))
    cache.add_pinned_chunks({digests[0]: memoryview(bytes(2 << 20))})  # shifts the later runs
    add_chunk_route(router, lambda _, request: cache.stream_frames(request.digests))

    def read_chunks(peer, _):
        return router.routes[READ_CHUNKS.path][1](peer, ChunkRequest(digests=digests))

    async def run():
        async with (
            start_pair(tmp_path, download=read_chunks) as pair,
            pair.network.download(pair.address, DOWNLOAD, Text(), 60) as reader,
        ):
            return [(await reader.read_header()).index for _ in range(cached_count)]

    options = {"autospec": True, "side_effect": TlsStream.write_run}
    with mock.patch.object(TlsStream, "write_run", **options) as write_run:
        assert asyncio.run(run()) == list(range(cached_count))
    assert write_run.call_count < MAX_RUN_CHUNKS
