"""Finds the worker processes that restart repeatedly. Pure."""

from typing import NamedTuple

from blockfed.protocol.rpc import Address
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.rules.failure_policy import (
    FIRST_SUSPENSION_SECONDS,
    MAX_SUSPENSION_SECONDS,
    Fault,
)

CRASH_LOOP_RESTART_COUNT = 3
MAX_DRAIN_LOOP_SECONDS = 180  # between two starts; a later one after a drain was planned


class ProcessStart(NamedTuple):
    """The first registration of the latest process at an address."""

    worker_id: str
    registered_at: float
    restart_count: int  # consecutive ones
    has_drained: bool = False
    previous_interval: float = 0  # in seconds, since the previous registration

    @property
    def stable_seconds(self) -> float:
        """The uptime after which a crash loop counts as ended."""
        return max(2 * self.previous_interval, FIRST_SUSPENSION_SECONDS[Fault.CRASH_LOOP])


class RestartDetector:
    def __init__(self) -> None:
        self.starts: dict[Address, ProcessStart] = {}

    def record_start(self, info: WorkerInfo, now: float) -> ProcessStart | None:
        """Return the start of a new process that continues a crash loop."""
        previous = self.starts.get(info.address)
        if previous and previous.worker_id == info.worker_id:
            return None
        restart_count, interval = 0, now - previous.registered_at if previous else 0
        if previous and interval < (
            MAX_DRAIN_LOOP_SECONDS if previous.has_drained else 2 * MAX_SUSPENSION_SECONDS
        ):
            restart_count = previous.restart_count + 1
        start = ProcessStart(info.worker_id, now, restart_count, previous_interval=interval)
        self.starts[info.address] = start
        return start if restart_count >= CRASH_LOOP_RESTART_COUNT else None

    def record_drain(self, address: Address) -> None:
        if start := self.starts.get(address):
            self.starts[address] = start._replace(has_drained=True)

    def list_looping_addresses(self, now: float) -> set[Address]:
        return {
            address
            for address, start in self.starts.items()
            if start.restart_count >= CRASH_LOOP_RESTART_COUNT
            and now < start.registered_at + min(start.stable_seconds, MAX_SUSPENSION_SECONDS)
        }
