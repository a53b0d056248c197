"""The loop of rounds for a module that FSDP2 has sharded.

Every rank runs the loop. Rank 0 runs the ordinary one on a `HostCopy`, and shares each result
and each error with the others, so that all ranks take the same branches.
"""

import contextlib
import logging
import pickle
import sys
from collections.abc import Callable, Generator, Mapping
from datetime import timedelta
from typing import Any, SupportsFloat

from torch import distributed, nn

from blockfed.errors import BlockfedError
from blockfed.site.client import Submission
from blockfed.torch.host_copy import HostCopy
from blockfed.torch.steps import StepCounter

# After an exception in the loop's body on some ranks, the others never arrive.
INTERRUPTION_TIMEOUT = timedelta(seconds=30)

logger = logging.getLogger(__name__)


def run_sharded_rounds(
    model: nn.Module, run_rounds: Callable[[nn.Module], Generator[Any, None, None]]
) -> Generator[Any, None, None]:
    """Yield a `ShardedRound` on every rank for each round that `run_rounds` yields on rank 0."""
    host_copy = HostCopy(model)
    interruption_group = distributed.new_group(backend="gloo", timeout=INTERRUPTION_TIMEOUT)
    with contextlib.closing(run_rounds(host_copy.module)) as rounds:
        while True:
            leader_round = _call_on_leader(host_copy, lambda: next(rounds, None))
            host_copy.scatter_changes()
            base_version = host_copy.broadcast_object(leader_round and leader_round.base_version)
            if base_version is None:
                return
            training_round = ShardedRound(host_copy, leader_round, base_version, StepCounter(model))
            try:
                yield training_round
            except GeneratorExit:
                _gather_after_interruption(host_copy, interruption_group)
                raise
            host_copy.gather_tensors()


class ShardedRound:
    """A `TrainingRound` whose methods every rank calls. The arguments of rank 0 are used."""

    def __init__(
        self, host_copy: HostCopy, leader_round: Any, base_version: int, step_counter: StepCounter
    ) -> None:
        self.base_version = base_version
        self.declared_counts: dict[str, int] = {}
        self._host_copy = host_copy
        self._round = leader_round  # None on the other ranks
        self._step_counter = step_counter

    @property
    def seconds_left(self) -> float:
        """The value of rank 0, so that all ranks stop training at the same step."""
        return float(self._host_copy.broadcast_object(self._round and self._round.seconds_left))

    def submit(
        self,
        example_counts: Mapping[str, int],
        metrics: Mapping[str, SupportsFloat] | None = None,
        *,
        step_count: int | None = None,
    ) -> Submission | None:
        """Return the result of `TrainingRound.submit` on rank 0, and None on the other ranks."""
        host_copy = self._host_copy
        if step_count is None:
            step_count = self._step_counter.step_count
        host_copy.gather_tensors()
        submission: Submission | None = _call_on_leader(
            host_copy, lambda: self._round.submit(example_counts, metrics, step_count=step_count)
        )
        self.declared_counts = host_copy.broadcast_object(
            self._round and self._round.declared_counts
        )
        host_copy.scatter_changes()  # private tensors that diverged, or that another process saved
        return submission

    def report_evaluation(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        _call_on_leader(
            self._host_copy, lambda: self._round.report_evaluation(metrics, example_count)
        )


def _call_on_leader(host_copy: HostCopy, function: Callable[[], Any]) -> Any:
    """Return the result of `function` on rank 0, and None elsewhere. An error is raised on all."""
    if not host_copy.is_leader:
        if error := host_copy.broadcast_object(None):
            host_copy.scatter_changes()
            raise error
        return None
    try:
        result = function()
    except Exception as error:
        host_copy.broadcast_object(_copy_error(error))
        host_copy.scatter_changes()
        raise
    host_copy.broadcast_object(None)
    return result


def _copy_error(error: Exception) -> Any:
    try:
        return pickle.loads(pickle.dumps(error))
    except (pickle.PickleError, TypeError, AttributeError):
        return BlockfedError(f"rank 0 raised {type(error).__name__}: {error}")


def _gather_after_interruption(host_copy: HostCopy, group: Any) -> None:
    """Gather the private blocks' training for the last save, if every rank has left the loop."""
    if sys.is_finalizing() or not distributed.is_initialized():
        return
    try:
        distributed.barrier(group)
        host_copy.gather_tensors()
    except RuntimeError as error:
        logger.error("private training since the last submit was not saved: %s", error)
