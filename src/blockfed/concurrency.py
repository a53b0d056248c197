"""Small asyncio building blocks that every role uses."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

Result = TypeVar("Result")


def get_monotonic_time() -> float:
    """Return the event loop's time in seconds, which a simulation can replace."""
    return asyncio.get_running_loop().time()


async def cancel_tasks(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel `tasks` and wait until all have ended, discarding their results."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def run_all(awaitables: Iterable[Awaitable[Result]]) -> list[Result]:
    """Return the results in order. The first exception cancels the rest and is raised as is."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        # `gather` would raise a task's exception in place of a simultaneous cancellation.
        if tasks:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
        return [task.result() for task in tasks if task.done()]
    except BaseException:
        await cancel_tasks(tasks)
        raise


async def run_until_first(*awaitables: Awaitable[Result]) -> Result:
    """Return or raise the outcome of the first awaitable to end, and cancel the others."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        await cancel_tasks(tasks)
        tasks.clear()  # an error's traceback would keep every frame that it passes in a cycle


async def run_to_completion(awaitable: Awaitable[Result]) -> Result:
    """Await `awaitable`. If the caller is cancelled, it continues and its outcome is discarded."""
    task = asyncio.ensure_future(awaitable)
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
    await asyncio.wait([task])  # from Python 3.14, `shield` logs a discarded exception
    return task.result()


class Signal:
    """Wakes every task that waits for some state to change."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self, timeout: float | None = None) -> None:
        """Return after the next `notify`, or after `timeout` seconds."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._event.wait()

    async def wait_until(self, condition: Callable[[], bool], timeout: float | None = None) -> bool:
        """Wait until `condition()` is true or `timeout` expires, and return its last value."""
        if condition():  # most requests need no timer
            return True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while not condition():
                    await self._event.wait()
        return condition()
