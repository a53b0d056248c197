"""How a node process learns that it must stop."""

import asyncio
import os
import signal
import sys

# Set by a parent that holds the other end of the standard input, so that no node outlives it.
EXIT_WITH_PARENT_VARIABLE = "BLOCKFED_EXIT_WITH_PARENT"


async def wait_for_shutdown() -> None:
    """Return on SIGTERM or SIGINT, or when a supervising parent has ended."""
    loop, requested = asyncio.get_running_loop(), asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, requested.set)
    if os.environ.get(EXIT_WITH_PARENT_VARIABLE):
        loop.add_reader(sys.stdin, requested.set)
    await requested.wait()
    if os.environ.get(EXIT_WITH_PARENT_VARIABLE):
        loop.remove_reader(sys.stdin)
