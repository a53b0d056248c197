"""Reports the CPU time, memory and staging disk space that this process has used."""

import contextlib
import re
import time
from pathlib import Path

import psutil

from blockfed.protocol.monitoring import GET_USAGE, Usage
from blockfed.protocol.rpc import Empty, Peer, Router
from blockfed.server.worker.staging import Staging


def add_usage_route(router: Router, staging: Staging | None = None) -> None:
    """`staging` is None for a replica."""
    started_at = time.time()

    async def get_usage(_peer: Peer, _request: Empty) -> Usage:
        return Usage(
            started_at=started_at,
            cpu_seconds=time.process_time() + (0 if staging else _measure_child_cpu_seconds()),
            peak_rss_bytes=_read_peak_rss_bytes(),
            peak_staged_disk_bytes=staging.peak_disk_bytes if staging else 0,
        )

    router.add_call(GET_USAGE, get_usage)


def _measure_child_cpu_seconds() -> float:
    process = psutil.Process()
    own_times = process.cpu_times()
    seconds: float = own_times.children_user + own_times.children_system  # of those that ended
    for child in process.children():
        with contextlib.suppress(psutil.NoSuchProcess):
            times = child.cpu_times()
            seconds += times.user + times.system
    return seconds


def _read_peak_rss_bytes() -> int:
    """Return the current size on a system without /proc. `ru_maxrss` includes the parent's peak."""
    with contextlib.suppress(OSError):
        if match := re.search(r"VmHWM:\s*(\d+) kB", Path("/proc/self/status").read_text()):
            return int(match[1]) << 10
    return int(psutil.Process().memory_info().rss)
