"""The framework-neutral client of one site."""

import asyncio
import contextlib
import logging
import math
import operator
import os
import threading
import time
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import CancelledError, Future
from typing import Any

from numpy.typing import NDArray

from blockfed.client.fetch import Profile, VersionUnavailableError
from blockfed.client.frozen_base import FrozenBaseReader
from blockfed.client.progress import ProgressCallback
from blockfed.client.session import RENEWAL_GRACE_SECONDS
from blockfed.client.site_directory import select_study
from blockfed.client.threads import short_switch_interval
from blockfed.client.version_cache import Version
from blockfed.model.evaluation import RequestedEvaluation
from blockfed.model.layout import Layout
from blockfed.model.manifest import VersionId
from blockfed.model.schema import Schema
from blockfed.model.scores import ScoreReport
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.protocol.sites import Outcome
from blockfed.protocol.statistics import StatisticsReport
from blockfed.site.evaluation import (
    build_evaluation_request,
    build_score_request,
    list_unanswered_requests,
    record_answer,
)
from blockfed.site.exit_hook import exit_handlers, has_last_hook_run
from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.policy import check_participation
from blockfed.site.privacy.score_histograms import ScoredExamples
from blockfed.site.private_versions import SiteReader
from blockfed.site.rounds import RoundInfo, fetch_round_info
from blockfed.site.site import Site
from blockfed.site.statistics import Bins, prepare_report, send_report
from blockfed.site.submission.delivery import PendingUpdate
from blockfed.site.submission.foreign_updates import find_foreign_base
from blockfed.site.training_script import TrainingScript, compute_script_digest

LOCK_CANCELLATION_INTERVAL_SECONDS = 0.2
TRANSFER_THREAD_COUNT = 4
# Transfers use threads from this model size and mean chunk size on. Below them, the GIL dominates.
MIN_THREADED_BYTES = 32 << 20
MIN_THREADED_CHUNK_BYTES = 256 << 10

logger = logging.getLogger(__name__)


class Submission:
    """An update that the client resends, if the cluster asks, until its outcome is final."""

    def __init__(self, session: "Client", update: PendingUpdate) -> None:
        self.base_version = update.declaration.base.number
        self.encoding = update.declaration.encoding
        self.size_ratios = update.size_ratios
        self._session = session
        self._update = update

    @property
    def update_id(self) -> str:
        """The ID changes if a masked update misses its round and its fallback is sent."""
        return self._update.declaration.update_id

    @property
    def batch_wait_seconds(self) -> float:
        """The time from the upload's end to its acceptance, which no deadline includes."""
        return self._update.sender.batch_wait_seconds if self._update.sender else 0

    def get_outcome(self) -> Outcome | None:
        """Like `wait`, but return None at once if the outcome is not final."""
        task = self._update.task
        return self._update.get_outcome() if task.done() and not task.cancelled() else None

    def wait_until_accepted(self, timeout: float | None = None) -> None:
        """Return once the update is accepted, or raise `UpdateRefusedError`."""
        self._session.run_coroutine(self._update.wait_until_accepted(timeout), timeout)
        self._session._persist_during_exit()

    def wait(self, timeout: float | None = None) -> Outcome:
        """Return how the update was counted, or raise `UpdateRefusedError`."""
        try:
            return self.get_outcome() or self._session.run_coroutine(
                self._update.wait_until_committed(), timeout
            )
        except TimeoutError:
            self._session._persist_during_exit()
            raise


class Client(SiteReader):
    """Every call retries through outages, for `timeout` seconds in all or else without limit.

    Opening a client resumes the updates that an earlier process left in the site's outbox.
    Closing it, or the interpreter's exit, persists an accepted update in the cluster.
    Updates have the digest of the file `training_script`: by default the main one, if False none.
    """

    def __init__(
        self,
        site_directory: str | os.PathLike[str],
        *,
        study: str | None = None,
        exit_timeout: float | None = None,
        training_script: TrainingScript = None,
    ) -> None:
        script_digest = compute_script_digest(training_script)
        check_participation(study_path := select_study(site_directory, study).study_path)
        super().__init__(study_path)
        # It limits the persistence at the interpreter's exit. A thread cannot wait for longer.
        self._exit_timeout = exit_timeout and min(exit_timeout, threading.TIMEOUT_MAX)
        self._site = Site(self.directory, self._leader, self._start_threads, script_digest)
        self._close_lock = threading.RLock()
        self._exit_update_ids: set[str] = set()  # those that `start_exit` has begun to persist
        self.run_coroutine(self._site.resume_updates(), None)
        exit_handlers.add(self)

    def close(self, *, persist: bool = True, timeout: float | None = None) -> None:
        """Persist the accepted or resumed updates, so that they count without this process.

        With `persist=False`, or after `timeout` seconds, they stay in the outbox only, as after a
        crash. A timeout logs a warning. `timeout` also limits the wait for a certificate's renewal,
        and its default is `exit_timeout`.
        """
        timeout = self._exit_timeout if timeout is None else timeout
        if self._find_misuse():
            super().close()
            return
        with self._close_lock:
            if timeout is not None:
                self._close_deadline = time.monotonic() + timeout
            elif not persist:
                self._close_deadline = time.monotonic() + RENEWAL_GRACE_SECONDS
            try:
                if persist and not self._is_closed:
                    self.run_coroutine(self._site.persist_updates(), timeout)
            except TimeoutError as error:
                logger.warning("an update is not persisted, and stays in the outbox: %s", error)
            finally:
                super().close()

    def expedite_updates(self) -> None:
        """Have the pending and later updates accepted without a wait for other sites' uploads.

        Call it when the process begins to exit. Any thread or signal handler may call it.
        """
        if not self._find_misuse():
            with contextlib.suppress(RuntimeError):  # a concurrent `close` has ended the loop
                self._loop.call_soon_threadsafe(self._site.expedite_updates)

    def start_exit(self) -> Callable[[], None]:
        """Persist like `close`, but stay open for the threads that outlive the main thread."""
        self.expedite_updates()
        if self._find_misuse():
            return lambda: None
        with self._close_lock:
            if self._is_closed:
                return lambda: None
            if self._exit_timeout is not None:
                arguments = self._exit_timeout, self._cancel_lock_waits
                self._loop.call_soon_threadsafe(self._loop.call_later, *arguments)
            update_ids = {u.declaration.update_id for u in self._site.list_updates_to_persist()}
            if update_ids <= self._exit_update_ids:
                return lambda: None
            self._exit_update_ids |= update_ids
            future = asyncio.run_coroutine_threadsafe(self._site.persist_updates(), self._loop)

        def wait_until_persisted() -> None:
            try:
                with contextlib.suppress(CancelledError):  # by a concurrent `close`, which persists
                    future.result(self._exit_timeout)
            except TimeoutError:
                logger.warning("an update is not persisted in time, and stays in the outbox")

        return wait_until_persisted

    @property
    def pending_submissions(self) -> list[Submission]:
        """The updates without a final outcome."""
        return [Submission(self, update) for update in list(self._site.pending_updates.values())]

    def attach_ledger(self, ledger: BudgetLedger, timeout: float | None = None) -> None:
        """For the PyTorch loops, which verify that `ledger` covers each of their updates."""
        self.run_coroutine(self._site.attach_ledger(ledger), timeout)

    def record_training(self, seconds: float) -> None:
        """Count `seconds` of training that end now, for the duty cycle of the next update."""
        if not 0 <= seconds < math.inf:
            raise ValueError(f"{seconds=} must be finite and not negative")
        self._site.duty_cycle_meter.record_training(seconds)

    def get_schema(self, timeout: float | None = None) -> Schema:
        """Return the model's blocks and tensors."""
        return self.run_coroutine(self._site.get_profile(), timeout).layout.schema

    def get_modalities(self, timeout: float | None = None) -> tuple[str, ...]:
        """Return the modalities that this site is enrolled with."""
        return self.run_coroutine(self._site.get_profile(), timeout).modalities

    def get_frozen_blocks(self, timeout: float | None = None) -> frozenset[str]:
        """Return the blocks that updates omit, as of the last fetch.

        They are frozen, or their example threshold is below this site's minimum.
        """

        async def list_blocks() -> frozenset[str]:
            profile = await self._site.get_profile()
            names = await asyncio.to_thread(self._site.omission_log.list_omitted_blocks, profile)
            return names.union(profile.frozen_blocks)

        return self.run_coroutine(list_blocks(), timeout)

    def fetch_version(
        self,
        number: int | None = None,
        *,
        site_blocks_only: bool = False,
        with_frozen_base: bool = True,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        """Return the latest version, or version `number` if it is not below one seen before.

        `site_blocks_only` leaves out the blocks that need a modality that the site lacks.
        `with_frozen_base=False` leaves out the frozen base, which a client otherwise reads once.
        `on_progress(completed_bytes, total_bytes)` is called from the client's threads, in turn.
        """
        if number is not None and (number := operator.index(number)) < 0:
            raise VersionUnavailableError(f"version {number} does not exist; the first is 0")
        fetch = self._site.fetch_version(
            number=number,
            site_blocks_only=site_blocks_only,
            with_frozen_base=with_frozen_base,
            on_progress=on_progress,
        )
        return self.run_coroutine(fetch, timeout)

    def wait_for_version(
        self,
        after: int,
        *,
        site_blocks_only: bool = False,
        with_frozen_base: bool = True,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        """Return the latest version as soon as its number is above `after`."""
        fetch = self._site.fetch_version(
            after=operator.index(after),
            site_blocks_only=site_blocks_only,
            with_frozen_base=with_frozen_base,
            on_progress=on_progress,
        )
        return self.run_coroutine(fetch, timeout)

    def prepare_fetch(self) -> None:
        """Connect for the next version, and read the last one into its memory, in the background.

        Call it before `Submission.wait` if a fetch follows. `wait_for_version` does the same.
        """
        self._start_coroutine(self._site.prepare_fetch())

    def start_fetch(
        self,
        after: int | None = None,
        *,
        site_blocks_only: bool = False,
        with_frozen_base: bool = True,
    ) -> Future[Version]:
        """Fetch the latest version, once it is above `after`, in the background."""
        after = None if after is None else operator.index(after)
        return self._start_coroutine(
            self._site.fetch_version(
                after=after, site_blocks_only=site_blocks_only, with_frozen_base=with_frozen_base
            )
        )

    def fetch_frozen_tensor(self, name: str, *, timeout: float | None = None) -> NDArray[Any]:
        """Return one tensor of `get_schema().frozen_base`. It is downloaded once, and cached."""
        return self.run_coroutine(self._site.fetch_frozen_tensor(name), timeout)

    def get_round_info(self, timeout: float | None = None) -> RoundInfo:
        """Return the open round's deadline and settings."""
        return self.run_coroutine(fetch_round_info(self._leader, None), timeout)

    def start_round_poll(self, after: int) -> Future[RoundInfo]:
        """Get the round's info once a version is above `after`, or else after a poll interval."""
        return self._start_coroutine(fetch_round_info(self._leader, operator.index(after)))

    def reopen_version(
        self,
        version: VersionId,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        """Return a base for `submit_update`, given the `id` of a version that was fetched earlier.

        It is downloaded again if a newer fetch replaced it. If the cluster lacks it, this raises
        `UpdateRefusedError`, or `VersionUnavailableError` if an update from it has counted.
        """
        return self.run_coroutine(self._site.reopen_version(version, on_progress), timeout)

    def submit_update(
        self,
        base: Version,
        tensors: Mapping[str, Any],
        example_counts: Mapping[str, int],
        *,
        metrics: Mapping[str, float] | None = None,
        step_count: int | None = None,
        trained_counts: Mapping[str, int] | None = None,
        buffer_only_blocks: Collection[str] = (),
        lookup_tables: Collection[str] = (),
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Submission:
        """Send the trained `tensors` of the blocks in `example_counts`, and return once accepted.

        Of `buffer_only_blocks`, such as a frozen encoder with batch norm, only the buffers count.
        `step_count` is the number of optimizer steps since `base`, for the server's norm guard.
        `trained_counts` gives the distinct examples of those steps by modality or block, for the
        example threshold. It is no weight, and its default is `example_counts`.
        The site's policy applies to the tensors in `lookup_tables`, and to the schema's tables.

        Raises `UpdateRefusedError` or `PolicyError`. After a timeout an update that is already
        encoded is still sent; submitting the same content from the same base again is a retry.
        """

        async def submit_and_wait() -> PendingUpdate:
            started_at = time.monotonic()
            update = await self._site.submit_update(
                base,
                tensors,
                example_counts,
                metrics,
                on_progress,
                buffer_only_blocks,
                lookup_tables,
                step_count,
                trained_counts,
            )
            await update.wait_until_accepted(timeout and timeout - (time.monotonic() - started_at))
            return update

        with short_switch_interval:
            submission = Submission(self, self.run_coroutine(submit_and_wait(), timeout))
        self._persist_during_exit()
        return submission

    def start_update(
        self,
        base: Version,
        tensors: Mapping[str, Any],
        example_counts: Mapping[str, int],
        *,
        metrics: Mapping[str, float] | None = None,
        step_count: int | None = None,
        trained_counts: Mapping[str, int] | None = None,
        buffer_only_blocks: Collection[str] = (),
        lookup_tables: Collection[str] = (),
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
        is_cancelled: Callable[[], bool] | None = None,
    ) -> Submission:
        """Like `submit_update`, but return once the update is in the outbox.

        `tensors` may change from then on. The upload continues in the background.

        A masked or differentially private update first waits for the leader. Once `is_cancelled()`
        is true, such a wait raises `UpdateCancelledError`, and nothing is stored or sent. Unlike
        `timeout`, it never interrupts the encoding. It is polled on the client's thread.
        """
        update = self._site.submit_update(
            base,
            tensors,
            example_counts,
            metrics,
            on_progress,
            buffer_only_blocks,
            lookup_tables,
            step_count,
            trained_counts,
            is_cancelled,
        )
        return Submission(self, self.run_coroutine(update, timeout))

    def report_evaluation(
        self,
        version: Version | VersionId,
        metrics: Mapping[str, float],
        example_count: int | Mapping[str, int],
        *,
        timeout: float | None = None,
    ) -> None:
        """Record the `metrics` of `version` on `example_count` of the site's examples, durably.

        `example_count` may give a count for each metric name. A further call adds metrics. Raises
        `PolicyError`, or `UpdateRefusedError` if the version is too old or a metric already has
        another value.
        """
        version_id = version if isinstance(version, VersionId) else version.id
        request = build_evaluation_request(version_id, metrics, example_count)
        self.run_coroutine(self._site.report_evaluation(request), timeout)

    def report_scores(
        self,
        version: Version | VersionId,
        name: str,
        scores: Any,
        labels: Any,
        *,
        subgroups: Any = None,
        timeout: float | None = None,
    ) -> ScoreReport:
        """Send histograms of the finding `name` for `version compare --pooled`, and return them.

        Each example has a score from 0 to 1, a label of 0 or 1, and optionally a subgroup's name.
        Raises `PolicyError`, or `UpdateRefusedError` if the version is too old or already has other
        histograms of the finding, or these examples' scores under another name. The earlier
        histograms then stay, and the new ones are not sent.
        """
        examples = ScoredExamples.parse_arguments(name, scores, labels, subgroups)
        return self.report_scored_examples(version, examples, timeout=timeout)

    def report_scored_examples(
        self,
        version: Version | VersionId,
        examples: ScoredExamples,
        *,
        timeout: float | None = None,
    ) -> ScoreReport:
        """Like `report_scores`, for a caller that validates its arguments before it can wait."""
        version_id = version if isinstance(version, VersionId) else version.id

        async def send_report() -> ScoreReport:
            request, is_unchanged = await asyncio.to_thread(
                build_score_request, self.directory, version_id, examples
            )
            await self._site.report_evaluation(request)  # the first attempt may not have arrived
            if not is_unchanged:
                detail = (
                    f"this site has already reported other scores of {examples.finding!r} for "
                    f"version {version_id.number}, which stay; the new ones were not sent"
                )
                raise UpdateRefusedError(RefusalReason.DUPLICATE_UPDATE, detail)
            return request.scores[examples.finding]

        return self.run_coroutine(send_report(), timeout)

    def list_evaluation_requests(self, timeout: float | None = None) -> list[RequestedEvaluation]:
        """Return the operator's open requests that this site has not answered.

        Pass each one's `version_number` to `fetch_retained_version`, and report an evaluation.
        """

        async def list_requests() -> list[RequestedEvaluation]:
            status = (await fetch_round_info(self._leader, None)).status
            return await asyncio.to_thread(list_unanswered_requests, self.directory, status)

        return self.run_coroutine(list_requests(), timeout)

    def finish_evaluation_request(self, request: RequestedEvaluation) -> None:
        """Record in the site directory that `request` is answered."""
        record_answer(self.directory, request)

    def report_statistics(
        self,
        example_counts: Mapping[str, int],
        features: Mapping[str, Any] | None = None,
        *,
        bins: Bins | None = None,
        timeout: float | None = None,
    ) -> StatisticsReport:
        """Send summaries of the site's data for `blockfed statistics`, and return what was sent.

        `example_counts` has the distinct examples of one round by modality, label or block. Each
        of `features` has one value for each example. Strings and booleans are counted by category.
        Numbers give a mean and a standard deviation, and a histogram if `bins` has their edges.
        Cells below the policy's `min_cell_count` are suppressed. Raises `PolicyError`.
        """

        async def prepare_and_send() -> StatisticsReport:
            arguments = self.directory, example_counts, features, bins
            prepared = await asyncio.to_thread(prepare_report, *arguments)
            return await send_report(self._leader, self.directory, prepared)

        return self.run_coroutine(prepare_and_send(), timeout)

    def _find_foreign_base(self, base_numbers: range, timeout: float | None) -> int | None:
        coroutine = find_foreign_base(self.directory, self._leader, base_numbers)
        return self.run_coroutine(coroutine, timeout)

    def _persist_during_exit(self) -> None:
        if has_last_hook_run.is_set():
            self.start_exit()()

    def _cancel_lock_waits(self) -> None:
        """The interpreter joins the pool's threads. This repeats, because updates are retried."""
        self._thread_pool.cancel_lock_waits_at_exit()
        self._loop.call_later(LOCK_CANCELLATION_INTERVAL_SECONDS, self._cancel_lock_waits)

    def _start_threads(self, layout: Layout) -> None:
        if layout.size >= max(MIN_THREADED_BYTES, MIN_THREADED_CHUNK_BYTES * len(layout.chunks)):
            with contextlib.suppress(RuntimeError):  # at the exit of Python 3.12.0 to 3.12.2
                self._network.start_threads(TRANSFER_THREAD_COUNT)

    def _get_frozen_base(self, profile: Profile) -> FrozenBaseReader:
        return self._site.get_frozen_base(profile)

    def _describe_wait(self) -> str | None:
        return self._site.describe_wait()

    async def _stop_background_work(self) -> None:
        await self._site.close()
