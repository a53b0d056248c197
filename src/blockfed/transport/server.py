"""Serves a `Router` over HTTPS with mutual TLS."""

import asyncio
import logging
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

import aiofastnet
from aiohttp import web

from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Download, Frame, Router, Upload
from blockfed.transport import framing
from blockfed.transport.tls import Credentials, parse_peer_certificate

logger = logging.getLogger(__name__)

STALL_TIMEOUT_SECONDS = 120.0
KEEPALIVE_TIMEOUT_SECONDS = 3600.0
LISTEN_BACKLOG = 4096
HTTP_STATUSES = {
    ErrorCode.BAD_REQUEST: 400,
    ErrorCode.CHECKSUM_MISMATCH: 400,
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


@asynccontextmanager
async def serve_router(
    router: Router, credentials: Credentials, host: str, port: int
) -> AsyncIterator[int]:
    """Serve `router` and yield the bound port. Leaving the context cancels running handlers."""
    server = web.Server(
        partial(_handle_request, router),
        handler_cancellation=True,
        access_log=None,
        auto_decompress=False,
        keepalive_timeout=KEEPALIVE_TIMEOUT_SECONDS,
    )
    loop, context = asyncio.get_running_loop(), credentials.server_context
    try:
        listener = await aiofastnet.create_server(
            loop, server, host, port, ssl=context, backlog=LISTEN_BACKLOG
        )
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error.strerror}") from error
    try:
        yield listener.sockets[0].getsockname()[1]
    finally:
        listener.close()
        for connection in server.connections:
            if connection.transport:
                connection.transport.abort()
        await server.shutdown(timeout=1)


async def _handle_request(router: Router, request: web.BaseRequest) -> web.StreamResponse:
    try:
        return await _dispatch_request(router, request)
    except Exception as exception:
        error = _convert_handler_error(request.path, exception)
        status = HTTP_STATUSES.get(error.code, 503)
        body = framing.encode_error(error)
        return web.Response(status=status, body=body, content_type="application/json")


async def _dispatch_request(router: Router, request: web.BaseRequest) -> web.StreamResponse:
    if request.method != "POST" or request.path not in router.routes:
        raise RequestError(ErrorCode.NOT_FOUND, f"no endpoint {request.method} {request.path}")
    endpoint, handler = router.routes[request.path]
    if request.transport is None:
        raise asyncio.CancelledError
    peer = parse_peer_certificate(request.get_extra_info("peercert"))
    router.authorize(peer, endpoint)
    reader = framing.BodyReader(request.content, STALL_TIMEOUT_SECONDS, _convert_read_error)
    description = f"the message for {endpoint.path}"
    if isinstance(endpoint, Upload):
        if "Expect" in request.headers:
            await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            request.writer.output_size = 0
        prefix = await reader.read_exactly(framing.MESSAGE_LENGTH.size, "the message length")
        (size,) = framing.MESSAGE_LENGTH.unpack(prefix)
        framing.check_size(description, size, endpoint.max_request_bytes)
        content = bytes(await reader.read_exactly(size, description))
        reply = await handler(peer, framing.decode_message(endpoint.request_type, content), reader)
    else:
        framing.check_size(description, request.content_length or 0, endpoint.max_request_bytes)
        content = await reader.read_to_end(description, endpoint.max_request_bytes)
        message = framing.decode_message(endpoint.request_type, content)
        if isinstance(endpoint, Download):
            return await _send_frames(request, handler(peer, message))
        reply = await handler(peer, message)
    return web.Response(body=reply.encode(), content_type="application/json")


async def _send_frames(
    request: web.BaseRequest, frames: AsyncIterator[Frame]
) -> web.StreamResponse:
    response = web.StreamResponse()

    async def send_frame(frame: Frame) -> None:
        for piece in framing.encode_frame(frame):
            try:
                await response.prepare(request)
                async with asyncio.timeout(STALL_TIMEOUT_SECONDS):
                    await response.write(piece)
            except OSError:
                if request.transport:
                    request.transport.abort()
                raise asyncio.CancelledError from None

    try:
        async for frame in frames:
            await send_frame(frame)
    except Exception as exception:
        if not response.prepared:
            raise
        body = framing.encode_error(_convert_handler_error(request.path, exception))
        await send_frame(Frame(framing.ERROR_FRAME_INDEX, memoryview(body)))
    finally:
        if isinstance(frames, AsyncGenerator):
            await frames.aclose()
    return response


def _convert_handler_error(path: str, error: Exception) -> RequestError:
    if isinstance(error, RequestError):
        return error
    logger.error("the handler of %s failed", path, exc_info=error)
    return RequestError(ErrorCode.INTERNAL_ERROR, f"{path} raised {type(error).__name__}")


def _convert_read_error(error: Exception) -> RequestError:
    if isinstance(error, TimeoutError):
        detail = f"the request body made no progress for {STALL_TIMEOUT_SECONDS:g} s"
        return RequestError(ErrorCode.UNREACHABLE, detail)
    code = ErrorCode.UNREACHABLE if isinstance(error, OSError) else ErrorCode.BAD_REQUEST
    return RequestError(code, str(error))
