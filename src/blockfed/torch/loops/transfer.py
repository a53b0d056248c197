"""The transfers between a snapshot and its merge, on a background thread."""

import sys
import threading
import time
from concurrent.futures import wait
from typing import NamedTuple

from blockfed.client.version_cache import Version
from blockfed.model.manifest import VersionId
from blockfed.protocol.sites import Outcome
from blockfed.site.privacy.policy import TooFewExamplesError
from blockfed.site.rounds import RoundInfo
from blockfed.torch.loops.background import run_in_background
from blockfed.torch.loops.outbox_write import OutboxWrite
from blockfed.torch.loops.session import SiteSession, log_refusal, wait_for_outcome

CLOSE_TIMEOUT_SECONDS = 2  # for the thread to see that the client is closed


class TransferResult(NamedTuple):
    version: Version  # contains the update, if that counted
    info: RoundInfo  # read after `version`
    outcome: Outcome | None = None


class BackgroundTransfer:
    """Sends the update of `write`, and then fetches the next version.

    With `is_resumed`, it awaits earlier jobs' updates, of which `resumed_update_id` may be one.
    """

    def __init__(
        self,
        session: SiteSession,
        base: VersionId,
        write: OutboxWrite | None,
        resumed_update_id: str | None = None,
        is_resumed: bool = False,
    ) -> None:
        self.base = base  # from which the snapshot was trained
        self.write = write
        self.is_resumed = is_resumed
        self.resumed_update_id = resumed_update_id
        self.is_refused = False
        self.upload_seconds: float | None = None
        self.size_ratios: tuple[float, ...] = ()  # the submission's
        self.error: BaseException | None = None  # of the upload; set before `accepted`
        self.accepted = threading.Event()  # or never to be sent
        self._session = session
        self.result = run_in_background(
            self._await_resumed_updates if is_resumed else self._send_update
        )

    def close(self) -> None:
        """Call it once `result` is done or the client is closed. It deletes the futures.

        Their errors' tracebacks reference this object. That cycle would keep the module, and with
        it Gloo's threads, alive after `destroy_process_group`.
        """
        if not sys.is_finalizing() and wait([self.result], CLOSE_TIMEOUT_SECONDS).done:
            del self.result
            self.error = None
            if self.write:
                del self.write.result

    def _send_update(self) -> TransferResult:
        started_at, outcome = time.monotonic(), None
        try:
            if self.write:  # otherwise no block has trained
                with log_refusal(self.base.number):
                    submission = self.write.result.result()
                    self.size_ratios = submission.size_ratios
                    submission.wait_until_accepted()
                    self.upload_seconds = time.monotonic() - started_at
                    self.accepted.set()
                    outcome = wait_for_outcome(submission, None)
                # A short update never left the site, so its blocks are kept like held ones.
                is_short = isinstance(self.write.result.exception(), TooFewExamplesError)
                self.is_refused = outcome is None and not is_short
        except BaseException as error:
            self.error = error
            raise
        finally:
            self.accepted.set()
        return self._fetch_version(after=self.base.number)._replace(outcome=outcome)

    def _await_resumed_updates(self) -> TransferResult:
        self.accepted.set()  # closing the client persists them
        after = outcome = None
        for submission in self._session.resumed_submissions:
            result = wait_for_outcome(submission, None)
            if submission.update_id == self.resumed_update_id:
                after, outcome, self.is_refused = self.base.number, result, result is None
        return self._fetch_version(after)._replace(outcome=outcome)

    def _fetch_version(self, after: int | None) -> TransferResult:
        version = self._session.fetch_version(after, None)
        return TransferResult(version, self._session.client.get_round_info())
