"""Downloads the versions that the operator asks a site to evaluate, beside its training."""

import logging
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from blockfed.client.background import run_in_background
from blockfed.client.fetch import VersionUnavailableError
from blockfed.client.version_cache import Version
from blockfed.model.evaluation import RequestedEvaluation
from blockfed.protocol.rounds import RoundStatus
from blockfed.site.client import Client
from blockfed.site.evaluation import list_unanswered_requests
from blockfed.site.private_versions import list_private_paths

SKIP_MESSAGE = "the requested evaluation of version %d is skipped: %s"

logger = logging.getLogger(__name__)


class RequestQueue:
    """It holds one version at a time. A request is answered once its reports are sent."""

    def __init__(self, client: Client, timeout: float | None) -> None:
        self._client, self._timeout = client, timeout
        self._started_ids: set[str] = set()
        self._download: tuple[RequestedEvaluation, Future[Version]] | None = None
        self._answers: list[Future[None]] = []

    def take_request(
        self,
        status: RoundStatus,
        *,
        is_blocking: bool,
        site_blocks_only: bool,
        has_private_blocks: bool,
    ) -> tuple[RequestedEvaluation, Version] | None:
        """Return a request whose download has ended. Raises the error of an earlier answer."""
        while self._answers and (is_blocking or self._answers[0].done()):
            self._answers.pop(0).result(self._timeout)
        while self._download or self._start_download(status, site_blocks_only, has_private_blocks):
            assert self._download is not None
            request, download = self._download
            if not (is_blocking or download.done()):
                break
            self._download = None
            try:
                return request, download.result(self._timeout)
            except (VersionUnavailableError, OSError) as error:  # also a timeout or a full disk
                logger.warning(SKIP_MESSAGE, request.version_number, repr(error))
        return None

    def start_answer(self, request: RequestedEvaluation, send_reports: Callable[[], None]) -> None:
        def send_answer() -> None:
            send_reports()
            self._client.finish_evaluation_request(request)

        self._answers.append(run_in_background(send_answer))

    def _start_download(
        self, status: RoundStatus, site_blocks_only: bool, has_private_blocks: bool
    ) -> bool:
        directory = self._client.directory
        for request in list_unanswered_requests(directory, status):
            if request.request_id in self._started_ids:
                continue
            self._started_ids.add(request.request_id)
            number = request.version_number
            if has_private_blocks and number not in list_private_paths(directory).values():
                logger.warning(SKIP_MESSAGE, number, "this site has kept no private blocks for it")
                continue
            fetch = partial(self._client.fetch_retained_version, with_frozen_base=False)
            download = run_in_background(partial(fetch, number, site_blocks_only=site_blocks_only))
            self._download = request, download
            return True
        return False
