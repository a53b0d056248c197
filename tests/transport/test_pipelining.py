"""Downloads over real TLS, on a path whose measured round trip is long."""

import asyncio
import contextlib
from collections import Counter

import pytest

from blockfed.model.record import compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Frame, Router
from blockfed.protocol.sites import READ_CHUNKS, ChunkRequest
from blockfed.security.chunk_reads import add_chunk_route
from blockfed.transport import download, request_pipeline
from blockfed.transport.download import ChunkDownloader
from blockfed.transport.http import pipeline, request_handler
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.links.stream_count import INITIAL_STREAM_COUNT
from blockfed.transport.request_pipeline import RequestWindow
from tests.transport.harness import SITE, WORKER, issue_credentials, read_frames, wait_forever
from tests.virtual_time import run_in_virtual_time

CHUNK_BYTES = 4096
CONTENTS = {compute_digest(c): c for c in (bytes([i]) * CHUNK_BYTES for i in range(256))}
DIGESTS = list(CONTENTS)


class ChunkServer:
    def __init__(self):
        self.contents = dict(CONTENTS)
        self.request_count = self.exchange_count = 0
        self.read_counts = Counter()
        self.stored = {}

    async def check_request(self):
        pass

    async def read_chunks(self, peer, request):
        self.request_count += 1
        await self.check_request()
        for index, digest in enumerate(request.digests):
            self.read_counts[digest] += 1
            if digest in self.contents:
                yield Frame(index, memoryview(self.contents[digest]))

    @contextlib.asynccontextmanager
    async def start(self, directory):
        add_chunk_route(router := Router(lambda peer: None), self.read_chunks)
        async with (
            serve_router(router, issue_credentials(directory, WORKER), "127.0.0.1", 0) as port,
            HttpNetwork(issue_credentials(directory, SITE)) as self.network,
        ):
            self.address = Address(node=WORKER.name, host="127.0.0.1", port=port)
            path, start_download = self.network.pool.path, self.network.download
            path.round_trip_seconds, path.handshake_seconds = 10, 20
            path.record_connection = lambda *_: None

            def count_exchange(*arguments):
                self.exchange_count += 1
                return start_download(*arguments)

            self.network.download = count_exchange
            yield self

    async def download_chunks(self):
        async def store_chunk(digest, content):
            self.stored[digest] = bytes(content)

        downloader = ChunkDownloader(self.network, [], timeout=60)
        sources = dict.fromkeys(CONTENTS, self.address)
        await downloader.download_chunks(sources, store_chunk, use_replicas=False)

    def run_download(self, directory, connection_limit=None):
        async def run():
            async with self.start(directory):
                if connection_limit:
                    self.network.pool.limiter.set_limit(connection_limit)
                await self.download_chunks()

        asyncio.run(run())


@pytest.fixture(autouse=True)
def chunk_size(monkeypatch):
    monkeypatch.setattr(download, "UNKNOWN_CHUNK_BYTES", CHUNK_BYTES)


@pytest.mark.usefixtures("record_loops")
def test_no_stream_waits_for_a_reply_before_its_next_request(tmp_path):
    (server := ChunkServer()).run_download(tmp_path)

    assert server.stored == CONTENTS
    assert set(server.read_counts.values()) == {1}
    assert server.exchange_count == INITIAL_STREAM_COUNT < server.request_count


@pytest.mark.parametrize("cause", ["protocol 5", "connection limit", "large requests"])
def test_requests_stay_sequential(tmp_path, monkeypatch, cause):
    if cause == "protocol 5":
        head = request_handler.DOWNLOAD_HEAD.replace(b"protocol=6", b"protocol=5")
        monkeypatch.setattr(request_handler, "DOWNLOAD_HEAD", head)
    elif cause == "large requests":
        monkeypatch.setattr(pipeline, "MAX_PIPELINED_BYTES", 100)
        monkeypatch.setattr(request_pipeline, "MAX_DIGESTS_PER_READ", 50)

    (server := ChunkServer()).run_download(tmp_path, 4 if cause == "connection limit" else None)

    assert server.stored == CONTENTS
    assert server.exchange_count == server.request_count > INITIAL_STREAM_COUNT


def test_failed_pipelined_request_is_repeated_without_the_stored_chunks(tmp_path):
    server = ChunkServer()

    async def fail_first_pipelined_request():
        if server.request_count > server.exchange_count and not failures:
            failures.append(RequestError(ErrorCode.UNAVAILABLE, "injected"))
            raise failures[0]

    failures, server.check_request = [], fail_first_pipelined_request
    server.run_download(tmp_path)

    assert failures
    assert server.stored == CONTENTS
    assert {server.read_counts[digest] for digest in DIGESTS[:64]} == {1}  # of the first requests


def test_missing_and_corrupt_chunks_do_not_shift_the_later_replies(tmp_path):
    server = ChunkServer()
    del server.contents[DIGESTS[150]]
    server.contents[DIGESTS[200]] = bytes(CHUNK_BYTES)

    with pytest.raises(RequestError, match="no source has chunk"):
        server.run_download(tmp_path)

    assert server.stored == {k: x for k, x in CONTENTS.items() if k not in DIGESTS[150:201:50]}


def test_connection_with_an_unread_reply_is_not_reused(tmp_path):
    requests = [ChunkRequest(digests=(digest,)) for digest in DIGESTS[:3]]

    async def run():
        async with ChunkServer().start(tmp_path) as server:
            network, address = server.network, server.address
            async with network.download(address, READ_CHUNKS, requests[0], 60) as frames:
                assert await frames.send_request(requests[1])
                await read_frames(frames)
            async with network.download(address, READ_CHUNKS, requests[2], 60) as frames:
                return await read_frames(frames)

    assert asyncio.run(run()) == [(0, CONTENTS[DIGESTS[2]])]


def test_disconnection_still_cancels_a_download_handler(tmp_path):
    async def run():
        server, started, cancelled = ChunkServer(), asyncio.Event(), asyncio.Event()

        async def wait_for_cancellation():
            started.set()
            try:
                await wait_forever()
            finally:
                cancelled.set()

        server.check_request = wait_for_cancellation
        async with server.start(tmp_path), asyncio.timeout(60):
            task = asyncio.create_task(server.download_chunks())
            await started.wait()
            task.cancel()
            return await cancelled.wait()

    assert asyncio.run(run())


@pytest.mark.parametrize(
    ("chunk_seconds", "expected_chunk_count"),
    [pytest.param(1, 0.3, id="slow_link"), pytest.param(0.01, 30, id="fast_link")],
)
def test_window_is_three_round_trips_at_the_current_rate(chunk_seconds, expected_chunk_count):
    async def measure_window():
        window = RequestWindow(round_trip_seconds=0.1)
        for seconds in [0.001] * 50 + [chunk_seconds] * 50:
            await asyncio.sleep(seconds)
            window_bytes = window.record_bytes(CHUNK_BYTES)
        return window_bytes

    actual_bytes = run_in_virtual_time(measure_window())

    assert actual_bytes == pytest.approx(expected_chunk_count * CHUNK_BYTES, rel=0.01)
