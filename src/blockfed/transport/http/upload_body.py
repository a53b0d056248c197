"""The client's side of an upload's body.

An upload sends `Expect: 100-continue`. A site's JSON, and on a long path 256 KiB of frames, precede
that reply. A site's upload sends `Prefer: processing`. While bytes arrive, a `102 Processing` every
2 s restarts its timeout.
"""

from collections.abc import AsyncIterable, Iterator
from contextlib import contextmanager

from blockfed.protocol.rpc import Frame
from blockfed.transport.connections.stream import ConnectionLostError, TlsStream
from blockfed.transport.http import framing
from blockfed.transport.http.body import BodyWriter
from blockfed.transport.http.upload_progress import run_until_reply

START_BYTES = 256 << 10  # the frame that reaches this size is the last one of the start


class UploadBody:
    """Its start may precede the server's `100 Continue`, which saves a round trip."""

    def __init__(self, message: bytes, frames: AsyncIterable[Frame]) -> None:
        self._start_chunks = [(framing.MESSAGE_LENGTH.pack(len(message)), message)]
        self._start_bytes = 0
        self._frames = aiter(frames)
        self._writer: BodyWriter | None = None
        self._is_sent = False

    async def send_start(self, stream: TlsStream) -> None:
        """Send the first frames, and keep copies for a repetition on another `stream`."""
        with _suppress_connection_loss(stream):
            writer = await self.get_writer(stream)
            while self._start_bytes < START_BYTES:
                if (frame := await anext(self._frames, None)) is None:
                    await self._finish_body(writer)
                    return
                header, payload = framing.encode_frame(frame)
                self._start_chunks.append((header, bytes(payload)))
                self._start_bytes += len(header) + len(payload)
                await writer.write_chunk(header, payload)

    async def send_remainder(self, stream: TlsStream) -> bool:
        """Return whether all was sent. Otherwise the server has replied, or `stream` is broken."""
        if not (self._is_sent and self._writer and self._writer.stream is stream):
            await run_until_reply(stream, self._send_frames(stream))
        return self._is_sent

    async def _send_frames(self, stream: TlsStream) -> None:
        with _suppress_connection_loss(stream):
            writer = await self.get_writer(stream)
            async for frame in self._frames:
                await writer.write_chunk(*framing.encode_frame(frame))
            await self._finish_body(writer)

    async def get_writer(self, stream: TlsStream, head: bytes = b"") -> BodyWriter:
        """On a new `stream`, first send `head`, the message and the frames consumed so far."""
        if self._writer is None or self._writer.stream is not stream:
            self._writer, self._is_sent = BodyWriter(stream, head), False
            for chunk in self._start_chunks:
                await self._writer.write_chunk(*chunk)
        return self._writer

    async def _finish_body(self, writer: BodyWriter) -> None:
        await writer.finish_body()
        self._is_sent = True


@contextmanager
def _suppress_connection_loss(stream: TlsStream) -> Iterator[None]:
    """The next read finds the server's early reply, or the cause."""
    try:
        yield
    except ConnectionLostError:
        if not stream.is_broken:  # raised by the frames' source
            raise
