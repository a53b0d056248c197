"""The loop of rounds around a site's own training code."""

import contextlib
import functools
import itertools
import logging
import sys
import threading
import time
from collections.abc import Generator, Mapping
from dataclasses import replace
from pathlib import Path
from typing import SupportsFloat

from torch import nn

from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError
from blockfed.model.manifest import VersionId
from blockfed.model.schema import TensorKind
from blockfed.protocol.rounds import RoundStatus
from blockfed.protocol.sites import Outcome
from blockfed.site.client import Client, Submission
from blockfed.site.counts import validate_step_count
from blockfed.site.policy import PolicyError
from blockfed.site.rounds import UploadTimer
from blockfed.torch.arrays import convert_to_tensor
from blockfed.torch.binding import TrainedArrays
from blockfed.torch.declaration import BlockSelector
from blockfed.torch.examples import StepExamples, convert_step_examples
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.held_blocks import DeferredProgress, KeptBlocks, find_drop_reason
from blockfed.torch.limits import IterateCopies, TrainingLimiter
from blockfed.torch.naming import is_sharded_module
from blockfed.torch.progress import ProgressRecord, SavedProgress
from blockfed.torch.ranks import find_process_group
from blockfed.torch.rendezvous import run_single_rank, wait_for_ranks
from blockfed.torch.resume import Resumption
from blockfed.torch.revert_check import StaleWeightsError
from blockfed.torch.session import (
    SiteSession,
    convert_metrics,
    log_refusal,
    wait_for_outcome,
)
from blockfed.torch.sharding import run_sharded_rounds
from blockfed.torch.snapshot import select_tensors
from blockfed.torch.statistics import find_frozen_layers, freeze_layers
from blockfed.torch.steps import StepCounter, observe_steps
from blockfed.torch.termination import termination
from blockfed.torch.unsubmitted import find_changed_blocks, save_unsubmitted_training

logger = logging.getLogger(__name__)


def join_federation(
    model: nn.Module,
    site_directory: str | Path,
    *,
    round_count: int | None = None,
    timeout: float | None = None,
) -> Generator["TrainingRound", None, None]:
    """Load each new version into `model`, in place, and yield a round in which to train it.

    After `round_count` rounds, the loop waits for the outcome of the last update, loads the latest
    version and ends. Leaving the loop earlier does not wait: an update that is not yet final is
    resent on request while the process lives, and after that from the outbox at the next start.
    The site's next job resumes held blocks, and a round's training that SIGTERM interrupted.

    Each wait for the cluster retries through outages, and raises TimeoutError after `timeout`
    seconds. That includes the wait for a round to close.

    In a process group, as under DDP or FSDP2, every rank runs the loop and makes each call in it.
    """
    if round_count is not None and round_count < 0:
        raise ValueError(f"{round_count=} must not be negative")
    run_rounds = functools.partial(
        _run_rounds, site_directory=site_directory, round_count=round_count, timeout=timeout
    )
    group = find_process_group(model)
    if is_sharded_module(model) or (group and wait_for_ranks(group, site_directory)):
        yield from run_sharded_rounds(model, run_rounds)
    elif group:
        yield from run_single_rank(model, group, run_rounds(model))
    else:
        yield from run_rounds(model)


def _run_rounds(
    model: nn.Module, site_directory: str | Path, round_count: int | None, timeout: float | None
) -> Generator["TrainingRound", None, None]:
    resources = contextlib.ExitStack()
    with termination.watch_loop(resources.close), resources:
        client = Client(site_directory, exit_timeout=timeout)
        resources.callback(_close_when_final, client, timeout)
        selector = resources.enter_context(contextlib.closing(BlockSelector()))
        session = SiteSession(model, client, selector, timeout)
        resources.callback(session.revert_check.close)
        resources.enter_context(session.progress_store.track_job())
        resources.enter_context(freeze_layers(model, find_frozen_layers(session.binding)))
        training_round: TrainingRound | None = None
        resources.callback(lambda: training_round and training_round._save_after_interruption())
        for _ in itertools.count() if round_count is None else range(round_count):
            if session.privacy and not session.privacy.has_budget():
                logger.warning("the privacy budget is spent, so this site starts no further round")
                break
            training_round = TrainingRound(session, previous=training_round)
            yield training_round
            session.save_private_blocks(is_submitted=False)
            training_round._end_round()
        for submission in session.resumed_submissions:  # remain only if `round_count` is 0
            wait_for_outcome(submission, timeout)
        outcome = training_round._wait_for_outcome() if training_round else None
        version = session.fetch_version(None, timeout)
        session.save_private_blocks(is_submitted=False)
        if training_round:
            training_round._record_outcome(outcome, version, client.get_round_info(timeout).status)
            training_round._save_progress(version.id)
        session.load_version(version)


class TrainingRound:
    """One pass of the loop. When it starts, the model holds version `base_version`."""

    def __init__(self, session: SiteSession, previous: "TrainingRound | None") -> None:
        """A counted update is in a version above its base, so no base is trained twice."""
        timeout = session.timeout
        outcome = previous._wait_for_outcome() if previous else None
        resumption = None if previous else Resumption(session, is_blocking=True)
        started_at = time.monotonic()
        base = session.fetch_version(previous.base_version if previous else None, timeout)
        self.base_version: int = base.number
        self.frozen_blocks = session.frozen_blocks  # `submit` omits them
        self.declared_counts: dict[str, int] = {}  # by block; set by `submit`
        self._session = session
        self._base_id = base.id
        self._base: Version | None = base  # None once the round has ended
        self._timer: UploadTimer = (
            previous._timer if previous else UploadTimer(time.monotonic() - started_at)
        )
        self._info = session.client.get_round_info(timeout)
        self._upload: Submission | None = None  # from its encoding until its outcome is recorded
        self._submission: Submission | None = None  # once accepted
        self._has_offered_training = self._has_completed_submit = False
        self._limiter: TrainingLimiter = previous._limiter if previous else TrainingLimiter(session)
        self._limiter.max_epochs = self._info.status.max_local_epochs
        self._iterates = IterateCopies(session.binding.model)
        saved_values = {}
        if resumption:
            blocks = session.binding.permitted_blocks - session.frozen_blocks
            saved_values = resumption.compute_values(base, self._info.status, blocks)
            self._kept_blocks: KeptBlocks = resumption.kept_blocks
            blocks, self._earlier_step_count = resumption.blocks, resumption.step_count
            if resumption.saved:
                self._limiter.examples.restore_counts(resumption.saved.record)
        else:
            assert previous is not None
            previous._record_outcome(outcome, base, self._info.status)
            self._kept_blocks = previous._kept_blocks
            blocks, self._earlier_step_count = (
                set(self._kept_blocks.blocks),
                self._kept_blocks.step_count,
            )
        session.save_private_blocks(is_submitted=False)
        self._limiter.start_round()
        self._limiter.examples.record_merge(blocks, ())
        self._progress = DeferredProgress(session, blocks, base.tensors, saved_values)
        session.load_version(base)
        self._step_counter = StepCounter(session.binding.model)
        self._reported_step_count = 0  # the counter's value at the last `finish_step`
        session.selector.start_round(session.binding)
        self._private_steps: _PrivateStepObserver | None = _PrivateStepObserver(session)
        self._training_started_at = time.monotonic()

    @property
    def seconds_left(self) -> float:
        """The time until `submit` must be called to meet the deadline. Does not use the network."""
        return self._timer.compute_seconds_left(self._info, self.base_version)

    @property
    def limited_blocks(self) -> frozenset[str]:
        """The blocks that have reached `max_local_epochs`, whose further steps are left out."""
        return frozenset(self._limiter.limited_blocks)

    def finish_step(
        self, example_counts: Mapping[str, int], *, example_count: StepExamples
    ) -> None:
        """Call this after each optimizer step, so that `max_local_epochs` can limit the update.

        `example_counts` is as in `submit`. `example_count` gives this step's examples: one number
        for every modality, or a mapping by modality or block.
        """
        if due_blocks := self._count_step(example_counts, example_count):
            self._iterates.save_iterates(self._limiter.limit_blocks(due_blocks))

    def submit(
        self,
        example_counts: Mapping[str, int],
        metrics: Mapping[str, SupportsFloat] | None = None,
        *,
        step_count: int | None = None,
    ) -> Submission | None:
        """Save the private blocks, upload the blocks that trained, and return once accepted.

        The keys of `example_counts` are modalities; a block name overrides that block's count,
        and declares the block whatever changed it. Returns None, and logs the reason, if no block
        trained or the update was refused. After `AmbiguousTrainingError`, call it again.

        `step_count` replaces the observed number of optimizer steps in this round.
        """
        session, base, started_at = self._session, self._get_base(), time.monotonic()
        if self._submission:
            raise BlockfedError(f"this site has already submitted from version {base.number}")
        if session.privacy and step_count is not None:
            raise PolicyError("with differential privacy, submit counts the steps; omit step_count")
        step_count = self._step_counter.step_count if step_count is None else step_count
        step_count = validate_step_count(step_count) or 0
        session.client.record_training(started_at - self._training_started_at)
        self._training_started_at = started_at
        self._iterates.restore_iterates(self._restore_limited_blocks())
        self._progress.restore_progress(skip_changed_blocks=step_count > 0)
        step_count += self._earlier_step_count
        kept_blocks = self._kept_blocks.blocks
        update = session.prepare_update(
            base, example_counts, metrics or {}, step_count, kept_blocks
        )
        self.declared_counts, examples = update.selection.example_counts, self._limiter.examples
        if self.limited_blocks:
            trained_counts = examples.compute_trained_counts(example_counts, self.declared_counts)
            update = replace(update, trained_counts=trained_counts)
        elif not examples.step_counts:
            self._limiter.warn_without_examples()
        if not self.declared_counts:
            self._has_offered_training = self._has_completed_submit = True
            return None
        with log_refusal(base.number):
            arrays = TrainedArrays(session.binding, self.declared_counts, base.tensors)
            with termination.defer_exit():
                session.progress_store.delete_progress()
                self._has_offered_training = True
                submission = update.start_upload(session.client, arrays, session.timeout)
                self._upload = submission
                self._kept_blocks.record_offer(update)
            submission.wait_until_accepted(session.timeout)
            self._timer.record_upload(
                time.monotonic() - started_at, self._info, submission.size_ratios
            )
            self._submission, self._has_completed_submit = submission, True
        if not self._submission:
            self._upload = None
        return self._submission

    def report_evaluation(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        """Report `metrics` of the loaded version, measured before training it. Logs a refusal."""
        self._session.report_evaluation(self._get_base(), convert_metrics(metrics), example_count)

    def _count_step(
        self, example_counts: Mapping[str, int], example_count: StepExamples
    ) -> dict[str, str]:
        self._get_base()  # raises after the round
        step_counts = convert_step_examples(example_count, example_counts)
        self._limiter.count_step(example_counts, step_counts)
        self._limiter.record_checksums()
        self._reported_step_count = self._step_counter.step_count
        return self._limiter.find_due_blocks(self._kept_blocks.count_held_rounds(self.base_version))

    def _restore_limited_blocks(self) -> set[str]:
        if self._step_counter.step_count == self._reported_step_count:
            self._limiter.release_edited_blocks()
        return self._limiter.restore_blocks()

    def _end_round(self) -> None:
        session, base, self._base = self._session, self._get_base(), None
        if not self._progress.values:  # the resumed progress is in the module
            session.progress_store.delete_progress()
        session.progress_store.release_progress()
        self._progress.discard_progress()
        self._private_steps = None
        if not self._upload:
            self._kept_blocks.record_offer(None)
        if not (self._has_completed_submit or self._upload):
            try:
                session.revert_check.verify(session.binding)  # `blockfed submit` could not tell
            except StaleWeightsError as error:
                logger.warning("the round's training is dropped: %s", error)
            else:
                save_unsubmitted_training(session.binding, base, session.client.directory)

    def _wait_for_outcome(self) -> Outcome | None:
        return (
            wait_for_outcome(self._submission, self._session.timeout) if self._submission else None
        )

    def _record_outcome(
        self, outcome: Outcome | None, version: Version, status: RoundStatus
    ) -> None:
        drop_reason = find_drop_reason(self.base_version, outcome is None, version, status)
        self._kept_blocks.record_outcome(outcome, drop_reason, version, status)
        self._kept_blocks.discard_blocks(self._session.frozen_blocks)
        self._upload = self._submission = None  # closes its file

    @termination.defer_exit()
    def _save_after_interruption(self) -> None:
        """After `break`, an exception or SIGTERM. It does not raise over another error."""
        session, base = self._session, self._base
        if sys.is_finalizing() or not (base or self._upload):
            return
        session.save_after_interruption()
        try:
            if self._upload:  # a block of the update may be held
                self._save_progress(self._base_id)
            elif base and termination.is_requested and not self._has_offered_training:
                self._limiter.restore_blocks()
                self._progress.restore_progress(skip_changed_blocks=True)
                self._save_progress(self._base_id, trained_base=base)
            elif base and self._progress.values and not find_changed_blocks(session.binding, base):
                if not session.progress_store.is_claimed():
                    self._save_progress(self._base_id)
            else:
                self._end_round()
        except (BlockfedError, OSError, RuntimeError) as error:
            logger.error("the training that has not counted yet was not saved: %s", error)
        finally:
            self._base = self._private_steps = None
            self._progress.discard_progress()

    def _save_progress(self, base_id: VersionId, trained_base: Version | None = None) -> None:
        """Save the kept blocks for the site's next job, and any training since `trained_base`."""
        session, kept, kind = self._session, self._kept_blocks, TensorKind.PARAMETER
        trained_blocks, snapshot, step_count = set(), {}, 0
        if trained_base:
            trained_blocks = find_changed_blocks(session.binding, trained_base)
            names = select_tensors(session.binding, trained_blocks, kind)
            snapshot = {name: convert_to_tensor(trained_base.tensors[name]) for name in names}
            step_count = self._earlier_step_count - kept.step_count + self._step_counter.step_count
        if not (blocks := trained_blocks.union(kept.blocks)):
            return
        session.revert_check.verify(session.binding)
        record = ProgressRecord(
            base=base_id,
            update_id=self._upload.update_id if self._upload else None,
            kept_blocks=kept.blocks,
            kept_step_count=kept.step_count,
            trained_blocks=frozenset(trained_blocks),
            step_count=step_count,
            trained_examples={
                name: self._limiter.examples.get_total_counts(name) for name in blocks
            },
        )
        values = self._progress.values or select_tensors(session.binding, blocks, kind)
        session.save_progress(SavedProgress(record, values, snapshot))

    def _get_base(self) -> Version:
        if self._base is None:
            raise BlockfedError(
                f"the round with base_version={self.base_version} has ended; "
                "use it in the body of the join_federation loop"
            )
        return self._base


class _PrivateStepObserver:
    """Records the private blocks after each optimizer step, for as long as it exists."""

    def __init__(self, session: SiteSession) -> None:
        self._session, self._thread_id = session, threading.get_ident()
        observe_steps(self)

    def record_step(self, optimizer: object) -> None:
        if threading.get_ident() == self._thread_id and not is_capturing_graph():
            self._session.record_private_step()


def _close_when_final(client: Client, timeout: float | None) -> None:
    """Close `client` without blocking, after its pending updates can no longer need a resend."""

    def wait_and_close() -> None:
        with contextlib.ExitStack() as stack, contextlib.suppress(TimeoutError):
            stack.callback(client.close, timeout=timeout)
            for submission in client.pending_submissions:
                with log_refusal(submission.base_version):
                    submission.wait(timeout)

    if sys.is_finalizing():
        return  # The client's thread no longer runs, so joining it would never return.
    if client.pending_submissions:
        threading.Thread(target=wait_and_close, name="blockfed-resend", daemon=True).start()
    else:
        client.close(timeout=timeout)
