"""Lets a training loop end in order at SIGTERM, and when the interpreter exits inside it."""

import contextlib
import functools
import logging
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any, NoReturn

import blockfed.site.exit_hook  # noqa: F401  # its hook must be older, so that it runs later

EXIT_STATUS = 128 + signal.SIGTERM  # as a shell reports a process that SIGTERM killed
# The wait for the end of a step. A scheduler sends SIGKILL 10 to 30 s after SIGTERM.
STEP_WAIT_SECONDS = 1
RANK_STEP_WAIT_SECONDS = 10  # a rank that leaves a step alone blocks the others' collectives
REPEATED_INTERRUPT_SECONDS = 10  # a dying launcher may send SIGINT once for each of its threads

logger = logging.getLogger(__name__)


class Termination:
    """Turns SIGTERM into `SystemExit` while a loop runs, unless the program handles the signal."""

    def __init__(self) -> None:
        self._previous_handlers: dict[int, Any] = {}  # by signal
        self._exit_callbacks: list[Callable[[], object]] = []  # one for each running loop
        self._wait_seconds: float = STEP_WAIT_SECONDS
        self._timer: threading.Timer | None = None  # exists once an exit is due
        self._is_deferred = self._is_overdue = self._has_raised = False
        self._deferred_call: Callable[[], object] | None = None  # of the program's own handler
        self._is_interrupt_deferred = self._has_interrupt_handler = False
        self._deferred_interrupt: Callable[[], object] | None = None  # calls the SIGINT handler
        self._interrupted_at: float | None = None  # the first SIGINT after SIGTERM
        self.is_requested = False

    @property
    def is_exit_due(self) -> bool:
        return self._timer is not None

    def is_orderly(self, error: BaseException) -> bool:
        """After SIGTERM, any exception may be its effect, such as a dead DataLoader worker."""
        if self.is_requested or (isinstance(error, SystemExit) and not error.code):
            return True
        # A handler that the program installs inside a loop replaces the one that sets the flag.
        handler = signal.getsignal(signal.SIGTERM)
        code = getattr(getattr(handler, "func", handler), "__code__", None)
        frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
        is_exit = isinstance(error, SystemExit)
        return is_exit and any(frame.f_code is code for frame in frames)

    def raise_exit(self) -> NoReturn:
        self.is_requested = self._has_raised = True
        self.install_interrupt_handler()
        raise SystemExit(EXIT_STATUS)

    @contextlib.contextmanager
    def watch_loop(self, end_loop: Callable[[], object], has_ranks: bool = False) -> Iterator[None]:
        """Handle SIGTERM in the block, and call `end_loop` if the interpreter exits in it."""
        if not _is_main_thread():  # only that receives signals, and other threads may outlive it
            yield
            return
        is_ignored = signal.getsignal(signal.SIGTERM) in (None, signal.SIG_IGN)
        if not self._exit_callbacks and not is_ignored:
            self.reset_state()
            self._replace_handler(signal.SIGTERM, self._handle_signal)
        self._exit_callbacks.append(end_loop)
        self._wait_seconds = RANK_STEP_WAIT_SECONDS if has_ranks else STEP_WAIT_SECONDS
        try:
            yield
        except (SystemExit, KeyboardInterrupt) as error:
            if self.is_exit_due and _follows_generator_exit(error):
                _terminate_if_ignored(error)
            raise
        finally:
            with contextlib.suppress(ValueError):  # after a fork
                self._exit_callbacks.remove(end_loop)
            if not self._exit_callbacks and _is_main_thread():
                is_signal_pending = self.is_exit_due and not self._has_raised
                self.reset_state()
                if is_signal_pending:  # the signal's default action would skip `finally` clauses
                    _terminate_if_ignored(exit_error := SystemExit(EXIT_STATUS))
                    raise exit_error

    @contextlib.contextmanager
    def defer_exit(self, is_deferred: bool = True) -> Iterator[None]:
        """Delay the effects of SIGTERM and of a later SIGINT. `is_deferred=False` allows them."""
        if not _is_main_thread():
            yield
            return
        with self.defer_interrupt_if_requested(is_deferred):
            was_deferred, self._is_deferred = self._is_deferred, is_deferred
            try:
                if not is_deferred:
                    self.call_deferred_handler()
                self._raise_if_overdue()
                yield
            finally:
                self._is_deferred = was_deferred
                if not was_deferred:
                    self.call_deferred_handler()
        self._raise_if_overdue()

    @contextlib.contextmanager
    def defer_interrupt_if_requested(self, is_deferred: bool = True) -> Iterator[None]:
        """Delay a SIGINT that follows SIGTERM: a launcher's death sends its ranks one."""
        if not _is_main_thread():
            yield
            return
        was_deferred, self._is_interrupt_deferred = self._is_interrupt_deferred, is_deferred
        try:
            self.install_interrupt_handler()
            self._deliver_interrupt()
            yield
        finally:
            self._is_interrupt_deferred = was_deferred
            self._deliver_interrupt()

    def install_interrupt_handler(self, is_forced: bool = False) -> None:
        if self._has_interrupt_handler and not is_forced:
            return  # a newer handler of the program may call `_handle_interrupt`
        is_handled = self.is_requested and self._exit_callbacks and _is_main_thread()
        if is_handled and callable(signal.getsignal(signal.SIGINT)):
            self._replace_handler(signal.SIGINT, self._handle_interrupt)
            self._has_interrupt_handler = True

    def call_deferred_handler(self) -> None:
        if _is_main_thread() and (call := self._deferred_call):
            self._deferred_call = None
            call()

    def end_loops(self) -> None:
        with self.defer_interrupt_if_requested():
            for end_loop in self._exit_callbacks[::-1]:
                try:
                    end_loop()
                except Exception:
                    logger.exception("a training loop failed to end at the interpreter's exit")

    def reset_state(self) -> None:
        """Restore each signal handler, unless the program has replaced it since."""
        own_handlers = self._handle_signal, self._handle_interrupt, _ignore_signal
        for number, handler in self._previous_handlers.items():
            if signal.getsignal(number) in own_handlers:
                signal.signal(number, handler)
        if self._timer:
            self._timer.cancel()
        self._exit_callbacks, self._timer, self._deferred_call = [], None, None
        self._deferred_interrupt = self._interrupted_at = None
        self.is_requested = self._is_overdue = self._has_raised = False
        self._has_interrupt_handler = False

    def _replace_handler(self, number: int, handler: Callable[[int, Any], None]) -> None:
        if signal.getsignal(number) != handler:
            self._previous_handlers[number] = signal.getsignal(number)
            signal.signal(number, handler)

    def _handle_interrupt(self, number: int, frame: FrameType | None) -> None:
        call_handler = functools.partial(self._previous_handlers[number], number, frame)
        if self._interrupted_at is None:
            self._interrupted_at, self._deferred_interrupt = time.monotonic(), call_handler
            if self._is_interrupt_deferred:
                _report_deferred_interrupt()
            self._deliver_interrupt()
        elif time.monotonic() - self._interrupted_at < REPEATED_INTERRUPT_SECONDS:
            _report_deferred_interrupt()
        else:  # the exit may wait without a timeout
            self._deferred_interrupt = None
            call_handler()

    def _deliver_interrupt(self) -> None:
        if not self._is_interrupt_deferred and (call_handler := self._deferred_interrupt):
            self._deferred_interrupt = None
            call_handler()

    def _handle_signal(self, number: int, frame: FrameType | None) -> None:
        self.is_requested = self._exit_callbacks != []  # a SIGINT may raise at any function call
        try:
            self.install_interrupt_handler()
        finally:
            self.install_interrupt_handler()  # if a SIGINT has interrupted the first call
        # A scheduler signals DataLoader workers too, and PyTorch's handler would raise at any line.
        if self.is_requested and callable(signal.getsignal(signal.SIGCHLD)):
            self._replace_handler(signal.SIGCHLD, _ignore_signal)
        if callable(self._previous_handlers[number]):
            self._deferred_call = functools.partial(self._call_previous_handler, number, frame)
            if not self._is_deferred or self._previous_handlers[number] is _ignore_signal:
                self.call_deferred_handler()
        elif signal.getsignal(number) != self._handle_signal:
            pass  # the program's newer handler has called this one, and ends the job itself
        elif not self.is_requested:  # the last loop ended on another thread
            self.reset_state()
            signal.raise_signal(number)
        elif self._timer is None:
            self._timer = threading.Timer(self._wait_seconds, self._interrupt_main_thread)
            self._timer.daemon = True
            self._timer.start()
        else:
            self._raise_if_overdue()

    def _call_previous_handler(self, number: int, frame: FrameType | None) -> None:
        handler = self._previous_handlers[number]
        self._previous_handlers[number] = _ignore_signal  # it may call `_handle_signal` in turn
        try:
            handler(number, frame)
        finally:
            self._previous_handlers[number] = handler

    def _interrupt_main_thread(self) -> None:
        self._is_overdue = True
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGTERM)

    def _raise_if_overdue(self) -> None:
        if self._is_overdue and not (self._is_deferred or self._has_raised):
            self.raise_exit()


@contextlib.contextmanager
def defer_interrupt() -> Iterator[Callable[[], bool]]:
    """Raise `KeyboardInterrupt` only after the block. The yielded function tells if one is due."""
    numbers: list[int] = []
    if not _is_main_thread() or signal.getsignal(signal.SIGINT) is not signal.default_int_handler:
        yield lambda: False
        return
    signal.signal(signal.SIGINT, lambda number, _: numbers.append(number))
    try:
        yield lambda: bool(numbers)
    finally:
        signal.signal(signal.SIGINT, signal.default_int_handler)
        termination.install_interrupt_handler(is_forced=True)  # if SIGTERM has arrived in the block
        if numbers and callable(handler := signal.getsignal(signal.SIGINT)):
            handler(signal.SIGINT, None)


def _report_deferred_interrupt() -> None:
    """Write to the file descriptor, because `logging` and `sys.stderr` are not reentrant."""
    message = (
        "blockfed: SIGINT does not interrupt the exit after SIGTERM, which saves the training; "
        f"repeat it after {REPEATED_INTERRUPT_SECONDS} s to interrupt that exit\n"
    )
    with contextlib.suppress(OSError):
        os.write(2, message.encode())


def _follows_generator_exit(error: BaseException) -> bool:
    if (context := error.__context__) is None:
        return False
    return isinstance(context, GeneratorExit) or _follows_generator_exit(context)


def _terminate_if_ignored(error: BaseException) -> None:
    """Python ignores `error` if it finalizes a generator after `break`, but not in `close()`."""
    previous_hook = sys.unraisablehook

    def handle_ignored_error(arguments: Any) -> None:
        if arguments.exc_value is error:
            signal.raise_signal(signal.SIGTERM)
        previous_hook(arguments)

    sys.unraisablehook = handle_ignored_error


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


def _ignore_signal(_number: int, _frame: FrameType | None) -> None:
    """Unlike SIG_IGN for SIGCHLD, this keeps the children's exit statuses."""


termination = Termination()
os.register_at_fork(after_in_child=termination.reset_state)
threading._register_atexit(termination.end_loops)  # type: ignore[attr-defined]
