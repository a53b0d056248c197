"""Defaults that fit this machine, and the CPU time and memory that a local cluster uses."""

import contextlib
import math
import os
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

import psutil

ROUND_BYTES_PER_PROCESS = 256 << 20  # below this, a process costs more to start than it saves
MIN_STAGING_MEMORY_BYTES = 64 << 20
STAGING_MEMORY_FRACTION = 1 / 3

ListPids = Callable[[], Iterable[int | None]]


def choose_process_count(
    round_bytes: int, cores: Sequence[int] | None, machine_fraction: float
) -> int:
    """Return one process per core in `cores`, or else per core of a fraction of the machine."""
    if cores:
        return len(cores)
    core_count = max(1, int(len(os.sched_getaffinity(0)) * machine_fraction))
    return min(core_count, max(2, math.ceil(round_bytes / ROUND_BYTES_PER_PROCESS)))


def choose_staging_memory_bytes(round_bytes: int, worker_count: int) -> int:
    """Return the budget per worker: a share of the available memory, or of a round if less."""
    total_bytes = min(psutil.virtual_memory().available * STAGING_MEMORY_FRACTION, 2 * round_bytes)
    return max(MIN_STAGING_MEMORY_BYTES, int(total_bytes / worker_count))


class ServerMonitor:
    """Follows the server processes and their children across restarts."""

    def __init__(self, list_replica_pids: ListPids, list_worker_pids: ListPids) -> None:
        self.worker_peak_rss_bytes = 0
        self._list_replica_pids = list_replica_pids
        self._list_worker_pids = list_worker_pids
        self._cpu_seconds: dict[psutil.Process, float] = {}

    def measure_cpu_seconds(self) -> float:
        """Return the total so far. A process that has ended counts up to its last measurement."""
        children = defaultdict(list)
        for process in psutil.process_iter(["ppid"]):  # one scan, not one per server
            children[process.info["ppid"]].append(process.pid)
        for pid in _list_trees(self._list_replica_pids(), children):
            self._measure_process(pid, is_worker=False)
        for pid in _list_trees(self._list_worker_pids(), children):
            self._measure_process(pid, is_worker=True)
        return sum(self._cpu_seconds.values())

    def _measure_process(self, pid: int, *, is_worker: bool) -> None:
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
            process = psutil.Process(pid)
            times = process.cpu_times()
            self._cpu_seconds[process] = times.user + times.system
            status = Path(f"/proc/{pid}/status").read_text()
            if is_worker and (match := re.search(r"VmHWM:\s*(\d+) kB", status)):
                self.worker_peak_rss_bytes = max(self.worker_peak_rss_bytes, int(match[1]) << 10)


def _list_trees(pids: Iterable[int | None], children: dict[int, list[int]]) -> Iterator[int]:
    for pid in filter(None, pids):
        yield pid
        yield from _list_trees(children[pid], children)
