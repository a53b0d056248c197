"""Bounds the CPU time that one site takes from the event loop, whatever it is spent on.

Size limits bound each step of parsing, and this bounds their sum. Payload pays for itself, so bulk
transfers are never delayed. See journal/peer-limits.md.
"""

import asyncio
import time
import types
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar

from blockfed.protocol.limits import CPU_BURST_SECONDS, CPU_SECONDS_PER_BYTE, CPU_SHARE

# A longer step includes a garbage collection or an import, which the site did not cause.
MAX_CHARGE_SECONDS = 0.05

Result = TypeVar("Result")


class CpuBudget:
    """A token bucket of CPU seconds, shared by the connections of one site."""

    def __init__(self) -> None:
        self._refilled_at = 0.0  # when the bucket will be full again

    @property
    def is_exhausted(self) -> bool:
        return self._get_delay_seconds() > 0

    def charge_seconds(self, cpu_seconds: float) -> None:
        charge_seconds = min(cpu_seconds, MAX_CHARGE_SECONDS)
        self._refilled_at = max(self._refilled_at, time.monotonic()) + charge_seconds / CPU_SHARE

    def credit_bytes(self, payload_size: int) -> None:
        self._refilled_at -= payload_size * CPU_SECONDS_PER_BYTE / CPU_SHARE

    async def wait_until_available(self) -> None:
        while (delay_seconds := self._get_delay_seconds()) > 0:
            await asyncio.sleep(delay_seconds)

    def _get_delay_seconds(self) -> float:
        return self._refilled_at - time.monotonic() - CPU_BURST_SECONDS / CPU_SHARE


@types.coroutine
def measure_steps(
    coroutine: Coroutine[Any, Any, Result], report_seconds: Callable[[float], None]
) -> Generator[Any, None, Result]:
    """Await `coroutine`, and pass the CPU time of each of its steps to `report_seconds`."""
    exception: BaseException | None = None
    while True:
        start_seconds = time.thread_time()
        try:
            future = coroutine.throw(exception) if exception else coroutine.send(None)
        except StopIteration as stop:
            result: Result = stop.value
            return result
        finally:
            exception = None
            report_seconds(time.thread_time() - start_seconds)
        try:
            yield future
        except BaseException as thrown:  # such as a cancellation
            exception = thrown
        del future  # its exception's traceback will refer to this frame
