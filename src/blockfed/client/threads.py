"""How the client shares work between threads. See journal/site-throughput.md."""

import operator
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import TypeVar

from blockfed.transport.thread_pool import ThreadPool

Item = TypeVar("Item")
Result = TypeVar("Result")

THREAD_COUNT = 8
BATCH_BYTES = 12 << 20  # for one thread; less work than this starts no thread
SWITCH_INTERVAL_SECONDS = 1e-4


def map_chunks(
    function: Callable[[Item], Result],
    items: Iterable[Item],
    get_size: Callable[[Item], int] = operator.attrgetter("size"),
) -> list[Result]:
    """Return the results in order. `items` is read only as fast as the threads finish them."""
    results: list[Result] = []
    futures: deque[Future[list[Result]]] = deque()
    batch, batch_bytes = [], 0
    with ThreadPool(THREAD_COUNT) as executor:
        for item in items:
            batch.append(item)
            if (batch_bytes := batch_bytes + get_size(item)) >= BATCH_BYTES:
                futures.append(executor.submit(list, map(function, batch)))
                batch, batch_bytes = [], 0
            if len(futures) > THREAD_COUNT:
                results += futures.popleft().result()
        last_results = list(map(function, batch))
    return [*results, *(result for future in futures for result in future.result()), *last_results]


class _ShortSwitchInterval:
    """Shortens the interpreter's switch interval while any transfer runs.

    A transfer releases the GIL for every TLS record. A busy Python thread would then keep it for
    the default 5 ms each time.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entry_count = 0

    def __enter__(self) -> None:
        with self._lock:
            self._entry_count += 1
            if self._entry_count == 1:
                self._original_interval = sys.getswitchinterval()
                sys.setswitchinterval(min(self._original_interval, SWITCH_INTERVAL_SECONDS))

    def __exit__(self, *exception_info: object) -> None:
        with self._lock:
            self._entry_count -= 1
            if self._entry_count == 0:
                sys.setswitchinterval(self._original_interval)


short_switch_interval = _ShortSwitchInterval()
