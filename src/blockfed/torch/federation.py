"""The loop of rounds around a site's own training code."""

import contextlib
import functools
import itertools
import sys
import threading
import time
from collections.abc import Generator, Mapping
from pathlib import Path
from typing import SupportsFloat

from torch import nn

from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError
from blockfed.site.client import Client, Submission
from blockfed.site.counts import validate_step_count
from blockfed.site.rounds import UploadTimer
from blockfed.torch.binding import TrainedArrays
from blockfed.torch.declaration import BlockSelector
from blockfed.torch.held_blocks import DeferredProgress, KeptBlocks
from blockfed.torch.naming import is_sharded_module
from blockfed.torch.session import (
    SiteSession,
    Update,
    convert_metrics,
    log_refusal,
    wait_for_outcome,
)
from blockfed.torch.sharding import run_sharded_rounds
from blockfed.torch.steps import StepCounter
from blockfed.torch.unsubmitted import save_unsubmitted_training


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

    Each wait for the cluster retries through outages, and raises TimeoutError after `timeout`
    seconds. That includes the wait for a round to close.

    If FSDP2 has sharded `model`, every rank must run the loop and make each call in it.
    """
    if round_count is not None and round_count < 0:
        raise ValueError(f"{round_count=} must not be negative")
    if is_sharded_module(model):
        run_rounds = functools.partial(
            join_federation, site_directory=site_directory, round_count=round_count, timeout=timeout
        )
        yield from run_sharded_rounds(model, run_rounds)
        return
    client, selector = Client(site_directory), BlockSelector()
    try:
        session = SiteSession(model, client, selector, timeout)
        for submission in session.resumed_submissions:
            wait_for_outcome(submission, timeout)
        training_round = None
        for _ in itertools.count() if round_count is None else range(round_count):
            training_round = TrainingRound(session, previous=training_round)
            try:
                yield training_round
            except GeneratorExit:  # `break`, or an exception in the body
                session.save_after_interruption()
                raise
            finally:
                base = training_round._end_round()
            session.save_private_blocks(is_submitted=False)
            if not training_round._has_completed_submit:
                save_unsubmitted_training(session.binding, base, client.directory)
            del base  # frees the version before the next one is fetched
        if training_round and training_round._submission:
            wait_for_outcome(training_round._submission, timeout)
        version = session.fetch_version(None, timeout)
        session.save_private_blocks(is_submitted=False)
        session.load_version(version)
    finally:
        selector.close()
        _close_when_final(client, timeout)


class TrainingRound:
    """One pass of the loop. When it starts, the model holds version `base_version`."""

    def __init__(self, session: SiteSession, previous: "TrainingRound | None") -> None:
        """A counted update is in a version above its base, so no base is trained twice."""
        outcome, timeout = None, session.timeout
        if previous and previous._submission:
            outcome = wait_for_outcome(previous._submission, timeout)
        started_at = time.monotonic()
        base = session.fetch_version(previous.base_version if previous else None, timeout)
        self.base_version: int = base.number
        self.declared_counts: dict[str, int] = {}  # by block; set by `submit`
        self._session = session
        self._base: Version | None = base  # None once the round has ended
        self._timer: UploadTimer = (
            previous._timer if previous else UploadTimer(time.monotonic() - started_at)
        )
        self._info = session.client.get_round_info(timeout)
        self._kept_blocks: KeptBlocks = previous._kept_blocks if previous else KeptBlocks()
        self._update: Update | None = None
        self._submission: Submission | None = None
        self._has_completed_submit = False
        if previous:
            self._kept_blocks.record_outcome(previous._update, outcome, base, self._info.status)
            previous._update = previous._submission = None  # closes their files
        session.save_private_blocks(is_submitted=False)
        self._progress = DeferredProgress(session.binding, self._kept_blocks, base.tensors)
        session.load_version(base)
        self._step_counter = StepCounter(session.binding.model)
        session.selector.start_round(session.binding)

    @property
    def seconds_left(self) -> float:
        """The time until `submit` must be called to meet the deadline. Does not use the network."""
        return self._timer.compute_seconds_left(self._info, self.base_version)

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
        step_count = self._step_counter.step_count if step_count is None else step_count
        step_count = validate_step_count(step_count) or 0
        self._progress.restore_progress(skip_changed_blocks=step_count > 0)
        step_count += self._kept_blocks.step_count
        kept_blocks = self._kept_blocks.first_bases
        update = session.prepare_update(
            base, example_counts, metrics or {}, step_count, kept_blocks
        )
        self.declared_counts = update.selection.example_counts
        if not self.declared_counts:
            self._has_completed_submit = True
            return None
        with log_refusal(base.number):
            arrays = TrainedArrays(session.binding, self.declared_counts, base.tensors)
            submission = update.start_upload(session.client, arrays, session.timeout)
            submission.wait_until_accepted(session.timeout)
            self._timer.record_upload(time.monotonic() - started_at, self._info)
            self._update, self._submission, self._has_completed_submit = update, submission, True
        return self._submission

    def report_evaluation(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        """Report `metrics` of the loaded version, measured before training it. Logs a refusal."""
        self._session.report_evaluation(self._get_base(), convert_metrics(metrics), example_count)

    def _end_round(self) -> Version:
        base, self._base = self._get_base(), None
        self._progress.discard_progress()
        return base

    def _get_base(self) -> Version:
        if self._base is None:
            raise BlockfedError(
                f"the round with base_version={self.base_version} has ended; "
                "use it in the body of the join_federation loop"
            )
        return self._base


def _close_when_final(client: Client, timeout: float | None) -> None:
    """Close `client` without blocking, after its pending updates can no longer need a resend."""

    def wait_and_close() -> None:
        with client, contextlib.suppress(TimeoutError):
            for submission in client.pending_submissions:
                with log_refusal(submission.base_version):
                    submission.wait(timeout)

    if sys.is_finalizing():
        return  # The client's thread no longer runs, so joining it would never return.
    if client.pending_submissions:
        threading.Thread(target=wait_and_close, name="blockfed-resend", daemon=True).start()
    else:
        client.close()
