"""Process-wide settings for moving many gigabytes over many connections."""

import asyncio
import contextlib
import ctypes
import resource
from collections.abc import Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")

# Parameter numbers from glibc's malloc.h.
M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3


def run_event_loop(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run the main coroutine of a process. The transport works on any selector event loop."""
    return asyncio.run(coroutine)


def tune_process() -> None:
    """Tune a server or simulator process. A library never calls this in its user's process."""
    # Freed payload buffers stay in the heap: faulting in new pages costs as much as decryption.
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(M_MMAP_THRESHOLD, 32 << 20)
        mallopt(M_TRIM_THRESHOLD, 1 << 30)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):  # macOS refuses an unlimited soft limit
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
