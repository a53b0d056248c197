"""The loop of rounds for a module that FSDP2 has sharded.

Every rank runs the loop. Rank 0 runs the ordinary one on a `HostReplica`, and shares each result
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
from blockfed.torch.replica import HostReplica
from blockfed.torch.steps import StepCounter

# After an exception in the loop's body on some ranks, the others never arrive.
INTERRUPTION_TIMEOUT = timedelta(seconds=30)

logger = logging.getLogger(__name__)


def run_sharded_rounds(
    model: nn.Module, run_rounds: Callable[[nn.Module], Generator[Any, None, None]]
) -> Generator[Any, None, None]:
    """Yield a `ShardedRound` on every rank for each round that `run_rounds` yields on rank 0."""
    replica = HostReplica(model)
    interruption_group = distributed.new_group(backend="gloo", timeout=INTERRUPTION_TIMEOUT)
    with contextlib.closing(run_rounds(replica.module)) as rounds:
        while True:
            leader_round = _call_on_leader(replica, lambda: next(rounds, None))
            replica.scatter_changes()
            base_version = replica.broadcast_object(leader_round and leader_round.base_version)
            if base_version is None:
                return
            training_round = ShardedRound(replica, leader_round, base_version, StepCounter(model))
            try:
                yield training_round
            except GeneratorExit:
                _gather_after_interruption(replica, interruption_group)
                raise
            replica.gather_tensors()


class ShardedRound:
    """A `TrainingRound` whose methods every rank calls. The arguments of rank 0 are used."""

    def __init__(
        self, replica: HostReplica, leader_round: Any, base_version: int, step_counter: StepCounter
    ) -> None:
        self.base_version = base_version
        self.declared_counts: dict[str, int] = {}
        self._replica = replica
        self._round = leader_round  # None on the other ranks
        self._step_counter = step_counter

    @property
    def seconds_left(self) -> float:
        """The value of rank 0, so that all ranks stop training at the same step."""
        return float(self._replica.broadcast_object(self._round and self._round.seconds_left))

    def submit(
        self,
        example_counts: Mapping[str, int],
        metrics: Mapping[str, SupportsFloat] | None = None,
        *,
        step_count: int | None = None,
    ) -> Submission | None:
        """Return the result of `TrainingRound.submit` on rank 0, and None on the other ranks."""
        replica = self._replica
        if step_count is None:
            step_count = self._step_counter.step_count
        replica.gather_tensors()
        submission: Submission | None = _call_on_leader(
            replica, lambda: self._round.submit(example_counts, metrics, step_count=step_count)
        )
        self.declared_counts = replica.broadcast_object(self._round and self._round.declared_counts)
        replica.scatter_changes()  # private tensors that diverged, or that another process saved
        return submission

    def report_evaluation(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        _call_on_leader(
            self._replica, lambda: self._round.report_evaluation(metrics, example_count)
        )


def _call_on_leader(replica: HostReplica, function: Callable[[], Any]) -> Any:
    """Return the result of `function` on rank 0, and None elsewhere. An error is raised on all."""
    if not replica.is_leader:
        if error := replica.broadcast_object(None):
            replica.scatter_changes()
            raise error
        return None
    try:
        result = function()
    except Exception as error:
        replica.broadcast_object(_copy_error(error))
        replica.scatter_changes()
        raise
    replica.broadcast_object(None)
    return result


def _copy_error(error: Exception) -> Any:
    try:
        return pickle.loads(pickle.dumps(error))
    except (pickle.PickleError, TypeError, AttributeError):
        return BlockfedError(f"rank 0 raised {type(error).__name__}: {error}")


def _gather_after_interruption(replica: HostReplica, group: Any) -> None:
    """Gather the private blocks' training for the last save, if every rank has left the loop."""
    if sys.is_finalizing() or not distributed.is_initialized():
        return
    try:
        distributed.barrier(group)
        replica.gather_tensors()
    except RuntimeError as error:
        logger.error("private training since the last submit was not saved: %s", error)
