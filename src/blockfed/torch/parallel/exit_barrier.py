"""A barrier for ranks that leave a loop, which tells a late rank from one that will never leave.

A thread on each rank answers while its main thread is busy. See journal/bugs/late-rank.md.

With FSDP2, a rank waits up to 30 minutes for the others to leave the loop, 30 s after SIGTERM, and
10 s if another waits for it in a collective. In the continuous loop, it waits 10 s after an
exception or Ctrl-C.
"""

import atexit
import contextlib
import logging
import operator
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from datetime import timedelta
from typing import Any, NamedTuple

import torch
from torch import distributed

from blockfed.torch.parallel.group_pool import (
    acquire_group,
    get_store,
    record_failure,
    release_group,
)
from blockfed.torch.termination import termination

# After a failure, and for a rank that is blocked in a collective, where it handles no signal.
# `torchrun` kills the ranks 30 s after its signal, and the saves need a part of that time.
FAILURE_WAIT_SECONDS = 10.0
MIN_WAIT_SECONDS = 30.0  # after SIGTERM, and for a rank that reports no collective counts
MAX_WAIT_SECONDS = 1800.0  # for any other rank; the default timeout of a Gloo collective
POLL_SECONDS = 1
MIN_ARRIVAL_POLL_SECONDS, MAX_ARRIVAL_POLL_SECONDS = 0.001, 0.05

logger = logging.getLogger(__name__)


class BoundaryMatch(NamedTuple):
    """Which tensors have the values of the last boundary."""

    is_whole: bool
    is_private: bool


FULL_MATCH, NO_MATCH = BoundaryMatch(True, True), BoundaryMatch(False, False)


class ExitReport(NamedTuple):
    """The state in which a rank has left the loop."""

    match: BoundaryMatch = FULL_MATCH
    boundary_count: int = 0
    step_count: int = 0
    has_failed: bool = False
    group_names: frozenset[str] = frozenset()  # of the groups that it uses after the barrier


class _RankState(NamedTuple):
    report: ExitReport | None  # None until the rank has left
    is_terminating: bool
    wait_seconds: float
    collective_counts: dict[str, int] | None  # by group name; None if a backend has no counter


class ExitBarrier:
    """Every rank must create it. Nothing is exchanged until one calls `wait_for_ranks`."""

    def __init__(self) -> None:
        timeout = timedelta(seconds=MIN_WAIT_SECONDS + POLL_SECONDS)
        self._group = acquire_group(timeout)
        self._store = get_store(self._group)
        keys = [f"blockfed/exit/{secrets.token_hex(8)}"]  # `torchrun` keeps the store in a restart
        distributed.broadcast_object_list(keys, 0, self._group)
        self._exit_key = keys[0]
        self._rank, self._arrival_count = distributed.get_rank(), 0
        # Runs on every rank's thread, with its group, if the ranks cannot gather their shards.
        self.on_failure: Callable[[Any], None] | None = None
        self._left_at: float | None = None
        self._report: ExitReport | None = None
        self._match = NO_MATCH
        self._wakeup = threading.Event()  # this rank has left, or is closing
        self._is_closed = False
        self._failure: str | None = "the loop has ended"
        self._thread = threading.Thread(target=self._run_thread, name="blockfed-exit", daemon=True)
        self._thread.start()
        atexit.register(self.close)  # finalization aborts a thread that is inside PyTorch

    def wait_for_arrivals(self) -> bool:
        """Wait, without a collective, until each rank has called it. False: one has left instead.

        It also returns True if a rank may have died, which the caller's next collective detects.
        """
        self._arrival_count += self._group.size()
        key, heartbeats = f"{self._exit_key}/arrivals", self._list_heartbeats()
        checked_at, seconds = time.monotonic(), MIN_ARRIVAL_POLL_SECONDS
        self._store.add(key, 1)
        while True:
            has_exit = self._store.check([self._exit_key])  # first: a rank may leave after arriving
            if self._store.add(key, 0) >= self._arrival_count:
                return True
            if has_exit:
                return False
            if time.monotonic() - checked_at > FAILURE_WAIT_SECONDS:
                previous, heartbeats = heartbeats, self._list_heartbeats()
                if any(map(operator.eq, previous, heartbeats)):
                    return True
                checked_at = time.monotonic()
            time.sleep(seconds := min(2 * seconds, MAX_ARRIVAL_POLL_SECONDS))

    def wait_for_ranks(self, report: ExitReport) -> BoundaryMatch:
        """Return which tensors have the values of one boundary on every rank.

        Raises `RuntimeError` on all ranks that have called it, if another does not, or if one has
        started a collective with which the others' next one would pair.
        """
        self._left_at, self._report = time.monotonic(), report
        self._store.set(self._exit_key, "")
        self._wakeup.set()
        self._thread.join(MIN_WAIT_SECONDS + 3 * POLL_SECONDS)
        if self._thread.is_alive():
            logger.warning("waiting for the other ranks to leave the loop, to save their shards")
            self._thread.join()
        if self._failure:
            raise RuntimeError(self._failure)
        return self._match

    def wait_for_process_exit(self) -> str:
        """Wait up to 30 s for the process of a rank that has left, and return Gloo's reason.

        Call it after `wait_for_ranks`. That rank never joins this collective.
        """
        try:
            with record_failure(self._group):
                distributed.all_reduce(torch.zeros(1, device="cpu"), group=self._group)
        except (RuntimeError, ValueError) as error:
            return str(error)
        return "its process has not ended"

    def close(self) -> None:
        atexit.unregister(self.close)
        self._is_closed = True
        self._wakeup.set()
        self._thread.join()
        self.on_failure = None
        release_group(self._group)

    def _list_heartbeats(self) -> list[int]:
        return [self._store.add(f"{self._exit_key}/{x}", 0) for x in range(self._group.size())]

    def _run_thread(self) -> None:
        try:
            while not self._is_closed:
                self._store.add(f"{self._exit_key}/{self._rank}", 1)
                if self._store.check([self._exit_key]):
                    states = self._exchange_states()
                    with self._report_failure():
                        if all(state.report for state in states):
                            self._match, self._failure = _combine_reports(states), None
                            return
                        _validate_wait(states)
                self._wakeup.wait(POLL_SECONDS)
        except (RuntimeError, ValueError) as error:  # the latter after `destroy_process_group`
            self._failure = str(error)

    @contextlib.contextmanager
    def _report_failure(self) -> Iterator[None]:
        try:
            yield
        except RuntimeError:
            if self.on_failure:
                with record_failure(self._group):
                    self.on_failure(self._group)
            raise

    def _exchange_states(self) -> list[_RankState]:
        left_at = self._left_at
        wait_seconds = 0 if left_at is None else time.monotonic() - left_at
        state = _RankState(
            self._report, termination.is_requested, wait_seconds, self._count_collectives()
        )
        states = [state] * self._group.size()
        with record_failure(self._group):
            distributed.all_gather_object(states, state, self._group)
        return states

    def _count_collectives(self) -> dict[str, int] | None:
        names: dict[Any, Any] = distributed.distributed_c10d._world.pg_names.copy()
        try:
            return {
                name: group._get_sequence_number_for_group()
                for group, name in names.items()
                if group is not self._group
            }
        except RuntimeError:
            return None


def _combine_reports(states: list[_RankState]) -> BoundaryMatch:
    reports = [state.report for state in states if state.report]
    for name in {name for report in reports for name in report.group_names}:
        if len({(state.collective_counts or {}).get(name) for state in states} - {None}) > 1:
            raise RuntimeError("the ranks left the loop after different numbers of collectives")
    if len({(report.boundary_count, report.step_count) for report in reports}) > 1:
        return NO_MATCH
    return BoundaryMatch(*map(all, zip(*(report.match for report in reports), strict=True)))


def _validate_wait(states: list[_RankState]) -> None:
    """Every rank has the same `states`, so all of them stop waiting together."""
    wait_seconds = max(state.wait_seconds for state in states)
    has_failed = any(state.report and state.report.has_failed for state in states)
    is_terminating = any(state.is_terminating for state in states)
    for rank, state in enumerate(states):
        if state.report:
            continue
        is_blocked = any(other.report and _is_blocked_by(state, other) for other in states)
        if is_blocked and wait_seconds >= FAILURE_WAIT_SECONDS:
            raise RuntimeError(f"rank {rank} waits in a collective for a rank that left the loop")
        is_short = is_terminating or state.collective_counts is None
        timeout = MIN_WAIT_SECONDS if is_short else MAX_WAIT_SECONDS
        if wait_seconds >= (FAILURE_WAIT_SECONDS if has_failed else timeout):
            raise RuntimeError(f"rank {rank} has not left the loop after {wait_seconds:.0f} s")


def _is_blocked_by(state: _RankState, other: _RankState) -> bool:
    """Return whether `state` has started a collective that `other` has not."""
    counts, other_counts = state.collective_counts or {}, other.collective_counts or {}
    return any(count > other_counts.get(name, count) for name, count in counts.items())
