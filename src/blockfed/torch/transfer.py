"""The transfers between a snapshot and its merge, on a background thread."""

import threading
import time
from typing import NamedTuple

from blockfed.client.version_cache import Version
from blockfed.protocol.sites import Outcome
from blockfed.site.rounds import RoundInfo
from blockfed.torch.background import run_in_background
from blockfed.torch.binding import Arrays
from blockfed.torch.session import SiteSession, Update, log_refusal, wait_for_outcome


class TransferResult(NamedTuple):
    version: Version  # contains the update, if that counted
    info: RoundInfo  # read after `version`
    outcome: Outcome | None = None
    is_refused: bool = False


class BackgroundTransfer:
    """Sends `update`, or else awaits the resumed ones, and then fetches the latest version."""

    def __init__(self, session: SiteSession, update: Update | None, arrays: Arrays) -> None:
        self.update = update
        self.upload_seconds: float | None = None
        self.error: BaseException | None = None  # of the upload; set before the events
        self.encoded = threading.Event()  # in the outbox, or never to be sent
        self.accepted = threading.Event()  # likewise
        self._session = session
        self.result = run_in_background(
            lambda: self._send_update(update, arrays) if update else self._await_resumed_updates()
        )

    def _send_update(self, update: Update, arrays: Arrays) -> TransferResult:
        started_at, outcome = time.monotonic(), None
        has_blocks = bool(update.selection.example_counts)
        try:
            if has_blocks:
                with log_refusal(update.base.number):
                    submission = update.start_upload(self._session.client, arrays, None)
                    self.encoded.set()
                    submission.wait_until_accepted()
                    self.upload_seconds = time.monotonic() - started_at
                    self.accepted.set()
                    outcome = wait_for_outcome(submission, None)
        except BaseException as error:
            self.error = error
            raise
        finally:
            self.encoded.set()
            self.accepted.set()
        result = self._fetch_version(after=update.base.number)
        return result._replace(outcome=outcome, is_refused=has_blocks and outcome is None)

    def _await_resumed_updates(self) -> TransferResult:
        self.encoded.set()
        self.accepted.set()  # closing the client persists them
        for submission in self._session.resumed_submissions:
            wait_for_outcome(submission, None)
        return self._fetch_version(after=None)

    def _fetch_version(self, after: int | None) -> TransferResult:
        version = self._session.fetch_version(after, None)
        return TransferResult(version, self._session.client.get_round_info())
