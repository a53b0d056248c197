"""The uncounted training of a `join_federation` loop, apart from the module that may change."""

import logging
import sys
from collections.abc import Mapping

from torch import Tensor

from blockfed.client.version_cache import Version
from blockfed.protocol.rounds import RoundStatus
from blockfed.site.client import Submission
from blockfed.torch.boundaries.termination import termination
from blockfed.torch.loops.held_blocks import add_omitted_blocks
from blockfed.torch.loops.progress import SavedProgress
from blockfed.torch.loops.resume import Outcomes, Resumption, wait_for_resumed_updates
from blockfed.torch.loops.session import SAVE_ERRORS, SiteSession, wait_for_outcome
from blockfed.torch.tensors.tensor_file import TensorFile

logger = logging.getLogger(__name__)


class RoundProgress:
    """At any moment, `saved` is what the loop's next round or the site's next job resumes."""

    def __init__(self, session: SiteSession) -> None:
        self._session = session
        self._saved = session.progress_store.read_progress(is_claimed=False)
        self._resumption: Resumption | None = None  # replaces `_saved` until the next offer
        self._submission: Submission | None = None  # in the outbox, and without an outcome
        self._outcomes: Outcomes = {}

    @property
    def saved(self) -> SavedProgress | None:
        return self._resumption.saved if self._resumption else self._saved

    def wait_for_outcomes(self) -> None:
        self._outcomes |= wait_for_resumed_updates(self._session, is_blocking=True)
        if submission := self._submission:
            outcome = wait_for_outcome(submission, self._session.timeout)
            self._outcomes[submission.update_id], self._submission = outcome, None

    def resume_progress(self, version: Version, status: RoundStatus) -> Resumption:
        """Call it after `wait_for_outcomes`, with a version that was fetched since."""
        self._resumption = Resumption(self._session, self.saved, self._outcomes, version, status)
        self._saved, self._outcomes = None, {}
        return self._resumption

    def release_version(self) -> None:
        """Free the round's base before the next version is fetched."""
        self.replace_progress(self.saved)

    def replace_progress(self, progress: SavedProgress | None) -> None:
        self._saved, self._resumption = progress, None

    def copy_progress(self) -> None:
        """Call it before the next load, if `replace_progress` got the module's own tensors."""
        if self._saved:
            self._saved = self._saved._replace(values=self._copy_values(self._saved.values))

    def record_offer(
        self, submission: Submission, offered: SavedProgress, omitted: SavedProgress | None
    ) -> None:
        """Copy the offered values, because the program may load others until the next round."""
        record = offered.record.replace(update_id=submission.update_id)
        progress = SavedProgress(record, self._copy_values(offered.values), {})
        self.replace_progress(add_omitted_blocks(progress, omitted, self._session.binding.schema))
        self._submission = submission

    def record_refusal(self, omitted: SavedProgress | None) -> None:
        self.replace_progress(omitted)
        self._submission = None

    @termination.defer_exit()
    def save_progress(self) -> None:
        """Call it on every exit. It does not raise over another error."""
        if sys.is_finalizing() or self._session.progress_store.is_claim_due:
            return  # a file that the job has only read is still complete
        try:
            self._session.save_progress(self.saved)
        except SAVE_ERRORS as error:
            logger.error("the training that has not counted yet was not saved: %s", error)
        self.replace_progress(None)

    def _copy_values(self, values: Mapping[str, Tensor]) -> dict[str, Tensor]:
        """In a file, the blocks that count never take host memory."""
        try:
            file = TensorFile(self._session.client.directory)
            file.write_tensors(values)
            return file.map_tensors()
        except OSError:
            return {name: value.detach().to("cpu", copy=True) for name, value in values.items()}
