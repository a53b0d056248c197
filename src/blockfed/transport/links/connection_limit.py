"""Keeps a site's open connections within the limit that its firewall or proxy enforces."""

import asyncio
import contextlib
import math
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable
from enum import IntEnum

from blockfed.protocol.rpc import Address
from blockfed.transport.links.limit_estimate import LimitEstimate

MIN_SPARE_SLOT_COUNT = 10  # a transfer's first streams, and two polls
PROOF_SECONDS = 10  # for which a successful connection rules out a lower limit


class Priority(IntEnum):
    """Decides which connections a waiting request may evict."""

    BACKGROUND = 0
    CALL = 1
    TRANSFER = 2


class Slot:
    """The permission for one connection, which belongs to the event loop that requested it."""

    def __init__(self, priority: Priority) -> None:
        self.priority = priority
        self.loop = asyncio.get_running_loop()
        self.granted = asyncio.Event()
        self.is_failing = False  # its connection attempt has failed or stalled
        self.is_open = False
        self.eviction_priority = Priority.BACKGROUND  # the lowest that may call `evict`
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
        self._estimate = LimitEstimate()
        self._is_verifying = False  # no slot is granted or evicted meanwhile
        self._slots: dict[Slot, None] = {}  # the least recently used is first
        self._waiters: deque[Slot] = deque()
        self._proven_count, self._proven_at = 0, -math.inf
        self._peak_count = MIN_SPARE_SLOT_COUNT  # of simultaneous connections
        self._responsive_addresses: deque[Address] = deque(maxlen=2)  # the latest is first

    @property
    def has_known_limit(self) -> bool:
        """Whether a limit applies, or a confirmed one has expired but was never exceeded."""
        return math.isfinite(min(self._limit, self._estimate.confirmed_limit))

    def get_limit(self) -> float:
        with self._lock:
            self._apply_estimate()
            return self._limit

    def set_limit(self, limit: float) -> None:
        with self._lock:
            self._estimate.confirm_limit(limit)
            self._apply_estimate()

    def lower_limit(self, generation: int) -> int | None:
        """Set a provisional limit: the number of connections that are not failing.

        Returns the new generation, or None if the failure occurred under an earlier limit.
        """
        with self._lock:
            if generation != self.generation:
                return None
            self._estimate.propose_limit(max(1, min(self._count_working_slots(), self._limit - 1)))
            self._apply_estimate()
            return self.generation

    def discard_provisional_limit(self, generation: int | None) -> None:
        """Revert the `lower_limit` that returned `generation`, unless the limit has changed."""
        with self._lock:
            if generation == self.generation:
                self._estimate.discard_provisional_limit()
                self._apply_estimate()

    async def verify_limit(self, can_connect: Callable[[], Awaitable[bool]]) -> None:
        """If the open connections fill a provisional limit, confirm or discard it.

        `can_connect` tries a further connection to the server that has just accepted one.
        """
        with self._lock:
            limit = self.get_limit()
            if self._is_verifying or math.isinf(self._estimate.provisional_limit):
                return
            if self._count_open_slots() < limit:
                return
            self._is_verifying = True
        try:
            if await can_connect():
                self.record_probe_success()
                return
            with self._lock:
                if self._estimate.provisional_limit == limit:  # else it has changed meanwhile
                    self.set_limit(limit)
        finally:
            with self._lock:
                self._is_verifying = False
                self._grant_slots()

    def record_connection(self, slot: Slot) -> None:
        with self._lock:
            slot.is_open, slot.is_failing = True, False
            if len(self._slots) > self._peak_count:
                self._peak_count = max(self._peak_count, self._count_open_slots())
            if self.has_known_limit:
                self._estimate.record_open_count(self._count_open_slots())
                self._apply_estimate()

    def record_reply(self, address: Address) -> None:
        with self._lock:
            if address in self._responsive_addresses:
                self._responsive_addresses.remove(address)
            self._responsive_addresses.appendleft(address)

    def record_probe_success(self) -> None:
        with self._lock:
            self._proven_count = 1 + self._count_open_slots()
            self._proven_at = self.released_at = time.monotonic()
            self._estimate.record_open_count(self._proven_count)
            self._apply_estimate()

    def select_probe_address(self, failed_address: Address) -> Address | None:
        """Return a server that answered recently, or None if no limit can explain the failure."""
        with self._lock:
            count = self._count_working_slots()
            is_proven = time.monotonic() - self._proven_at < PROOF_SECONDS
            if not count or (is_proven and count < self._proven_count):
                return None
            return min(self._responsive_addresses, key=failed_address.__eq__, default=None)

    async def acquire_slot(self, priority: Priority) -> Slot:
        slot = Slot(priority)
        with self._lock:
            if len(self._slots) < self.get_limit() and not (self._waiters or self._is_verifying):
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

    def acquire_spare_slot(self) -> Slot | None:
        """Return a slot for a connection that no request needs yet, unless it may meet a limit."""
        with self._lock:
            self._apply_estimate()
            if self.has_known_limit or len(self._slots) >= self._peak_count:
                return None
            self._slots[slot := Slot(Priority.BACKGROUND)] = None
            slot.is_failing = True  # it must not count as working if a limit is found meanwhile
            return slot

    def release_slot(self, slot: Slot) -> None:
        with self._lock:
            if slot in self._waiters:
                self._waiters.remove(slot)
            self._slots.pop(slot, None)
            slot.evict, self.released_at = None, time.monotonic()
            self._grant_slots()

    def allow_eviction(self, slot: Slot, evict: Callable[[], None], priority: Priority) -> None:
        """Until `forbid_eviction`, `evict` may be called on the slot's loop to release `slot`."""
        with self._lock:
            slot.evict, slot.eviction_priority = evict, priority
            self._slots[slot] = self._slots.pop(slot)
            self._grant_slots()

    def forbid_eviction(self, slot: Slot) -> None:
        with self._lock:
            slot.evict = None

    def _count_working_slots(self) -> int:
        return sum(not slot.is_failing for slot in self._slots)

    def _count_open_slots(self) -> int:
        return sum(slot.is_open and not slot.is_evicting for slot in self._slots)

    def _apply_estimate(self) -> None:
        if (limit := self._estimate.get_limit()) != self._limit:
            self._limit = limit
            self.generation += 1
            self._grant_slots()

    def _grant_slots(self) -> None:
        if self._is_verifying:
            return
        while self._waiters and len(self._slots) < self._limit:
            slot = self._waiters.popleft()
            self._slots[slot] = None
            slot.call_soon(slot.granted.set)
        if self._waiters:
            slots = [slot for slot in self._slots if not (slot.is_evicting or slot.is_failing)]
            free_count = self._limit - len(slots)
            for slot in sorted((s for s in slots if s.evict), key=lambda s: s.eviction_priority):
                if sum(w.priority >= slot.eviction_priority for w in self._waiters) <= free_count:
                    break
                self._start_eviction(slot)
                free_count += 1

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
