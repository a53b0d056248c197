"""A barrier for ranks that leave a loop, which tells a late rank from one that will never leave.

A thread on each rank answers while its main thread is busy. See journal/bug-late-rank.md.
"""

import atexit
import logging
import secrets
import threading
import time
from datetime import timedelta
from typing import Any, NamedTuple

from torch import distributed

from blockfed.torch.group_pool import acquire_group, get_store, record_failure, release_group
from blockfed.torch.termination import termination

# For a rank that is blocked in a collective or does not answer, and after SIGTERM.
MIN_WAIT_SECONDS = 30.0
MAX_WAIT_SECONDS = 1800.0  # for any other rank; the default timeout of a Gloo collective
POLL_SECONDS = 1

logger = logging.getLogger(__name__)


class _RankState(NamedTuple):
    has_left: bool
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
        self._left_at: float | None = None
        self._wakeup = threading.Event()  # this rank has left, or is closing
        self._is_closed = False
        self._failure: str | None = "the loop has ended"
        self._thread = threading.Thread(target=self._run_thread, name="blockfed-exit", daemon=True)
        self._thread.start()
        atexit.register(self.close)  # finalization aborts a thread that is inside PyTorch

    def wait_for_ranks(self) -> None:
        """Return once every rank has called it, or raise `RuntimeError` on all that have."""
        self._left_at = time.monotonic()
        self._store.set(self._exit_key, "")
        self._wakeup.set()
        self._thread.join(MIN_WAIT_SECONDS + 3 * POLL_SECONDS)
        if self._thread.is_alive():
            logger.warning("waiting for the other ranks to leave the loop, to save their shards")
            self._thread.join()
        if self._failure:
            raise RuntimeError(self._failure)

    def close(self) -> None:
        atexit.unregister(self.close)
        self._is_closed = True
        self._wakeup.set()
        self._thread.join()
        release_group(self._group)

    def _run_thread(self) -> None:
        try:
            while not self._is_closed:
                if self._store.check([self._exit_key]):
                    states = self._exchange_states()
                    if all(state.has_left for state in states):
                        self._failure = None
                        return
                    _validate_wait(states)
                self._wakeup.wait(POLL_SECONDS)
        except (RuntimeError, ValueError) as error:  # the latter after `destroy_process_group`
            self._failure = str(error)

    def _exchange_states(self) -> list[_RankState]:
        left_at = self._left_at
        wait_seconds = 0 if left_at is None else time.monotonic() - left_at
        state = _RankState(
            left_at is not None, termination.is_requested, wait_seconds, self._count_collectives()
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


def _validate_wait(states: list[_RankState]) -> None:
    """Every rank has the same `states`, so all of them stop waiting together."""
    wait_seconds = max(state.wait_seconds for state in states)
    is_overdue = wait_seconds > MAX_WAIT_SECONDS or any(x.is_terminating for x in states)
    for rank, state in enumerate(states):
        if state.has_left or wait_seconds < MIN_WAIT_SECONDS:
            continue
        if is_overdue:
            raise RuntimeError(f"rank {rank} has not left the loop after {wait_seconds:.0f} s")
        if any(other.has_left and _is_blocked_by(state, other) for other in states):
            raise RuntimeError(f"rank {rank} waits in a collective for a rank that left the loop")


def _is_blocked_by(state: _RankState, other: _RankState) -> bool:
    """Return whether `state` has started a collective that `other` has not."""
    counts, other_counts = state.collective_counts, other.collective_counts
    if counts is None or other_counts is None:
        return True
    return any(count > other_counts.get(name, count) for name, count in counts.items())
