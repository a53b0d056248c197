"""Interim replies that tell a site that its upload still arrives.

A proxy accepts megabytes at once, so the site's own socket does not show a slow link behind it.
"""

import asyncio
from collections.abc import Awaitable
from contextlib import suppress
from functools import partial

from blockfed.concurrency import cancel_tasks
from blockfed.protocol.errors import RequestError
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http.heads import Head

PROGRESS_HEADER = "Prefer: processing\r\n"
PROGRESS_HEAD = b"HTTP/1.1 102 Processing\r\n\r\n"
PROGRESS_INTERVAL_SECONDS = 2


class ProgressReporter:
    """If `head` asks for it, replies after each interval in which the server has read some bytes.

    Most uploads end within the first interval, and so need no task.
    """

    def __init__(self, stream: TlsStream, head: Head) -> None:
        self._stream = stream
        self._is_requested = head.headers.get(b"prefer") == b"processing"
        self._timer: asyncio.TimerHandle | None = None
        self._task: asyncio.Task[None] | None = None

    async def __aenter__(self) -> None:
        if self._is_requested:
            self._timer = asyncio.get_running_loop().call_later(
                PROGRESS_INTERVAL_SECONDS, self._start_task, self._stream.transferred_bytes
            )

    async def __aexit__(self, *exception_info: object) -> None:
        if self._timer:
            self._timer.cancel()
        if self._task:
            await cancel_tasks([self._task])

    def _start_task(self, byte_count: int) -> None:
        self._timer, self._task = None, asyncio.create_task(_send_replies(self._stream, byte_count))


async def _send_replies(stream: TlsStream, byte_count: int) -> None:
    with suppress(RequestError):  # the handler's next read finds the cause
        while True:
            if stream.transferred_bytes > byte_count:
                await stream.write(PROGRESS_HEAD)
            byte_count = stream.transferred_bytes
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)


async def run_until_reply(stream: TlsStream, sending: Awaitable[None]) -> None:
    """Await `sending`, but cancel it once the final reply starts or the connection fails."""
    tasks: list[asyncio.Task[RequestError | None]] = []  # only after the first input

    def start_task(scope: asyncio.Timeout) -> None:
        tasks.append(asyncio.create_task(_expire_on_reply(stream, scope)))

    try:
        async with asyncio.timeout(None) as scope:
            if stream.has_buffered_data():
                start_task(scope)
            else:
                stream.start_watching(partial(start_task, scope))
            await sending
    except TimeoutError:
        if not scope.expired():
            raise
        if error := tasks.pop().result():
            raise error from None
    finally:
        del scope  # it refers to this task, which keeps an error's traceback
        stream.stop_watching()
        if tasks:
            await cancel_tasks(tasks)


async def _expire_on_reply(stream: TlsStream, scope: asyncio.Timeout) -> RequestError | None:
    failure = None
    try:
        while await stream.skip_prefix(PROGRESS_HEAD):
            stream.restart_timeout()
    except RequestError as error:
        failure = error
    scope.reschedule(0)
    return failure
