"""A `MetadataStore` on its own thread, so that a busy event loop causes no timeout of etcd."""

import asyncio
import threading
from collections.abc import AsyncIterator, Coroutine
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import Any

from blockfed.concurrency import Result
from blockfed.server.metadata.prefix import PrefixedStore
from blockfed.server.metadata.store import MetadataStore, Transaction, TransactionResult
from blockfed.transport.thread_pool import create_event_loop


async def run_on_loop(
    loop: asyncio.AbstractEventLoop | None, coroutine: Coroutine[Any, Any, Result]
) -> Result:
    """Run `coroutine` on `loop`, by default the caller's. A cancellation does not wait for it."""
    if loop is None or loop is asyncio.get_running_loop():
        return await coroutine
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, loop))


class ThreadedStore:
    def __init__(self, store: MetadataStore, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self._store = store

    async def get(self, key: str) -> bytes | None:
        return await run_on_loop(self.loop, self._store.get(key))

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        return await run_on_loop(self.loop, self._store.get_prefix(prefix))

    async def transact(self, transaction: Transaction) -> TransactionResult:
        return await run_on_loop(self.loop, self._store.transact(transaction))


@asynccontextmanager
async def open_threaded_store(
    manager: AbstractAsyncContextManager[MetadataStore], *prefixes: str
) -> AsyncIterator[ThreadedStore]:
    """Enter `manager` on a new thread, and yield its keys under the nested `prefixes`."""
    loop, stop_requested = create_event_loop(), asyncio.Event()

    def run_loop() -> None:
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(stop_requested.wait())

    threading.Thread(target=run_loop, name="blockfed-etcd", daemon=True).start()
    try:
        store = await run_on_loop(loop, manager.__aenter__())
        try:
            for prefix in filter(None, prefixes):
                store = PrefixedStore(store, prefix)
            yield ThreadedStore(store, loop)
        finally:
            await run_on_loop(loop, manager.__aexit__(None, None, None))
    finally:
        loop.call_soon_threadsafe(stop_requested.set)
