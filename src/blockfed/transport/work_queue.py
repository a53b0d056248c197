"""The items that one transfer has for each worker, and their move away from a straggler.

See journal/work-stealing.md.

A site that is left waiting for one worker sends or fetches the remaining chunks at their
alternates. In a batch, the owner adds one partial sum from each of them.
"""

import contextlib
import itertools
import math
import statistics
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import Generic, TypeVar

from blockfed.protocol.rpc import Address

STRAGGLER_RATIO = 1.5  # of a queue's running time to the median of the finished ones
MIN_STRAGGLER_SECONDS = 0.25

Item = TypeVar("Item")
ListAlternates = Callable[[Item], Sequence[Address]]  # in order of preference


class WorkerQueue(Generic[Item]):
    def __init__(
        self,
        address: Address,
        items: Sequence[Item],
        max_stream_count: int = 1,
        owner: Address | None = None,  # set if the items were taken from that worker's queue
    ) -> None:
        self.address = address
        self.items = deque(items)
        self.max_stream_count = max_stream_count
        self.owner = owner
        self.stream_indexes: set[int] = set()  # of the running streams
        self.started_at = math.inf

    def accepts_stream(self) -> bool:
        return bool(self.items) and len(self.stream_indexes) < self.max_stream_count


class Batch(Generic[Item]):
    """The items of one request: `initial_count` at once, and up to `max_count` on demand."""

    def __init__(self, queue: WorkerQueue[Item], initial_count: int, max_count: float) -> None:
        self.queue = queue
        self.stream_index = next(i for i in itertools.count() if i not in queue.stream_indexes)
        self.items: list[Item] = []
        self._item_ids: set[int] = set()
        self.max_count = max_count
        while len(self.items) < initial_count and self._take_item():
            pass

    def __iter__(self) -> Iterator[Item]:
        for index in itertools.count():
            if index == len(self.items) and not self._take_item():
                return
            yield self.items[index]

    def list_expected_items(self) -> list[Item]:
        """Return what the iteration yields, unless another stream takes from the queue."""
        spare_count = int(min(max(self.max_count - len(self.items), 0), len(self.queue.items)))
        return [*self.items, *itertools.islice(self.queue.items.copy(), spare_count)]

    def claim_item(self, item: Item) -> bool:
        """Take the expected items up to `item`. Returns False if another stream has taken it."""
        while id(item) not in self._item_ids:
            if not self._take_item():
                return False
        return True

    def _take_item(self) -> bool:
        if len(self.items) < self.max_count:
            with contextlib.suppress(IndexError):  # other threads take from the queue too
                self.items.append(self.queue.items.popleft())
                self._item_ids.add(id(self.items[-1]))
                return True
        return False


class WorkStealer(Generic[Item]):
    """Gives the last items of a straggling queue to workers that have finished their own."""

    def __init__(
        self, queues: Sequence[WorkerQueue[Item]], list_alternates: ListAlternates[Item]
    ) -> None:
        self._unfinished_queues = dict.fromkeys(queues)
        self._list_alternates = list_alternates
        self._idle_addresses: set[Address] = set()
        self._durations: list[float] = []
        self._straggler_seconds = math.inf  # the running time above which a queue is a straggler

    def record_success(self, queue: WorkerQueue[Item], now: float) -> None:
        """Call this once every item of `queue` is transferred. A failed worker is never idle."""
        if queue in self._unfinished_queues:
            del self._unfinished_queues[queue]
            is_straggler = self._is_straggler(queue, now)
            self._durations.append(now - queue.started_at)
            seconds = STRAGGLER_RATIO * statistics.median(self._durations)
            self._straggler_seconds = max(seconds, MIN_STRAGGLER_SECONDS)
            if is_straggler:
                return
        self._idle_addresses.add(queue.address)

    def steal_items(self, now: float) -> WorkerQueue[Item] | None:
        """Return a new queue with items of the oldest straggler that has an idle alternate."""
        stragglers = (q for q in self._unfinished_queues if self._is_straggler(q, now))
        for queue in sorted(stragglers, key=lambda queue: queue.started_at):
            items: list[Item] = []
            with contextlib.suppress(IndexError):  # its streams run on other threads
                alternates = self._list_alternates(queue.items[-1])
                address = next(filter(self._idle_addresses.__contains__, alternates), None)
                while address and self._list_alternates(queue.items[-1]) == alternates:
                    items.append(queue.items.pop())
            if items and address:
                self._idle_addresses.remove(address)
                return WorkerQueue(address, items, owner=queue.address)
        return None

    def _is_straggler(self, queue: WorkerQueue[Item], now: float) -> bool:
        return now - queue.started_at > self._straggler_seconds
