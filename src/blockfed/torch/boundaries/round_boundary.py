"""The boundaries of a `join_federation` round, on one rank. See journal/held-blocks.md."""

import logging
import math
import threading
import time
from collections.abc import Collection
from pathlib import Path

import torch
from torch import nn
from torch.optim.optimizer import Optimizer

from blockfed.torch.boundaries.boundary import Boundary
from blockfed.torch.boundaries.private_saver import PrivateSaver
from blockfed.torch.boundaries.termination import termination
from blockfed.torch.declarations.gradients import is_capturing_graph
from blockfed.torch.optim.step_tracker import StepTracker
from blockfed.torch.optim.steps import observe_step_starts, observe_steps
from blockfed.torch.parallel.exit_barrier import FULL_MATCH, BoundaryMatch
from blockfed.torch.parallel.ranks import RankGroup

logger = logging.getLogger(__name__)


class RoundBoundary(Boundary):
    """Create it after the load. Until `finish_step` is called, each optimizer step ends in one."""

    def __init__(
        self,
        model: nn.Module,
        directory: Path | None,
        private_paths: Collection[str],
        tracker: StepTracker,
        saver: PrivateSaver,
        ranks: RankGroup | None = None,
    ) -> None:
        super().__init__(model, directory)
        self.private_paths = private_paths
        self._tracker, self._saver, self._ranks = tracker, saver, ranks
        self._has_finish_step = self._has_requested_copy = self._is_closed = False
        self._thread_id, self._step_started_at = threading.get_ident(), time.monotonic()
        self.record_state()
        observe_step_starts(self)
        observe_steps(self)

    def record_step_start(self, optimizer: Optimizer) -> None:
        if self._is_own_step(optimizer):
            self._has_requested_copy = False  # `break` must not undo this step
            termination.record_step_start(optimizer)

    def record_step(self, optimizer: Optimizer) -> None:
        if self._has_finish_step or not self._is_own_step(optimizer):
            return
        with termination.defer_exit():
            self._record_step_end()
            if self._ranks and self._ranks.host_copy:  # all shards must be those of one step
                self._exit_if_due()

    def finish_step(self) -> None:
        """Call it inside `defer_exit`."""
        self._has_finish_step = True
        self._record_step_end()
        self._exit_if_due()

    @termination.defer_exit()
    def record_submit(self) -> None:
        """Private blocks may train on, without `finish_step`."""
        self._has_finish_step = self._has_requested_copy = False
        self.record_state()

    @termination.defer_exit()
    def copy_progress(self) -> None:
        self._has_requested_copy = True
        self._copy_sent_values()

    def restore_at_exit(self) -> BoundaryMatch:
        """Return which tensors the exit may save, after restoring those of the last boundary.

        A generator cannot tell an exception from `break`, so an edit may be temporary or permanent.
        Edited parameters then stay in the module, and go only to files that no job loads by itself.
        """
        if self._is_closed:
            return FULL_MATCH
        if not (termination.is_interrupted or self._has_requested_copy):
            is_match = self.matches_module(is_private_only=True)
            is_private = is_match and self.restore_values(is_private_only=True)  # only the buffers
            return BoundaryMatch(is_whole=True, is_private=is_private)
        is_whole = self.restore_values()
        return BoundaryMatch(is_whole, is_whole or self.restore_values(is_private_only=True))

    def close(self) -> None:
        """The end of the loop's body is a boundary, and the program cannot edit after it."""
        self._is_closed = True
        self.discard_state()

    def _is_own_step(self, optimizer: Optimizer) -> bool:
        """A step inside a backward pass trains only a part of the module."""
        if self._is_closed or threading.get_ident() != self._thread_id or is_capturing_graph():
            return False
        return torch._C._current_graph_task_id() < 0 and bool(self._tracker.list_paths(optimizer))

    def _record_step_end(self) -> None:
        self._has_requested_copy = False
        self._saver.record_boundary()
        if termination.is_requested:  # the exit may follow in the middle of the next step
            self._copy_sent_values()
        else:
            self.record_state()
        started_at, self._step_started_at = self._step_started_at, time.monotonic()
        # Ranks that exit together wait as long as possible, because one alone blocks the others.
        is_exit_shared = self._ranks and (self._ranks.host_copy or self._has_finish_step)
        termination.finish_step(math.inf if is_exit_shared else self._step_started_at - started_at)

    def _copy_sent_values(self) -> None:
        ranks = self._ranks
        try:
            if ranks is None or ranks.is_owner or ranks.host_copy:
                self.copy_values()
        except OSError as error:
            logger.warning("the parameters were not copied for an interruption: %s", error)

    def _exit_if_due(self) -> None:
        def get_exit_request() -> bool | None:
            return termination.is_exit_due or None  # None takes a single collective

        if self._ranks.run_on_owner(get_exit_request) if self._ranks else get_exit_request():
            termination.raise_exit()
