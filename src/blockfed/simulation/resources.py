"""Defaults that fit this machine."""

import math
from collections.abc import Sequence

import psutil

from blockfed.resources import count_cores, limit_available_bytes

ROUND_BYTES_PER_PROCESS = 256 << 20  # below this, a process costs more to start than it saves
MIN_STAGING_MEMORY_BYTES = 64 << 20
STAGING_MEMORY_FRACTION = 0.5  # more concurrent uploads, and fewer backups for each update
MAX_STAGED_UPDATE_COUNT = 140  # enough for full batches, whatever the site count
# Of the cores, for workers and for sites each: uploads load the one, and downloads the other.
SHARED_MACHINE_FRACTION = 0.75


def choose_process_count(
    round_bytes: int, cores: Sequence[int] | None, machine_fraction: float
) -> int:
    """Return one process per core in `cores`, or else per core of a fraction of the machine."""
    if cores:
        return len(cores)
    core_count = max(1, int(count_cores() * machine_fraction))
    return min(core_count, max(2, math.ceil(round_bytes / ROUND_BYTES_PER_PROCESS)))


def choose_staging_memory_bytes(round_bytes: int, site_count: int, worker_count: int) -> int:
    """Return the budget per worker: a share of the available memory, or what is useful."""
    useful_bytes = round_bytes * min(2, MAX_STAGED_UPDATE_COUNT / site_count)
    available_bytes = limit_available_bytes(psutil.virtual_memory().available)
    total_bytes = min(available_bytes * STAGING_MEMORY_FRACTION, useful_bytes)
    return max(MIN_STAGING_MEMORY_BYTES, int(total_bytes / worker_count))
