"""How connections wait: for their socket, and for their turn on the event loop."""

import asyncio
from collections import deque
from selectors import EVENT_READ
from weakref import WeakKeyDictionary

TURNS_PER_ITERATION = 4


async def poll_descriptor(descriptor: int, event: int, timeout: float | None) -> bool:
    """Return whether `event` occurs within `timeout` seconds.

    Readiness wins over an expired timer, so a pause of this process does not cause a timeout.
    """
    loop = asyncio.get_running_loop()
    is_ready: asyncio.Future[bool] = loop.create_future()

    def set_result(result: bool) -> None:
        if not is_ready.done():
            is_ready.set_result(result)

    (loop.add_reader if event == EVENT_READ else loop.add_writer)(descriptor, set_result, True)
    timer = None if timeout is None else loop.call_later(timeout, set_result, False)
    try:
        return await is_ready
    finally:
        (loop.remove_reader if event == EVENT_READ else loop.remove_writer)(descriptor)
        if timer:
            timer.cancel()


class TurnQueue:
    """Releases waiting tasks in FIFO order, at most `TURNS_PER_ITERATION` in each loop iteration.

    Otherwise an iteration would serve every ready connection, and a request between nodes, which
    needs several iterations, would take seconds on a saturated process.
    """

    def __init__(self) -> None:
        self._waiters: WeakKeyDictionary[asyncio.AbstractEventLoop, deque[asyncio.Future[None]]]
        self._waiters = WeakKeyDictionary()

    async def wait_for_turn(self) -> None:
        loop = asyncio.get_running_loop()
        if loop not in self._waiters:
            self._waiters[loop] = deque()
            loop.call_soon(self._grant_turns, loop)
        self._waiters[loop].append(waiter := loop.create_future())
        await waiter

    def _grant_turns(self, loop: asyncio.AbstractEventLoop) -> None:
        waiters = self._waiters[loop]
        for _ in range(min(TURNS_PER_ITERATION, len(waiters))):
            if not (waiter := waiters.popleft()).cancelled():
                waiter.set_result(None)
        if waiters:
            loop.call_soon(self._grant_turns, loop)
        else:
            del self._waiters[loop]


# The sites' work of each kind has its own queue, so that no kind delays another.
TRANSFER_QUEUE = TurnQueue()
CALL_QUEUE = TurnQueue()
HANDSHAKE_QUEUE = TurnQueue()
