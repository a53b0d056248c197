"""A worker's own measurements: what it receives, and its probes of other workers."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import (
    PING,
    Empty,
    Frame,
    FrameReader,
    Network,
    Peer,
    Reply,
    Request,
    Router,
)
from blockfed.protocol.workers import (
    MIN_PROBE_BYTES,
    PROBE_PEER,
    RECEIVE_PROBE,
    Ingress,
    ProbePeer,
    ProbeResult,
)

UploadHandler = Callable[[Peer, Request, FrameReader], Awaitable[Reply]]

_PADDING = memoryview(bytes(MIN_PROBE_BYTES))


class IngressMeter:
    """Counts the bytes and the time of incoming streams, including their partial frames."""

    def __init__(self) -> None:
        # By stream: the time and its `transferred_bytes` when it was last counted.
        self._streams: dict[FrameReader, tuple[float, int]] = {}
        self._received_bytes = 0
        self._stream_seconds = 0.0

    def measure_handler(
        self, handler: UploadHandler[Request, Reply]
    ) -> UploadHandler[Request, Reply]:
        async def handle_upload(peer: Peer, request: Request, frames: FrameReader) -> Reply:
            self._streams[frames] = get_monotonic_time(), frames.transferred_bytes
            try:
                return await handler(peer, request, frames)
            finally:
                self._count_stream(frames)
                del self._streams[frames]

        return handle_upload

    def read_counters(self) -> Ingress:
        for frames in self._streams:
            self._count_stream(frames)
        return Ingress(
            seconds=get_monotonic_time(),
            received_bytes=self._received_bytes,
            stream_seconds=self._stream_seconds,
            open_stream_count=len(self._streams),
        )

    def _count_stream(self, frames: FrameReader) -> None:
        counted_at, counted_bytes = self._streams[frames]
        now, transferred_bytes = self._streams[frames] = (
            get_monotonic_time(),
            frames.transferred_bytes,
        )
        self._received_bytes += transferred_bytes - counted_bytes
        self._stream_seconds += now - counted_at


def add_probe_routes(router: Router, network: Network) -> None:
    async def receive_probe(_peer: Peer, _request: Empty, frames: FrameReader) -> Empty:
        while header := await frames.read_header():
            if header.size > MIN_PROBE_BYTES:
                detail = f"a probe's frame has {header.size} bytes, above {MIN_PROBE_BYTES}"
                raise RequestError(ErrorCode.TOO_LARGE, detail)
            await frames.read_payload()
        return Empty()

    async def probe_peer(_: Peer, request: ProbePeer) -> ProbeResult:
        return await _measure_link(network, request)

    router.add_upload(RECEIVE_PROBE, receive_probe)
    router.add_call(PROBE_PEER, probe_peer)


async def _measure_link(network: Network, request: ProbePeer) -> ProbeResult:
    """Connect, and then send ever larger uploads. Only those that the target confirms count."""
    address, timeout = request.target.address, request.timeout_seconds
    result, deadline = ProbeResult(is_answered=False), get_monotonic_time() + request.max_seconds
    with contextlib.suppress(RequestError, TimeoutError):
        async with asyncio.timeout_at(deadline) as limit:
            await network.call(address, PING, Empty(), timeout)
            result, started_at = ProbeResult(is_answered=True), get_monotonic_time()
            sent_bytes, frame_count = 0, 1
            while sent_bytes + frame_count * MIN_PROBE_BYTES <= request.max_bytes:
                frames = _generate_padding(frame_count)
                await network.upload(address, RECEIVE_PROBE, Empty(), frames, timeout)
                sent_bytes += frame_count * MIN_PROBE_BYTES
                seconds = max(get_monotonic_time() - started_at, 1e-6)
                result = result.replace(bytes_per_second=sent_bytes / seconds)
                limit.reschedule(min(started_at + timeout, deadline))
                frame_count *= 2
    return result


async def _generate_padding(frame_count: int) -> AsyncIterator[Frame]:
    for index in range(frame_count):
        yield Frame(index, _PADDING)
