"""A child process that answers requests, and exits when its parent does."""

import multiprocessing
import signal
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from multiprocessing.connection import Connection
from typing import Generic, Self, TypeVar

import torch

from blockfed.errors import BlockfedError

Request = TypeVar("Request")
Reply = TypeVar("Reply")
HandlerFactory = Callable[[], AbstractContextManager[Callable[[Request], Reply]]]


class ChildProcess(Generic[Request, Reply]):
    """Call `configure` once, then `send` and `receive` alternately."""

    def __init__(self, name: str) -> None:
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        self._process = context.Process(target=_serve, args=(child_connection,), name=name)
        self._process.start()
        child_connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        self._process.join()
        self._connection.close()

    def configure(self, open_handler: HandlerFactory[Request, Reply]) -> None:
        """Separate from the constructor, so that several children import PyTorch concurrently."""
        self._connection.send(open_handler)

    def send(self, request: Request) -> None:
        self._connection.send(request)

    def receive(self) -> Reply:
        try:
            reply: Reply = self._connection.recv()
        except (EOFError, ConnectionError):
            self._process.join()
            raise BlockfedError(
                f"process {self._process.name!r} ended with exit code {self._process.exitcode}"
            ) from None
        return reply


def _serve(connection: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent handles Ctrl-C
    torch.set_num_threads(1)
    with suppress(EOFError, BrokenPipeError), connection.recv()() as handle:
        while True:
            connection.send(handle(connection.recv()))
