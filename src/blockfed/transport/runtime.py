"""Process-wide settings for moving many gigabytes over many connections."""

import asyncio
import contextlib
import ctypes
import resource
from collections.abc import Coroutine
from typing import Any, TypeVar

import aiofastnet
from aiofastnet.constants import DATA_RECEIVED_MAX_SIZE, SSL_BIO_SIZE_DEFAULTS

Result = TypeVar("Result")

# Parameter numbers from glibc's malloc.h.
M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3
TLS_RECORD_BYTES = 16 << 10

# After `resume_reading`, aiofastnet 1.2 decrypts buffered input only when more arrives, so the end
# of a body can stall. Nothing stays buffered if one socket read, plus the partial record before it,
# fits in one delivery. See journal/simulator.md.
SSL_BIO_SIZE_DEFAULTS["ssl_incoming_bio_size"] = DATA_RECEIVED_MAX_SIZE - TLS_RECORD_BYTES


def run_event_loop(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Like `asyncio.run`, on a loop that uses aiofastnet's transports."""
    with asyncio.Runner(loop_factory=aiofastnet.loop_factory()) as runner:
        runner.get_loop().set_exception_handler(_handle_loop_error)
        return runner.run(coroutine)


def _handle_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # aiofastnet reports a peer that closes during the TLS handshake, as every TCP health check
    # does, with the class in place of an exception, on which the default handler fails.
    if context.get("exception") is not ConnectionResetError:
        loop.default_exception_handler(context)


def tune_process() -> None:
    """Tune a server or simulator process. A library never calls this in its user's process."""
    # Freed payload buffers stay in the heap: faulting in new pages costs as much as decryption.
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(M_MMAP_THRESHOLD, 32 << 20)
        mallopt(M_TRIM_THRESHOLD, 1 << 30)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):  # macOS refuses an unlimited soft limit
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
