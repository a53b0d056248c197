"""The bodies of HTTP/1.1 messages on a `TlsStream`. h11 would copy them."""

import re
from collections.abc import Callable

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.transport.connections.session import RECORD_BYTES, allocate_buffer
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http.heads import Head
from blockfed.transport.sockets import RECEIVE_WINDOW_BYTES

MAX_RUN_BYTES = RECEIVE_WINDOW_BYTES
MAX_RUN_CHUNKS = 32
MAX_JOINED_BYTES = 3 * RECORD_BYTES  # below the limit of a prefix in _records.c
LAST_CHUNK = b"0\r\n\r\n"
CHUNK_SIZE_LINE = re.compile(rb"([0-9A-Fa-f]{1,16})(;.*)?\r\n")


class BodyWriter:
    """Writes a chunked body, in runs of chunks. `head` goes out with the first chunk."""

    def __init__(self, stream: TlsStream, head: bytes = b"") -> None:
        self.stream = stream
        self.has_started = False
        self._prefix = head  # later the end of the previous chunk, which saves a system call
        self._pieces: list[tuple[bytes, memoryview]] = []
        self._run_size = self._run_count = 0

    def add_chunk(self, header: bytes, payload: bytes | memoryview) -> bool:
        """Append it to the unsent run. Returns whether `flush_chunks` must follow."""
        self._add_piece(b"%b%x\r\n%b" % (self._prefix, len(header) + len(payload), header), payload)
        self._prefix, self.has_started = b"\r\n", True
        self._run_size += len(payload)
        self._run_count += 1
        return self._run_size >= MAX_RUN_BYTES or self._run_count >= MAX_RUN_CHUNKS

    async def flush_chunks(self) -> None:
        stream, size = self.stream, self._run_size
        self._run_size = self._run_count = 0
        if size and stream.is_turn_over and not stream.needs_turn(size):
            await stream.wait_for_turn()
        await stream.write_run(self._pieces, size)

    async def write_chunk(self, header: bytes, payload: bytes | memoryview) -> None:
        self.add_chunk(header, payload)
        await self.flush_chunks()

    async def finish_body(self) -> None:
        self._add_piece(self._prefix + LAST_CHUNK, b"")
        await self.flush_chunks()

    def _add_piece(self, prefix: bytes, payload: bytes | memoryview) -> None:
        """A short piece becomes a part of the next prefix, with which it shares a system call."""
        pieces = self._pieces
        if pieces and len(pieces[-1][0]) + len(pieces[-1][1]) <= MAX_JOINED_BYTES:
            prefix = b"".join([*pieces.pop(), prefix])
        pieces.append((prefix, memoryview(payload)))


class BodyReader:
    """Reads the body that follows `head`, and calls `on_end` when it reaches the end."""

    def __init__(self, stream: TlsStream, head: Head, on_end: Callable[[], None]) -> None:
        headers = head.headers
        self.stream = stream
        self.is_finished = False
        self._on_end = on_end
        self._is_chunked = b"transfer-encoding" in headers  # h11 refuses every other encoding
        self._line_start = 0  # from the second chunk on, a CRLF precedes the size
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

    async def read_bytes(self, size: int, description: str) -> bytes:
        """Like `read_into`, and faster for a few bytes that have already arrived."""
        if size <= self._segment_size and (content := self.stream.take_buffered_bytes(size)):
            self._segment_size -= size
            return content
        await self.read_into(buffer := allocate_buffer(size), description)
        return bytes(buffer)

    def claim_chunk_remainder(self, size: int) -> bool:
        """Return whether `size` bytes end an HTTP chunk. If so, the caller must read them."""
        if is_remainder := self._is_chunked and size == self._segment_size:
            self._segment_size = 0
        return is_remainder

    async def _read_chunk_size(self) -> int:
        start, self._line_start = self._line_start, 2
        line = await self.stream.read_until(b"\r\n", "an HTTP chunk size", start // 2)
        if start and not line.startswith(b"\r\n"):
            raise _create_chunk_end_error(line)
        if not (match := CHUNK_SIZE_LINE.fullmatch(line, start)):
            detail = f"invalid HTTP chunk size {line[start:]!r:.80}"
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        if size := int(match[1], 16):
            return size
        if (line := await self.stream.read_until(b"\r\n", "the end of an HTTP chunk")) != b"\r\n":
            raise _create_chunk_end_error(line)
        return 0


def _create_chunk_end_error(line: bytes) -> RequestError:
    return RequestError(ErrorCode.BAD_REQUEST, f"unexpected {line!r:.80} after an HTTP chunk")
