"""Extends timeouts while this thread waits for a core, as the local etcd member then does too.

A timeout ends a connection, and the next handshake needs more CPU time than the request did.
"""

import threading
import time

SCHEDULER_STATISTICS_PATH = "/proc/thread-self/schedstat"  # its second field is the wait, in ns
SAMPLE_SECONDS = 1
MIN_WAIT_FRACTION = 0.5  # a machine that is merely busy keeps its timeouts
MAX_TIMEOUT_FACTOR = 10


class _Sample(threading.local):
    taken_at = 0.0
    wait_seconds = 0.0
    factor = 1.0


_sample = _Sample()


def scale_timeout(seconds: float) -> float:
    """Return the time in which this thread has recently been free to run for `seconds`."""
    if (elapsed_seconds := time.monotonic() - _sample.taken_at) >= SAMPLE_SECONDS:
        wait_seconds = _read_wait_seconds()
        fraction = (wait_seconds - _sample.wait_seconds) / elapsed_seconds
        is_starved = _sample.taken_at and fraction >= MIN_WAIT_FRACTION
        factor = 1 / max(1 - fraction, 1 / MAX_TIMEOUT_FACTOR) if is_starved else 1
        _sample.factor = max(factor, _sample.factor / 2)  # a starved thread also has idle seconds
        _sample.taken_at, _sample.wait_seconds = time.monotonic(), wait_seconds
    return seconds * _sample.factor


def _read_wait_seconds() -> float:
    try:
        with open(SCHEDULER_STATISTICS_PATH, "rb") as file:
            return int(file.read().split()[1]) / 1e9
    except OSError:  # only Linux has it
        return _sample.wait_seconds
