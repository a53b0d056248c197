"""Runs a user's training script for each site of a local federation. See journal/local-trial.md."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from blockfed.bundles.bundle import Bundle
from blockfed.client.site_directory import SiteDirectory
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.ledger import HoldReason
from blockfed.model.operator_access import DEFAULT_STUDY_NAME
from blockfed.model.schema import format_names
from blockfed.operator.roster import RosterEntry
from blockfed.protocol.activity import GET_SITE_ACTIVITY, SiteActivity
from blockfed.protocol.operators import CLOSE_ROUND, GET_LATEST, ClusterStatus, VersionNumber
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import UpdateState
from blockfed.resources import count_cores
from blockfed.site.code.job import JobOptions, JobProcess
from blockfed.site.code.store import CodeStore
from blockfed.site.privacy.mask_setup import set_policy_value
from blockfed.site.privacy.policy import read_policy, write_default_policy
from blockfed.trial.masks import LocalOperator

POLL_SECONDS = 0.25
CALL_TIMEOUT_SECONDS = 120
STOP_TIMEOUT_SECONDS = 60  # for a job to save its progress after SIGTERM
# Rounds in which every block is held for one of these reasons count toward no stopping rule.
IDLE_REASONS = frozenset({HoldReason.TOO_FEW_CONTRIBUTORS, HoldReason.FROZEN})
MAX_IDLE_ROUNDS = 10  # consecutive ones, each after a new update of every remaining job
MAX_IDLE_SECONDS = 1800  # after these, a job without an update no longer delays that count
READER_GRACE_SECONDS = 10  # for read-only jobs to end by themselves, after the last training one


@dataclass(frozen=True)
class TrialCode:
    """What each site of a trial runs."""

    source: Path | Bundle  # a script runs in place; a bundle, as under `site run`
    launcher: Sequence[str] = ()
    arguments: Sequence[str] = ()


class SiteJob:
    def __init__(self, directory: Path, is_read_only: bool, code: TrialCode) -> None:
        self.name, self.is_read_only = SiteDirectory(directory).root.name, is_read_only
        self.exit_status: int | None = None  # once the script has ended by itself
        self._store, self._code = CodeStore(directory), code
        self.log_path = self._store.log_path
        self._process: JobProcess | None = None

    @property
    def is_running(self) -> bool:
        return self._process is not None

    def start_process(self, thread_count: int) -> None:
        store, code = self._store, self._code
        if isinstance(code.source, Bundle):  # the sites of a trial are its user's own
            store.save_bundle(code.source)
            store.approve_bundle(code.source.digest)
        self._process = JobProcess(
            store,
            code.source.digest if isinstance(code.source, Bundle) else code.source,
            JobOptions(code.launcher, code.arguments, STOP_TIMEOUT_SECONDS),
            {"OMP_NUM_THREADS": str(thread_count)},
        )

    def request_stop(self) -> None:
        if self._process:
            self._process.request_stop()

    def poll_process(self) -> None:
        if self._process and not self._process.poll_process():
            self.exit_status, self._process = self._process.exit_status, None

    def kill_process(self) -> None:
        if self._process:
            self._process.kill_process()
            self._process = None


def enroll_roster(
    operator: LocalOperator, entries: Sequence[RosterEntry], code: TrialCode
) -> list[SiteJob]:
    """The sites of an earlier trial keep their directories, and get the roster's values."""
    sites_directory = operator.directory.absolute() / "sites"
    known_names = {site.name for site in operator.get_registry(CALL_TIMEOUT_SECONDS).sites}
    for entry in entries:
        if entry.name not in known_names:
            operator.enroll_sites(
                {entry.name: entry.modalities}, sites_directory, timeout=CALL_TIMEOUT_SECONDS
            )
        if not (sites_directory / entry.name).is_dir():
            raise ConfigurationError(
                f"site {entry.name!r} exists, but not in {sites_directory}; rename it in the "
                "roster, or create another federation with `blockfed init --directory trial`"
            )
        operator.update_site(**dict(entry), timeout=CALL_TIMEOUT_SECONDS)
        _allow_study(sites_directory / entry.name, operator.study_name)
    paths = (SiteDirectory(sites_directory / entry.name, operator.study_name) for entry in entries)
    return [
        SiteJob(x.study_path, e.is_read_only, code) for x, e in zip(paths, entries, strict=True)
    ]


def _allow_study(site_directory: Path, study_name: str) -> None:
    """The sites of a trial are its user's own."""
    if study_name != DEFAULT_STUDY_NAME:
        write_default_policy(site_directory)
        if study_name not in (names := read_policy(site_directory).allowed_studies):
            set_policy_value(site_directory, "allowed_studies", [*names, study_name])


class Trial:
    """Closes each round once every remaining site has sent an update.

    Beyond `max_concurrent` training sites, a job is preempted after its update, as by a scheduler.
    """

    def __init__(
        self,
        operator: LocalOperator,
        jobs: Sequence[SiteJob],
        max_concurrent: int | None,
        report: Callable[[str], None],
    ) -> None:
        self._operator, self._jobs, self._report = operator, jobs, report
        self._max_concurrent = min(max_concurrent or len(jobs), len(jobs))
        self._last_rounds: dict[str, int] = {}  # by site
        self._idle_numbers: list[int] = []  # of the rounds that count toward MAX_IDLE_ROUNDS
        self._idle_round_count = 0  # also without an update of every job
        self._trained_at = self._advanced_at = time.monotonic()

    def run(self) -> ClusterStatus:
        """Return the cluster's status once every job has ended by itself, and its update counts."""
        status = self._operator.get_status(CALL_TIMEOUT_SECONDS)
        self._report(f"Running each site's job, with logs such as {self._jobs[0].log_path}")
        if status.is_finished:
            self._report("The study is finished, so no job trains; see `blockfed study resume`.")
        elif not any(status.settings.stopping.model_dump().values()):
            self._report(
                "[stopping] has no limit; `blockfed study finish` or Ctrl-C ends the trial."
            )
        while any(job.exit_status is None for job in self._jobs) or (
            status.update_counts[UpdateState.ACCEPTED] and not status.is_paused
        ):
            self._advance_jobs(status)
            time.sleep(POLL_SECONDS)
            previous, status = status, self._operator.get_status(CALL_TIMEOUT_SECONDS)
            if status.latest != previous.latest:
                reasons = {name: b.last_round.hold_reason for name, b in status.blocks.items()}
                holds = ", ".join(
                    f"{name} ({reason})" for name, reason in reasons.items() if reason
                )
                self._report(f"Version {status.latest.number} held {holds or 'no block'}.")
                self._count_idle_round(status, set(reasons.values()) <= IDLE_REASONS)
            self._finish_for_readers(status)
        return status

    def _list_remaining_trainers(self) -> list[SiteJob]:
        return [job for job in self._jobs if job.exit_status is None and not job.is_read_only]

    def _count_idle_round(self, status: ClusterStatus, is_idle: bool) -> None:
        """Raise if the remaining jobs are too few to reach a final version."""
        trainers, numbers = self._list_remaining_trainers(), self._idle_numbers
        if not (is_idle and trainers) or status.is_finished:
            numbers.clear()
            self._idle_round_count, self._advanced_at = 0, time.monotonic()
            return
        self._idle_round_count += 1
        last_number = max(numbers, default=status.latest.number - self._idle_round_count)
        silent_names = [j.name for j in trainers if self._last_rounds.get(j.name, 0) <= last_number]
        if not silent_names:
            numbers.append(status.latest.number)
        is_overdue = time.monotonic() - self._advanced_at > MAX_IDLE_SECONDS
        if (self._idle_round_count if is_overdue else len(numbers)) >= MAX_IDLE_ROUNDS:
            message = (
                "the trial is stopped, because no block had its min_contributors in "
                f"{self._idle_round_count} rounds"
            )
            if names := [job.name for job in self._jobs if job.exit_status]:
                message += f"; it failed at {format_names(names)}"
            if silent_names:
                message += (
                    f"; {format_names(silent_names)} sent no update. If a job is only slow, "
                    "raise rounds.duration_seconds"
                )
            raise BlockfedError(message)

    def _finish_for_readers(self, status: ClusterStatus) -> None:
        """Read-only jobs may wait for a final version, which no stopping rule would now bring."""
        is_waiting = any(job.is_running for job in self._jobs) and not status.is_finished
        has_trainers = any(not job.is_read_only for job in self._jobs)
        if self._list_remaining_trainers() or status.is_paused or not (is_waiting and has_trainers):
            self._trained_at = time.monotonic()
        elif time.monotonic() - self._trained_at > READER_GRACE_SECONDS:
            if names := [
                job.name for job in self._jobs if job.exit_status and not job.is_read_only
            ]:
                raise BlockfedError(  # the study stays open for the corrected script
                    f"the trial is stopped, because it failed at {format_names(names)}, and only "
                    "read-only jobs remain"
                )
            self._report("Only read-only jobs remain, so the study finishes.")
            self._operator.finish_study(CALL_TIMEOUT_SECONDS)
            self._trained_at = time.monotonic()

    def stop_jobs(self) -> None:
        """A second Ctrl-C kills them."""
        try:
            while jobs := [job for job in self._jobs if job.is_running]:
                for job in jobs:
                    job.request_stop()
                    job.poll_process()
                time.sleep(POLL_SECONDS)
        finally:
            for job in self._jobs:
                job.kill_process()

    def _advance_jobs(self, status: ClusterStatus) -> None:
        for job in self._jobs:
            if job.is_running:
                job.poll_process()
                if job.exit_status:
                    self._report(f"{job.name} exited with {job.exit_status}; see {job.log_path}")
        sites = self._operator.call(GET_SITE_ACTIVITY, Empty(), CALL_TIMEOUT_SECONDS).sites
        if self._operator.call(GET_LATEST, Empty(), CALL_TIMEOUT_SECONDS) != status.latest:
            return  # `sites` may describe either round
        number = status.latest.number + 1
        self._last_rounds = last_rounds = {
            site.name: _find_last_round(site, number) for site in sites
        }
        jobs = [job for job in self._jobs if job.exit_status is None]
        trainers = [job for job in jobs if not job.is_read_only]
        is_limited = len(trainers) > self._max_concurrent and not status.is_finished
        is_complete = all(last_rounds[job.name] == number for job in trainers)
        for job in sorted(jobs, key=lambda job: last_rounds[job.name]):
            must_yield = is_limited and not job.is_read_only and last_rounds[job.name] == number
            if job.is_running:
                if must_yield and not is_complete:
                    job.request_stop()
            elif job.is_read_only or (
                sum(other.is_running for other in trainers) < self._max_concurrent
                and not must_yield
            ):
                job.start_process(max(1, count_cores() // self._max_concurrent))
        if (
            is_complete
            and number in last_rounds.values()
            and not (status.is_finished or status.is_paused)
        ):
            self._operator.call(CLOSE_ROUND, VersionNumber(number=number), CALL_TIMEOUT_SECONDS)


def _find_last_round(site: SiteActivity, open_number: int) -> int:
    """Return the last round that accepted or refused an update of `site`, or 0."""
    if site.update_state is UpdateState.ACCEPTED:
        return open_number
    return max([site.last_refusal_round or 0, *(c.version_number for c in site.contributions)])
