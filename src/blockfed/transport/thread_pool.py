"""Threads for a client's blocking work, which also run after the main thread has returned."""

import asyncio
import contextlib
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any, ParamSpec, TypeVar

from blockfed.storage.files import cancel_lock_waits

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

DEFAULT_THREAD_COUNT = 32
THREAD_NAME = "blockfed-job"
IDLE_TIMEOUT_SECONDS = 0.05  # the interpreter's exit waits this long for an idle thread


class _Job(Future[Any]):
    def __init__(self, function: Callable[[], object]) -> None:
        super().__init__()
        self._function = function
        self.cancellation = threading.Event()

    def cancel(self) -> bool:
        self.cancellation.set()
        return super().cancel()

    def run(self) -> None:
        try:
            if self.set_running_or_notify_cancel():
                with cancel_lock_waits(self.cancellation):
                    self.set_result(vars(self).pop("_function")())
        except BaseException as error:
            self.set_exception(error)
            del self  # the traceback would keep this job, and so itself, in a cycle


class ThreadPool(ThreadPoolExecutor):
    """Python shuts its own pools down before it joins a program's threads. asyncio needs this type.

    Cancelling a running job ends its wait for a file lock, which a suspended process may hold.
    """

    def __init__(self, max_thread_count: int = DEFAULT_THREAD_COUNT) -> None:
        super().__init__(max_thread_count)
        self._max_thread_count = max_thread_count
        self._changed = threading.Condition()
        self._jobs: deque[_Job] = deque()
        self._running_threads: set[threading.Thread] = set()
        self._cancellations: dict[threading.Thread, threading.Event] = {}  # of the running jobs
        self._idle_count = 0
        self._is_shut_down = False

    def submit(
        self,
        function: Callable[Parameters, Result],
        /,
        *arguments: Parameters.args,
        **keywords: Parameters.kwargs,
    ) -> Future[Result]:
        job = _Job(partial(function, *arguments, **keywords))
        with self._changed:
            has_room = len(self._running_threads) < self._max_thread_count
            if has_room and len(self._jobs) >= self._idle_count:
                thread = threading.Thread(target=self._run_jobs, name=THREAD_NAME, daemon=False)
                with contextlib.suppress(RuntimeError):  # at the exit of Python 3.12.0 to 3.12.2
                    thread.start()
                    self._running_threads.add(thread)
            if self._running_threads:
                self._jobs.append(job)
                self._changed.notify()
                return job
        job.run()
        return job

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._changed:
            self._is_shut_down, threads = True, list(self._running_threads)
            self._changed.notify_all()
        for thread in threads if wait else ():
            thread.join()

    def cancel_lock_waits_at_exit(self) -> None:
        """At the interpreter's exit, end the running jobs' lock waits if only jobs delay it."""
        threads = set(threading.enumerate()) - {threading.main_thread()}
        if all(thread.daemon or thread.name == THREAD_NAME for thread in threads):
            with self._changed:
                for cancellation in self._cancellations.values():
                    cancellation.set()

    def _run_jobs(self) -> None:
        while jobs := self._take_job():
            jobs.pop().run()  # no variable keeps the job's result while the thread is idle

    def _take_job(self) -> list[_Job]:
        with self._changed:
            self._cancellations.pop(threading.current_thread(), None)
            self._idle_count += 1
            self._changed.wait_for(lambda: self._jobs or self._is_shut_down, IDLE_TIMEOUT_SECONDS)
            self._idle_count -= 1
            if self._jobs:
                self._cancellations[threading.current_thread()] = self._jobs[0].cancellation
                return [self._jobs.popleft()]
            self._running_threads.discard(threading.current_thread())
            return []


def create_event_loop() -> asyncio.AbstractEventLoop:
    """Return a loop whose `asyncio.to_thread` and name lookups use a `ThreadPool`."""
    loop = asyncio.new_event_loop()
    loop.set_default_executor(ThreadPool())
    return loop
