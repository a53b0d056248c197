"""The encoding of frames and errors, which the client and the server share."""

import asyncio
import struct
from collections.abc import Callable, Iterator
from typing import TypeVar

import aiohttp
import numpy as np
from aiohttp.http import HttpProcessingError
from aiohttp.web import RequestPayloadError
from pydantic import ValidationError

from blockfed.model.config import MAX_CHUNK_BYTES
from blockfed.model.record import Record, describe_validation_error
from blockfed.protocol.errors import ErrorBody, ErrorCode, RequestError
from blockfed.protocol.rpc import Frame, FrameHeader

Message = TypeVar("Message", bound=Record)

MESSAGE_LENGTH = struct.Struct("<I")
FRAME_HEADER = struct.Struct("<II")
ERROR_FRAME_INDEX = 0xFFFFFFFF  # the payload is an ErrorBody, and no frame follows
WRITE_BYTES = 256 << 10


def decode_message(message_type: type[Message], content: bytes) -> Message:
    try:
        return message_type.decode(content)
    except ValidationError as error:
        detail = f"invalid {message_type.__name__}: {describe_validation_error(error)}"
        raise RequestError(ErrorCode.BAD_REQUEST, detail) from None


def encode_error(error: RequestError) -> bytes:
    return ErrorBody(code=error.code, detail=error.detail, node=error.node).encode()


def decode_error(content: bytes) -> RequestError:
    body = decode_message(ErrorBody, content)
    return RequestError(body.code, body.detail, body.node)


def check_size(description: str, size: int, limit: int) -> None:
    if size > limit:
        detail = f"{description} has {size} bytes, above the limit of {limit}"
        raise RequestError(ErrorCode.TOO_LARGE, detail)


def encode_frame(frame: Frame) -> Iterator[bytes]:
    """Yield `frame` in pieces small enough to show progress on a slow link."""
    payload = frame.payload.cast("B") if frame.payload.nbytes else memoryview(b"")
    check_size(f"frame {frame.index}", len(payload), MAX_CHUNK_BYTES)
    yield FRAME_HEADER.pack(frame.index, len(payload))
    for offset in range(0, len(payload), WRITE_BYTES):
        yield bytes(payload[offset : offset + WRITE_BYTES])


class BodyReader:
    """A `FrameReader` over an HTTP body."""

    def __init__(
        self,
        content: aiohttp.StreamReader,
        timeout: float,
        convert_error: Callable[[Exception], RequestError],
    ) -> None:
        self._content = content
        self._timeout = timeout
        self._convert_error = convert_error
        self._unread_payload_size = 0

    async def read_header(self) -> FrameHeader | None:
        await self.read_payload()
        if not (start := await self._read_some(FRAME_HEADER.size)):
            return None
        rest = await self.read_exactly(FRAME_HEADER.size - len(start), "a frame header")
        header = FrameHeader(*FRAME_HEADER.unpack(start + rest))
        check_size(f"frame {header.index}", header.size, MAX_CHUNK_BYTES)
        self._unread_payload_size = header.size
        if header.index == ERROR_FRAME_INDEX:
            raise decode_error(bytes(await self.read_payload()))
        return header

    async def read_payload(self) -> memoryview:
        size, self._unread_payload_size = self._unread_payload_size, 0
        return await self.read_exactly(size, "a frame payload")

    async def read_exactly(self, size: int, description: str) -> memoryview:
        buffer = np.empty(size, np.uint8).data
        offset = 0
        while offset < size:
            if not (piece := await self._read_some(size - offset)):
                cause = f"the body ends after {offset} of the {size} bytes of {description}"
                raise self._convert_error(EOFError(cause))
            buffer[offset : offset + len(piece)] = piece
            offset += len(piece)
        return buffer

    async def read_to_end(self, description: str, limit: int) -> bytes:
        content = bytearray()
        while piece := await self._read_some(WRITE_BYTES):
            content += piece
            check_size(description, len(content), limit)
        return bytes(content)

    async def _read_some(self, max_size: int) -> bytes:
        try:
            if piece := self._content.read_nowait(max_size):
                return piece
            async with asyncio.timeout(self._timeout):
                return await self._content.read(max_size)
        except (OSError, aiohttp.ClientError, HttpProcessingError, RequestPayloadError) as error:
            raise self._convert_error(error) from error
