"""The loop of rounds for a module that is sharded or replicated over ranks.

Every rank runs the loop. Rank 0 runs the ordinary one, under FSDP2 on a `HostCopy`, and shares
each result and each error with the others, so that all ranks take the same branches.
"""

import contextlib
from collections.abc import Callable, Generator, Mapping
from typing import Any, SupportsFloat

from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.site.client import Submission
from blockfed.torch.boundaries.boundary import find_private_paths
from blockfed.torch.boundaries.private_saver import PrivateSaver
from blockfed.torch.boundaries.round_boundary import RoundBoundary
from blockfed.torch.boundaries.termination import termination
from blockfed.torch.loops.edit_check import EditLog
from blockfed.torch.loops.evaluation_state import use_training_mode
from blockfed.torch.loops.examples import StepExamples
from blockfed.torch.loops.held_restore import HeldRestore
from blockfed.torch.loops.limits import IterateCopies
from blockfed.torch.loops.step_mask import find_parameter_blocks, mask_steps
from blockfed.torch.optim.schedule_free import OptimizerModes
from blockfed.torch.optim.step_tracker import StepTracker
from blockfed.torch.parallel.exit_barrier import FULL_MATCH, BoundaryMatch
from blockfed.torch.parallel.ranks import RankGroup
from blockfed.torch.tensors.statistics import find_frozen_layers, freeze_layers


def run_sharded_rounds(
    model: nn.Module, run_rounds: Callable[[nn.Module], Generator[Any, None, None]]
) -> Generator[Any, None, None]:
    """Yield a `ShardedRound` on every rank for each round that `run_rounds` yields on rank 0."""
    ranks = RankGroup(model, has_long_waits=True)
    owner_round: Any = None
    saver: PrivateSaver | None = None
    modes: OptimizerModes | None = None

    def start_round() -> int | None:
        nonlocal owner_round
        owner_round = next(rounds, None)
        return owner_round.base_version if owner_round else None

    def describe_module() -> tuple[list[str], dict[str, str]]:
        binding = owner_round._session.binding
        return find_frozen_layers(binding), find_parameter_blocks(binding)

    # Rank 0's own loop saves its state, but every rank must survive SIGTERM until it is gathered.
    with (
        contextlib.closing(ranks),
        termination.watch_loop(lambda: None),
        contextlib.closing(run_rounds(ranks.module)) as rounds,
    ):
        while (base_version := _run_and_scatter(ranks, start_round)) is not None:
            paths, blocks = ranks.run_on_owner(describe_module)
            ranks.observe_inputs(blocks, lambda: owner_round._session.selector)
            saver = saver or PrivateSaver(owner_round and owner_round._session, ranks)
            sharded_round = ShardedRound(ranks, owner_round, base_version, model, saver, modes)
            modes = sharded_round._modes
            modes.shared_paths = blocks
            modes.record_load()
            with (
                contextlib.closing(modes),
                contextlib.closing(sharded_round._steps),
                contextlib.closing(sharded_round._boundary),
                freeze_layers(model, paths),
                mask_steps(model, blocks, sharded_round._get_masked_blocks),
            ):
                try:
                    yield sharded_round
                except GeneratorExit:
                    sharded_round._gather_after_interruption()
                    raise
                sharded_round._gather_at_end()


class ShardedRound:
    """A `TrainingRound` whose methods every rank calls. The arguments of rank 0 are used."""

    def __init__(
        self,
        ranks: RankGroup,
        owner_round: Any,
        base_version: int,
        model: nn.Module,
        saver: PrivateSaver,
        previous_modes: OptimizerModes | None,
    ) -> None:
        self.base_version = base_version
        self.declared_counts: dict[str, int] = {}
        self.limited_blocks: frozenset[str] = frozenset()
        self.frozen_blocks: frozenset[str] = ranks.run_on_owner(lambda: owner_round.frozen_blocks)
        self._ranks, self._model = ranks, model
        self._round = owner_round  # None on the other ranks
        self._steps = StepTracker(model)
        self._iterates = IterateCopies(model)
        self._limit_edits = EditLog(model)
        self._has_submitted = False
        paths = ranks.run_on_owner(lambda: find_private_paths(owner_round._session.binding))
        directory = owner_round and owner_round._session.client.directory
        self._boundary = RoundBoundary(model, directory, paths, self._steps, saver, ranks)
        self._modes = OptimizerModes(model, self._boundary, previous_modes)
        values = owner_round and owner_round._held.values
        self._held = HeldRestore(model, self._steps, self._boundary, values, ranks)
        if owner_round:
            owner_round._modes.close()
            owner_round._modes = self._modes
            owner_round._steps.close()
            owner_round._steps = self._steps  # under FSDP2, no optimizer has the owner's module
            owner_round._boundary, owner_round._held = self._boundary, self._held
            owner_round._limit_edits = self._limit_edits
        if ranks.host_copy:  # until a gather, it lacks the round's steps
            self._record_match(BoundaryMatch(is_whole=False, is_private=True))
            ranks.host_copy.edit_logs = [self._limit_edits, self._held.edit_log]

    @property
    def seconds_left(self) -> float:
        """The value of rank 0, so that all ranks stop training at the same step."""
        return self._ranks.run_on_owner(lambda: float(self._round.seconds_left))

    @use_training_mode
    def resume_progress(self) -> None:
        self._verify_round()
        self._held.resume_progress()

    def copy_progress(self) -> None:
        self._verify_round()
        self._boundary.copy_progress()

    @termination.defer_exit()
    def finish_step(
        self, example_counts: Mapping[str, int], *, example_count: StepExamples
    ) -> None:
        ranks = self._ranks
        due = ranks.run_on_owner(lambda: self._round._count_step(example_counts, example_count))
        self._limit_edits.record_step()
        if due:
            with self._modes.enter_load_modes(ranks):
                self._held.restore_blocks(due)
                ranks.gather_state()
                paths = ranks.run_on_owner(lambda: self._round._limiter.limit_blocks(due))
                self._limit_edits.watch_parameters(paths)
                self._iterates.save_iterates(paths)
            self.limited_blocks = self.limited_blocks.union(due)
        self._boundary.finish_step()

    @use_training_mode
    def submit(
        self,
        example_counts: Mapping[str, int],
        metrics: Mapping[str, SupportsFloat] | None = None,
        *,
        step_count: int | None = None,
    ) -> Submission | None:
        """Return the result of `TrainingRound.submit` on rank 0, and None on the other ranks."""
        submission: Submission | None = None

        def submit_update() -> Any:
            nonlocal submission
            submission = self._round.submit(example_counts, metrics, step_count=step_count)
            return self._round.declared_counts

        try:
            with self._modes.enter_load_modes(self._ranks):
                self._ranks.gather_state()
                with termination.defer_exit():
                    self._restore_limited_blocks()  # the check for stale weights reads the shards
                    self._held.restore_blocks()
                self.declared_counts = _run_and_scatter(self._ranks, submit_update)
        finally:
            self._boundary.record_submit()
        self._has_submitted = True
        return submission

    def report_evaluation(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        self._ranks.run_on_owner(lambda: self._round.report_evaluation(metrics, example_count))

    def _restore_limited_blocks(self) -> None:
        if self.limited_blocks:
            paths = _run_and_scatter(self._ranks, lambda: self._round._restore_limited_blocks())
            self._iterates.restore_iterates(paths)

    def _gather_at_end(self) -> None:
        try:
            with contextlib.ExitStack() as stack:
                if not self._has_submitted:
                    stack.enter_context(self._modes.enter_load_modes(self._ranks))
                self._ranks.gather_state()
        except ConfigurationError:
            self._ranks.gather_state()  # for the private blocks
            raise
        self._record_match(FULL_MATCH)

    @termination.defer_exit()
    def _gather_after_interruption(self) -> None:
        match = self._boundary.restore_at_exit()
        with contextlib.ExitStack() as stack:
            try:
                if match.is_whole and not self._has_submitted:
                    stack.enter_context(self._modes.enter_load_modes())
            except ConfigurationError:
                match = BoundaryMatch(is_whole=False, is_private=match.is_private)
            step_count = self._steps.step_count  # an exception may precede a step on one rank
            self._record_match(self._ranks.gather_after_interruption(match, step_count=step_count))

    def _record_match(self, match: BoundaryMatch) -> None:
        if self._round:
            self._round._exit_match = match

    def _verify_round(self) -> None:
        self._ranks.run_on_owner(lambda: self._round._get_base().number)

    def _get_masked_blocks(self) -> frozenset[str]:
        return frozenset() if self._has_submitted else self.limited_blocks


def _run_and_scatter(ranks: RankGroup, function: Callable[[], Any]) -> Any:
    """Even a `function` that raises may have loaded private tensors."""
    try:
        result = ranks.run_on_owner(function)
    except Exception:
        ranks.broadcast_state()
        raise
    ranks.broadcast_state()
    return result
