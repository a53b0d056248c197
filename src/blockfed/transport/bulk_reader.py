"""Decrypts and hashes a server's large downloads on threads. See journal/commit-path.md.

That spreads them over the cores. It also keeps them off a leader's event loop, where each
iteration would serve every stream before the commit's next step.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, TypeVar

from blockfed.protocol.rpc import Address, Download, FrameReader, Network, Request
from blockfed.resources import count_cores
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.threaded import ThreadedNetwork, run_transfer

Item = TypeVar("Item")

MAX_THREAD_COUNT = 8


class BulkReader:
    def __init__(self, network: Network, timeout: float) -> None:
        self._timeout = timeout
        self._network = network
        if isinstance(network, HttpNetwork):  # a simulated network has no threads
            self._network = ThreadedNetwork(network.credentials)
            self._network.revoked_servers = network.revoked_servers

    async def read_items(
        self,
        address: Address,
        endpoint: Download[Request],
        request: Request,
        parse: Callable[[FrameReader], AsyncIterator[Item]],
        store: Callable[[Item], Coroutine[Any, Any, None]],
    ) -> None:
        """Run `parse` on a thread, and `store` for each of its items on the caller's event loop."""
        caller_loop = asyncio.get_running_loop()

        async def read_frames(network: Network) -> None:
            async with network.download(address, endpoint, request, self._timeout) as frames:
                async for item in parse(frames):
                    if asyncio.get_running_loop() is caller_loop:
                        await store(item)
                    else:
                        future = asyncio.run_coroutine_threadsafe(store(item), caller_loop)
                        await asyncio.wrap_future(future)

        if isinstance(self._network, ThreadedNetwork):
            self._network.start_threads(min(count_cores(), MAX_THREAD_COUNT))
        await run_transfer(self._network, address, read_frames)

    async def close(self) -> None:
        if isinstance(self._network, ThreadedNetwork):
            await self._network.close()
