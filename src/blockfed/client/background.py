"""Runs a function beside the training loop."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

Result = TypeVar("Result")


def run_in_background(function: Callable[[], Result]) -> Future[Result]:
    """Use a daemon thread: an executor's would block the interpreter's exit during an outage."""
    future: Future[Result] = Future()

    def run_function(future: Future[Result]) -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)
            del future  # the traceback has this frame, so it would be a reference cycle

    threading.Thread(
        target=run_function, args=[future], name="blockfed-transfer", daemon=True
    ).start()
    return future
