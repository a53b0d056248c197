"""Schedules the streams of an upload or a download. See journal/links.md."""

import asyncio
import contextlib
import itertools
import math
import random
from collections import deque
from collections.abc import Callable, Coroutine, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, Generic, TypeVar

from blockfed.concurrency import cancel_tasks
from blockfed.protocol.errors import RequestError, RequestTimeoutError
from blockfed.protocol.limits import MAX_PARALLEL_READS
from blockfed.protocol.rpc import Address, Network
from blockfed.transport.client import HttpNetwork
from blockfed.transport.stream_count import StreamCountController
from blockfed.transport.threaded import run_transfer

TRANSFER_TIMEOUT_SECONDS = 10  # without progress
MAX_PARALLEL_STREAMS = 8  # on a short path, where one stream saturates a worker process
MAX_LIMITED_BATCH_ITEMS = 16  # under a connection limit, other requests wait for a batch's end

Item = TypeVar("Item")
Transfer = Callable[[Address, Iterator[Item], Network], Coroutine[Any, Any, None]]


class _WorkerQueue(Generic[Item]):
    def __init__(self, address: Address, items: Sequence[Item], max_stream_count: int) -> None:
        self.address = address
        self.items = deque(items)
        self.max_stream_count = max_stream_count
        self.stream_indexes: set[int] = set()  # of the running streams

    def accepts_stream(self) -> bool:
        return bool(self.items) and len(self.stream_indexes) < self.max_stream_count


class _Batch(Generic[Item]):
    """The items of one request: `initial_count` at once, and up to `max_count` on demand."""

    def __init__(self, queue: _WorkerQueue[Item], initial_count: int, max_count: float) -> None:
        self.queue = queue
        self.stream_index = next(i for i in itertools.count() if i not in queue.stream_indexes)
        self.items: list[Item] = []
        self.max_count = max_count
        while len(self.items) < initial_count and self._take_item():
            pass

    def __iter__(self) -> Iterator[Item]:
        for index in itertools.count():
            if index == len(self.items) and not self._take_item():
                return
            yield self.items[index]

    def _take_item(self) -> bool:
        if len(self.items) < self.max_count:
            with contextlib.suppress(IndexError):  # other threads take from the queue too
                self.items.append(self.queue.items.popleft())
                return True
        return False


async def run_transfers(
    network: Network,
    items_by_address: Mapping[Address, Sequence[Item]],
    transfer: Transfer[Item],
    *,
    is_streamed: bool = False,
    stream_count: int = MAX_PARALLEL_STREAMS,
    streams_per_worker: int = MAX_PARALLEL_READS,
) -> dict[Address, RequestError]:
    """Pass every item to `transfer`, in batches, and return the error of each failed address.

    The streams of an address share one queue. With `is_streamed`, a batch takes items on demand
    and a permanent error is raised; else its size is fixed, and shrinks towards the end.
    If a stream is refused or broken while
    another to its address runs, that one repeats the batch. `transfer` runs on several threads.
    On a site's long path, a count that adapts to the throughput replaces `stream_count`.
    """
    controller: StreamCountController | None = None
    is_long_path = isinstance(network, HttpNetwork) and network.has_long_path()
    streams_per_worker = min(streams_per_worker, MAX_PARALLEL_READS if is_long_path else 1)
    if (
        isinstance(network, HttpNetwork)
        and network.credentials.peer.is_external
        and streams_per_worker > 1
    ):
        path = network.pool.path
        controller = path.uploads if is_streamed else path.downloads
    queues = [_WorkerQueue(*entry, streams_per_worker) for entry in items_by_address.items()]
    random.shuffle(queues)  # spreads simultaneous transfers evenly over the workers
    batches: dict[asyncio.Task[None], _Batch[Item]] = {}
    errors: dict[Address, RequestError] = {}

    def start_streams(finished_queues: list[_WorkerQueue[Item]]) -> None:
        limit = network.pool.limiter.get_limit() if isinstance(network, HttpNetwork) else math.inf
        # From 3 connections on, one remains for the calls to the leader.
        target_count = controller.stream_count if controller else stream_count
        allowed_count = int(min(target_count, limit - 1 if limit > 2 else limit))
        for excess_batch in list(batches.values())[allowed_count:]:
            excess_batch.max_count = 0
        while len(batches) < allowed_count:
            if not (queue := _select_queue(queues, finished_queues)):
                return
            max_count = MAX_LIMITED_BATCH_ITEMS if math.isfinite(limit) else math.inf
            if not is_streamed and streams_per_worker > 1:
                item_count = sum(len(queue.items) for queue in queues)
                max_count = min(max_count, math.ceil(item_count / (2 * allowed_count)))
            batch = _Batch(queue, 1 if is_streamed else len(queue.items), max_count)
            if batch.items:
                queue.stream_indexes.add(batch.stream_index)
                send = partial(transfer, queue.address, iter(batch))
                stream = run_transfer(network, queue.address, send, batch.stream_index)
                batches[task := asyncio.create_task(stream)] = batch
                task.add_done_callback(lambda _: changed.set())

    def finish_stream(task: asyncio.Task[None]) -> _WorkerQueue[Item]:
        batch = batches.pop(task)
        queue = batch.queue
        queue.stream_indexes.discard(batch.stream_index)
        try:
            if queue.address not in errors or not task.cancelled():
                task.result()
        except RequestError as error:
            if is_streamed and error.is_permanent:
                raise
            if isinstance(error, RequestTimeoutError):  # the others would each take as long
                for other_task in [t for t, other in batches.items() if other.queue is queue]:
                    other_task.cancel()
                queue.stream_indexes.clear()
            queue.items.extend(batch.items)
            queue.max_stream_count = min(queue.max_stream_count, len(queue.stream_indexes))
            if not queue.stream_indexes:
                errors[queue.address] = error
        return queue

    changed = asyncio.Event()
    tasks: list[asyncio.Task[None]] = []
    if controller:
        round_trip_seconds = path.scale_handshake_seconds(0.5)  # also beyond a proxy
        adaptation = controller.run(path.meter, round_trip_seconds, changed.set)
        tasks.append(asyncio.create_task(adaptation))
    try:
        start_streams([])
        while batches:
            await changed.wait()
            changed.clear()
            start_streams([finish_stream(task) for task in list(batches) if task.done()])
    finally:
        await cancel_tasks([*batches, *tasks])
    return errors


def _select_queue(
    queues: Sequence[_WorkerQueue[Item]], finished_queues: list[_WorkerQueue[Item]]
) -> _WorkerQueue[Item] | None:
    """Prefer one of `finished_queues`, whose connection is warm, and then the fewest streams."""
    while finished_queues:
        if (queue := finished_queues.pop()).accepts_stream():
            return queue
    candidates = filter(_WorkerQueue.accepts_stream, queues)
    return min(candidates, key=lambda queue: len(queue.stream_indexes), default=None)
