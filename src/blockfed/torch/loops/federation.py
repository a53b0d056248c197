"""The loop of rounds around a site's own training code."""

import contextlib
import functools
import itertools
import logging
import sys
import threading
import time
from collections.abc import Collection, Generator, Mapping
from dataclasses import replace
from pathlib import Path
from typing import SupportsFloat

from torch import nn

from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError
from blockfed.model.schema import TensorKind
from blockfed.site.client import Client, Submission
from blockfed.site.privacy.policy import PolicyError
from blockfed.site.rounds import UploadTimer
from blockfed.site.submission.cancellation import UpdateCancelledError
from blockfed.site.updates.counts import list_explicit_blocks, validate_step_count
from blockfed.torch.boundaries.boundary import find_private_paths
from blockfed.torch.boundaries.failed_runs import end_failed_run
from blockfed.torch.boundaries.private_saver import PrivateSaver
from blockfed.torch.boundaries.round_boundary import RoundBoundary
from blockfed.torch.boundaries.termination import termination
from blockfed.torch.boundaries.unsubmitted import (
    find_changed_blocks,
    save_on_mismatch,
    save_unsubmitted_training,
)
from blockfed.torch.declarations.declaration import BlockSelector
from blockfed.torch.declarations.gradients import is_capturing_graph
from blockfed.torch.loops.edit_check import EditLog
from blockfed.torch.loops.evaluation_state import advance_in_training_mode, use_training_mode
from blockfed.torch.loops.examples import StepExamples, convert_step_examples
from blockfed.torch.loops.held_blocks import add_omitted_blocks, log_drop
from blockfed.torch.loops.held_restore import HeldRestore, HeldValues
from blockfed.torch.loops.limits import IterateCopies, TrainingLimiter
from blockfed.torch.loops.outbox_write import OutboxWrite
from blockfed.torch.loops.progress import SavedProgress
from blockfed.torch.loops.resume import Resumption
from blockfed.torch.loops.round_progress import RoundProgress
from blockfed.torch.loops.session import (
    SAVE_ERRORS,
    SiteSession,
    Update,
    convert_metrics,
    log_refusal,
)
from blockfed.torch.loops.step_mask import find_parameter_blocks, mask_steps
from blockfed.torch.optim.schedule_free import OptimizerModes
from blockfed.torch.optim.step_tracker import StepTracker
from blockfed.torch.optim.steps import observe_steps
from blockfed.torch.parallel.exit_barrier import BoundaryMatch
from blockfed.torch.parallel.ranks import find_process_group
from blockfed.torch.parallel.rendezvous import run_single_rank, wait_for_ranks
from blockfed.torch.parallel.sharding import run_sharded_rounds
from blockfed.torch.stale_weights.revert_check import StaleWeightsError
from blockfed.torch.tensors.arrays import convert_to_tensor
from blockfed.torch.tensors.binding import TrainedArrays
from blockfed.torch.tensors.naming import is_sharded_module
from blockfed.torch.tensors.snapshot import select_tensors
from blockfed.torch.tensors.statistics import find_frozen_layers, freeze_layers

MISMATCH_MESSAGE = (
    "the round's steps are not resumed, because it was interrupted while the parameters differed "
    "from those of its last step; call finish_step after each step, and copy_progress before a "
    "validation that changes them"
)

logger = logging.getLogger(__name__)


def join_federation(
    model: nn.Module,
    site_directory: str | Path,
    *,
    round_count: int | None = None,
    timeout: float | None = None,
    unchecked_tensors: Collection[str] = (),
) -> Generator["TrainingRound", None, None]:
    """Load each new version into `model`, in place, and yield a round in which to train it.

    After `round_count` rounds, the loop waits for the outcome of the last update, loads the latest
    version and ends. Leaving the loop earlier does not wait: an update that is not yet final is
    resent on request while the process lives, and after that from the outbox at the next start.
    The site's next job resumes held blocks, and a round's training that a signal interrupted.

    Each wait for the cluster retries through outages, and raises TimeoutError after `timeout`
    seconds. That includes the wait for a round to close.

    `unchecked_tensors` has glob patterns of parameters that the check for stale weights skips.

    In a process group, as under DDP or FSDP2, every rank runs the loop and makes each call in it.
    """
    if round_count is not None and round_count < 0:
        raise ValueError(f"{round_count=} must not be negative")
    end_failed_run(site_directory)
    run_rounds = functools.partial(
        _run_rounds,
        site_directory=site_directory,
        round_count=round_count,
        timeout=timeout,
        unchecked_tensors=unchecked_tensors,
    )
    group = find_process_group(model)
    if is_sharded_module(model) or (group and wait_for_ranks(group, site_directory)):
        rounds = run_sharded_rounds(model, run_rounds)
    elif group:
        rounds = run_single_rank(model, group, run_rounds(model))
    else:
        rounds = run_rounds(model)
    yield from advance_in_training_mode(model, rounds)


def _run_rounds(
    model: nn.Module,
    site_directory: str | Path,
    round_count: int | None,
    timeout: float | None,
    unchecked_tensors: Collection[str],
) -> Generator["TrainingRound", None, None]:
    resources = contextlib.ExitStack()
    with termination.watch_loop(resources.close), resources:
        client = Client(site_directory, exit_timeout=timeout)
        resources.callback(_close_when_final, client, timeout)
        selector = resources.enter_context(contextlib.closing(BlockSelector()))
        session = SiteSession(model, client, selector, timeout)
        resources.callback(session.stop_sampling)
        session.revert_check.exclude_tensors(session.binding, unchecked_tensors)
        resources.enter_context(session.progress_store.track_job())
        resources.enter_context(freeze_layers(model, find_frozen_layers(session.binding)))
        progress = RoundProgress(session)
        resources.callback(progress.save_progress)
        training_round: TrainingRound | None = None
        resources.callback(lambda: training_round and training_round._end_after_interruption())
        for _ in itertools.count() if round_count is None else range(round_count):
            is_spent = session.privacy is not None and not session.privacy.has_budget()
            if not is_spent or progress.saved:  # sending earlier steps costs no further budget
                training_round = TrainingRound(session, progress, previous=training_round)
            if is_spent and not progress.saved:
                logger.warning("the privacy budget is spent, so this site starts no further round")
                break
            assert training_round is not None
            blocks = find_parameter_blocks(session.binding)
            with mask_steps(model, blocks, training_round._get_masked_blocks):
                yield training_round
                training_round._boundary.close()
            session.save_private_blocks(is_submitted=False)
            training_round._end_round()
        if training_round and training_round._base:
            training_round._close_round()
        progress.wait_for_outcomes()
        version = session.fetch_version(None, timeout)
        session.prepare_load(version)
        progress.resume_progress(version, client.get_round_info(timeout).status)
        session.load_version(version)


class TrainingRound:
    """One pass of the loop. When it starts, the model holds version `base_version`."""

    def __init__(
        self, session: SiteSession, progress: RoundProgress, previous: "TrainingRound | None"
    ) -> None:
        """A counted update is in a version above its base, so no base is trained twice."""
        timeout = session.timeout
        progress.wait_for_outcomes()
        started_at = time.monotonic()
        base = session.fetch_version(previous.base_version if previous else None, timeout)
        self.base_version: int = base.number
        self.frozen_blocks = session.frozen_blocks  # `submit` omits them
        self.declared_counts: dict[str, int] = {}  # by block; set by `submit`
        self._session = session
        self._loop_progress = progress
        self._model = session.binding.model
        self._base: Version | None = base  # None once the round has ended
        self._timer: UploadTimer = (
            previous._timer
            if previous
            else UploadTimer(time.monotonic() - started_at, session.client.directory)
        )
        self._info = session.client.get_round_info(timeout)
        self._submission: Submission | None = None  # once accepted
        self._has_upload = False  # an update has entered the outbox, and was not refused
        self._has_offered_training = self._has_completed_submit = False
        self._example_counts: dict[str, int] = previous._example_counts if previous else {}
        self._limiter: TrainingLimiter = previous._limiter if previous else TrainingLimiter(session)
        self._limiter.max_epochs = self._info.status.max_local_epochs
        self._iterates = IterateCopies(session.binding.model)
        self._limit_edits = EditLog(session.binding.model)
        session.prepare_load(base)
        self._resumption: Resumption = progress.resume_progress(base, self._info.status)
        self._limiter.start_round()
        self._resumption.restore_examples(self._limiter.examples)
        session.load_version(base)
        self._steps = StepTracker(session.binding.model)
        self._saver: PrivateSaver = previous._saver if previous else PrivateSaver(session)
        directory, paths = session.client.directory, find_private_paths(session.binding)
        self._boundary = RoundBoundary(self._model, directory, paths, self._steps, self._saver)
        self._modes: OptimizerModes = OptimizerModes(
            self._model, self._boundary, previous._modes if previous else None
        )
        self._modes.shared_paths = find_parameter_blocks(session.binding)
        self._modes.record_load()
        self._exit_match: BoundaryMatch | None = None  # on several ranks, as they have agreed
        values = HeldValues(session, self._resumption, base.tensors, self._limiter.examples)
        self._held = HeldRestore(self._model, self._steps, self._boundary, values)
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

    @use_training_mode
    def resume_progress(self) -> None:
        """Give the held blocks their uncounted training now, not at the first optimizer step.

        Call it after evaluating the version, and before you edit, copy or checkpoint the module.
        """
        self._get_base()
        self._held.resume_progress()

    def copy_progress(self) -> None:
        """Call this before a validation that swaps or merges weights.

        It copies the parameters to an unnamed file. Leaving the loop before the next step or
        `submit` restores them, so an interruption keeps the finished steps.
        """
        self._get_base()
        self._boundary.copy_progress()

    @termination.defer_exit()
    def finish_step(
        self, example_counts: Mapping[str, int], *, example_count: StepExamples
    ) -> None:
        """Call this after each optimizer step, so that `max_local_epochs` can limit the update.

        `example_counts` is as in `submit`. `example_count` gives this step's examples: one number
        for every modality, or a mapping by modality or block. After a SIGTERM that the program does
        not handle, it raises `SystemExit`.
        """
        due_blocks = self._count_step(example_counts, example_count)
        self._limit_edits.record_step()
        if due_blocks:
            with self._modes.enter_load_modes():
                self._held.restore_blocks(due_blocks)  # a scaler may have skipped every step
                paths = self._limiter.limit_blocks(due_blocks)
                self._limit_edits.watch_parameters(paths)
                self._iterates.save_iterates(paths)
        self._boundary.finish_step()

    @use_training_mode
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
        try:
            with self._modes.enter_load_modes():
                return self._submit_update(example_counts, metrics, step_count)
        finally:
            self._boundary.record_submit()

    def report_evaluation(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        """Report `metrics` of the loaded version, measured before training it. Logs a refusal."""
        session, values = self._session, convert_metrics(metrics)
        session.report_evaluation(self._get_base(), values, example_count, session.timeout)

    def _submit_update(
        self,
        example_counts: Mapping[str, int],
        metrics: Mapping[str, SupportsFloat] | None,
        step_count: int | None,
    ) -> Submission | None:
        session, base, started_at = self._session, self._get_base(), time.monotonic()
        if self._submission:
            raise BlockfedError(f"this site has already submitted from version {base.number}")
        if session.privacy and step_count is not None:
            raise PolicyError("with differential privacy, submit counts the steps; omit step_count")
        step_count = self._steps.step_count if step_count is None else step_count
        step_count = validate_step_count(step_count) or 0
        session.client.record_training(started_at - self._training_started_at)
        self._training_started_at = started_at
        self._iterates.restore_iterates(self._restore_limited_blocks())
        self._held.restore_locally()
        resumption, examples = self._resumption, self._limiter.examples
        update = session.prepare_update(
            base,
            example_counts,
            metrics or {},
            step_count + resumption.step_count,
            resumption.blocks,
        )
        self.declared_counts = update.selection.example_counts
        self._example_counts = dict(example_counts)
        if examples.step_counts or (not step_count and any(examples.counts.values())):
            trained_counts = examples.compute_trained_counts(example_counts, self.declared_counts)
            update = replace(update, trained_counts=trained_counts)
        else:
            self._limiter.warn_without_examples()
        if not self.declared_counts:
            self._has_offered_training = self._has_completed_submit = True
            return None
        omitted = resumption.build_omitted_progress(resumption.blocks - update.parameter_blocks)
        submission = None
        with log_refusal(base.number):
            submission = self._write_update(update, omitted)
            submission.wait_until_accepted(session.timeout)
            self._timer.record_upload(
                time.monotonic() - started_at, self._info, submission.size_ratios
            )
            self._submission, self._has_completed_submit = submission, True
            return submission
        if submission:  # otherwise it was never sent, and the earlier progress remains valid
            self._has_upload = False
            log_drop(resumption.blocks & update.parameter_blocks, "the update was refused")
            self._loop_progress.record_refusal(omitted)
        self._has_offered_training = True
        return None

    def _count_step(
        self, example_counts: Mapping[str, int], example_count: StepExamples
    ) -> dict[str, str]:
        base = self._get_base()
        step_counts = convert_step_examples(example_count, example_counts)
        self._limiter.count_step(example_counts, step_counts)
        self._steps.stepped_paths.clear()
        self._example_counts = dict(example_counts)
        return self._limiter.find_due_blocks(self._resumption.kept_blocks.count_held_rounds(base))

    def _get_masked_blocks(self) -> frozenset[str]:
        """A rank that skipped steps alone would diverge from the others."""
        is_training = not (self._has_offered_training or self._held.is_ignoring_steps)
        return self.limited_blocks if is_training else frozenset()

    def _restore_limited_blocks(self) -> set[str]:
        self._limiter.release_edited_blocks(self._limit_edits, self._steps.stepped_paths)
        return self._limiter.restore_blocks()

    def _write_update(self, update: Update, omitted: SavedProgress | None) -> Submission:
        """Return once the update is in the outbox, and the loop has a copy of its values."""
        session, base = self._session, self._get_base()
        arrays = TrainedArrays(session.binding, self.declared_counts, base.tensors)
        offer = self._resumption.kept_blocks.build_offer(update)
        values = select_tensors(session.binding, offer.blocks, TensorKind.PARAMETER)
        offered = offer.build_progress(base.id, values, self._limiter.examples.list_block_counts())
        with termination.defer_exit():
            write = OutboxWrite(session, update, arrays, offered, omitted)
            submission = write.wait_until_done(session.timeout, lambda: termination.is_interrupted)
            if submission:
                self._has_offered_training = self._has_upload = True
                self._held.close()
                self._loop_progress.record_offer(submission, offered, omitted)
        try:
            return write.result.result()
        except UpdateCancelledError as error:
            raise TimeoutError(f"the leader did not reply in time: {error}") from None
        finally:
            del write.result  # its error's traceback would keep the module in a reference cycle

    def _end_round(self) -> None:
        try:
            if self._session.privacy:  # `blockfed submit` refuses every file under a budget
                if not self._has_offered_training:
                    self._keep_interrupted_training(self._get_base())
                    self._loop_progress.copy_progress()
            elif not (self._has_completed_submit or self._has_upload):
                self._session.revert_check.verify(self._session.binding)  # a file cannot show that
                self._save_unsubmitted_training(self._held.restored_blocks)
        except StaleWeightsError as error:
            logger.warning("the round's training is dropped: %s", error)
        finally:
            self._close_round()

    def _close_round(self) -> None:
        self._base = self._private_steps = self._submission = None
        self._steps.close()
        self._modes.close()
        self._boundary.close()
        self._held.close()
        self._loop_progress.release_version()
        del self._resumption

    @termination.defer_exit()
    def _end_after_interruption(self) -> None:
        """After `break`, an exception or a signal. It does not raise over another error."""
        if sys.is_finalizing():
            return
        match = self._exit_match or self._boundary.restore_at_exit()
        if not match.is_private:
            self._session.save_unverified_private_blocks()
        self._session.save_after_interruption()
        if self._base is None:
            return
        try:
            if not self._has_upload:
                self._bind_module(self._base)
            is_unsent = not self._has_offered_training
            if is_unsent and not match.is_whole:
                logger.warning(MISMATCH_MESSAGE)
            if is_unsent and match.is_whole and termination.is_interrupted:
                self._keep_interrupted_training(self._base)
            elif match.is_whole or not self._session.privacy:
                self._end_round()
        except SAVE_ERRORS as error:
            logger.error("the round's training was not saved: %s", error)
        finally:
            if self._base:
                self._close_round()

    def _bind_module(self, base: Version) -> None:
        blocks, max_staleness = self._held.restored_blocks, self._info.status.max_staleness
        with save_on_mismatch(self._session, base, blocks, self._steps.step_count, max_staleness):
            self._session.bind_module()

    def _keep_interrupted_training(self, base: Version) -> None:
        """Leave the blocks that `submit` would have declared to the site's next job."""
        with self._modes.enter_load_modes() as is_converted:
            self._record_interrupted_training(base)
            if is_converted:
                self._loop_progress.copy_progress()

    def _record_interrupted_training(self, base: Version) -> None:
        session, resumption = self._session, self._resumption
        if not find_changed_blocks(session.binding, base):
            return
        if session.privacy:
            session.privacy.guard.verify_tensors()
        self._restore_limited_blocks()
        self._held.restore_locally()
        session.revert_check.verify(session.binding)
        counts = dict.fromkeys(session.trainable_blocks, 1)
        if self._example_counts:
            counts = session.compute_block_counts(self._example_counts)
        explicit_blocks = list_explicit_blocks(session.binding.schema, self._example_counts)
        blocks, ambiguous_blocks = session.select_trained_blocks(
            lambda name: convert_to_tensor(base.tensors[name]),
            counts,
            explicit_blocks | resumption.blocks,
        )
        omitted = resumption.build_omitted_progress(resumption.blocks - blocks)
        kept = replace(resumption.kept_blocks)
        kept.discard_blocks(resumption.blocks - blocks)
        progress = kept.build_unsent_progress(
            base.id,
            base.tensors,
            schema := session.binding.schema,
            select_tensors(session.binding, blocks, TensorKind.PARAMETER),
            self._limiter.examples.list_block_counts(),
            resumption.step_count + self._steps.step_count,
        )
        if progress.has_nan_values:
            logger.warning("the round's training is dropped: it has NaN values")
            return
        self._loop_progress.replace_progress(add_omitted_blocks(progress, omitted, schema))
        if ambiguous_blocks:
            self._save_unsubmitted_training(session.binding.shared_blocks - ambiguous_blocks)

    def _save_unsubmitted_training(self, omitted_blocks: Collection[str]) -> None:
        with self._modes.enter_load_modes():
            save_unsubmitted_training(
                self._session.binding,
                self._get_base(),
                self._session.client.directory,
                omitted_blocks,
                self._steps.step_count,
                self._info.status.max_staleness,
            )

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
        # Python 3.12.0 to 3.12.2 start no thread at exit, where the client's own hook persists.
        with contextlib.suppress(RuntimeError):
            threading.Thread(target=wait_and_close, name="blockfed-resend", daemon=True).start()
    else:
        client.close(timeout=timeout)
