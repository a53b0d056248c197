"""Tells the operator the class of the exception that ended a site's job, never its message.

A site can report 10 errors at once, and then one in 100 s.
"""

import logging
import os
import re
import sys
from pathlib import Path
from types import TracebackType

from blockfed.client.session import Session
from blockfed.client.site_directory import select_study
from blockfed.errors import BlockfedError
from blockfed.protocol.study import CLASS_NAME_PATTERN, REPORT_ERROR, ErrorReport
from blockfed.site.privacy.egress_log import find_records
from blockfed.site.submission.egress import EgressGuard

REPORT_TIMEOUT_SECONDS = 3

logger = logging.getLogger(__name__)


class _ErrorSession(Session):
    def send_report(self, report: ErrorReport) -> None:
        self.run_coroutine(self._leader.call(REPORT_ERROR, report), REPORT_TIMEOUT_SECONDS)


def report_error(
    site_directory: str | os.PathLike[str], error: BaseException, *, study: str | None = None
) -> None:
    """Show the class name of `error` in `blockfed status`, if the site's policy allows it.

    It waits for 3 seconds at most, and only logs a failure. The PyTorch loops call it themselves.
    """
    names = (base.__name__ for base in type(error).__mro__)
    report = ErrorReport(error_class=next(n for n in names if re.fullmatch(CLASS_NAME_PATTERN, n)))
    try:
        directory = select_study(site_directory, study).study_path
        EgressGuard(directory).authorize_error(report.error_class)
        with _ErrorSession(directory) as session:
            session.send_report(report)
    except (BlockfedError, OSError, RuntimeError) as failure:  # no thread starts at the exit
        logger.info("%s was not reported to the operator: %s", report.error_class, failure)


class JobFailedError(BlockfedError):
    """A job has failed before its loop began, or was killed."""


def report_job_failure(site_directory: Path, started_at: float) -> None:
    """Report a failed job, unless it has reported its own exception since that Unix time."""
    records = find_records(site_directory, '"kind":"error"')
    if not any(record.time.timestamp() >= started_at for record in records):
        report_error(site_directory, JobFailedError())


class _UncaughtErrors:
    """Neither a generator nor a Hugging Face callback sees the exception that leaves its loop."""

    def __init__(self) -> None:
        self._directories: set[Path] = set()
        self._is_installed = False
        os.register_at_fork(after_in_child=self._directories.clear)

    def start_job(self, site_directory: Path) -> None:
        """Report an exception that ends the program before `end_job`."""
        self._directories.add(site_directory)
        if not self._is_installed:
            self._is_installed = True
            self._previous_hook, sys.excepthook = sys.excepthook, self._handle_exception

    def end_job(self, site_directory: Path, error: BaseException | None = None) -> None:
        if site_directory in self._directories:
            self._directories.discard(site_directory)
            if isinstance(error, Exception) and not sys.is_finalizing():
                report_error(site_directory, error)

    def _handle_exception(
        self, error_type: type[BaseException], error: BaseException, traceback: TracebackType | None
    ) -> None:
        self._previous_hook(error_type, error, traceback)
        for directory in list(self._directories):
            self.end_job(directory, error)


job_errors = _UncaughtErrors()
