"""Keeps versions from deletion while they are downloaded."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Iterable
from typing import NoReturn

from blockfed.concurrency import cancel_tasks
from blockfed.protocol.errors import RequestError
from blockfed.protocol.leases import LEASE_SECONDS, SET_LEASE, LeaseRequest
from blockfed.transport.leader import LeaderClient

RENEWAL_INTERVAL_SECONDS = LEASE_SECONDS / 12
RELEASE_TIMEOUT_SECONDS = 2  # a lease that is not released expires


@contextlib.asynccontextmanager
async def lease_versions(leader: LeaderClient, numbers: Iterable[int]) -> AsyncIterator[set[int]]:
    """Yield those of `numbers` that are leased, and renew the lease until the block ends."""
    request = LeaseRequest(lease_id=secrets.token_hex(8), numbers=tuple(numbers))

    async def renew_lease() -> NoReturn:
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL_SECONDS)
            await leader.call(SET_LEASE, request)

    leased_numbers = set((await leader.call(SET_LEASE, request)).numbers)
    renewal = asyncio.create_task(renew_lease())
    try:
        yield leased_numbers
    finally:
        await cancel_tasks([renewal])
        # A call through `leader` would clear the errors that explain a timeout of the block.
        releasing_leader = leader.copy_route()
        with contextlib.suppress(TimeoutError, RequestError):
            async with asyncio.timeout(RELEASE_TIMEOUT_SECONDS):
                await releasing_leader.call(SET_LEASE, request.replace(numbers=()))


class VersionLease:
    """The lease of one fetch, on at most one version at a time."""

    def __init__(self, leader: LeaderClient) -> None:
        self._leader = leader
        self._number: int | None = None
        self._exit_stack = contextlib.AsyncExitStack()

    async def select_version(self, number: int) -> None:
        if number != self._number:
            await self.aclose()
            await self._exit_stack.enter_async_context(lease_versions(self._leader, [number]))
            self._number = number

    async def aclose(self) -> None:
        self._number = None
        await self._exit_stack.aclose()
