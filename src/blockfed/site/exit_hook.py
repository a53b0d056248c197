"""Runs the last work of the clients that are still open when the interpreter exits."""

import atexit
import concurrent.futures.thread  # noqa: F401  # its hook must be older, so that it runs later
import multiprocessing
import threading
import weakref
from collections.abc import Callable
from typing import Protocol


class ExitHandler(Protocol):
    def start_exit(self) -> Callable[[], None]:
        """Start the work, and return a function that waits for it."""


exit_handlers: weakref.WeakSet[ExitHandler] = weakref.WeakSet()
has_last_hook_run = threading.Event()  # from then on, each call has to do that work itself


def _run_exit_handlers() -> None:
    for wait_until_done in [handler.start_exit() for handler in list(exit_handlers)]:
        wait_until_done()


def _run_last_handlers() -> None:
    has_last_hook_run.set()
    _run_exit_handlers()


def _run_first_handlers() -> None:
    if multiprocessing.parent_process():  # its child may end without `atexit`
        has_last_hook_run.set()
    _run_exit_handlers()


class _Finalizer:
    """`atexit` releases its arguments after every handler, while daemon threads still run."""

    def __del__(self) -> None:
        if has_last_hook_run.is_set():  # not if a forked child has only cleared the handlers
            _run_exit_handlers()


# The first runs when the main thread returns, and the second after the program's other threads.
threading._register_atexit(_run_first_handlers)  # type: ignore[attr-defined]
atexit.register(_run_last_handlers)
atexit.register(id, _Finalizer())  # for the updates of handlers that were registered earlier
