"""Keeps enough of one stream's download requested that its server never waits for a request.

The window is proportional to the stream's own rate, so all streams finish at about the same time.
On a slow link it is below one chunk, and a stream takes more only once it has finished.
See journal/site-round-trips.md.
"""

from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Generic, NamedTuple, TypeVar

from blockfed.concurrency import get_monotonic_time
from blockfed.model.record import Digest
from blockfed.protocol.rpc import Address, FrameReader, Network
from blockfed.protocol.sites import MAX_DIGESTS_PER_READ, READ_CHUNKS, ChunkRequest
from blockfed.transport.http.pipeline import PipelinedReader
from blockfed.transport.sockets import LONG_ROUND_TRIP_SECONDS
from blockfed.transport.work_queue import Batch, Item, WorkerQueue

WINDOW_ROUND_TRIPS = 3  # in slow start, the next round trip carries up to 2.9 times the last one

Owner = TypeVar("Owner")


class Part(NamedTuple, Generic[Owner]):
    """The content of one frame."""

    owner: Owner
    digest: Digest
    size: int  # expected, in bytes


class PipelinedBatch(Batch[Item]):
    """A batch that its stream may extend, by `get_item_count()` items at a time."""

    def __init__(
        self,
        queue: WorkerQueue[Item],
        get_item_count: Callable[[], int],
        is_extensible: Callable[[], bool],
    ) -> None:
        super().__init__(queue, item_count := get_item_count(), item_count)
        self._get_item_count = get_item_count
        self._is_extensible = is_extensible

    def take_items(self) -> list[Item]:
        """Return the added items. There are none once `max_count` has been set to 0."""
        start = len(self.items)
        with suppress(IndexError):  # other threads take from the queue too
            for _ in range(
                self._get_item_count() if self.max_count and self._is_extensible() else 0
            ):
                self.items.append(self.queue.items.popleft())
        self._item_ids.update(map(id, items := self.items[start:]))
        return items


class RequestWindow:
    """Estimates how many bytes a stream must have requested, from its last round trip."""

    def __init__(self, round_trip_seconds: float) -> None:
        self._round_trip_seconds = max(round_trip_seconds, LONG_ROUND_TRIP_SECONDS)
        self._samples = deque([(get_monotonic_time(), 0)])  # times, and the bytes until then

    def record_bytes(self, byte_count: int) -> float:
        """Return the window in bytes, after the arrival of `byte_count` more."""
        samples, now = self._samples, get_monotonic_time()
        samples.append((now, samples[-1][1] + byte_count))
        while len(samples) > 2 and samples[1][0] <= now - self._round_trip_seconds:
            samples.popleft()
        round_trip_count = max((now - samples[0][0]) / self._round_trip_seconds, 1)
        return WINDOW_ROUND_TRIPS * (samples[-1][1] - samples[0][1]) / round_trip_count


class RequestPipeline(Generic[Owner]):
    """Reads parts from one server, and passes each one that the server has to `consume`.

    `take_parts` returns further parts, or none at the end. It is called only while the server
    supports pipelining. The reply is abandoned at the first part that `claim` refuses.
    """

    def __init__(
        self,
        claim: Callable[[Owner], bool],
        consume: Callable[[Owner, memoryview], Awaitable[None]],
        take_parts: Callable[[], Sequence[Part[Owner]]] | None = None,
    ) -> None:
        self._claim = claim
        self._consume = consume
        self._take_parts = take_parts
        self._pages: deque[Sequence[Part[Owner]]] = deque()  # one for each request, oldest first
        self._sent_count = 0  # of the pages, on the current connection
        self._unread_bytes = 0  # of all pages
        self._window: RequestWindow | None = None  # None: no request is pipelined

    async def read_parts(
        self, network: Network, address: Address, parts: Sequence[Part[Owner]], timeout: float
    ) -> None:
        self._unread_bytes += _sum_sizes(parts)
        self._add_pages(parts)
        while self._pages:
            request, self._sent_count, self._window = _build_request(self._pages[0]), 1, None
            async with network.download(address, READ_CHUNKS, request, timeout) as frames:
                pipeline = frames if isinstance(frames, PipelinedReader) else None
                if pipeline and self._take_parts and pipeline.supports_pipelining():
                    self._window = RequestWindow(pipeline.round_trip_seconds)
                while True:
                    if not await self._read_page(frames, self._pages[0]):
                        return
                    self._pages.popleft()
                    self._sent_count -= 1
                    if not (pipeline and await pipeline.start_next_reply()):
                        break

    async def _read_page(self, frames: FrameReader, page: Sequence[Part[Owner]]) -> bool:
        """Return False if a part is refused."""
        next_index = 0
        while (header := await frames.read_header()) and header.index < len(page):
            if not self._claim(owner := page[header.index].owner):
                return False
            payload = await frames.read_payload()
            self._unread_bytes -= _sum_sizes(page[next_index : header.index + 1])
            next_index = header.index + 1
            if self._window and isinstance(frames, PipelinedReader):
                await self._fill_window(frames, self._window.record_bytes(len(payload)))
            await self._consume(owner, payload)
            del payload  # the next chunk reuses its memory, which is still cached
            if next_index < len(page) and not self._claim(page[next_index].owner):
                return False  # without waiting for the slow source's next header
        self._unread_bytes -= _sum_sizes(page[next_index:])
        return True

    async def _fill_window(self, frames: PipelinedReader, window_bytes: float) -> None:
        assert self._take_parts is not None
        parts: list[Part[Owner]] = []
        while self._unread_bytes < window_bytes and (new_parts := self._take_parts()):
            parts += new_parts
            self._unread_bytes += _sum_sizes(new_parts)
        self._add_pages(parts)
        while self._sent_count < len(self._pages):
            if not await frames.send_request(_build_request(self._pages[self._sent_count])):
                return
            self._sent_count += 1

    def _add_pages(self, parts: Sequence[Part[Owner]]) -> None:
        for start in range(0, len(parts), MAX_DIGESTS_PER_READ):
            self._pages.append(parts[start : start + MAX_DIGESTS_PER_READ])


def _build_request(page: Sequence[Part[Owner]]) -> ChunkRequest:
    return ChunkRequest(digests=tuple(part.digest for part in page))


def _sum_sizes(parts: Sequence[Part[Owner]]) -> int:
    return sum(part.size for part in parts)
