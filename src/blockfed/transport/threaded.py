"""Spreads one site's transfers over threads. See journal/site-throughput.md.

A whole transfer runs on one thread, with the code that produces or consumes its frames. Handing
each frame to another thread would cost as much as it saves.
"""

import asyncio
import contextlib
import threading
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable
from concurrent.futures import Future
from typing import Any, TypeVar

from blockfed.protocol.rpc import Address, Network
from blockfed.transport.connections.stream import TlsStream
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.thread_pool import create_event_loop

Result = TypeVar("Result")

BLOCKING_SECONDS = 0.005  # in which a datacenter moves a whole frame


class _ThreadNetwork(HttpNetwork):
    def _configure_transfer(self, stream: TlsStream) -> None:
        """Each return to the event loop releases the GIL four times, and a busy thread takes it."""
        if self.has_long_path():
            super()._configure_transfer(stream)
        else:
            stream.allow_blocking(BLOCKING_SECONDS)


class TransferThread(threading.Thread):
    """An event loop with its own connections."""

    def __init__(self, network: HttpNetwork) -> None:
        super().__init__(name="blockfed-transfer", daemon=True)
        self.network = network
        self.loop = create_event_loop()
        self.cancelled_transfers: set[asyncio.Future[object]] = set()  # that have not ended yet
        self._stop_requested = asyncio.Event()
        self.start()

    def run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(self._stop_requested.wait())
            runner.run(self.network.close())

    async def run_transfer(
        self, transfer: Callable[[Network], Coroutine[Any, Any, Result]]
    ) -> Result:
        """Run `transfer` on this thread, for a caller on another one.

        As with a local task, a cancellation returns only once `transfer` has ended, so that it
        shares no state with a retry. A second cancellation abandons it; the caller must then
        await `wait_for_abandoned_transfers` before it uses that state again.
        """
        tasks: list[asyncio.Task[Result]] = []
        completion: Future[object] = Future()

        def start_task() -> None:
            tasks.append(task := self.loop.create_task(transfer(self.network)))
            task.add_done_callback(
                lambda _: completion.set_result(task.cancelled() or task.exception())
            )

        self.loop.call_soon_threadsafe(start_task)
        waiters = [asyncio.wrap_future(completion)]
        try:
            await asyncio.wait(waiters)
        except asyncio.CancelledError:
            self.cancelled_transfers.add(waiters[0])
            waiters[0].add_done_callback(self.cancelled_transfers.discard)
            with contextlib.suppress(RuntimeError):  # the loop is closed, so the task has ended
                self.loop.call_soon_threadsafe(lambda: tasks[0].cancel())
            await asyncio.wait(waiters)
            raise
        return tasks[0].result()

    def stop(self) -> None:
        self.loop.call_soon_threadsafe(self._stop_requested.set)
        self.join()


class ThreadedNetwork(HttpNetwork):
    """Gives each stream of a server a fixed thread, so that transfers reuse its connection."""

    threads: tuple[TransferThread, ...] = ()

    def start_threads(self, count: int) -> None:
        if not self.threads:
            self._thread_indexes: dict[Address, int] = {}
            self.threads = tuple(TransferThread(self._copy_settings()) for _ in range(count))

    def select_thread(self, address: Address, stream_index: int) -> TransferThread:
        index = self._thread_indexes.setdefault(address, len(self._thread_indexes))
        return self.threads[(index + stream_index) % len(self.threads)]

    async def close(self) -> None:
        threads, self.threads = self.threads, ()
        for thread in threads:
            thread.stop()
        await super().close()

    def _copy_settings(self) -> HttpNetwork:
        copy = _ThreadNetwork(self.credentials, gateway=self._gateway)
        copy._proxy, copy.revoked_servers = self._proxy, self.revoked_servers
        copy.pool.limiter, copy.pool.path = self.pool.limiter, self.pool.path
        return copy


async def run_transfer(
    network: Network,
    address: Address,
    transfer: Callable[[Network], Coroutine[Any, Any, Result]],
    stream_index: int = 0,
) -> Result:
    """Run `transfer` on the thread for `address` and `stream_index`, if `network` has threads."""
    if not (isinstance(network, ThreadedNetwork) and network.threads):
        return await transfer(network)
    return await network.select_thread(address, stream_index).run_transfer(transfer)


def open_transfer_connections(network: Network, streams: Iterable[tuple[Address, int]]) -> None:
    """Start to connect for each address and stream index, on the thread of its `run_transfer`."""
    if not (isinstance(network, ThreadedNetwork) and network.threads):
        for address, count in Counter(address for address, _ in streams).items():
            network.open_idle_connections(address, count)
        return
    counts = Counter((network.select_thread(*stream), stream[0]) for stream in streams)
    for (thread, address), count in counts.items():
        thread.loop.call_soon_threadsafe(thread.network.open_idle_connections, address, count)


async def wait_for_abandoned_transfers(network: Network) -> None:
    """Return once every transfer that was cancelled before this call has ended on its thread."""
    threads = network.threads if isinstance(network, ThreadedNetwork) else ()
    if transfers := [transfer for thread in threads for transfer in thread.cancelled_transfers]:
        await asyncio.wait(transfers)
