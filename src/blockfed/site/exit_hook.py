"""Runs the last work of the clients that are still open when the interpreter exits."""

import concurrent.futures.thread  # noqa: F401  # its hook must be older, so that it runs later
import threading
import weakref
from collections.abc import Callable
from typing import Protocol


class ExitHandler(Protocol):
    def start_exit(self) -> Callable[[], None]:
        """Start the work, and return a function that waits for it."""


exit_handlers: weakref.WeakSet[ExitHandler] = weakref.WeakSet()


def _run_exit_handlers() -> None:
    for wait_until_done in [handler.start_exit() for handler in list(exit_handlers)]:
        wait_until_done()


# `atexit` runs after the executors have shut down, and never in a child of `multiprocessing`.
threading._register_atexit(_run_exit_handlers)  # type: ignore[attr-defined]
