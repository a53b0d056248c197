"""The steps and boundaries of a `join_federation` round, on one rank.

See journal/held-blocks.md.
"""

import math
import threading
import time

import torch
from torch.optim.optimizer import Optimizer

from blockfed.torch.loops.round_runner import RoundRunner
from blockfed.torch.loops.site_progress import SiteProgress
from blockfed.torch.optim.step_counter import StepCounter
from blockfed.torch.optim.steps import is_capturing_graph
from blockfed.torch.parallel.exit_barrier import FULL_MATCH, BoundaryMatch
from blockfed.torch.termination import termination


class RoundSteps(StepCounter):
    """Until `finish_step` is called, each optimizer step ends in a boundary."""

    def __init__(self, runner: RoundRunner[SiteProgress]) -> None:
        self._runner, self._ranks = runner, runner.ranks
        self._has_finish_step = self._has_requested_copy = self._has_submit = False
        self._thread_id, self._step_started_at = threading.get_ident(), time.monotonic()
        super().__init__(runner.model)

    def record_step_start(self, optimizer: Optimizer) -> None:
        super().record_step_start(optimizer)
        if self._is_observed() and self._is_whole_step(optimizer):
            self._has_requested_copy = False  # `break` must not undo this step
            termination.record_step_start(optimizer)

    def record_step(self, optimizer: Optimizer) -> None:
        super().record_step(optimizer)
        if self._is_observed() and not self._has_finish_step and self._is_whole_step(optimizer):
            with termination.defer_exit():
                self._record_step_end()
                if self._ranks.host_copy:  # all shards must be those of one step
                    self._exit_if_due()

    def finish_step(self) -> None:
        """Call it inside `defer_exit`, like the next two methods."""
        self._has_finish_step = True
        self._record_step_end()
        self._exit_if_due()

    def record_submit(self) -> None:
        """Private blocks may train on, without `finish_step`."""
        self._has_finish_step = self._has_requested_copy = False
        self._has_submit = True
        self._runner.boundary.record_state()

    def copy_progress(self) -> None:
        self._has_requested_copy = True
        self._runner.copy_values()

    def restore_at_exit(self) -> BoundaryMatch:
        """Return which tensors the exit may save, after restoring those of the last boundary.

        A generator cannot tell an exception from `break`, so an edit may be temporary or permanent.
        Edited parameters then stay in the module, and go only to files that no job loads by itself.
        """
        boundary = self._runner.boundary
        if self._model is None:  # the end of the loop's body is a boundary, and no edit can follow
            return FULL_MATCH
        if not (termination.is_interrupted or self._has_requested_copy):
            if self._has_submit:  # the program may have recalibrated its statistics since
                boundary.record_private_buffers()
            is_match = boundary.matches_module(is_private_only=True)
            is_private = is_match and boundary.restore_values(is_private_only=True)  # only buffers
            return BoundaryMatch(is_whole=True, is_private=is_private)
        is_whole = boundary.restore_values()
        return BoundaryMatch(is_whole, is_whole or boundary.restore_values(is_private_only=True))

    def _is_observed(self) -> bool:
        is_own_thread = threading.get_ident() == self._thread_id
        return self._model is not None and is_own_thread and not is_capturing_graph()

    def _is_whole_step(self, optimizer: Optimizer) -> bool:
        """A step inside a backward pass trains only a part of the module."""
        return torch._C._current_graph_task_id() < 0 and bool(self.list_paths(optimizer))

    def _record_step_end(self) -> None:
        self._has_requested_copy = False
        self._runner.finish_step()
        started_at, self._step_started_at = self._step_started_at, time.monotonic()
        # Ranks that exit together wait as long as possible, because one alone blocks the others.
        is_exit_shared = self._ranks.host_copy or (self._ranks.has_peers and self._has_finish_step)
        termination.finish_step(math.inf if is_exit_shared else self._step_started_at - started_at)

    def _exit_if_due(self) -> None:
        # None takes a single collective.
        if self._ranks.run_on_owner(lambda: termination.is_exit_due or None):
            termination.raise_exit()
