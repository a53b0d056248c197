"""How the sites' requests take turns on the event loop.

Sites take turns of about one chunk. Traffic between nodes waits for no site; its handshakes offer
`blockfed-priority` through ALPN.
"""

import asyncio
from collections import deque
from weakref import WeakKeyDictionary

TURNS_PER_ITERATION = 4


class FifoScheduler:
    """Releases waiting tasks in FIFO order, at most `TURNS_PER_ITERATION` in each loop iteration.

    Otherwise an iteration would serve every ready connection, and a request between nodes, which
    needs several iterations, would take seconds on a saturated process.
    """

    def __init__(self) -> None:
        self._waiters: WeakKeyDictionary[asyncio.AbstractEventLoop, deque[asyncio.Future[None]]]
        self._waiters = WeakKeyDictionary()

    async def acquire_slot(self) -> None:
        loop = asyncio.get_running_loop()
        if loop not in self._waiters:
            self._waiters[loop] = deque()
            loop.call_soon(self._grant_slots, loop)
        self._waiters[loop].append(waiter := loop.create_future())
        await waiter

    def _grant_slots(self, loop: asyncio.AbstractEventLoop) -> None:
        waiters = self._waiters[loop]
        for _ in range(min(TURNS_PER_ITERATION, len(waiters))):
            if not (waiter := waiters.popleft()).cancelled():
                waiter.set_result(None)
        if waiters:
            loop.call_soon(self._grant_slots, loop)
        else:
            del self._waiters[loop]


# The sites' work of each kind has its own queue, so that no kind delays another.
TRANSFER_QUEUE = FifoScheduler()
CALL_QUEUE = FifoScheduler()
HANDSHAKE_QUEUE = FifoScheduler()
# Behind new handshakes, a started one would time out in a long queue, and none would complete.
STARTED_HANDSHAKE_QUEUE = FifoScheduler()
# Anyone can request priority, so these handshakes take turns too.
PRIORITY_HANDSHAKE_QUEUE = FifoScheduler()
