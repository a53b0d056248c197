"""An event loop for tests without I/O or threads, whose timers ignore the machine's speed."""

import asyncio
import selectors


class SkippingSelector(selectors.SelectSelector):
    """Advances a virtual clock instead of blocking."""

    time = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "deadlock: every task waits, and no timer is scheduled"
        self.time += timeout
        return []


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        self._clock = SkippingSelector()
        super().__init__(self._clock)

    def time(self):
        return self._clock.time


def run_in_virtual_time(coroutine):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(coroutine)
