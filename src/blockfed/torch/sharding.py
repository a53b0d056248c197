"""The loop of rounds for a module that is sharded or replicated over ranks.

Every rank runs the loop. Rank 0 runs the ordinary one, under FSDP2 on a `HostCopy`, and shares
each result and each error with the others, so that all ranks take the same branches.
"""

import contextlib
from collections.abc import Callable, Generator, Mapping
from typing import Any, SupportsFloat

from torch import nn
from torch.optim import Optimizer

from blockfed.site.client import Submission
from blockfed.torch.examples import StepExamples
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.limits import IterateCopies
from blockfed.torch.ranks import RankGroup
from blockfed.torch.statistics import find_frozen_layers, freeze_layers
from blockfed.torch.steps import StepCounter, list_parameters, observe_steps
from blockfed.torch.termination import termination


def run_sharded_rounds(
    model: nn.Module, run_rounds: Callable[[nn.Module], Generator[Any, None, None]]
) -> Generator[Any, None, None]:
    """Yield a `ShardedRound` on every rank for each round that `run_rounds` yields on rank 0."""
    ranks = RankGroup(model, has_long_waits=True)
    progress_broadcast = _ProgressBroadcast(ranks, model)
    owner_round: Any = None

    def start_round() -> int | None:
        nonlocal owner_round
        owner_round = next(rounds, None)
        return owner_round.base_version if owner_round else None

    def find_frozen_paths() -> list[str]:
        return find_frozen_layers(owner_round._session.binding)

    # Rank 0's own loop saves its state, but every rank must survive SIGTERM until it is gathered.
    with (
        termination.watch_loop(lambda: None),
        contextlib.closing(run_rounds(ranks.module)) as rounds,
    ):
        while (base_version := _run_and_scatter(ranks, start_round)) is not None:
            try:
                paths = ranks.run_on_owner(find_frozen_paths)
                with progress_broadcast.watch_round(owner_round), freeze_layers(model, paths):
                    yield ShardedRound(ranks, owner_round, base_version, model)
            except GeneratorExit:
                ranks.gather_after_interruption()
                raise
            ranks.gather_state()


class ShardedRound:
    """A `TrainingRound` whose methods every rank calls. The arguments of rank 0 are used."""

    def __init__(
        self, ranks: RankGroup, owner_round: Any, base_version: int, model: nn.Module
    ) -> None:
        self.base_version = base_version
        self.declared_counts: dict[str, int] = {}
        self.limited_blocks: frozenset[str] = frozenset()
        self.frozen_blocks: frozenset[str] = ranks.run_on_owner(lambda: owner_round.frozen_blocks)
        self._ranks = ranks
        self._round = owner_round  # None on the other ranks
        self._step_counter = StepCounter(model)
        self._iterates = IterateCopies(model)

    @property
    def seconds_left(self) -> float:
        """The value of rank 0, so that all ranks stop training at the same step."""
        return self._ranks.run_on_owner(lambda: float(self._round.seconds_left))

    def finish_step(
        self, example_counts: Mapping[str, int], *, example_count: StepExamples
    ) -> None:
        ranks = self._ranks
        due = ranks.run_on_owner(lambda: self._round._count_step(example_counts, example_count))
        if due:
            ranks.gather_state()
            paths = ranks.run_on_owner(lambda: self._round._limiter.limit_blocks(due))
            self._iterates.save_iterates(paths)
            self.limited_blocks = self.limited_blocks.union(due)

    def submit(
        self,
        example_counts: Mapping[str, int],
        metrics: Mapping[str, SupportsFloat] | None = None,
        *,
        step_count: int | None = None,
    ) -> Submission | None:
        """Return the result of `TrainingRound.submit` on rank 0, and None on the other ranks."""
        submission: Submission | None = None
        if step_count is None:
            step_count = self._step_counter.step_count

        def submit_update() -> Any:
            nonlocal submission
            submission = self._round.submit(example_counts, metrics, step_count=step_count)
            return self._round.declared_counts

        self._ranks.gather_state()
        if self.limited_blocks:  # first, because the check for stale weights reads the shards
            paths = _run_and_scatter(self._ranks, lambda: self._round._restore_limited_blocks())
            self._iterates.restore_iterates(paths)
        self.declared_counts = _run_and_scatter(self._ranks, submit_update)
        return submission

    def report_evaluation(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        self._ranks.run_on_owner(lambda: self._round.report_evaluation(metrics, example_count))


class _ProgressBroadcast:
    """Held blocks return to the owner's replica after the first step, so the others need them."""

    def __init__(self, ranks: RankGroup, model: nn.Module) -> None:
        self._ranks, self._is_replicated = ranks, ranks.module is model
        self._round: Any = None
        self._parameter_ids: set[int] = set()  # empty unless a broadcast is pending
        observe_steps(self)

    @contextlib.contextmanager
    def watch_round(self, owner_round: Any) -> Generator[None, None, None]:
        ranks, self._round = self._ranks, owner_round
        if self._is_replicated and ranks.run_on_owner(lambda: bool(owner_round._progress.values)):
            self._parameter_ids = set(map(id, ranks.module.parameters()))
        try:
            yield
        finally:
            self._round, self._parameter_ids = None, set()

    def record_step(self, optimizer: Optimizer) -> None:
        is_due = not self._parameter_ids.isdisjoint(map(id, list_parameters(optimizer)))
        if is_due and not is_capturing_graph():
            self._parameter_ids = set()
            # Observers run in any order.
            _run_and_scatter(self._ranks, lambda: self._round._progress.record_step(optimizer))


def _run_and_scatter(ranks: RankGroup, function: Callable[[], Any]) -> Any:
    """Even a `function` that raises may have loaded private tensors."""
    try:
        result = ranks.run_on_owner(function)
    except Exception:
        ranks.broadcast_state()
        raise
    ranks.broadcast_state()
    return result
