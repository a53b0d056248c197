"""HTTP/1.1 pipelining of downloads. See journal/site-round-trips.md.

A server of protocol version 5 takes any input during a reply for a disconnection. So a client
pipelines only after the head of a reply on the same connection has shown a later version.
"""

from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress

from blockfed.model.record import Record
from blockfed.protocol.versioning import Feature, supports_feature
from blockfed.transport.connections.stream import ConnectionLostError, TlsStream
from blockfed.transport.http.body import BodyReader
from blockfed.transport.http.framing import BodyFrameReader
from blockfed.transport.http.heads import Head, read_head
from blockfed.transport.http.versioning import parse_server_version

# A server reads no request while it sends a reply. More than the smallest buffers of a path can
# hold would block both ends in a write.
MAX_PIPELINED_BYTES = 32 << 10


class Exchange:
    """The current reply on `stream`, and the requests that follow it."""

    def __init__(self, stream: TlsStream, head: Head) -> None:
        self.stream = stream
        self.pipelined_sizes: deque[int] = deque()  # of the requests whose reply has not started
        self.start_reply(head)

    @property
    def is_closing(self) -> bool:
        return self.head.headers.get(b"connection") == b"close"

    @property
    def is_reusable(self) -> bool:
        return self.body.is_finished and not (self.is_closing or self.pipelined_sizes)

    def start_reply(self, head: Head) -> None:
        self.head = head
        self.body = BodyReader(self.stream, head, on_end=lambda: None)


class PipelinedReader(BodyFrameReader):
    """The `FrameReader` of a download, which can send further requests to the same endpoint."""

    def __init__(
        self,
        exchange: Exchange,
        encode_request: Callable[[Record], bytes],
        check_reply: Callable[[], Awaitable[None]],
        round_trip_seconds: float,
    ) -> None:
        super().__init__(exchange.body, is_download=True)
        self.round_trip_seconds = round_trip_seconds
        self._exchange = exchange
        self._encode_request = encode_request
        self._check_reply = check_reply

    def supports_pipelining(self) -> bool:
        _, protocol_version = parse_server_version(self._exchange.head)
        return supports_feature(protocol_version, Feature.PIPELINED_DOWNLOADS)

    async def send_request(self, request: Record) -> bool:
        """Send `request` behind the unanswered ones. Returns False if they would be too large."""
        content, sizes = self._encode_request(request), self._exchange.pipelined_sizes
        if sum(sizes) + len(content) > MAX_PIPELINED_BYTES:
            return False
        sizes.append(len(content))
        with suppress(ConnectionLostError):  # a read finds the reply or the cause
            await self._exchange.stream.write(content)
        return True

    async def start_next_reply(self) -> bool:
        """Return False if no reply follows. The caller then repeats its unanswered requests."""
        exchange = self._exchange
        if not (exchange.pipelined_sizes and exchange.body.is_finished) or exchange.is_closing:
            return False
        head = await read_head(exchange.stream, is_reply=True)
        exchange.pipelined_sizes.popleft()
        exchange.start_reply(head)
        await self._check_reply()
        self._body = exchange.body
        return True
