"""Detects a full, failing or slow disk, from a process's own accesses and from a periodic probe.

Every server process writes and syncs 64 KiB each 5 s. An error, a sync of over 5 s, or six in a row
of over 0.4 s raise an alert and make the process unhealthy.

A worker loses its chunks if its disk returns an error, stages less than 5 MB/s for 3 s, or blocks a
write of a persisted update for 10 s. It returns once the probe succeeds and staging has had no
fault for 15 s. That time quadruples with each repetition, up to 10 minutes.
"""

import asyncio
import contextlib
import errno
import logging
import math
import os
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, TypeVar

from blockfed.concurrency import get_monotonic_time

PROBE_INTERVAL_SECONDS = 5
PROBE_BYTES = 64 << 10
SLOW_PROBE_SECONDS = 5
# A round needs dozens of consecutive syncs, so a lower latency matters too if it persists.
HIGH_LATENCY_SECONDS = 0.4
HIGH_LATENCY_PROBE_COUNT = 6  # in a row; a vote delays fewer
# Throughput is measured while an access is pending. Latency would grow with a healthy disk's queue.
MEASUREMENT_SECONDS = 3
MIN_BYTES_PER_SECOND = 5e6
MIN_ACCESS_BYTES = 1 << 20  # a smaller access counts as this size
# Only new accesses show the end of such a fault, so it expires. A repeated one lasts longer.
MIN_FAULT_SECONDS = 15
MAX_FAULT_SECONDS = 600
FILE_LIMIT_ERRORS = (errno.EMFILE, errno.ENFILE)  # no evidence about the disk

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class DiskMonitor:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._probe_error: str | None = None
        self._probe_started_at = math.inf  # of the pending probe
        self._sync_seconds = 0.0
        self._sync_started_at = math.inf  # of the pending one
        self._sync_task: asyncio.Task[None] | None = None
        self._was_probe_slow = False
        self._high_latency_count = 0
        self._fault = ""
        self._fault_seconds = 0.0
        self._fault_expires_at = -math.inf
        self._pending_count = 0
        self._measured_at = 0.0
        self._busy_seconds = 0.0
        self._completed_bytes = 0

    @property
    def pending_probe_seconds(self) -> float:
        return max(0.0, get_monotonic_time() - self._probe_started_at)

    @property
    def sync_seconds(self) -> float:
        """The time of the last probe's sync, or of the pending one if that is longer."""
        pending_seconds = get_monotonic_time() - self._sync_started_at
        is_blocked = self._is_probe_overdue()  # perhaps before its sync
        return max(self._sync_seconds, pending_seconds, self.pending_probe_seconds * is_blocked)

    async def measure_sync(self, timeout: float) -> None:
        """Update `sync_seconds` now. After `timeout`, the probe continues in the background."""

        async def write_probe() -> None:
            with contextlib.suppress(OSError):  # the periodic probe reports it
                await asyncio.to_thread(self._write_probe, asyncio.get_running_loop().time)

        if self._sync_task is None or self._sync_task.done():
            self._sync_task = asyncio.create_task(write_probe())
        await asyncio.wait([self._sync_task], timeout=timeout)

    async def run_access(self, access: Callable[[], Result], size: int) -> Result:
        """Run `access`, which reads or writes `size` bytes, in a thread, and measure it."""
        self._measure_throughput()
        self._pending_count += 1
        try:
            return await asyncio.to_thread(access)
        except OSError as error:
            if error.errno not in FILE_LIMIT_ERRORS:
                self._record_fault(f"the disk of {self.directory} fails: {error}")
            raise
        finally:
            self._completed_bytes += max(size, MIN_ACCESS_BYTES)
            self._measure_throughput()
            self._pending_count -= 1

    async def run_probes(self) -> NoReturn:
        while True:
            self._probe_started_at = get_monotonic_time()
            try:
                await asyncio.to_thread(self._write_probe, asyncio.get_running_loop().time)
            except OSError as error:
                if error.errno not in FILE_LIMIT_ERRORS:
                    probe_error = f"the disk of {self.directory} fails: {error}"
                    if self._probe_error is None:
                        logger.error("%s", probe_error)
                    self._probe_error = probe_error
            else:
                self._probe_error = None
            self._was_probe_slow = self._is_probe_overdue()
            is_high = get_monotonic_time() - self._probe_started_at > HIGH_LATENCY_SECONDS
            self._high_latency_count = self._high_latency_count + 1 if is_high else 0
            self._probe_started_at = math.inf
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    def find_fault(self) -> str | None:
        """Return why the disk cannot take uploads."""
        self._measure_throughput()
        has_expired = get_monotonic_time() >= self._fault_expires_at
        return self._probe_error or (None if has_expired else self._fault)

    def find_alert(self) -> str | None:
        """Return the fault, or else a slow sync, which delays no write to the page cache."""
        if fault := self.find_fault():
            return fault
        if self._was_probe_slow or self._is_probe_overdue():
            return f"the disk of {self.directory} is slow: a sync took over {SLOW_PROBE_SECONDS} s"
        if self._high_latency_count >= HIGH_LATENCY_PROBE_COUNT:
            return f"the disk of {self.directory} is slow: syncs take over {HIGH_LATENCY_SECONDS} s"
        return None

    def _is_probe_overdue(self) -> bool:
        return self.pending_probe_seconds > SLOW_PROBE_SECONDS

    def _write_probe(self, get_time: Callable[[], float]) -> None:
        with tempfile.TemporaryFile(dir=self.directory) as file:
            file.write(os.urandom(PROBE_BYTES))  # a file system may compress zeros away
            file.flush()
            self._sync_started_at = started_at = get_time()  # here, so that no queue counts
            try:
                os.fsync(file.fileno())
            finally:
                self._sync_seconds, self._sync_started_at = get_time() - started_at, math.inf

    def _measure_throughput(self) -> None:
        now = get_monotonic_time()
        if self._pending_count:
            self._busy_seconds += now - self._measured_at
        self._measured_at = now
        if self._busy_seconds >= MEASUREMENT_SECONDS:
            bytes_per_second = self._completed_bytes / self._busy_seconds
            self._busy_seconds = self._completed_bytes = 0
            if bytes_per_second < MIN_BYTES_PER_SECOND:
                self._record_fault(
                    f"the disk of {self.directory} is slow: {bytes_per_second / 1e6:.1f} MB/s, "
                    f"below the minimum of {MIN_BYTES_PER_SECOND / 1e6:g}"
                )

    def _record_fault(self, fault: str) -> None:
        now = get_monotonic_time()
        if now >= self._fault_expires_at:
            logger.error("%s", fault)
            is_repeated = now < self._fault_expires_at + MAX_FAULT_SECONDS
            seconds = 4 * self._fault_seconds if is_repeated else MIN_FAULT_SECONDS
            self._fault_seconds = min(seconds, MAX_FAULT_SECONDS)
        self._fault, self._fault_expires_at = fault, now + self._fault_seconds
