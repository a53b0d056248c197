"""Makes full garbage collections rare in a process with many objects. See journal/many-sites.md.

One takes over a second with 8,000 connections, and a burst of requests triggers one after another.
"""

import gc
import sys
import threading
import time
from functools import cache
from pathlib import Path

OLDEST_GENERATION = 2
# Most requests then end before a collection examines them. Full ones keep about their default rate.
THRESHOLDS = (20_000, 1, 1)
# For a process whose cycles hold no payload: pauses are as long, but examine each object only once.
# Survivors stay in generation 1, which is never due, so the imported modules can stay frozen.
SINGLE_PASS_THRESHOLDS = (120_000, 2**31 - 1)
SAMPLE_SECONDS = 1
MAX_IDLE_CPU_FRACTION = 0.3
MIN_INTERVAL_SECONDS = 10
MAX_INTERVAL_SECONDS = 900  # over a default round, so that it includes a phase with few objects
MAX_PAUSE_FRACTION = 0.002  # of the time since the last collection
MAX_DELAY_SECONDS = 20  # if the process is never idle; more garbage would lengthen the pause
# With a longer pause, a busy leader can miss the renewal of its term, so it waits for idleness.
MAX_BUSY_PAUSE_SECONDS = 0.4
MAX_LONG_PAUSE_DELAY_SECONDS = 3600


@cache
def defer_full_collections(is_single_pass: bool = False) -> None:
    """Exempt the survivors of automatic collections, and examine them again when idle.

    With `is_single_pass`, no collection examines the objects that exist at this call.
    """
    has_survivors = False
    initial_block_count = sys.getallocatedblocks() if is_single_pass else 0

    def count_blocks() -> int:
        return max(sys.getallocatedblocks() - initial_block_count, 1)  # 0 with PYTHONMALLOC=malloc

    def defer_survivors(phase: str, info: dict[str, int]) -> None:
        nonlocal has_survivors
        if phase == "stop" and (is_single_pass or info["generation"] == OLDEST_GENERATION):
            has_survivors = True
            if not is_single_pass:
                gc.freeze()

    def collect_survivors() -> None:
        nonlocal has_survivors
        collected_at, seconds_per_block = time.monotonic(), 0.0
        while True:
            time.sleep(MIN_INTERVAL_SECONDS)
            pause_seconds = seconds_per_block * count_blocks()
            interval_seconds = min(pause_seconds / MAX_PAUSE_FRACTION, MAX_INTERVAL_SECONDS)
            if has_survivors and time.monotonic() - collected_at >= interval_seconds:
                is_short = pause_seconds <= MAX_BUSY_PAUSE_SECONDS
                _wait_until_idle(MAX_DELAY_SECONDS if is_short else MAX_LONG_PAUSE_DELAY_SECONDS)
                started_at = time.thread_time()
                if not is_single_pass:
                    gc.unfreeze()
                gc.collect()
                has_survivors, collected_at = False, time.monotonic()
                seconds_per_block = (time.thread_time() - started_at) / count_blocks()

    if is_single_pass:
        gc.freeze()
    gc.set_threshold(*(SINGLE_PASS_THRESHOLDS if is_single_pass else THRESHOLDS))
    gc.callbacks.append(defer_survivors)
    threading.Thread(target=collect_survivors, name="collector", daemon=True).start()


def _wait_until_idle(timeout: float) -> None:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        started_at = _read_busy_seconds()
        time.sleep(SAMPLE_SECONDS)
        if _read_busy_seconds() - started_at < MAX_IDLE_CPU_FRACTION * SAMPLE_SECONDS:
            return


def _read_busy_seconds() -> float:
    """Include the wait for a core where Linux reports it: a starved process is not idle."""
    try:
        waited_nanoseconds = int(Path("/proc/self/schedstat").read_text().split()[1])
    except OSError:
        waited_nanoseconds = 0
    return time.process_time() + waited_nanoseconds / 1e9
