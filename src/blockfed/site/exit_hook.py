"""Runs the last work of the clients that are still open when the interpreter exits."""

import atexit
import concurrent.futures.thread  # noqa: F401  # its hook must be older, so that it runs later
import threading
import weakref
from collections.abc import Callable
from typing import Protocol

from blockfed.transport.thread_pool import THREAD_NAME


class ExitHandler(Protocol):
    def start_exit(self) -> Callable[[], None]:
        """Start the work, and return a function that waits for it."""


exit_handlers: weakref.WeakSet[ExitHandler] = weakref.WeakSet()


def _run_exit_handlers() -> None:
    for wait_until_done in [handler.start_exit() for handler in list(exit_handlers)]:
        wait_until_done()


def _list_program_threads() -> list[threading.Thread]:
    """Return the program's threads that the interpreter joins before it exits."""
    threads = set(threading.enumerate()) - {threading.main_thread()}
    return [x for x in threads if x.is_alive() and not x.daemon and x.name != THREAD_NAME]


def _run_after_last_thread() -> None:
    while threads := _list_program_threads():
        threads[0].join()
    _run_exit_handlers()


def _handle_exit() -> None:
    """Run the handlers now, and again after any threads that outlive the main thread."""
    has_threads = bool(_list_program_threads())
    _run_exit_handlers()
    if has_threads:
        thread = threading.Thread(target=_run_after_last_thread, name=THREAD_NAME, daemon=False)
        try:
            thread.start()
        except RuntimeError:  # Python 3.12.0 to 3.12.2 start no thread here
            atexit.register(_run_exit_handlers)


# `atexit` runs after the executors have shut down, and never in a child of `multiprocessing`.
threading._register_atexit(_handle_exit)  # type: ignore[attr-defined]
