"""A child process that answers requests, and exits when its parent does."""

import gc
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import Generic, Self, TypeVar

import torch

from blockfed.errors import BlockfedError
from blockfed.transport.runtime import tune_process

Request = TypeVar("Request")
Reply = TypeVar("Reply")


class ChildProcess(Generic[Request, Reply]):
    """Call `set_handler` once. Each request then has one reply, in order."""

    def __init__(self, name: str) -> None:
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        self._process = context.Process(target=_serve_requests, args=(child_connection,), name=name)
        self._process.start()
        child_connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        self._process.join()
        self._connection.close()

    def set_handler(self, create_handler: Callable[[], Callable[[Request], Reply]]) -> None:
        """Separate from the constructor, so that several children import PyTorch concurrently."""
        self._connection.send(create_handler)

    def send_request(self, request: Request) -> None:
        self._connection.send(request)

    def receive_reply(self) -> Reply:
        try:
            reply: Reply | BlockfedError = self._connection.recv()
        except (EOFError, ConnectionError):
            self._process.join()
            raise BlockfedError(
                f"process {self._process.name!r} ended with exit code {self._process.exitcode}"
            ) from None
        if isinstance(reply, BlockfedError):
            raise reply
        return reply


def _serve_requests(connection: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent handles Ctrl-C
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    torch.set_num_threads(1)
    tune_process()
    try:
        handle = connection.recv()()
        gc.freeze()  # otherwise every full collection walks all of PyTorch's objects
        while True:
            connection.send(handle(connection.recv()))
    except (BlockfedError, EOFError, OSError) as error:
        with suppress(ConnectionError):
            connection.send(BlockfedError(f"{multiprocessing.current_process().name}: {error}"))


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)
