"""Ends a submission's waits for the cluster at the caller's request, but never its encoding."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NoReturn, TypeVar

from blockfed.concurrency import run_until_first
from blockfed.errors import BlockfedError

Result = TypeVar("Result")

POLL_INTERVAL_SECONDS = 0.05


class UpdateCancelledError(BlockfedError):
    """`is_cancelled` ended the wait for the cluster. The update is neither stored nor sent."""


async def run_until_cancelled(
    awaitable: Awaitable[Result], is_cancelled: Callable[[], bool] | None
) -> Result:
    """Return the result of `awaitable`, or raise `UpdateCancelledError` while it still waits."""
    if is_cancelled is None:
        return await awaitable

    async def raise_when_cancelled() -> NoReturn:
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if is_cancelled():
                raise UpdateCancelledError("the update was cancelled while it awaited the cluster")

    return await run_until_first(awaitable, raise_when_cancelled())
