"""When `join_continuously` limits, snapshots and merges, and how long its exit waits.

The site takes a snapshot at `deadline - 1.5 * upload time - margin - stagger`. The margin is a
tenth of the round, at most 10 s. The random stagger spreads uploads over up to 60% of the round.
"""

import logging
import time
from collections.abc import Mapping
from concurrent.futures import Future, wait
from contextlib import ExitStack
from dataclasses import replace
from enum import Enum, auto
from typing import SupportsFloat

from blockfed.client.background import run_in_background
from blockfed.errors import ConfigurationError
from blockfed.site.evaluation import build_evaluation_request
from blockfed.site.privacy.policy import read_policy
from blockfed.site.privacy.score_histograms import ScoredExamples
from blockfed.site.rounds import RoundInfo
from blockfed.site.submission.cancellation import UpdateCancelledError
from blockfed.torch.loops.examples import StepExamples
from blockfed.torch.loops.round_state import CARRY_FACTOR
from blockfed.torch.loops.session import convert_metrics
from blockfed.torch.loops.snapshot_progress import SnapshotProgress
from blockfed.torch.termination import termination

STEPS_WHEN_CLOSING_EARLY = 32  # with close_when_complete, the round waits for this site
EXIT_SILENCE_SECONDS = 30
EXIT_POLL_SECONDS = 1
EXIT_EARLY_CLOSE_SECONDS = 10  # the exit's wait for a round that closes once all sites are accepted
UNCOUNTED_STEPS_MESSAGE = (
    "the policy has min_example_count={}, and no step has an example count, so no update can be "
    "sent; call finish_step(example_count=batch_size), with the step's total over all ranks"
)

logger = logging.getLogger(__name__)


class StepAction(Enum):
    SNAPSHOT = auto()
    MERGE = auto()
    EXIT = auto()
    LIMIT = auto()
    EXTEND_LIMITS = auto()


class Merger:
    """Runs on the rank with the client. Only the `wait_for` methods wait for the network."""

    def __init__(self, progress: SnapshotProgress, steps_per_round: int | None) -> None:
        self._progress, self._steps_per_round = progress, steps_per_round
        self._client, self._limiter = progress.session.client, progress.limiter
        self._info = self._base_info = progress.info
        self._poll = self._client.start_round_poll(self._info.status.latest_version)
        self._reports: list[Future[None]] = []
        self._paused_seconds = 0.0  # after the deadline of the base's round
        self._has_step = self._has_counted_step = False

    @property
    def is_merge_due(self) -> bool:
        transfer = self._progress.transfer
        return transfer is not None and transfer.result.done()

    def count_step(
        self, example_counts: Mapping[str, int], example_count: StepExamples, step_seconds: float
    ) -> StepAction | None:
        """Return what every rank must do before the next step."""
        self._client.record_training(step_seconds)
        self._limiter.count_step(example_counts, example_count)
        self._has_counted_step |= bool(self._limiter.examples.step_counts)
        if not self._has_step and (message := self._describe_uncounted_steps()):
            logger.error("%s; otherwise the first update raises ConfigurationError", message)
        self._has_step = True
        self._progress.session.revert_check.finish_step()
        self._progress.step_count += not self._limiter.is_complete
        self.poll_round()
        while self._reports and self._reports[0].done():
            self._reports.pop(0).result()
        if termination.is_exit_due:
            return StepAction.EXIT
        return StepAction.LIMIT if self.find_due_blocks() else self.select_transfer(step_seconds)

    def verify_step_counts(self) -> None:
        """Call it after a snapshot, because an error's exit saves only the steps in that."""
        if message := self._describe_uncounted_steps():
            raise ConfigurationError(f"{message}. The next job resumes the steps so far")

    def poll_round(self) -> RoundInfo:
        if self._poll.done():
            self._record_info(self._poll.result())
            self._poll = self._client.start_round_poll(self._info.status.latest_version)
        return self._info

    def find_due_blocks(self) -> dict[str, str]:
        return self._progress.find_due_blocks(self._find_reached_step_limit())

    def select_transfer(self, step_seconds: float) -> StepAction | None:
        if not self._progress.transfer and self._is_snapshot_due(step_seconds):
            return StepAction.SNAPSHOT
        if self.is_merge_due:
            return StepAction.MERGE
        if not self._limiter.max_epochs or self._find_reached_step_limit():
            return None
        # `max_local_epochs` permits more steps for each round that the site has missed.
        is_extension_due = self._count_missed_rounds() > self._limiter.missed_round_count
        return StepAction.EXTEND_LIMITS if is_extension_due else None

    def extend_limits(self) -> None:
        self._limiter.start_round(self._count_missed_rounds())
        self._limiter.examples.resume_counting()

    def prepare_merge(self) -> int | None:
        """Compute the merged values, and return the next version's number if there is one."""
        progress, transfer = self._progress, self._progress.transfer
        has_new_version = progress.prepare_merge()
        self._record_info(progress.info)
        self._base_info, self._paused_seconds = self._info, 0
        if transfer and transfer.upload_seconds is not None:
            progress.timer.record_upload(
                transfer.upload_seconds, progress.info, transfer.size_ratios, max_fraction=1
            )
        return progress.base.number if has_new_version else None

    def start_report(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        version = replace(self._progress.base, tensors={}, file=None)
        report_evaluation = self._progress.session.report_evaluation
        if values := convert_metrics(metrics):
            build_evaluation_request(version.id, values, example_count)  # raises for bad input
            self._reports.append(
                run_in_background(lambda: report_evaluation(version, values, example_count, None))
            )

    def start_score_report(self, examples: ScoredExamples) -> None:
        version = replace(self._progress.base, tensors={}, file=None)
        report_scores = self._progress.session.report_scores
        self._reports.append(run_in_background(lambda: report_scores(version, examples, None)))

    def wait_for_version(self, timeout: float | None) -> None:
        """Wait for a round that is about to close, if steps follow the pending update."""
        info, progress = self._info, self._progress
        if progress.transfer is None or not progress.step_count or info.status.is_paused:
            return
        seconds: float = EXIT_EARLY_CLOSE_SECONDS if info.status.close_when_complete else 0
        if not progress.timer.compute_seconds_left(info, progress.record.base.number):
            seconds = EXIT_SILENCE_SECONDS + progress.download_seconds
            if info.status.latest_version == progress.record.base.number:
                seconds += info.seconds_to_deadline
        deadline = time.monotonic() + (seconds if timeout is None else min(seconds, timeout))
        while not (self.is_merge_due or termination.is_interrupted):
            if (seconds_left := deadline - time.monotonic()) <= 0:
                return
            wait([progress.transfer.result], min(seconds_left, EXIT_POLL_SECONDS))

    def wait_for_uploads(self, timeout: float | None) -> None:
        """Wait until the last update is accepted, unless that takes a round or an outage begins."""
        progress, transfer = self._progress, self._progress.transfer
        if timeout is None:
            timeout = self._info.status.duration_seconds + EXIT_SILENCE_SECONDS
        deadline = time.monotonic() + timeout

        def limit_wait(seconds: float) -> float:
            return max(0, min(seconds, deadline - time.monotonic()))

        try:
            while transfer and not transfer.accepted.wait(limit_wait(EXIT_POLL_SECONDS)):
                termination.call_deferred_handler()
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"the last update was not accepted in {timeout:.0f} s")
                self._client.get_round_info(limit_wait(EXIT_SILENCE_SECONDS))
            for report in self._reports:
                report.result(limit_wait(EXIT_SILENCE_SECONDS))
        except TimeoutError as error:
            logger.warning("%s; the next start resends an update from the outbox", error)
        if transfer and transfer.is_refused and progress.session.progress_store.claim_progress():
            progress.session.progress_store.delete_progress(progress.omitted)
            progress.log_dropped_steps("the update before them failed")
        if transfer and transfer.error and not isinstance(transfer.error, UpdateCancelledError):
            raise transfer.error

    def close(self, after_client: ExitStack) -> None:
        """`after_client` must close after the client, whose closing ends the last transfer."""
        self._reports.clear()  # a failed report's traceback references the session
        if self._progress.transfer:
            after_client.callback(self._progress.transfer.close)

    def _describe_uncounted_steps(self) -> str | None:
        if self._has_counted_step:
            return None
        minimum = read_policy(self._client.directory).min_example_count
        return UNCOUNTED_STEPS_MESSAGE.format(minimum) if minimum > 1 else None

    def _is_snapshot_due(self, step_seconds: float) -> bool:
        progress, step_limit = self._progress, self._steps_per_round
        if step_limit is None and self._info.status.close_when_complete:
            step_limit = STEPS_WHEN_CLOSING_EARLY
        if self._limiter.is_complete or (step_limit and progress.step_count >= step_limit):
            return True
        return progress.timer.compute_seconds_left(self._info, progress.base.number) <= step_seconds

    def _find_reached_step_limit(self) -> int | None:
        """`steps_per_round` also limits the steps after a snapshot, which the merge carries."""
        progress, step_limit = self._progress, self._steps_per_round
        carried_step_count = CARRY_FACTOR * progress.step_count if progress.transfer else 0
        return step_limit if step_limit and carried_step_count >= step_limit else None

    def _count_missed_rounds(self) -> int:
        """Count the whole rounds since the deadline of the base's round, by the site's clock."""
        status = self._info.status
        overdue_seconds = -self._base_info.seconds_to_deadline - self._paused_seconds
        round_count = int(overdue_seconds / status.duration_seconds)
        return 0 if status.is_paused else max(0, min(round_count, status.max_staleness))

    def _record_info(self, info: RoundInfo) -> None:
        previous = self._info
        self._info = max(previous, info, key=lambda i: (i.status.latest_version, i.received_at))
        if previous.status.is_paused:
            seconds = self._info.received_at - previous.received_at
            self._paused_seconds += max(0, min(seconds, -self._base_info.seconds_to_deadline))
        if self._info.status.latest_version == self._progress.base.number:
            self._base_info = self._info  # the deadline may have moved
        self._limiter.max_epochs = self._info.status.max_local_epochs
