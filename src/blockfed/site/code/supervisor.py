"""`blockfed site run`: keeps one job of an approved bundle running while the study is open.

The job runs the current bundle. While the site cannot run that one, the last started bundle stays,
unless the servers would refuse its updates. A job starts only after a new reply of the leader, and
only once the previous one has ended. An outage of the servers stops no job.
"""

import fcntl
import logging
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from blockfed.bundles.bundle import Bundle
from blockfed.bundles.requirements import find_missing_requirements
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.record import Digest, compute_digest
from blockfed.model.text import escape_text
from blockfed.protocol.code.endpoints import MIN_POLL_INTERVAL_SECONDS, CodeAssignment, CodePoll
from blockfed.protocol.code.records import BundleState, CodeReport
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.site.code.job import JobOptions, JobProcess, stop_earlier_jobs
from blockfed.site.code.session import CodeSession
from blockfed.site.code.store import CodeStore
from blockfed.site.error_reports import report_job_failure
from blockfed.site.privacy.policy import check_participation, read_policy
from blockfed.storage.files import create_directory

TICK_SECONDS = 0.1
APPROVAL_CHECK_SECONDS = 1
MIN_RESTART_SECONDS = 1
MAX_RESTART_SECONDS = 300  # a job that has run for this long starts the backoff again
RETRY_SECONDS = 30  # after an error that is neither the job's nor an outage
# The job has ended by itself, or a scheduler has preempted it.
ORDERLY_EXIT_STATUSES = (0, -signal.SIGTERM, 128 + signal.SIGTERM)

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class _StopRequestedError(Exception):
    """Ends a wait."""


class Supervisor:
    def __init__(self, store: CodeStore, session: CodeSession, options: JobOptions) -> None:
        self._store, self._session, self._options = store, session, options
        self._job: JobProcess | None = None
        self._assignment: CodeAssignment | None = None
        self._report: CodeReport | None = None
        self._selected_digest: Digest | None = None  # None also while the study is finished
        self._poll_at = self._restart_at = self._approval_check_at = 0.0  # monotonic
        self._restart_seconds: float = MIN_RESTART_SECONDS
        self._last_message = ""
        self._is_stop_requested = self._is_kill_requested = False

    def request_stop(self, signal_number: int) -> None:
        """A signal handler. The job can save its progress, unless Ctrl-C follows."""
        self._is_kill_requested |= self._is_stop_requested and signal_number == signal.SIGINT
        self._is_stop_requested = True

    def run(self) -> None:
        """Return after `request_stop`. Raise if the site is revoked, once its job has ended."""
        with (create_directory(self._store.directory) / "run.lock").open("ab") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except (BlockingIOError, PermissionError):
                detail = f"another `blockfed site run` is using {self._store.directory}"
                raise ConfigurationError(detail) from None
            try:
                if not stop_earlier_jobs(self._store.jobs_directory):
                    logger.info("waiting for the end of an earlier `site run`'s job")
                    self._wait_until(lambda: stop_earlier_jobs(self._store.jobs_directory))
                while True:
                    self._wait_until(lambda: time.monotonic() >= self._poll_at)
                    self._run_cycle()
            except _StopRequestedError:
                pass
            finally:
                self._end_job()

    def _run_cycle(self) -> None:
        try:
            self._follow_assignment()
        except (BlockfedError, OSError) as error:
            if isinstance(error, RequestError) and error.code is ErrorCode.FORBIDDEN:
                raise
            self._log_state(logging.ERROR, f"{error}; retrying every {RETRY_SECONDS} s")
            self._schedule_poll(RETRY_SECONDS)

    def _follow_assignment(self) -> None:
        self._poll_at = float("inf")
        may_start = self._job is None and time.monotonic() >= self._restart_at
        offer = self._wait_for_result(self._session.start_poll(self._build_poll(may_start)))
        self._assignment = assignment = offer.assignment
        self._schedule_poll(offer.interval_seconds * random.uniform(0.75, 1.25))
        old_report, digest = self._report, self._select_bundle(assignment)
        if self._report != old_report:
            self._schedule_poll(MIN_POLL_INTERVAL_SECONDS)
        if digest != self._selected_digest:
            self._selected_digest, self._restart_at = digest, 0
            self._restart_seconds = MIN_RESTART_SECONDS
        if self._job:
            # At the study's end, the job evaluates the final version and exits by itself.
            if self._job.specification.bundle_digest != digest and not assignment.is_finished:
                self._stop_job("its bundle is no longer the one to run")
        elif digest and may_start:
            self._start_job(digest)
        elif digest:
            self._schedule_poll(self._restart_at - time.monotonic())

    def _build_poll(self, may_start: bool) -> CodePoll:
        known = None if may_start and self._selected_digest else self._assignment
        is_allowed = read_policy(self._store.site_directory).allows_telemetry("script_digest")
        return CodePoll(
            known_digest=compute_digest(known.encode()) if known else None,
            report=self._report if is_allowed else None,
        )

    def _select_bundle(self, assignment: CodeAssignment) -> Digest | None:
        """Return the bundle to run now, and prepare the report of that decision."""
        if assignment.bundle is None:
            self._report = None
            self._log_state(logging.INFO, "waiting for the operator to publish code")
            return None
        offered_digest, store = assignment.bundle.digest, self._store
        store.remove_old_bundles([offered_digest])
        store.save_signatures(offered_digest, assignment.bundle.signatures)
        state, detail = self._check_bundle(offered_digest)
        digest = offered_digest if state is BundleState.APPROVED else None
        previous_digest = store.read_approvals().last_started
        if assignment.is_finished:
            digest, detail = None, f"{detail}; the study is finished, so no job starts"
        elif (
            not (digest or assignment.is_required)
            and previous_digest not in (None, offered_digest)
            and self._check_bundle(previous_digest)[0] is BundleState.APPROVED
        ):
            digest, detail = previous_digest, f"{detail}; meanwhile {previous_digest} runs"
        self._report = CodeReport(offered_digest=offered_digest, state=state, running_digest=digest)
        level = logging.INFO if state is BundleState.APPROVED else logging.WARNING
        self._log_state(level, f"bundle {offered_digest} {detail}")
        return digest

    def _check_bundle(self, digest: Digest) -> tuple[BundleState, str]:
        approver, job = self._store.find_approval(digest), self._job
        # A running job is not stopped for a damaged archive, or for a package's upgrade.
        if not (job and job.specification.bundle_digest == digest):
            try:
                bundle = self._store.find_bundle(digest) or self._fetch_bundle(digest)
            except BlockfedError as error:
                self._poll_at = time.monotonic() + RETRY_SECONDS
                return BundleState.INVALID, f"is refused: {error}"
            requirements = bundle.manifest.requirements * self._options.checks_requirements
            if approver and (missing := find_missing_requirements(requirements)):
                return BundleState.MISSING_REQUIREMENTS, f"needs {', '.join(missing)}"
        if approver:
            return BundleState.APPROVED, f"is approved by {approver}"
        command = self._store.format_command("show")
        return BundleState.AWAITING_APPROVAL, f"awaits approval; review it with `{command}`"

    def _fetch_bundle(self, digest: Digest) -> Bundle:
        bundle = self._wait_for_result(self._session.start_fetch(digest))
        self._store.save_bundle(bundle)
        return bundle

    def _start_job(self, digest: Digest) -> None:
        self._store.record_start(digest)
        self._job = JobProcess(self._store, digest, self._options)
        logger.info("started a job of bundle %s; its output is in %s", digest, self._store.log_path)

    def _stop_job(self, reason: str) -> None:
        if self._job and not self._job.is_stopping:
            logger.info("stopping the job at a step boundary, because %s", reason)
            self._job.request_stop()

    def _watch_job(self) -> None:
        if (job := self._job) is None:
            return
        if not job.poll_process():
            self._job = None
            self._record_exit(job)
        elif time.monotonic() >= self._approval_check_at:  # also during an outage of the servers
            self._approval_check_at = time.monotonic() + APPROVAL_CHECK_SECONDS
            try:
                check_participation(self._store.study_path)
                if not self._store.find_approval(job.specification.bundle_digest or ""):
                    self._stop_job("its bundle is no longer approved")
            except BlockfedError as error:
                self._stop_job(f"the site's files no longer allow it: {error}")

    def _record_exit(self, job: JobProcess) -> None:
        delay_seconds, run_seconds = 0.0, time.monotonic() - job.started_at
        if job.exit_status is None:
            logger.info("the job has stopped")
        else:
            if run_seconds >= MAX_RESTART_SECONDS:
                self._restart_seconds = MIN_RESTART_SECONDS
            delay_seconds = self._restart_seconds
            self._restart_seconds = min(2 * delay_seconds, MAX_RESTART_SECONDS)
            is_orderly = job.exit_status in ORDERLY_EXIT_STATUSES
            logger.log(
                logging.INFO if is_orderly else logging.WARNING,
                "the job exited with status %d; unless the study is finished, it restarts in %d s",
                job.exit_status,
                delay_seconds,
            )
            if not is_orderly:
                report_job_failure(self._store.study_path, time.time() - run_seconds)
        self._restart_at = time.monotonic() + delay_seconds
        self._poll_at = min(self._poll_at, self._restart_at)

    def _end_job(self) -> None:
        self._stop_job("`site run` is ending")
        if job := self._job:
            while not self._is_kill_requested and job.poll_process():
                time.sleep(TICK_SECONDS)
            job.kill_process()

    def _schedule_poll(self, delay_seconds: float) -> None:
        self._poll_at = min(self._poll_at, time.monotonic() + delay_seconds)

    def _wait_for_result(self, future: Future[Result]) -> Result:
        self._wait_until(future.done)
        return future.result()

    def _wait_until(self, condition: Callable[[], bool]) -> None:
        while not self._is_stop_requested:
            self._watch_job()
            if condition():
                return
            time.sleep(TICK_SECONDS)
        raise _StopRequestedError

    def _log_state(self, level: int, message: str) -> None:
        if message != self._last_message:
            self._last_message = message
            logger.log(level, "%s", escape_text(message))
