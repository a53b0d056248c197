"""Virtual time, and one asyncio event loop for each simulated process.

Every callback belongs to one process. A pause defers that process's callbacks and a crash discards
them, so a crashed process runs no cleanup code.
"""

import asyncio
import contextvars
import itertools
import random
from heapq import heappop, heappush

MAX_EVENT_COUNT = 2_000_000  # about 100 times a usual schedule
MAX_CANCELLATION_COUNT = 10_000  # a failed test's teardown has no timeout


class Scheduler:
    """The only source of time, order and randomness in a schedule."""

    def __init__(self, seed):
        self.now = 0.0
        self.random = random.Random(seed)
        self.counter = itertools.count()
        self.running_loop = None
        self.loops = []
        self.trace = []  # (time, node name, *words)
        self.failures = []
        self._events = []

    def log_event(self, node_name, *words):
        self.trace.append((self.now, node_name, *words))

    def record_failure(self, node_name, detail):
        self.log_event(node_name, "FAILURE", detail)
        self.failures.append(f"{node_name}: {detail}")

    def draw_chance(self, probability):
        return probability > 0 and self.random.random() < probability

    def draw_seconds(self, low, high):
        """Return a log-uniform duration."""
        return low * (high / low) ** self.random.random()

    def call_at(self, time, callback, *arguments):
        heappush(self._events, (max(time, self.now), next(self.counter), callback, arguments))

    def call_later(self, delay, callback, *arguments):
        heappush(self._events, (self.now + delay, next(self.counter), callback, arguments))

    def run_until(self, finished):
        """Run events until the list `finished` is not empty, or until the first failure."""
        events, failures = self._events, self.failures
        for _ in range(MAX_EVENT_COUNT):
            if failures or finished:
                return
            self.now, _, callback, arguments = heappop(events)
            callback(*arguments)
        self.record_failure("scheduler", f"livelock: more than {MAX_EVENT_COUNT} events")

    def close(self):
        """Unwind every task now. The garbage collector would do it during another schedule."""
        self.trace, self.failures = [], []
        for loop in self.loops:
            loop.is_dead = True
        try:
            for loop in self.loops:
                loop.unwind_tasks()
        finally:
            self.running_loop = None
            asyncio._set_running_loop(None)


class _Task(asyncio.Task):
    """Hashed by creation order instead of by address, which fixes the order of a set of tasks."""

    def __init__(self, coroutine, loop, **options):
        self._serial_number = next(loop.scheduler.counter)
        super().__init__(coroutine, loop=loop, **options)

    def __hash__(self):
        return self._serial_number


class _Handle:
    __slots__ = ("arguments", "callback", "context")

    def __init__(self, callback, arguments, context):
        self.callback = callback
        self.arguments = arguments
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = self.arguments = None

    def run(self):
        if self.callback is not None:
            self.context.run(self.callback, *self.arguments)


class ProcessLoop(asyncio.AbstractEventLoop):
    def __init__(self, scheduler, node, clock_rate=1.0):
        self.scheduler = scheduler
        self.node = node
        self.is_dead = False
        self.paused_until = 0.0
        self._clock_rate = clock_rate
        self._clock_offset = scheduler.random.uniform(0, 1e4)
        # In a busy process, more timers, replies and cancellations meet in one iteration.
        is_busy = scheduler.draw_chance(0.15)
        self._iteration_seconds = scheduler.draw_seconds(1e-5, 1e-3) * (10 if is_busy else 1)
        self._ready = []
        self._tasks = {}  # strong references to the unfinished ones
        scheduler.loops.append(self)

    def time(self):
        return self._clock_offset + self.scheduler.now * self._clock_rate

    def call_soon(self, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context)
        self._enqueue(handle)
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context)
        self.scheduler.call_later(max(delay, 0) / self._clock_rate, self._enqueue, handle)
        return handle

    def call_at(self, when, callback, *arguments, context=None):
        return self.call_later(when - self.time(), callback, *arguments, context=context)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **options):
        task = _Task(coroutine, self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def run_in_executor(self, executor, function, *arguments):
        """Run `function` after the disk's latency, even if its caller is cancelled meanwhile."""
        future = self.create_future()

        def complete_future(set_outcome, value):
            if not future.done():
                set_outcome(value)

        def run():
            try:
                outcome = future.set_result, function(*arguments)
            except Exception as error:
                outcome = future.set_exception, error
            self.call_later(self.node.disk.draw_latency(), complete_future, *outcome)

        self.call_later(self.node.disk.draw_latency(), run)
        return future

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def call_exception_handler(self, context):
        if not self.is_dead:
            self.scheduler.record_failure(
                self.node.name, f"{context['message']}: {context.get('exception')!r}"
            )

    def list_cancelled_tasks(self):
        """Return the tasks that were cancelled and are still running."""
        return [task for task in self._tasks if task.cancelling()]

    def unwind_tasks(self):
        self._activate()
        for _ in range(MAX_CANCELLATION_COUNT):
            if not self._tasks:
                return
            for task in list(self._tasks):
                task.cancel()
            while self._ready:
                self._ready.pop(0).run()
        raise AssertionError(f"tasks do not end, as after a lost wake-up: {list(self._tasks)}")

    def _enqueue(self, handle):
        if handle.callback is not None:
            if not self._ready:
                self.scheduler.call_later(self._iteration_seconds, self._run_iteration)
            self._ready.append(handle)

    def _run_iteration(self):
        if self.is_dead:
            return
        if self.paused_until > self.scheduler.now:
            self.scheduler.call_at(self.paused_until, self._run_iteration)
            return
        if self.scheduler.running_loop is not self:
            self._activate()
        handles, self._ready = self._ready, []
        for handle in handles:
            if self.is_dead:  # a fault at a protocol step ended the process during this iteration
                self._ready.append(handle)
            else:
                handle.run()

    def _activate(self):
        self.scheduler.running_loop = self
        asyncio._set_running_loop(self)
