"""Moves a site's training from its module and its progress file to the outbox."""

import logging
import math
import time
from collections.abc import Callable
from concurrent.futures import wait

from blockfed.client.background import run_in_background
from blockfed.site.client import Submission
from blockfed.torch.loops.progress import SavedProgress, add_omitted_blocks
from blockfed.torch.loops.session import SiteSession, Update
from blockfed.torch.module.binding import Arrays
from blockfed.torch.termination import termination

# How long a job that must end waits for a reply of the leader, which masking needs first.
EXIT_REPLY_SECONDS = 5
POLL_SECONDS = 0.05

logger = logging.getLogger(__name__)


class OutboxWrite:
    """Encodes on a background thread, which uses the session's progress store until `result`.

    `offered` has the update's values as kept blocks, and `omitted` the progress that it lacks.
    """

    def __init__(
        self,
        session: SiteSession,
        update: Update,
        arrays: Arrays,
        offered: SavedProgress | None,
        omitted: SavedProgress | None,
    ) -> None:
        self._session = session
        self._cancel_at = math.inf
        self.result = run_in_background(
            lambda: self._write_update(update, arrays, offered, omitted)
        )

    def wait_until_done(
        self, timeout: float | None, is_interrupted: Callable[[], bool] = lambda: False
    ) -> Submission | None:
        """Return None if the update is not in the outbox, and will never be.

        `timeout`, SIGTERM and `is_interrupted` end a wait for the cluster, but not the encoding.
        """
        if timeout is not None:
            self._cancel_at = min(self._cancel_at, time.monotonic() + timeout)
        while not wait([self.result], POLL_SECONDS).done:
            if termination.is_requested or is_interrupted():
                self._cancel_at = min(self._cancel_at, time.monotonic() + EXIT_REPLY_SECONDS)
        return None if self.result.exception() else self.result.result()

    def _write_update(
        self,
        update: Update,
        arrays: Arrays,
        offered: SavedProgress | None,
        omitted: SavedProgress | None,
    ) -> Submission:
        session, store = self._session, self._session.progress_store
        # After SIGKILL, the next job would resume trained blocks even if the update has counted.
        if store.has_trained_blocks:
            progress = add_omitted_blocks(offered, omitted, session.binding.schema)
            if progress and not progress.has_nan_values:
                store.save_progress(progress)
            else:
                store.delete_progress(omitted)
        submission = update.start_upload(
            session.client, arrays, lambda: time.monotonic() > self._cancel_at
        )
        try:
            store.delete_progress(omitted)
        except OSError as error:  # the blocks' digests still prevent a second count
            logger.warning("%s was not updated: %s", store.path, error)
        return submission
