"""Continues a socket operation whenever its socket is ready, without resuming the waiting task.

A frame takes several wake-ups, and a round trip through asyncio for each one costs about as much
CPU time as the frame's encryption. See journal/turnaround.md.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from selectors import EVENT_READ, EVENT_WRITE, DefaultSelector

from blockfed.transport.scheduling import TURNS_PER_ITERATION

_BOTH_EVENTS = EVENT_READ | EVENT_WRITE

Attempt = Callable[[], bool]  # returns whether the operation is complete
_Key = tuple[int, int]  # a descriptor and one event


async def repeat_attempt(
    descriptor: int, event: int, attempt: Attempt, timeout: float | None, is_low_priority: bool
) -> bool:
    """Return True once `attempt` does, or False after `timeout` seconds without `event`."""
    loop = asyncio.get_running_loop()
    poller = _pollers.get((loop, is_low_priority)) or _Poller(loop, is_low_priority)
    operation = _Operation(poller, (descriptor, event), attempt)
    poller.add_operation(operation)
    try:
        if timeout is not None:
            operation.check_timeout(timeout)
        return await operation.result
    finally:
        poller.remove_operation(operation)


class _Operation:
    def __init__(self, poller: "_Poller", key: _Key, attempt: Attempt) -> None:
        self.key = key
        self.result: asyncio.Future[bool] = poller.loop.create_future()
        self.timer: asyncio.TimerHandle | None = None
        self._poller = poller
        self._attempt = attempt
        self._ready_at = poller.loop.time()

    def run_attempt(self) -> None:
        if self.result.done():
            return
        try:
            if self._attempt():
                self.result.set_result(True)
        except Exception as error:
            self.result.set_exception(error)
        self._ready_at = self._poller.loop.time()

    def check_timeout(self, timeout: float) -> None:
        """Readiness wins over an expired timer, so neither a pause nor a long queue times out."""
        loop = self._poller.loop
        if self._ready_at + timeout > loop.time():
            self.timer = loop.call_at(self._ready_at + timeout, self.check_timeout, timeout)
        elif self.key in self._poller.list_ready_keys():
            self.timer = loop.call_later(timeout, self.check_timeout, timeout)
        elif not self.result.done():
            self.result.set_result(False)


class _Poller:
    """Serves ready sockets in FIFO order, and exists only while it has operations.

    At low priority it serves only `TURNS_PER_ITERATION` of them in each iteration of `loop`.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop, is_low_priority: bool) -> None:
        self.loop = loop
        self._is_low_priority = is_low_priority
        self._selector = DefaultSelector()
        self._operations: dict[_Key, _Operation] = {}
        self._ready_keys: deque[_Key] = deque()
        loop.add_reader(self._selector.fileno(), self._run_attempts)
        _pollers[loop, is_low_priority] = self

    def add_operation(self, operation: _Operation) -> None:
        descriptor, event = operation.key
        if (descriptor, event ^ _BOTH_EVENTS) in self._operations:
            self._selector.modify(descriptor, _BOTH_EVENTS)
        else:
            self._selector.register(descriptor, event)
        self._operations[operation.key] = operation

    def remove_operation(self, operation: _Operation) -> None:
        descriptor, event = operation.key
        del self._operations[operation.key]
        if operation.timer:
            operation.timer.cancel()
        if (descriptor, event ^ _BOTH_EVENTS) in self._operations:
            self._selector.modify(descriptor, event ^ _BOTH_EVENTS)
        elif self._operations:
            self._selector.unregister(descriptor)
        else:
            del _pollers[self.loop, self._is_low_priority]
            self.loop.remove_reader(self._selector.fileno())
            self._selector.close()

    def list_ready_keys(self) -> list[_Key]:
        return [
            (key.fd, event)
            for key, events in self._selector.select(0)
            for event in (EVENT_READ, EVENT_WRITE)
            if events & event
        ]

    def _run_attempts(self) -> None:
        ready_keys = self._ready_keys
        if not ready_keys:
            ready_keys.extend(self.list_ready_keys())
        turn_count = TURNS_PER_ITERATION if self._is_low_priority else len(ready_keys)
        for _ in range(min(turn_count, len(ready_keys))):
            if operation := self._operations.get(ready_keys.popleft()):
                operation.run_attempt()


_pollers: dict[tuple[asyncio.AbstractEventLoop, bool], _Poller] = {}
