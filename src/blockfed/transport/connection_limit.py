"""Keeps a site's open connections within the limit that its firewall or proxy enforces."""

import asyncio
import contextlib
import logging
import math
import threading
import time
from collections import deque
from collections.abc import Callable

from blockfed.protocol.rpc import Address

# A limit expires, because it may have been temporary. Each rediscovery doubles its lifetime.
MIN_LIFETIME_SECONDS = 30
MAX_LIFETIME_SECONDS = 3600
PROOF_SECONDS = 10  # for which a successful connection rules out a lower limit

logger = logging.getLogger(__name__)


class Slot:
    """The permission for one connection, which belongs to the event loop that requested it."""

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.granted = asyncio.Event()
        self.is_failing = False  # its connection attempt has failed or stalled
        self.is_open = False
        self.is_idle = False
        self.is_evicting = False
        self.evict: Callable[[], None] | None = None  # set while the connection may be closed

    def call_soon(self, callback: Callable[[], object]) -> None:
        with contextlib.suppress(RuntimeError):  # the loop is closed
            self.loop.call_soon_threadsafe(callback)


class ConnectionLimiter:
    """Grants slots in FIFO order, and evicts idle connections, then long polls, to free one.

    All threads of a client share one limiter. There is no limit until `lower_limit` sets one.
    """

    def __init__(self) -> None:
        self.generation = 0  # counts the changes of the limit
        self.released_at = -math.inf
        self._lock = threading.RLock()
        self._limit = math.inf
        self._expires_at = math.inf
        self._lifetime_seconds = MIN_LIFETIME_SECONDS
        self._slots: dict[Slot, None] = {}  # the least recently used is first
        self._waiters: deque[Slot] = deque()
        self._proven_count, self._proven_at = 0, -math.inf
        self._responsive_addresses: deque[Address] = deque(maxlen=2)  # the latest is first

    def get_limit(self) -> float:
        with self._lock:
            if time.monotonic() > self._expires_at:
                self._expires_at = math.inf
                self._lifetime_seconds = min(2 * self._lifetime_seconds, MAX_LIFETIME_SECONDS)
                self.set_limit(math.inf)
            return self._limit

    def set_limit(self, limit: float) -> None:
        with self._lock:
            self._limit = limit
            self.generation += 1
            self._grant_slots()

    def lower_limit(self) -> None:
        """Set the limit to the number of connections that are not failing."""
        with self._lock:
            self._expires_at = time.monotonic() + self._lifetime_seconds
            self.set_limit(max(1, min(self._count_working_slots(), self._limit - 1)))
            logger.info("the network appears to allow %d concurrent connections", self._limit)

    def record_reply(self, address: Address) -> None:
        with self._lock:
            if address in self._responsive_addresses:
                self._responsive_addresses.remove(address)
            self._responsive_addresses.appendleft(address)

    def record_probe_success(self) -> None:
        with self._lock:
            self._proven_count = 1 + sum(slot.is_open for slot in self._slots)
            self._proven_at = time.monotonic()

    def select_probe_address(self, failed_address: Address) -> Address | None:
        """Return a server that answered recently, or None if no limit can explain the failure."""
        with self._lock:
            count = self._count_working_slots()
            is_proven = time.monotonic() - self._proven_at < PROOF_SECONDS
            if not count or (is_proven and count < self._proven_count):
                return None
            return min(self._responsive_addresses, key=failed_address.__eq__, default=None)

    async def acquire_slot(self) -> Slot:
        slot = Slot()
        with self._lock:
            if len(self._slots) < self.get_limit() and not self._waiters:
                self._slots[slot] = None
                return slot
            self._waiters.append(slot)
            self._grant_slots()
        try:
            await slot.granted.wait()
        except BaseException:
            self.release_slot(slot)
            raise
        return slot

    def release_slot(self, slot: Slot) -> None:
        with self._lock:
            if slot in self._waiters:
                self._waiters.remove(slot)
            self._slots.pop(slot, None)
            slot.evict, self.released_at = None, time.monotonic()
            self._grant_slots()

    def allow_eviction(self, slot: Slot, evict: Callable[[], None], is_idle: bool) -> None:
        """Until `forbid_eviction`, `evict` may be called on the slot's loop to release `slot`."""
        with self._lock:
            slot.evict, slot.is_idle = evict, is_idle
            self._slots[slot] = self._slots.pop(slot)
            self._grant_slots()

    def forbid_eviction(self, slot: Slot) -> None:
        with self._lock:
            slot.evict = None

    def _count_working_slots(self) -> int:
        return sum(not slot.is_failing for slot in self._slots)

    def _grant_slots(self) -> None:
        while self._waiters and len(self._slots) < self._limit:
            slot = self._waiters.popleft()
            self._slots[slot] = None
            slot.call_soon(slot.granted.set)
        if self._waiters:
            slots = [slot for slot in self._slots if not (slot.is_evicting or slot.is_failing)]
            excess_count = len(slots) + len(self._waiters) - int(self._limit)
            candidates = sorted((slot for slot in slots if slot.evict), key=lambda s: not s.is_idle)
            for slot in candidates[: max(0, excess_count)]:
                self._start_eviction(slot)

    def _start_eviction(self, slot: Slot) -> None:
        def evict_if_allowed() -> None:
            if slot.evict:
                slot.evict()
                return
            with self._lock:
                slot.is_evicting = False
                self._grant_slots()

        slot.is_evicting = True
        slot.call_soon(evict_if_allowed)
