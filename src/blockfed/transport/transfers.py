"""Schedules the streams of an upload or a download. See journal/links.md.

By kind of path:

- Short. Streams: One for each worker, up to 8. Congestion control on Linux: CUBIC, or Reno if that
  is forbidden.
- Long: a round trip above 5 ms, or a proxy. Streams: 8, or 4 if a relay sends and the round trip is
  below 110 ms. The count doubles up to 16 while that gains 15% and builds no queue. If the last
  transfer had over 6 MiB in flight, the count starts in proportion to that, up to 32. A worker
  accepts 8. Congestion control on Linux: Above 5 ms, BBR if it is allowed. After 3% of loss between
  two servers, they use CUBIC.
"""

import asyncio
import math
import random
from collections.abc import Callable, Coroutine, Mapping, Sequence
from functools import partial
from typing import Any

from blockfed.concurrency import cancel_tasks, get_monotonic_time
from blockfed.protocol.errors import RequestError, RequestTimeoutError
from blockfed.protocol.limits import MAX_PARALLEL_READS
from blockfed.protocol.rpc import Address, Network
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.links.stream_count import MAX_STREAM_COUNT, StreamCountController
from blockfed.transport.request_pipeline import PipelinedBatch
from blockfed.transport.threaded import open_transfer_connections, run_transfer
from blockfed.transport.work_queue import (
    Batch,
    Item,
    ListAlternates,
    WorkerQueue,
    WorkStealer,
)

TRANSFER_TIMEOUT_SECONDS = 10  # without progress
STALL_CHECK_SECONDS = 2  # likewise, until a site asks the leader for the current routing
MAX_PARALLEL_STREAMS = 8  # on a short path, where one stream saturates a worker process
STREAMS_PER_LOADED_SITE = 4  # just above 1,000 sites; see journal/many-sites.md
MAX_LIMITED_BATCH_ITEMS = 16  # under a connection limit, other requests wait for a batch's end
STRAGGLER_CHECK_SECONDS = 0.1
CANCELLATION_TIMEOUT_SECONDS = 1  # a thread that a disk blocks must not delay the caller's timeout

Transfer = Callable[[Address, Batch[Item], Network], Coroutine[Any, Any, None]]
Probe = Callable[[Address, Network], Coroutine[Any, Any, None]]


def choose_stream_count(load_factor: float) -> int:
    """Bound the streams of all sites together, each of which fills 2 MB of socket buffers."""
    if load_factor <= 1:
        return MAX_PARALLEL_STREAMS
    return max(int(STREAMS_PER_LOADED_SITE / load_factor), 1)


def prepare_transfers(network: Network, addresses: Sequence[Address], is_upload: bool) -> None:
    """Start to open the connections of a site's `run_transfers`, and one to every other worker."""
    stream_count = 0
    if isinstance(network, HttpNetwork) and addresses:
        path = network.pool.path
        stream_count = (path.uploads if is_upload else path.downloads).get_initial_count(
            path.scale_handshake_seconds(0.5), network.is_sent_by_relay(addresses[0], is_upload)
        )
    index_count = max(math.ceil(stream_count / max(len(addresses), 1)), 1)
    indexes = range(min(index_count, _get_streams_per_worker(network)))
    open_transfer_connections(network, [(a, index) for index in indexes for a in addresses])


def _get_streams_per_worker(network: Network) -> int:
    return MAX_PARALLEL_READS if isinstance(network, HttpNetwork) and network.has_long_path() else 1


async def run_transfers(
    network: Network,
    items_by_address: Mapping[Address, Sequence[Item]],
    transfer: Transfer[Item],
    *,
    is_streamed: bool = False,
    stream_count: int = MAX_PARALLEL_STREAMS,
    streams_per_worker: int = MAX_PARALLEL_READS,
    list_alternates: ListAlternates[Item] | None = None,
    probe_worker: Probe | None = None,
) -> dict[Address, RequestError]:
    """Pass every item to `transfer`, in batches, and return the error of each failed address.

    The streams of an address share one queue. With `is_streamed`, a permanent error is raised.
    With it and no proxy, or with a single stream, a batch takes items on demand; else its size is
    fixed, and shrinks towards the end. A download without a connection limit then gets a
    `PipelinedBatch`. If a stream is refused or broken while another to its address runs, that one
    repeats the batch.
    With `list_alternates`, other workers take over a straggler's last items.
    After a timeout, `probe_worker` runs at once for every unstarted address of the same node, and
    its own timeout fails that address.
    `transfer` runs on several threads, and on none once this has returned. If this raises, a
    thread that a disk blocks may still run it, until `wait_for_abandoned_transfers` returns.
    On a site's long path, a count that adapts to the throughput replaces `stream_count`.
    """
    streams_per_worker = min(streams_per_worker, _get_streams_per_worker(network))
    is_fixed = not is_streamed and streams_per_worker > 1
    controller: StreamCountController | None = None
    if (
        isinstance(network, HttpNetwork)
        and network.credentials.peer.is_external
        and streams_per_worker > 1
        and (first_address := next(iter(items_by_address), None))
    ):
        path = network.pool.path
        controller = path.uploads if is_streamed else path.downloads
        round_trip_seconds = path.scale_handshake_seconds(0.5)  # also beyond a proxy
        is_sent_by_relay = network.is_sent_by_relay(first_address, is_upload=is_streamed)
        controller.reset_count(round_trip_seconds, is_sent_by_relay)
        probe_queue = None
        if is_sent_by_relay or not is_streamed:  # only the link's sender has exact round trips
            probe_queue = partial(network.pool.measure_queue_seconds, first_address)
        # A proxy buffers megabytes, so only replies show which stream is ready for more.
        is_fixed |= is_sent_by_relay
    queues = [WorkerQueue(*entry, streams_per_worker) for entry in items_by_address.items()]
    random.shuffle(queues)  # spreads simultaneous transfers evenly over the workers
    batches: dict[asyncio.Task[None], Batch[Item]] = {}
    probes: dict[asyncio.Task[None], WorkerQueue[Item]] = {}
    errors: dict[Address, RequestError] = {}
    stealer = WorkStealer(queues, list_alternates) if list_alternates else None
    steal_timer: asyncio.TimerHandle | None = None  # runs while a stream is unused

    def steal_items() -> WorkerQueue[Item] | None:
        nonlocal steal_timer
        if not stealer or errors:
            return None
        if queue := stealer.steal_items(get_monotonic_time()):
            queues.append(queue)
        elif not steal_timer:
            steal_timer = asyncio.get_running_loop().call_later(
                STRAGGLER_CHECK_SECONDS, retry_steal
            )
        return queue

    def retry_steal() -> None:
        nonlocal steal_timer
        steal_timer = None
        if any(queue.items for queue in queues):  # otherwise only a stream's end can return some
            changed.set()

    def get_connection_limit() -> float:
        return network.pool.limiter.get_limit() if isinstance(network, HttpNetwork) else math.inf

    def create_batch(queue: WorkerQueue[Item], allowed_count: int, limit: float) -> Batch[Item]:
        max_count = MAX_LIMITED_BATCH_ITEMS if math.isfinite(limit) else math.inf
        if not is_fixed:
            return Batch(queue, 1, max_count)
        # Without a limit, the count may still grow.
        batch_count = max(2 * allowed_count, MAX_STREAM_COUNT if math.isinf(limit) else 0)

        def get_item_count() -> int:
            return math.ceil(sum(len(queue.items) for queue in queues) / batch_count)

        if is_streamed or math.isfinite(limit):
            return Batch(queue, len(queue.items), min(max_count, get_item_count()))
        return PipelinedBatch(queue, get_item_count, lambda: math.isinf(get_connection_limit()))

    def start_streams(finished_queues: list[WorkerQueue[Item]]) -> None:
        limit = get_connection_limit()
        # From 3 connections on, one remains for the calls to the leader.
        target_count = controller.stream_count if controller else stream_count
        allowed_count = int(min(target_count, limit - 1 if limit > 2 else limit))
        for excess_batch in list(batches.values())[allowed_count:]:
            excess_batch.max_count = 0
        while len(batches) < allowed_count:
            if not (queue := _select_queue(queues, finished_queues) or steal_items()):
                return
            queue.started_at = min(queue.started_at, get_monotonic_time())
            batch = create_batch(queue, allowed_count, limit)
            if batch.items:
                queue.stream_indexes.add(batch.stream_index)
                send = partial(transfer, queue.address, batch)
                stream = run_transfer(network, queue.address, send, batch.stream_index)
                batches[task := asyncio.create_task(stream)] = batch
                task.add_done_callback(lambda _: changed.set())

    def start_probes(node: str) -> None:
        for queue in queues:
            is_unstarted = math.isinf(queue.started_at) and queue.accepts_stream()
            if probe_worker and is_unstarted and queue.address.node == node:
                queue.max_stream_count = 0
                probe = run_transfer(network, queue.address, partial(probe_worker, queue.address))
                probes[task := asyncio.create_task(probe)] = queue
                task.add_done_callback(lambda _: changed.set())

    def finish_probe(task: asyncio.Task[None]) -> None:
        queue = probes.pop(task)
        try:
            task.result()
        except RequestTimeoutError as error:
            errors[queue.address] = error
            return
        except RequestError:
            pass  # a stream fails as quickly, or succeeds
        queue.max_stream_count = streams_per_worker

    def finish_stream(task: asyncio.Task[None]) -> WorkerQueue[Item]:
        batch = batches.pop(task)
        queue = batch.queue
        queue.stream_indexes.discard(batch.stream_index)
        try:
            if queue.address not in errors or not task.cancelled():
                task.result()
        except RequestError as error:
            if queue.owner:  # an alternate's failure is no failure of the transfer
                queues.append(WorkerQueue(queue.owner, [*batch.items, *queue.items]))
                queue.items.clear()
                return queue
            if is_streamed and error.is_permanent:
                raise
            if isinstance(error, RequestTimeoutError):  # the others would each take as long
                for other_task in [t for t, other in batches.items() if other.queue is queue]:
                    other_task.cancel()
                queue.stream_indexes.clear()
                start_probes(queue.address.node)
            queue.items.extend(batch.items)
            queue.max_stream_count = min(queue.max_stream_count, len(queue.stream_indexes))
            if not queue.stream_indexes:
                errors[queue.address] = error
        if stealer and not (queue.items or queue.stream_indexes or queue.address in errors):
            stealer.record_success(queue, get_monotonic_time())
        return queue

    changed = asyncio.Event()
    tasks: list[asyncio.Task[None]] = []
    if controller:
        adaptation = controller.run(path.meter, round_trip_seconds, probe_queue, changed.set)
        tasks.append(asyncio.create_task(adaptation))
        if is_streamed and is_sent_by_relay:  # the proxy's buffers would count as the link's rate
            controller.window_bytes = 0
        else:
            measurement = controller.measure_window(path.meter, round_trip_seconds)
            tasks.append(asyncio.create_task(measurement))
    try:
        start_streams([])
        while batches or probes:
            await changed.wait()
            changed.clear()
            for probe_task in [task for task in probes if task.done()]:
                finish_probe(probe_task)
            finished_queues = [finish_stream(task) for task in list(batches) if task.done()]
            is_tail = finished_queues and not any(queue.items for queue in queues)
            if controller and is_streamed and is_tail and batches:  # only a sender can do this
                path.meter.restart_bandwidth_probing()
            start_streams(finished_queues)
    finally:
        if steal_timer:
            steal_timer.cancel()
        await _cancel_streams([*batches, *probes, *tasks])
    return errors


async def _cancel_streams(tasks: Sequence[asyncio.Task[None]]) -> None:
    def abandon_streams() -> None:
        for task in tasks:
            task.cancel()

    timer = asyncio.get_running_loop().call_later(CANCELLATION_TIMEOUT_SECONDS, abandon_streams)
    try:
        await cancel_tasks(tasks)
    finally:
        timer.cancel()


def _select_queue(
    queues: Sequence[WorkerQueue[Item]], finished_queues: list[WorkerQueue[Item]]
) -> WorkerQueue[Item] | None:
    """Prefer one of `finished_queues`, whose connection is warm, and then the fewest streams."""
    while finished_queues:
        if (queue := finished_queues.pop()).accepts_stream():
            return queue
    for queue in queues:
        if queue.items and not queue.stream_indexes and queue.accepts_stream():
            return queue
    candidates = filter(WorkerQueue.accepts_stream, queues)
    return min(candidates, key=lambda queue: len(queue.stream_indexes), default=None)
