"""Periodic saves of the private blocks, which bound what a crash loses.

See journal/periodic-private-saves.md.

Private blocks are saved with each update, at the exit, at the first boundary, and then after every
10 s or 100 save durations, whichever is longer.
"""

import math
import time

from blockfed.torch.loops.session import SiteSession
from blockfed.torch.parallel.ranks import RankGroup

MIN_INTERVAL_SECONDS = 10.0
INTERVAL_SAVE_DURATIONS = 100  # so that saves take at most 1% of the time


class PrivateSaver:
    """`session` is None except on the owner. `ranks` is required if the module is sharded."""

    def __init__(self, session: SiteSession | None, ranks: RankGroup | None = None) -> None:
        self._session, self._ranks = session, ranks
        self._due_at = self._checked_at = -math.inf  # on the owner
        self._check_interval = self._boundaries_left = 1

    def watch_shards(self, ranks: RankGroup) -> None:
        """Also save when an exit gives up on a rank that is blocked in a step."""
        if ranks.host_copy:
            names = ranks.run_on_owner(self._list_names)
            ranks.host_copy.watch_private_tensors(
                names, lambda: self._save_blocks(time.monotonic())
            )

    def record_boundary(self) -> None:
        """Call it on every rank at each boundary, before `Boundary.record_state`."""
        if self._ranks and self._ranks.host_copy:
            self._record_sharded_boundary(self._ranks)
        elif self._is_save_due():
            self._save_blocks(time.monotonic())

    def _record_sharded_boundary(self, ranks: RankGroup) -> None:
        """The owner converts its deadline to a boundary count, so most steps need no collective."""
        assert ranks.host_copy is not None
        ranks.host_copy.record_boundary()
        self._boundaries_left -= 1
        if self._boundaries_left:
            return
        started_at = time.monotonic()
        if names := ranks.run_on_owner(self._list_due_names):
            ranks.host_copy.gather_named_tensors(names)
            self._save_blocks(started_at)
        self._boundaries_left = ranks.run_on_owner(lambda: self._schedule_check(started_at))

    def _is_save_due(self) -> bool:
        has_tensors = bool(self._session and self._session.binding.private_tensors)
        return has_tensors and time.monotonic() >= self._due_at

    def _list_due_names(self) -> list[str]:
        return self._list_names() if self._is_save_due() else []

    def _list_names(self) -> list[str]:
        assert self._session is not None
        return list(self._session.binding.private_tensors)

    def _save_blocks(self, started_at: float) -> None:
        if self._session:
            self._session.save_interim_private_blocks()
        now = time.monotonic()
        self._due_at = now + max(MIN_INTERVAL_SECONDS, INTERVAL_SAVE_DURATIONS * (now - started_at))

    def _schedule_check(self, started_at: float) -> int:
        """The interval at most doubles, because a few steps predict the step rate poorly."""
        rate = self._check_interval / max(started_at - self._checked_at, 1e-6)
        self._checked_at = time.monotonic()
        self._check_interval *= 2
        if math.isfinite(self._due_at):  # else the module has no private tensors
            count = math.ceil(rate * (self._due_at - self._checked_at))
            self._check_interval = max(1, min(self._check_interval, count if rate else 2))
        return self._check_interval
