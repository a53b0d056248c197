"""Continues a socket operation whenever its socket is ready, without resuming the waiting task.

A frame takes several wake-ups, and a round trip through asyncio for each one costs about as much
CPU time as the frame's encryption. See journal/turnaround.md.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from selectors import EVENT_READ, EVENT_WRITE, DefaultSelector

from blockfed.transport.connections.scheduling import TURNS_PER_ITERATION

_BOTH_EVENTS = EVENT_READ | EVENT_WRITE

Attempt = Callable[[], bool]  # returns whether the operation is complete


class SocketWaiter:
    """Runs one operation at a time for one `event` of a socket. Close it before the socket.

    The registration and the timer outlast an operation, because the next one usually follows.
    """

    def __init__(self, descriptor: int, event: int) -> None:
        self.descriptor = descriptor
        self.event = event
        self._loop = asyncio.get_running_loop()
        self._poller: _Poller | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._attempt: Attempt | None = None
        self._callback: Callable[[], object] | None = None
        self._timeout: float | None = None

    def repeat_attempt(
        self, attempt: Attempt, timeout: float | None, is_low_priority: bool
    ) -> asyncio.Future[bool]:
        """Resolve to True once `attempt` does, or to False after `timeout` s without readiness."""
        self._attempt, self._timeout, self._ready_at = attempt, timeout, self._loop.time()
        self._result: asyncio.Future[bool] = self._loop.create_future()
        if self._poller is None or self._poller.is_low_priority != is_low_priority:
            self._register_socket(is_low_priority)
        if timeout is not None and not (
            self._timer and self._timer.when() <= self._ready_at + timeout
        ):
            self._start_timer(self._ready_at + timeout)
        return self._result

    def set_callback(self, callback: Callable[[], object] | None) -> None:
        """Between two operations, call `callback` once when the socket is ready."""
        self._callback = callback
        # The queue of the low priority may still list a socket that is no longer ready.
        if callback and (self._poller is None or self._poller.is_low_priority):
            self._register_socket(is_low_priority=False)

    def close(self) -> None:
        self._unregister_socket()
        if self._timer:
            self._timer.cancel()
        self._attempt = self._callback = self._timer = None
        self._result = self._loop.create_future()  # a failed one's traceback refers to `self`

    def is_stalled(self, seconds: float) -> bool:
        """Return whether an operation has waited that long for the peer, and not for its turn."""
        return (
            self._poller is not None
            and self._attempt is not None
            and not self._result.done()
            and self._loop.time() - self._ready_at >= seconds
            and (self.descriptor, self.event) not in self._poller.list_ready_keys()
        )

    def handle_readiness(self) -> None:
        if callback := self._callback:
            self._callback = None
            callback()
            return
        if self._attempt is None or self._result.done():
            self._unregister_socket()
            return
        try:
            if self._attempt():
                self._attempt = None
                self._result.set_result(True)
        except Exception as error:
            self._result.set_exception(error)
        self._ready_at = self._loop.time()

    def _register_socket(self, is_low_priority: bool) -> None:
        self._unregister_socket()
        key = self._loop, is_low_priority
        self._poller = _pollers.get(key) or _Poller(*key)
        self._poller.add_waiter(self)

    def _unregister_socket(self) -> None:
        if self._poller:
            self._poller.remove_waiter(self)
            self._poller = None

    def _start_timer(self, deadline: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = self._loop.call_at(deadline, self._check_timeout)

    def _check_timeout(self) -> None:
        """Readiness wins over an expired timer, so neither a pause nor a long queue times out."""
        self._timer, now = None, self._loop.time()
        if self._poller is None or self._timeout is None or self._result.done():
            return
        if self._ready_at + self._timeout > now:
            self._start_timer(self._ready_at + self._timeout)
        elif (self.descriptor, self.event) in self._poller.list_ready_keys():
            self._start_timer(now + self._timeout)
        else:
            self._result.set_result(False)


class _Poller:
    """Serves ready sockets in FIFO order, and exists only while it has waiters.

    At low priority it serves only `TURNS_PER_ITERATION` of them in each iteration of `loop`.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop, is_low_priority: bool) -> None:
        self.is_low_priority = is_low_priority
        self._loop = loop
        self._selector = DefaultSelector()
        self._waiters: dict[tuple[int, int], SocketWaiter] = {}  # by descriptor and event
        self._ready_keys: deque[tuple[int, int]] = deque()
        loop.add_reader(self._selector.fileno(), self._serve_waiters)
        _pollers[loop, is_low_priority] = self

    def add_waiter(self, waiter: SocketWaiter) -> None:
        descriptor, event = waiter.descriptor, waiter.event
        if (descriptor, event ^ _BOTH_EVENTS) in self._waiters:
            self._selector.modify(descriptor, _BOTH_EVENTS)
        else:
            self._selector.register(descriptor, event)
        self._waiters[descriptor, event] = waiter

    def remove_waiter(self, waiter: SocketWaiter) -> None:
        descriptor, event = waiter.descriptor, waiter.event
        del self._waiters[descriptor, event]
        if (descriptor, event ^ _BOTH_EVENTS) in self._waiters:
            self._selector.modify(descriptor, event ^ _BOTH_EVENTS)
        elif self._waiters:
            self._selector.unregister(descriptor)
        else:
            del _pollers[self._loop, self.is_low_priority]
            self._loop.remove_reader(self._selector.fileno())
            self._selector.close()

    def list_ready_keys(self) -> list[tuple[int, int]]:
        return [
            (key.fd, event)
            for key, events in self._selector.select(0)
            for event in (EVENT_READ, EVENT_WRITE)
            if events & event
        ]

    def _serve_waiters(self) -> None:
        ready_keys = self._ready_keys
        if not ready_keys:
            ready_keys.extend(self.list_ready_keys())
        turn_count = TURNS_PER_ITERATION if self.is_low_priority else len(ready_keys)
        for _ in range(min(turn_count, len(ready_keys))):
            if waiter := self._waiters.get(ready_keys.popleft()):
                waiter.handle_readiness()


_pollers: dict[tuple[asyncio.AbstractEventLoop, bool], _Poller] = {}
