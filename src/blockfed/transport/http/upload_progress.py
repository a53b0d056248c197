"""Interim replies that tell a site that its upload still arrives.

A proxy accepts megabytes at once, so the site's own socket does not show a slow link behind it.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

import h11

from blockfed.concurrency import cancel_tasks
from blockfed.protocol.errors import RequestError
from blockfed.transport.connections.stream import TlsStream

# Releases before 0.3.1 do not ask, and would take an interim reply for the final one.
PROGRESS_HEADER = ("prefer", "processing")
PROGRESS_HEAD = b"HTTP/1.1 102 Processing\r\n\r\n"
PROGRESS_INTERVAL_SECONDS = 2


@asynccontextmanager
async def report_progress(stream: TlsStream, head: h11.Request) -> AsyncIterator[None]:
    """If `head` asks for it, reply after each interval in which the server has read some bytes."""

    async def send_replies() -> None:
        with suppress(RequestError):  # the handler's next read finds the cause
            while True:
                byte_count = stream.transferred_bytes
                await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
                if stream.transferred_bytes > byte_count:
                    await stream.write(PROGRESS_HEAD)

    if tuple(map(str.encode, PROGRESS_HEADER)) not in list(head.headers):
        yield
        return
    task = asyncio.create_task(send_replies())
    try:
        yield
    finally:
        await cancel_tasks([task])


async def wait_for_reply(stream: TlsStream) -> None:
    """Wait for data other than interim replies, each of which restarts the write's timeout."""
    while await stream.skip_prefix(PROGRESS_HEAD):
        stream.restart_timeout()
