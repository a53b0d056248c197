"""The transfers between a snapshot and its merge, on a background thread."""

import threading
import time
from typing import NamedTuple

from blockfed.client.version_cache import Version
from blockfed.model.manifest import VersionId
from blockfed.protocol.sites import Outcome
from blockfed.site.rounds import RoundInfo
from blockfed.torch.background import run_in_background
from blockfed.torch.binding import Arrays
from blockfed.torch.session import SiteSession, Update, log_refusal, wait_for_outcome


class TransferResult(NamedTuple):
    version: Version  # contains the update, if that counted
    info: RoundInfo  # read after `version`
    outcome: Outcome | None = None


class BackgroundTransfer:
    """Sends `update`, or else awaits the resumed ones, and then fetches the latest version."""

    def __init__(
        self,
        session: SiteSession,
        base: VersionId,
        update: Update | None,
        arrays: Arrays,
        resumed_update_id: str | None = None,
    ) -> None:
        self.base = base  # from which the snapshot was trained
        self.update_id = resumed_update_id  # of the snapshot's update; set before `encoded`
        self.is_refused = False
        self.upload_seconds: float | None = None
        self.size_ratios: tuple[float, ...] = ()  # the submission's
        self.error: BaseException | None = None  # of the upload; set before the events
        self.encoded = threading.Event()  # in the outbox, or never to be sent
        self.accepted = threading.Event()  # likewise
        self._session = session
        self.result = run_in_background(
            lambda: self._send_update(update, arrays) if update else self._await_resumed_updates()
        )

    def _send_update(self, update: Update, arrays: Arrays) -> TransferResult:
        started_at, outcome = time.monotonic(), None
        try:
            if update.selection.example_counts:
                with log_refusal(update.base.number):
                    submission = update.start_upload(self._session.client, arrays, None)
                    self.update_id, self.size_ratios = submission.update_id, submission.size_ratios
                    self.encoded.set()
                    submission.wait_until_accepted()
                    self.upload_seconds = time.monotonic() - started_at
                    self.accepted.set()
                    outcome = wait_for_outcome(submission, None)
                self.is_refused = outcome is None
        except BaseException as error:
            self.error = error
            raise
        finally:
            self.encoded.set()
            self.accepted.set()
        return self._fetch_version(after=self.base.number)._replace(outcome=outcome)

    def _await_resumed_updates(self) -> TransferResult:
        self.encoded.set()
        self.accepted.set()  # closing the client persists them
        after = outcome = None
        for submission in self._session.resumed_submissions:
            result = wait_for_outcome(submission, None)
            if submission.update_id == self.update_id:
                after, outcome, self.is_refused = self.base.number, result, result is None
        return self._fetch_version(after)._replace(outcome=outcome)

    def _fetch_version(self, after: int | None) -> TransferResult:
        version = self._session.fetch_version(after, None)
        return TransferResult(version, self._session.client.get_round_info())
