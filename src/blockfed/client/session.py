"""A connection to the cluster with its own event loop thread, for blocking callers."""

import asyncio
import contextlib
import math
import os
import sys
import threading
import time
from collections.abc import Coroutine
from concurrent.futures import CancelledError, Future
from pathlib import Path
from typing import Any, Self, TypeVar

from blockfed.client.announcements import AnnouncementFollower
from blockfed.client.connection import Connection, open_network
from blockfed.client.directory_watcher import watch_directory
from blockfed.client.progress import CallbackExitError
from blockfed.client.site_directory import SiteDirectory
from blockfed.client.study_leader import select_study_leader
from blockfed.concurrency import cancel_tasks
from blockfed.errors import BlockfedError
from blockfed.security.renewal import Renewer, request_certificate
from blockfed.transport.leader import LeaderClient
from blockfed.transport.thread_pool import ThreadPool

RENEWAL_GRACE_SECONDS = 2  # lets a short-lived process finish a renewal before it exits
MAX_RENEWAL_GRACE_SECONDS = 30  # the same, for a leader that is slow but has not failed
# After a deadline, the caller's thread waits this long for the event loop, which a disk can block.
LOOP_GRACE_SECONDS = 3

Result = TypeVar("Result")


class Session:
    def __init__(self, directory: str | os.PathLike[str], *, study: str | None = None) -> None:
        # It is absolute, because the caller may change directory.
        self._paths = SiteDirectory(Path(directory).absolute(), study)
        self.directory, self.study_name = self._paths.root, self._paths.study_name
        self._network, self.connection = open_network(self.directory)
        self._enrollment_leader = LeaderClient(self._network, self.connection.replicas)
        self._leader = select_study_leader(self._enrollment_leader, self._paths.further_study_name)
        credentials = self._network.credentials
        self._renewer = Renewer(
            self.directory, self._write_credential, credentials, self._report_renewal
        )
        self._follower = AnnouncementFollower(
            self.directory, credentials.peer.role, self._enrollment_leader, self._renewer
        )
        self._stop_requested = asyncio.Event()
        self._is_closed = False
        self._close_deadline = math.inf  # monotonic; `close` waits for no renewal after it
        self._scheduling_lock = threading.RLock()  # no call is scheduled after the stop request
        self._process_id = os.getpid()
        self._thread_pool = ThreadPool()
        started: Future[asyncio.AbstractEventLoop] = Future()
        self._thread = threading.Thread(
            target=lambda: asyncio.run(self._serve_calls(started)), name="blockfed", daemon=True
        )
        self._thread.start()
        self._loop = started.result()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        if sys.is_finalizing():  # the loop's thread no longer runs
            return
        is_forked = os.getpid() != self._process_id  # a child may inherit a held lock
        with contextlib.nullcontext() if is_forked else self._scheduling_lock:
            was_closed, self._is_closed = self._is_closed, True
        if not was_closed:
            self._loop.call_soon_threadsafe(self._stop_requested.set)
            self._thread.join(_add_grace(self._close_deadline - time.monotonic()))

    def refresh_directory(self, timeout: float | None = None) -> None:
        """Adopt a new certificate authority and new replica addresses, as each fetch also does."""
        self.run_coroutine(self._follower.adopt_announcement(), timeout)

    def run_coroutine(
        self, coroutine: Coroutine[Any, Any, Result], timeout: float | None
    ) -> Result:
        """Block until `coroutine` ends. A `TimeoutError` names the last cause of the delay."""
        future = self._start_coroutine(coroutine, timeout)
        try:
            try:
                future.exception(_add_grace(math.inf if timeout is None else max(0, timeout)))
            except TimeoutError:
                cause = "the client's thread is blocked, as by a stalled disk or by on_progress"
                raise TimeoutError(f"timed out after {timeout} s: {cause}") from None
            return future.result()
        except CancelledError:
            raise BlockfedError("the client was closed") from None
        except CallbackExitError as error:
            raise error.__cause__ or error from None
        finally:
            future.cancel()  # after a KeyboardInterrupt
            del future  # its error's traceback would keep the caller's version in a cycle

    def _start_coroutine(
        self, coroutine: Coroutine[Any, Any, Result], timeout: float | None = None
    ) -> Future[Result]:
        """Cancelling the future, or closing the session, cancels `coroutine`."""
        if not self._find_misuse():
            with self._scheduling_lock:
                if not self._is_closed:
                    call = (
                        coroutine if timeout is None else self._run_with_timeout(coroutine, timeout)
                    )
                    return asyncio.run_coroutine_threadsafe(call, self._loop)
        coroutine.close()
        raise BlockfedError(self._find_misuse())

    def _find_misuse(self) -> str | None:
        """Return why the event loop could never run a call, nor its timeout."""
        if self._is_closed:
            return "the client is closed"
        if sys.is_finalizing():
            return "the interpreter has stopped the client's thread"
        if os.getpid() != self._process_id:
            return "the client was opened before a fork; open a new one in this process"
        if threading.current_thread() in (self._thread, *self._network.threads):
            return "a callback such as on_progress cannot call the client that runs it"
        return None

    def _adopt_connection(self, connection: Connection) -> None:
        if connection.replicas != self.connection.replicas:
            self.connection = connection
            self._enrollment_leader.move_replicas(connection.replicas)

    def _describe_wait(self) -> str | None:
        return None

    async def _stop_background_work(self) -> None:
        pass

    async def _write_credential(self) -> None:
        await request_certificate(self._enrollment_leader, self._paths.root)

    async def _report_renewal(self, directory: Path) -> None:
        """The leader logs the certificates that it signs."""

    async def _run_with_timeout(
        self, coroutine: Coroutine[Any, Any, Result], timeout: float | None
    ) -> Result:
        limit = asyncio.timeout(timeout)
        try:
            async with limit:
                return await coroutine
        except TimeoutError:
            if not limit.expired():
                raise
            cause = self._leader.describe_errors() or self._describe_wait()
            cause = cause or f"no result yet from {self._leader.presumed_leader}"
            raise TimeoutError(f"timed out after {timeout} s: {cause}") from None
        finally:
            del limit  # it refers to this task, which keeps an error's traceback

    async def _serve_calls(self, started: Future[asyncio.AbstractEventLoop]) -> None:
        asyncio.get_running_loop().set_default_executor(self._thread_pool)
        async with self._network:
            tasks = [asyncio.create_task(job.run()) for job in (self._renewer, self._follower)]
            watcher = watch_directory(
                self._network.credentials, self._adopt_connection, self._renewer.request_check
            )
            tasks.append(asyncio.create_task(watcher))
            started.set_result(asyncio.get_running_loop())
            await self._stop_requested.wait()
            await self._stop_background_work()
            await self._wait_for_renewal()
            await cancel_tasks(tasks)

    async def _wait_for_renewal(self) -> None:
        """Let a renewal or an adoption end, unless it waits for a replica that does not answer."""

        async def acquire_locks() -> None:
            await self._follower.lock.acquire()
            await self._renewer.lock.acquire()

        task = asyncio.create_task(acquire_locks())
        for _ in range(MAX_RENEWAL_GRACE_SECONDS // RENEWAL_GRACE_SECONDS):
            seconds_left = max(0, self._close_deadline - time.monotonic())
            await asyncio.wait([task], timeout=min(RENEWAL_GRACE_SECONDS, seconds_left))
            if task.done() or seconds_left <= RENEWAL_GRACE_SECONDS:
                break
            if self._leader.describe_errors() or self._follower.is_probing:
                break
        await cancel_tasks([task])


def _add_grace(seconds: float) -> float | None:
    """Return the timeout of a thread that waits for the event loop to keep a deadline."""
    seconds = max(0, seconds + LOOP_GRACE_SECONDS)
    return seconds if seconds < threading.TIMEOUT_MAX else None
