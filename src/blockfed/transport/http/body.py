"""HTTP/1.1 messages on a `TlsStream`. h11 parses the heads; it would copy the bodies."""

import re
from collections.abc import Callable

import h11

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.transport.connections.stream import TlsStream

Head = h11.Request | h11.InformationalResponse | h11.Response

MAX_HEADER_COUNT = 100
LAST_CHUNK = b"0\r\n\r\n"
CHUNK_SIZE_LINE = re.compile(rb"([0-9A-Fa-f]{1,16})(;.*)?\r\n")


async def read_head(stream: TlsStream, parser: h11.Connection) -> Head:
    content = await stream.read_until(b"\r\n\r\n", "the HTTP head")
    if content.count(b"\n") > MAX_HEADER_COUNT + 2:
        detail = f"the HTTP head is above the limit of {MAX_HEADER_COUNT} headers"
        raise RequestError(ErrorCode.TOO_LARGE, detail)
    parser.receive_data(content)
    try:
        head = parser.next_event()
    except h11.RemoteProtocolError as error:
        raise RequestError(ErrorCode.BAD_REQUEST, f"invalid HTTP head: {error}") from None
    if not isinstance(head, Head) or head.http_version != b"1.1":
        raise RequestError(ErrorCode.BAD_REQUEST, "the HTTP version must be 1.1")
    return head


class BodyWriter:
    """Writes a chunked body. `head` goes out with the first chunk."""

    def __init__(self, stream: TlsStream, head: bytes = b"") -> None:
        self.stream = stream
        self.has_started = False
        self._prefix = head  # later the end of the previous chunk, which saves a system call

    async def write_chunk(self, header: bytes, payload: bytes | memoryview) -> None:
        prefix = b"%b%x\r\n%b" % (self._prefix, len(header) + len(payload), header)
        self._prefix, self.has_started = b"\r\n", True
        await self.stream.write(prefix, payload)
        await self.stream.yield_if_due()

    async def finish_body(self) -> None:
        await self.stream.write(self._prefix + LAST_CHUNK)


class BodyReader:
    """Reads the body that follows `head`, and calls `on_end` when it reaches the end."""

    def __init__(self, stream: TlsStream, head: Head, on_end: Callable[[], None]) -> None:
        headers = dict(head.headers)
        self.stream = stream
        self.is_finished = False
        self._on_end = on_end
        self._is_chunked = b"transfer-encoding" in headers  # h11 refuses every other encoding
        self._chunk_count = 0
        self._segment_size = 0 if self._is_chunked else int(headers.get(b"content-length", 0))

    async def read_segment_size(self) -> int:
        """Return the unread size of the current chunk or of the whole body: 0 only at the end."""
        if self._segment_size == 0 and not self.is_finished:
            if self._is_chunked:
                self._segment_size = await self._read_chunk_size()
            if self._segment_size == 0:
                self.is_finished = True
                self._on_end()
        return self._segment_size

    async def read_into(self, buffer: memoryview, description: str) -> None:
        """Fill `buffer`, which holds what `description` names."""
        offset = 0
        while offset < len(buffer):
            if not (size := min(await self.read_segment_size(), len(buffer) - offset)):
                detail = f"the body ends after {offset} of the {len(buffer)} bytes of {description}"
                raise RequestError(ErrorCode.BAD_REQUEST, detail)
            await self.stream.read_into(buffer[offset : offset + size])
            self._segment_size -= size
            offset += size

    async def _read_chunk_size(self) -> int:
        if self._chunk_count:
            await self._read_empty_line()
        self._chunk_count += 1
        line = await self.stream.read_until(b"\r\n", "an HTTP chunk size")
        if not (match := CHUNK_SIZE_LINE.fullmatch(line)):
            raise RequestError(ErrorCode.BAD_REQUEST, f"invalid HTTP chunk size {line!r:.80}")
        if not (size := int(match[1], 16)):
            await self._read_empty_line()
        return size

    async def _read_empty_line(self) -> None:
        if (line := await self.stream.read_until(b"\r\n", "the end of an HTTP chunk")) != b"\r\n":
            detail = f"unexpected {line!r:.80} after an HTTP chunk"
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
