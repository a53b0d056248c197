"""The transfers between a snapshot and its merge, on a background thread."""

import sys
import threading
import time
from concurrent.futures import wait
from typing import NamedTuple

from blockfed.client.background import run_in_background
from blockfed.client.version_cache import Version
from blockfed.site.privacy.policy import TooFewExamplesError
from blockfed.site.rounds import RoundInfo
from blockfed.torch.loops.outbox_write import OutboxWrite
from blockfed.torch.loops.round_state import FinalOutcome, ProgressRecord
from blockfed.torch.loops.session import SiteSession, log_refusal, wait_for_outcome

CLOSE_TIMEOUT_SECONDS = 2  # for the thread to see that the client is closed


class TransferResult(NamedTuple):
    version: Version  # contains the update, if that counted
    info: RoundInfo  # read after `version`
    outcome: FinalOutcome


class BackgroundTransfer:
    """Sends the update of `write`, and then fetches the next version.

    If the session has pending updates of earlier jobs, it awaits those. One may offer `record`.
    """

    def __init__(
        self, session: SiteSession, record: ProgressRecord, write: OutboxWrite | None = None
    ) -> None:
        self.update_id = record.update_id
        self.is_refused = False
        self.is_unsent = False  # the study's end has refused it, which invalidates no training
        self.upload_seconds: float | None = None
        self.size_ratios: tuple[float, ...] = ()  # the submission's
        self.error: BaseException | None = None  # of the upload; set before `accepted`
        self.accepted = threading.Event()  # or never to be sent
        self._session, self._base_number, self._write = session, record.base.number, write
        self._resumed_submissions, session.pending_submissions = session.pending_submissions, []
        self.result = run_in_background(
            self._await_resumed_updates if self._resumed_submissions else self._send_update
        )

    def wait_for_outbox(self, reply_timeout: float) -> bool:
        """Return False if the update was not refused, but will never be sent."""
        if self._write and self.is_unsent:
            return False
        if self._write and (submission := self._write.wait_until_done(reply_timeout)):
            self.update_id = submission.update_id
        elif self._write:
            self.accepted.wait()
            return self.is_refused
        return True

    def close(self) -> None:
        """Call it once `result` is done or the client is closed. It deletes the futures.

        Their errors' tracebacks reference this object. That cycle would keep the module, and with
        it Gloo's threads, alive after `destroy_process_group`.
        """
        if not sys.is_finalizing() and wait([self.result], CLOSE_TIMEOUT_SECONDS).done:
            del self.result
            self.error = None
            if self._write:
                del self._write.result

    def _send_update(self) -> TransferResult:
        started_at = time.monotonic()
        outcome: FinalOutcome = None
        try:
            if self._write:  # otherwise no block has trained
                with log_refusal(self._base_number) as refusal:
                    submission = self._write.result.result()
                    self.size_ratios = submission.size_ratios
                    self._session.client.prepare_fetch()  # the acceptance may be the commit
                    submission.wait_until_accepted()
                    elapsed_seconds = time.monotonic() - started_at
                    self.upload_seconds = elapsed_seconds - submission.batch_wait_seconds
                    self.accepted.set()
                    outcome = wait_for_outcome(submission, None)
                    refusal.is_study_finished = outcome is None
                # A short update never left the site, so its blocks are kept like held ones.
                is_short = isinstance(self._write.result.exception(), TooFewExamplesError)
                self.is_unsent = refusal.is_study_finished
                self.is_refused = outcome in (None, "refused") and not (is_short or self.is_unsent)
        except BaseException as error:
            self.error = error
            raise
        finally:
            self.accepted.set()
        return self._fetch_version(self._base_number, outcome)

    def _await_resumed_updates(self) -> TransferResult:
        self.accepted.set()  # closing the client persists them
        after = outcome = None
        for submission in self._resumed_submissions:
            result = wait_for_outcome(submission, None)
            if submission.update_id == self.update_id:
                after, outcome, self.is_refused = self._base_number, result, result == "refused"
        return self._fetch_version(after, outcome)

    def _fetch_version(self, after: int | None, outcome: FinalOutcome) -> TransferResult:
        version = self._session.fetch_version(after, None)
        info = self._session.fetch_round_info(version, None)
        return TransferResult(version, info, "refused" if self.is_refused else outcome)
