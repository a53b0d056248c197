"""A download from a machine with many worker processes, whose packets are dropped."""

import asyncio
import contextlib
from collections import Counter
from types import SimpleNamespace

from blockfed.model.record import compute_digest
from blockfed.protocol.errors import ErrorCode, RequestTimeoutError
from blockfed.protocol.rpc import Address
from blockfed.transport.download import ChunkDownloader
from blockfed.transport.transfers import MAX_PARALLEL_STREAMS, TRANSFER_TIMEOUT_SECONDS
from tests.virtual_time import run_in_virtual_time

PROCESS_COUNT = 64
CONTENTS = {compute_digest(bytes([i])): bytes([i]) for i in range(PROCESS_COUNT)}


def download_chunks(is_silent, stream_count=MAX_PARALLEL_STREAMS):
    """Return the duration in seconds, and the number of chunks that each node has supplied."""
    chunk_counts, stored = Counter(), {}

    @contextlib.asynccontextmanager
    async def download(address, _endpoint, request, timeout):
        if address.node == "worker" and is_silent(address):
            await asyncio.sleep(timeout)
            raise RequestTimeoutError(ErrorCode.UNREACHABLE, "no progress")
        indexes = list(range(len(request.digests)))

        async def read_header():
            return SimpleNamespace(index=indexes[0]) if indexes else None

        async def read_payload():
            chunk_counts[address.node] += 1
            return memoryview(CONTENTS[request.digests[indexes.pop(0)]])

        yield SimpleNamespace(read_header=read_header, read_payload=read_payload)

    async def store_chunk(digest, content):
        stored[digest] = bytes(content)

    async def measure_seconds():
        network = SimpleNamespace(download=download)
        replicas = [Address(node="replica", host="127.0.0.1", port=1)]
        downloader = ChunkDownloader(network, replicas, TRANSFER_TIMEOUT_SECONDS, stream_count)
        sources = {
            digest: Address(node="worker", host="127.0.0.1", port=port)
            for port, digest in enumerate(CONTENTS, 1)
        }
        await downloader.download_chunks(sources, store_chunk)
        return asyncio.get_running_loop().time()

    seconds = run_in_virtual_time(measure_seconds())
    assert stored == CONTENTS
    return seconds, chunk_counts


def test_fetch_gives_up_on_a_silent_machine_with_many_processes_after_two_timeouts():
    seconds, chunk_counts = download_chunks(lambda _: True)

    assert seconds <= 2 * TRANSFER_TIMEOUT_SECONDS
    assert chunk_counts == {"replica": PROCESS_COUNT}


def test_silent_processes_leave_the_other_shares_of_their_machine_with_the_workers():
    seconds, chunk_counts = download_chunks(lambda address: address.port % 2)

    assert seconds <= 2 * TRANSFER_TIMEOUT_SECONDS
    assert chunk_counts == {"replica": PROCESS_COUNT // 2, "worker": PROCESS_COUNT // 2}


def test_short_outage_leaves_the_unstarted_shares_with_the_workers():
    _, chunk_counts = download_chunks(lambda _: asyncio.get_running_loop().time() < 1)

    assert chunk_counts["replica"] == MAX_PARALLEL_STREAMS
