"""The server's side of one request."""

import logging
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import nullcontext
from functools import lru_cache, partial
from http import HTTPStatus
from typing import Any

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.limits import REPLY_UNIT_BYTES, WASTED_REQUEST_UNITS
from blockfed.protocol.rpc import (
    Call,
    DeferrableFrame,
    Download,
    Endpoint,
    Frame,
    Peer,
    Role,
    Router,
    Upload,
)
from blockfed.transport.connections.scheduling import CALL_QUEUE
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http import framing
from blockfed.transport.http.body import BodyReader, BodyWriter
from blockfed.transport.http.heads import read_head
from blockfed.transport.http.upload_progress import ProgressReporter
from blockfed.transport.http.versioning import VERSION_HEADER, check_caller_version
from blockfed.transport.links.full_links import disable_bbr_on_loss
from blockfed.transport.links.tail_probing import restart_probing_on_drain

logger = logging.getLogger(__name__)

CONTINUE_HEAD = b"HTTP/1.1 100 Continue\r\n\r\n"
DOWNLOAD_HEAD = (
    f"HTTP/1.1 200 OK\r\n{VERSION_HEADER}"
    "Content-Type: application/octet-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
).encode()
JSON_TYPE = "application/json"
PAGE_TYPE = "text/plain; version=0.0.4; charset=utf-8"  # the version of Prometheus's text format
HTTP_STATUSES = {
    ErrorCode.BAD_REQUEST: 400,
    ErrorCode.FORBIDDEN: 403,
    ErrorCode.NOT_FOUND: 404,
    ErrorCode.FORKED_HISTORY: 409,
    ErrorCode.STALE_COMMAND: 409,
    ErrorCode.STALE_GRANT: 409,
    ErrorCode.MISSING_STATE: 409,
    ErrorCode.TOO_LARGE: 413,
    ErrorCode.NOT_LEADER: 421,
    ErrorCode.RATE_LIMITED: 429,
    ErrorCode.INTERNAL_ERROR: 500,
    ErrorCode.STORAGE_FULL: 507,
}


class RequestHandler:
    """Reads one request from `stream` and answers it. `cancel` cancels the calling task."""

    def __init__(
        self, router: Router, peer: Peer, stream: TlsStream, cancel: Callable[[], object]
    ) -> None:
        self.error_code: ErrorCode | None = None  # of the reply
        self._router = router
        self._peer = peer
        self._stream = stream
        self._cancel = cancel
        self._path = ""
        self._content_type = JSON_TYPE
        self._body: BodyReader | None = None
        self._transfer_endpoint: Endpoint[Any] | None = None  # of an upload or a download

    async def answer_request(self) -> bool:
        """Return whether the connection can carry another request."""
        started_at, first_bytes = get_monotonic_time(), self._count_bytes()
        try:
            status, content = 200, await self._dispatch_request()
        except Exception as exception:
            status, content = self._record_error(_convert_handler_error(self._path, exception))
        finally:
            if self._transfer_endpoint:
                byte_count = self._count_bytes() - first_bytes
                self._router.record_transfer(
                    self._peer, self._transfer_endpoint, started_at, byte_count
                )
        self._stream.stop_watching()
        self._stream.is_low_priority = False
        is_reusable = self._body is not None and self._body.is_finished
        if content is not None:
            self._router.charge_units(self._peer, len(content) / REPLY_UNIT_BYTES)
            head = _encode_head(status, len(content), is_reusable, self._content_type)
            await self._stream.write(head, content)
        return is_reusable

    def _count_bytes(self) -> int:
        return self._stream.transferred_bytes + self._stream.prefix_bytes

    def _record_error(self, error: RequestError) -> tuple[int, bytes]:
        """Return the status and the content of the reply."""
        self.error_code = error.code
        if error.code is ErrorCode.BAD_REQUEST:
            self._router.charge_units(self._peer, WASTED_REQUEST_UNITS)
        return _get_status(error), framing.encode_error(error)

    async def _dispatch_request(self) -> bytes | None:
        """Return the reply, or None after sending a download."""
        head = await read_head(self._stream, is_reply=False)
        self._path, _, query = head.target.partition("?")
        if head.method == "GET" and self._path in self._router.pages:
            page, render = self._router.pages[self._path]
            self._router.authorize_peer(self._peer, page)
            text, self._content_type = render(), PAGE_TYPE
            return text
        if head.method != "POST" or self._path not in self._router.routes:
            detail = f"no endpoint {head.method} {self._path}"
            raise RequestError(ErrorCode.NOT_FOUND, detail)
        endpoint, handler = self._router.routes[self._path]
        await self._router.throttle_request(self._peer, endpoint)
        self._router.authorize_peer(self._peer, endpoint)
        is_site = self._peer.role == Role.SITE
        is_site_call = is_site and isinstance(endpoint, Call)
        if is_site_call:
            await CALL_QUEUE.acquire_slot()
        if head.expects_continue:
            await self._stream.write(CONTINUE_HEAD)
        # Only downloads are pipelined. Any other input means that the caller has disconnected.
        is_download, stream = isinstance(endpoint, Download), self._stream
        start_watch = stream.watch_disconnection if is_download else stream.start_watching
        watch_caller = partial(start_watch, self._cancel)  # no cycle with `self`
        self._body = body = BodyReader(self._stream, head, watch_caller)
        is_upload = isinstance(endpoint, Upload)
        read_message = framing.read_prefixed_message if is_upload else framing.read_whole_body
        description = f"the message for {self._path}"
        content = await read_message(body, description, endpoint.max_request_bytes)
        self._router.admit_message(self._peer, content)
        # After the read, so that an outdated caller's retries need no new handshake.
        self._peer = check_caller_version(self._peer, query)
        request = framing.decode_message(endpoint.request_type, content)
        self._stream.is_low_priority = is_site and not is_site_call
        self._transfer_endpoint = None if isinstance(endpoint, Call) else endpoint
        if isinstance(endpoint, Download):
            is_node = self._peer.role in (Role.WORKER, Role.REPLICA)
            with (
                disable_bbr_on_loss(self._stream, self._peer.name) if is_node else nullcontext(),
                restart_probing_on_drain(self._stream),
            ):
                await self._send_frames(endpoint, handler(self._peer, request))
            return None
        reader = framing.BodyFrameReader(body, is_download=False)
        async with ProgressReporter(self._stream, head) if is_upload else nullcontext():
            reply = await handler(self._peer, request, *([reader] if is_upload else []))
            while await reader.read_header():
                pass
        if is_site_call:  # one commit ends the long polls of all sites
            await CALL_QUEUE.acquire_slot()
        return bytes(reply.encode())

    async def _send_frames(self, endpoint: Download[Any], frames: AsyncIterator[Frame]) -> None:
        writer = BodyWriter(self._stream, DOWNLOAD_HEAD)
        try:
            async for frame in frames:
                is_full = writer.add_chunk(*framing.encode_frame(frame))
                is_deferrable = isinstance(frame, DeferrableFrame)
                if is_full or not is_deferrable or self._router.throttle.is_enabled:
                    await writer.flush_chunks()
                await self._router.throttle_request(self._peer, endpoint)
        except Exception as exception:
            if not writer.has_started:
                raise
            await framing.write_error_frame(writer, _convert_handler_error(self._path, exception))
        finally:
            if isinstance(frames, AsyncGenerator):
                await frames.aclose()
        self._stream.stop_watching()
        await writer.finish_body()


async def refuse_connection(stream: TlsStream, error: RequestError) -> None:
    """Answer the connection's first request without reading it."""
    content = framing.encode_error(error)
    await stream.write(_encode_head(_get_status(error), len(content), False), content)


def _get_status(error: RequestError) -> int:
    return HTTP_STATUSES.get(error.code, 503)


@lru_cache(maxsize=256)
def _encode_head(
    status: int, content_length: int, is_reusable: bool, content_type: str = JSON_TYPE
) -> bytes:
    return (
        f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\n{VERSION_HEADER}"
        f"Content-Type: {content_type}\r\nContent-Length: {content_length}\r\n"
        f"Connection: {'keep-alive' if is_reusable else 'close'}\r\n\r\n"
    ).encode()


def _convert_handler_error(path: str, error: Exception) -> RequestError:
    if isinstance(error, RequestError):
        return error
    logger.error("the handler of %s failed", path, exc_info=error)
    return RequestError(ErrorCode.INTERNAL_ERROR, f"{path} raised {type(error).__name__}")
