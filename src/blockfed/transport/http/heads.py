"""The heads of HTTP/1.1 messages. h11 parses each distinct head once. See journal/streaming.md."""

import functools
from collections.abc import Mapping
from types import MappingProxyType
from typing import NamedTuple

import h11

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.transport.connections.stream import TlsStream

MAX_HEADER_COUNT = 100
MAX_CACHED_HEAD_BYTES = 256  # our own heads are shorter, and differ only in path and length
MAX_CACHED_HEAD_COUNT = 1024


class Head(NamedTuple):
    headers: Mapping[bytes, bytes]  # by lowercase name
    status: int = 0  # of a reply
    method: str = ""  # this and the next fields belong to a request
    target: str = ""
    expects_continue: bool = False

    @property
    def is_interim(self) -> bool:
        return self.status < 200


async def read_head(stream: TlsStream, *, is_reply: bool) -> Head:
    content = await stream.read_until(b"\r\n\r\n", "the HTTP head")
    is_short = len(content) <= MAX_CACHED_HEAD_BYTES
    return (_parse_cached_head if is_short else _parse_head)(content, is_reply)


def _parse_head(content: bytes, is_reply: bool) -> Head:
    if content.count(b"\n") > MAX_HEADER_COUNT + 2:
        detail = f"the HTTP head is above the limit of {MAX_HEADER_COUNT} headers"
        raise RequestError(ErrorCode.TOO_LARGE, detail)
    parser = h11.Connection(h11.CLIENT if is_reply else h11.SERVER)
    if is_reply:  # h11 reads a reply only after a request
        parser.send(h11.Request(method="POST", target="/", headers=[("Host", "unused")]))
    parser.receive_data(content)
    try:
        event = parser.next_event()
    except h11.RemoteProtocolError as error:
        raise RequestError(ErrorCode.BAD_REQUEST, f"invalid HTTP head: {error}") from None
    if (
        not isinstance(event, h11.Request | h11.InformationalResponse | h11.Response)
        or event.http_version != b"1.1"
    ):
        raise RequestError(ErrorCode.BAD_REQUEST, "the HTTP version must be 1.1")
    headers = MappingProxyType(dict(event.headers))
    if not isinstance(event, h11.Request):
        return Head(headers, event.status_code)
    method, target = event.method.decode(), event.target.decode()
    return Head(headers, 0, method, target, parser.they_are_waiting_for_100_continue)


_parse_cached_head = functools.lru_cache(MAX_CACHED_HEAD_COUNT)(_parse_head)
