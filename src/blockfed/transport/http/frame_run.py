"""Receives consecutive frames without resuming their reader's task. See journal/frame-runs.md.

Each payload evicts the interpreter from the CPU's cache. After a run, only the first frame pays
for loading the code that parses, validates and stages it.
"""

import asyncio
import re
from collections import deque
from dataclasses import dataclass
from struct import Struct

from blockfed.model.checksum import compute_chunk_checksum
from blockfed.protocol.errors import RequestError
from blockfed.transport.connections.session import allocate_buffer
from blockfed.transport.connections.stream import TlsStream

FRAME_HEADER = Struct("<II")
FRAME_SIZE_BITS = 28  # the rest of the header's second word is the code of the encoding
# The end of an HTTP chunk, the size of the next one, and a frame header.
FRAME_START = re.compile(rb"\r\n([0-9a-f]{1,7})\r\n(.{8})", re.DOTALL)
MAX_FRAME_START_BYTES = 19
MIN_PAYLOAD_BYTES = 32 << 10
MAX_RUN_FRAMES = 8
MAX_RUN_SECONDS = 0.5  # for which a complete frame waits for later ones


@dataclass(slots=True)
class IncomingFrame:
    index: int
    header: bytes
    size: int
    buffer: memoryview  # the payload, and space for the start of the next frame
    offset: int = 0
    checksum: int | None = None  # set once the payload is complete


class FrameRun:
    """Takes only frames that fill one HTTP chunk, and leaves all other input in `stream`."""

    def __init__(self, stream: TlsStream) -> None:
        self.frames: deque[IncomingFrame] = deque()  # only the last one can be incomplete
        self._stream = stream
        self._error: RequestError | None = None  # raised after the complete frames
        self._spare_bytes = 0  # for the payloads of further frames

    def add_frame(self, index: int, header: bytes, size: int) -> IncomingFrame:
        buffer = allocate_buffer(size + MAX_FRAME_START_BYTES)
        self.frames.append(frame := IncomingFrame(index, header, size, buffer))
        return frame

    async def take_payload(self, spare_bytes: int = 0) -> tuple[memoryview, int]:
        """Remove the first frame, and return its payload and checksum."""
        frame = self.frames[0]
        while frame.checksum is None:
            if self._error:
                raise self._take_error()
            self._spare_bytes = spare_bytes
            await self._receive_run(frame.size - frame.offset)
        self.frames.popleft()
        return frame.buffer[: frame.size], frame.checksum

    def _take_error(self) -> RequestError:
        error, self._error = self._error, None  # its traceback will refer to `self`
        assert error
        return error

    async def _receive_run(self, required_size: int) -> None:
        def receive_frames() -> bool:
            is_over = self._receive_frames()
            if not is_over and len(self.frames) > 1 and scope.when() is None:
                scope.reschedule(asyncio.get_running_loop().time() + MAX_RUN_SECONDS)
            return is_over

        try:
            async with asyncio.timeout(None) as scope:
                await self._stream.repeat_read(receive_frames, required_size)
        except RequestError as error:
            self._error = error.with_traceback(None)
        except TimeoutError:
            pass

    def _receive_frames(self) -> bool:
        """Return whether the run is over. Otherwise it needs further input, or its next turn."""
        stream, frame = self._stream, self.frames[-1]
        while True:
            buffer, size = frame.buffer, frame.size
            frame.offset += stream.read_available(buffer[frame.offset :], size - frame.offset)
            if frame.offset < size:
                return False
            frame.checksum = compute_chunk_checksum(frame.index, buffer[:size])
            remainder = bytes(buffer[size : frame.offset])
            if match := FRAME_START.match(remainder):
                index, word = FRAME_HEADER.unpack(match[2])
                size = word % (1 << FRAME_SIZE_BITS)
            if not (
                match
                and int(match[1], 16) == FRAME_HEADER.size + size
                and MIN_PAYLOAD_BYTES <= size <= self._spare_bytes
                and len(self.frames) < MAX_RUN_FRAMES
            ):
                stream.unread_bytes(remainder)
                return True
            self._spare_bytes -= size
            stream.unread_bytes(remainder[match.end() :])
            frame = self.add_frame(index, match[2], size)
            if stream.needs_turn(size):
                return False
