"""The content of bodies: messages, frames and errors.

A call's request and reply are JSON. An upload's request is the JSON's length, the JSON and frames,
and its reply is JSON. A download's request is JSON, and its reply is frames. Integers are unsigned,
32-bit and little-endian.

A frame is an index, a size and that many bytes. The size's highest 4 bits name an update's
encoding: 0 none, 1 `float32`, 2 `lossless`, 3 `bfloat16`, 4 `int8`, 5 `int4`, 6 `masked`, 7
`ternary`.

After a download's first frame, an error is the payload of a last frame with index `0xFFFFFFFF`.
"""

import struct
from typing import TypeVar

from pydantic import ValidationError

from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.codec import Encoding
from blockfed.model.config import MAX_CHUNK_BYTES
from blockfed.model.record import Record, describe_validation_error
from blockfed.protocol.errors import ErrorBody, ErrorCode, RequestError
from blockfed.protocol.rpc import Frame, FrameHeader
from blockfed.transport.connections.session import allocate_buffer
from blockfed.transport.http.body import BodyReader, BodyWriter
from blockfed.transport.http.frame_run import (
    FRAME_HEADER,
    FRAME_SIZE_BITS,
    MIN_PAYLOAD_BYTES,
    FrameRun,
)

Message = TypeVar("Message", bound=Record)

MESSAGE_LENGTH = struct.Struct("<I")
ENCODINGS_BY_CODE = {0: None} | {encoding.frame_code: encoding for encoding in Encoding}
ERROR_FRAME_INDEX = 0xFFFFFFFF  # only in a download; the payload is an ErrorBody
MAX_ERROR_BYTES = 64 << 10
MAX_DETAIL_LENGTH = 10_000  # JSON takes at most 6 bytes for each character


def decode_message(message_type: type[Message], content: bytes, is_reply: bool = False) -> Message:
    """An unknown key or code is an error in a request, but not in a reply."""
    try:
        return (message_type.decode_tolerantly if is_reply else message_type.decode)(content)
    except ValidationError as error:
        detail = f"invalid {message_type.__name__}: {describe_validation_error(error)}"
        raise RequestError(ErrorCode.BAD_REQUEST, detail) from None


def encode_error(error: RequestError) -> bytes:
    detail = error.detail[:MAX_DETAIL_LENGTH]
    return ErrorBody(code=error.code, detail=detail, node=error.node).encode()


def decode_error(content: bytes) -> RequestError:
    body = decode_message(ErrorBody, content, is_reply=True)
    return RequestError(body.code, body.detail, body.node)


def check_size(description: str, size: int, limit: int) -> None:
    if size > limit:
        detail = f"{description} has {size} bytes, above the limit of {limit}"
        raise RequestError(ErrorCode.TOO_LARGE, detail)


def encode_frame(frame: Frame) -> tuple[bytes, memoryview]:
    """Return the header and the payload as bytes."""
    size = frame.payload.nbytes
    if size > MAX_CHUNK_BYTES:
        check_size(f"frame {frame.index}", size, MAX_CHUNK_BYTES)
    payload = frame.payload.cast("B") if size else memoryview(b"")
    code = frame.encoding.frame_code if frame.encoding else 0
    return FRAME_HEADER.pack(frame.index, code << FRAME_SIZE_BITS | size), payload


def decode_frame_header(content: bytes) -> FrameHeader:
    index, word = FRAME_HEADER.unpack(content)
    code, size = divmod(word, 1 << FRAME_SIZE_BITS)
    if size > MAX_CHUNK_BYTES:
        check_size(f"frame {index}", size, MAX_CHUNK_BYTES)
    if code not in ENCODINGS_BY_CODE:
        raise RequestError(ErrorCode.BAD_REQUEST, f"frame {index} has the unknown encoding {code}")
    return FrameHeader(index, size, ENCODINGS_BY_CODE[code])


async def write_error_frame(body: BodyWriter, error: RequestError) -> None:
    await body.write_chunk(*encode_frame(Frame(ERROR_FRAME_INDEX, memoryview(encode_error(error)))))


async def read_whole_body(body: BodyReader, description: str, limit: int) -> bytes:
    content = bytearray()
    while size := await body.read_segment_size():
        check_size(description, len(content) + size, limit)
        content += await body.read_bytes(size, description)
    return bytes(content)


async def read_prefixed_message(body: BodyReader, description: str, limit: int) -> bytes:
    await body.read_segment_size()
    prefix = await body.read_bytes(MESSAGE_LENGTH.size, "the message length")
    (size,) = MESSAGE_LENGTH.unpack(prefix)
    check_size(description, size, limit)
    return await body.read_bytes(size, description)


class BodyFrameReader:
    """The `FrameReader` over the rest of `body`. A payload that was not read is skipped."""

    def __init__(self, body: BodyReader, *, is_download: bool) -> None:
        self._body = body
        self._is_download = is_download
        self._index = self._unread_payload_size = 0
        self._run = FrameRun(body.stream)

    @property
    def transferred_bytes(self) -> int:
        return self._body.stream.transferred_bytes

    async def read_header(self) -> FrameHeader | None:
        if self._unread_payload_size:
            await self.read_payload()
        body = self._body
        if self._run.frames:
            content = self._run.frames[0].header
        else:
            if not await body.read_segment_size():
                return None
            if body.stream.is_turn_over:
                await body.stream.wait_for_turn()
            content = await body.read_bytes(FRAME_HEADER.size, "a frame header")
        header = decode_frame_header(content)
        self._index, self._unread_payload_size, _ = header
        if header.index == ERROR_FRAME_INDEX:
            if not self._is_download:
                detail = f"frame index {header.index} is reserved for the error of a download"
                raise RequestError(ErrorCode.BAD_REQUEST, detail)
            check_size("an error frame", header.size, MAX_ERROR_BYTES)
            raise decode_error(bytes(await self.read_payload()))
        return header

    async def read_payload(self) -> memoryview:
        size, self._unread_payload_size = self._unread_payload_size, 0
        if self._run.frames:
            return (await self._run.take_payload())[0]
        await self._body.read_into(buffer := allocate_buffer(size), "a frame payload")
        return buffer

    async def read_checked_payload(self, spare_bytes: int) -> tuple[memoryview, int]:
        size, run = self._unread_payload_size, self._run
        if not run.frames:
            if size < MIN_PAYLOAD_BYTES or not self._body.claim_chunk_remainder(size):
                payload = await self.read_payload()
                return payload, compute_chunk_checksum(self._index, payload)
            run.add_frame(self._index, b"", size)
        self._unread_payload_size = 0
        return await run.take_payload(spare_bytes)
