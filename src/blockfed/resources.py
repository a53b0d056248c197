"""The cores and the memory that this process may use: the machine's, within its cgroups' limits.

A container, a pod or a systemd unit sets those limits, and the machine's own figures omit them.
"""

import math
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

MEMBERSHIP_PATH = Path("/proc/self/cgroup")
CGROUP_DIRECTORY = Path("/sys/fs/cgroup")
# The files of cgroup v2, then of v1.
CPU_QUOTA_FILES = (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"])
MEMORY_LIMIT_FILES = ("memory.max", "memory.high", "memory.limit_in_bytes")
RESIDENT_STATISTICS = ("anon", "total_rss")


def count_cores() -> int:
    """Return the size of the affinity mask, or the CPU quota, rounded up, if that is lower."""
    has_mask = hasattr(os, "sched_getaffinity")
    counts = [len(os.sched_getaffinity(0)) if has_mask else os.cpu_count() or 1]
    for directory in _list_cgroups("cpu"):
        for names in CPU_QUOTA_FILES:
            with suppress(OSError, ValueError):  # no quota is "max" in v2, and -1 in v1
                fields = [word for name in names for word in (directory / name).read_text().split()]
                quota, period = map(int, fields)
                counts += [math.ceil(quota / period)] if quota > 0 else []
    return min(counts)


def read_machine_memory_bytes() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def read_memory_bytes() -> int:
    """Return the machine's memory, or the lowest memory limit if that is less."""
    return min([read_machine_memory_bytes(), *(limit for _, limit in _list_memory_limits())])


def limit_available_bytes(machine_available_bytes: int) -> int:
    """Return the argument, or what a memory limit still allows. The page cache counts as free."""
    sizes = [machine_available_bytes]
    for directory, limit in _list_memory_limits():
        used_bytes = 0
        with suppress(OSError):
            rows = map(str.split, (directory / "memory.stat").read_text().splitlines())
            used_bytes = sum(int(size) for name, size in rows if name in RESIDENT_STATISTICS)
        sizes.append(max(limit - used_bytes, 0))
    return min(sizes)


def _list_memory_limits() -> Iterator[tuple[Path, int]]:
    for directory in _list_cgroups("memory"):
        for name in MEMORY_LIMIT_FILES:
            with suppress(OSError, ValueError):
                yield directory, int((directory / name).read_text())


def _list_cgroups(controller: str) -> Iterator[Path]:
    """Yield this process's cgroup and its ancestors. A container may have its own as the root."""
    try:
        lines = os.fsdecode(MEMBERSHIP_PATH.read_bytes()).splitlines()
    except OSError:  # only Linux has cgroups
        return
    for _, controllers, name in (line.split(":", 2) for line in lines):
        if not controllers or controller in controllers.split(","):
            root, path = CGROUP_DIRECTORY / (controllers and controller), Path(name.lstrip("/"))
            yield from (root / other for other in (path, *path.parents))
