"""Reads a replica's large downloads without delaying its other work. See journal/commit-path.md.

With enough cores, threads decrypt and hash them. Otherwise they run on the caller's event loop,
because on 2 cores the switches of threads made the copy of a version 1.5 times as slow.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, TypeVar

from blockfed.protocol.rpc import Address, Download, FrameReader, Network, Request
from blockfed.resources import count_cores
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.threaded import ThreadedNetwork, run_transfer
from blockfed.transport.tls import Credentials

Item = TypeVar("Item")

CORES_PER_THREAD = 4  # the others run the network stack, the writes and etcd
MAX_THREAD_COUNT = 8
BATCH_BYTES = 2 << 20  # for one switch of threads; a failed download discards its last batch


class _LoopNetwork(HttpNetwork):
    def __init__(self, credentials: Credentials, is_leading: Callable[[], bool]) -> None:
        super().__init__(credentials)
        self._is_leading = is_leading

    def _configure_transfer(self, stream: TlsStream) -> None:
        """A commit takes many loop iterations, so on the leader none may serve every stream."""
        super()._configure_transfer(stream)
        stream.is_low_priority = self._is_leading()


class BulkReader:
    def __init__(self, network: Network, timeout: float, is_leading: Callable[[], bool]) -> None:
        self._network = network
        self._timeout = timeout
        self._thread_count = min(count_cores() // CORES_PER_THREAD, MAX_THREAD_COUNT)
        if isinstance(network, HttpNetwork):  # a simulated one has no threads or priorities
            self._network = (
                ThreadedNetwork(network.credentials)
                if self._thread_count > 1
                else _LoopNetwork(network.credentials, is_leading)
            )
            self._network.revoked_servers = network.revoked_servers

    async def read_items(
        self,
        address: Address,
        endpoint: Download[Request],
        request: Request,
        parse: Callable[[FrameReader], AsyncIterator[Item]],
        store: Callable[[Item], Coroutine[Any, Any, None]],
    ) -> None:
        """Pass each item of `parse`, which may run on a thread, to `store` on the caller's loop."""
        caller_loop = asyncio.get_running_loop()

        async def store_items(items: list[Item]) -> None:
            for item in items:
                await store(item)

        async def read_on_thread(network: Network) -> None:
            def pass_items() -> asyncio.Future[None]:
                future = asyncio.run_coroutine_threadsafe(store_items(items), caller_loop)
                return asyncio.wrap_future(future)

            items: list[Item] = []
            async with network.download(address, endpoint, request, self._timeout) as frames:
                batch_start = frames.transferred_bytes
                async for item in parse(frames):
                    items.append(item)
                    if frames.transferred_bytes - batch_start >= BATCH_BYTES:
                        await pass_items()
                        items, batch_start = [], frames.transferred_bytes
            await pass_items()

        if isinstance(self._network, ThreadedNetwork):
            self._network.start_threads(self._thread_count)
            await run_transfer(self._network, address, read_on_thread)
            return
        async with self._network.download(address, endpoint, request, self._timeout) as frames:
            async for item in parse(frames):
                await store(item)

    async def close(self) -> None:
        if isinstance(self._network, HttpNetwork):
            await self._network.close()
