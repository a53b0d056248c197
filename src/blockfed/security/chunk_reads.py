"""Bounds the work that one site can cause by reading chunks from a worker or a replica."""

from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.limits import MAX_PARALLEL_READS, WASTED_REQUEST_UNITS
from blockfed.protocol.rpc import Frame, Peer, Router
from blockfed.protocol.sites import READ_CHUNKS, ChunkRequest

DIGESTS_PER_STEP = 64

ReadChunks = Callable[[Peer, ChunkRequest], AsyncIterator[Frame]]


def add_chunk_route(
    router: Router,
    read_chunks: ReadChunks,
    is_registered: Callable[[Peer], Awaitable[bool]] | None = None,
) -> None:
    """Serve `read_chunks`. A site's read ends early once one of its digests is unknown.

    `is_registered` checks each site and named operator.
    """
    read_counts: Counter[Peer] = Counter()

    async def check_registration(peer: Peer) -> None:
        if is_registered and not await is_registered(peer):  # retryable: this process may lag
            detail = f"this node has no registration of {peer.role} {peer.name!r}"
            raise RequestError(ErrorCode.UNAVAILABLE, detail)

    async def read_for_operator(peer: Peer, request: ChunkRequest) -> AsyncIterator[Frame]:
        await check_registration(peer)
        async for frame in read_chunks(peer, request):
            yield frame

    async def read_for_site(peer: Peer, request: ChunkRequest) -> AsyncIterator[Frame]:
        if read_counts[peer] >= MAX_PARALLEL_READS:
            detail = f"a site may run {MAX_PARALLEL_READS} downloads from each process"
            raise RequestError(ErrorCode.RATE_LIMITED, detail)
        read_counts[peer] += 1
        try:
            await check_registration(peer)
            for start in range(0, len(request.digests), DIGESTS_PER_STEP):
                digests = request.digests[start : start + DIGESTS_PER_STEP]
                missing_count = len(digests)
                part = request if digests == request.digests else request.replace(digests=digests)
                async for frame in read_chunks(peer, part):
                    missing_count -= 1
                    if part is not request:  # the next part may start with a wait
                        frame_type = type(frame) if missing_count else Frame
                        frame = frame_type(start + frame.index, frame.payload)
                    yield frame
                if missing_count:
                    router.charge_units(peer, WASTED_REQUEST_UNITS)
                    return
        finally:
            read_counts[peer] -= 1

    def dispatch_read(peer: Peer, request: ChunkRequest) -> AsyncIterator[Frame]:
        if peer.is_external:
            return read_for_site(peer, request)
        return (read_for_operator if peer.access else read_chunks)(peer, request)

    router.add_download(READ_CHUNKS, dispatch_read)
