"""The cycle of snapshots and merges in the process that owns the client.

B is the base, L the live module, Z the snapshot and G the next version. An update is Z - B. After
its final outcome, a kept block stays L, and any other becomes G + (L - Z) / 2. No part of Z - B
remains in a block that may have counted. See journal/continuous-training.md.

The caller restores the limiter's blocks before each snapshot, merge, extension and save.
"""

import logging
import time
from collections.abc import Mapping
from concurrent.futures import Future, wait
from dataclasses import replace
from typing import SupportsFloat

from blockfed.model.schema import TensorKind
from blockfed.site.counts import compute_block_counts, list_explicit_blocks
from blockfed.site.evaluation import build_evaluation_request
from blockfed.site.rounds import RoundInfo, UploadTimer
from blockfed.torch.arrays import convert_to_array, convert_to_tensor
from blockfed.torch.background import run_in_background
from blockfed.torch.binding import Arrays
from blockfed.torch.declaration import AmbiguousTrainingError
from blockfed.torch.held_blocks import CARRY_FACTOR, KeptBlocks, find_drop_reason
from blockfed.torch.limits import TrainingLimiter
from blockfed.torch.progress import ProgressRecord, SavedProgress
from blockfed.torch.resume import Resumption
from blockfed.torch.session import SiteSession, convert_metrics
from blockfed.torch.snapshot import Snapshot, carry_change, select_tensors
from blockfed.torch.termination import termination
from blockfed.torch.transfer import BackgroundTransfer

STEPS_WHEN_CLOSING_EARLY = 32  # with close_when_complete, the round waits for this site
EXIT_SILENCE_SECONDS = 30
EXIT_POLL_SECONDS = 1
EXIT_EARLY_CLOSE_SECONDS = 10  # the exit's wait for a round that closes once all sites are accepted

logger = logging.getLogger(__name__)


class Merger:
    """Only the constructor and the `wait_for` methods wait for the network."""

    def __init__(self, session: SiteSession, example_counts: Mapping[str, int]) -> None:
        compute_block_counts(session.binding.schema, example_counts)  # fails before any training
        resumption = Resumption(session, is_blocking=False)
        started_at = time.monotonic()
        self.base = session.fetch_version(None, session.timeout)  # B; without tensors in a transfer
        self._download_seconds = time.monotonic() - started_at
        self._timer = UploadTimer(self._download_seconds)
        self._info = self._base_info = session.client.get_round_info(session.timeout)
        self._poll = session.client.start_round_poll(self._info.status.latest_version)
        self._session = session
        self._example_counts = dict(example_counts)  # as of the last snapshot
        self.limiter = TrainingLimiter(session)
        self.limiter.max_epochs = self._info.status.max_local_epochs
        self._example_counter = self.limiter.examples
        self._snapshot = Snapshot()
        self._snapshot_counts: dict[str, int] = {}  # by block in the snapshot
        self._transfer: BackgroundTransfer | None = None
        self._kept_blocks = KeptBlocks()
        self._progress_blocks: set[str] = set()  # kept or carried
        self._merged_arrays: Arrays = {}  # of those blocks, in the snapshot's buffer
        self._step_count = 0  # since the last snapshot or merge
        self._earlier_step_count = 0  # of the kept and carried progress
        self._reports: list[Future[None]] = []
        self._resumed_blocks: set[str] = set()  # an earlier job trained them after the snapshot
        self._saved_progress: SavedProgress | None = None  # until `await_resumed_updates`
        self._resume_progress(resumption)

    @property
    def has_unsubmitted_progress(self) -> bool:
        return not self._transfer and bool(self._step_count or self._progress_blocks)

    @property
    def frozen_blocks(self) -> frozenset[str]:
        return self._session.frozen_blocks

    @property
    def is_merge_due(self) -> bool:
        return self._transfer is not None and self._transfer.result.done()

    def record_training(self, seconds: float) -> None:
        self._session.client.record_training(seconds)

    def count_step(self, example_counts: Mapping[str, int], step_counts: dict[str, int]) -> None:
        self.limiter.count_step(example_counts, step_counts)
        self._session.revert_check.finish_step()
        self._session.record_private_step()
        self._step_count += not self.limiter.is_complete
        if self._poll.done():
            self._record_info(self._poll.result())
            self._poll = self._session.client.start_round_poll(self._info.status.latest_version)
        while self._reports and self._reports[0].done():
            self._reports.pop(0).result()

    def find_due_blocks(self, steps_per_round: int | None) -> dict[str, str]:
        step_limit = steps_per_round if self._is_at_step_limit(steps_per_round) else None
        held_round_counts = self._kept_blocks.count_held_rounds(self.base.number)
        return self.limiter.find_due_blocks(held_round_counts, step_limit)

    def limit_due_blocks(self, steps_per_round: int | None) -> set[str]:
        unused_snapshot = None if self._transfer else self._snapshot
        return self.limiter.limit_blocks(self.find_due_blocks(steps_per_round), unused_snapshot)

    def is_extension_due(self, steps_per_round: int | None) -> bool:
        """Return whether `max_local_epochs` permits more steps, because a round was missed."""
        if not self.limiter.max_epochs or self._is_at_step_limit(steps_per_round):
            return False
        return self._count_missed_rounds() > self.limiter.missed_round_count

    def extend_limits(self) -> None:
        self.limiter.start_round(self._count_missed_rounds())
        self._example_counter.resume_counting()

    def is_snapshot_due(self, step_seconds: float, steps_per_round: int | None) -> bool:
        if self._transfer:
            return False
        if self.limiter.is_complete:
            return True
        if steps_per_round is None and self._info.status.close_when_complete:
            steps_per_round = STEPS_WHEN_CLOSING_EARLY
        if steps_per_round is not None and self._step_count >= steps_per_round:
            return True
        return self._timer.compute_seconds_left(self._info, self.base.number) <= step_seconds

    def start_update(
        self, example_counts: Mapping[str, int], metrics: Mapping[str, SupportsFloat]
    ) -> None:
        step_count = self._earlier_step_count + self._step_count
        update = self._session.prepare_update(
            self.base, example_counts, metrics, step_count, self._progress_blocks
        )
        weights = update.selection.example_counts
        trained_counts = self._example_counter.compute_trained_counts(example_counts, weights)
        update = replace(update, trained_counts=trained_counts)
        self._example_counts = dict(example_counts)
        self._take_snapshot()
        arrays = {name: convert_to_array(value) for name, value in self._snapshot.tensors.items()}
        self._kept_blocks.record_offer(update)
        self._session.progress_store.delete_progress()
        self._transfer = BackgroundTransfer(self._session, self.base.id, update, arrays)

    def await_resumed_updates(self) -> None:
        """Train on while an earlier process's update is pending. Call it after the first load."""
        saved, self._saved_progress = self._saved_progress, None
        if not self._session.resumed_submissions:
            return
        self._take_snapshot()
        record = saved.record if saved else ProgressRecord(base=self.base.id)
        if saved:
            blocks = self._resumed_blocks = self._progress_blocks & record.trained_blocks
            for name in select_tensors(self._session.binding, blocks, TensorKind.PARAMETER):
                self._snapshot.replace_tensor(name, saved.snapshot[name])
            self._step_count = record.step_count
            self._example_counter.restore_counts(record)
        self._transfer = BackgroundTransfer(self._session, record.base, None, {}, record.update_id)

    def prepare_merge(self) -> int | None:
        """Compute the merged values, and return the next version's number if there is one."""
        assert self._transfer is not None
        transfer, result = self._transfer, self._transfer.result.result()
        base_number, self.base, self._transfer = transfer.base.number, result.version, None
        self._record_info(result.info)
        self._base_info = self._info
        self.limiter.start_round()
        if transfer.upload_seconds is not None:
            self._timer.record_upload(
                transfer.upload_seconds, result.info, transfer.size_ratios, max_fraction=1
            )
        if self.base.number == base_number:  # the base already contained the resumed update
            self._example_counter.record_merge((), self._snapshot_counts)
            return None
        self._session.save_private_blocks(is_submitted=False)
        self._session.revert_check.verify(self._session.binding)
        status = result.info.status
        drop_reason = find_drop_reason(base_number, transfer.is_refused, self.base, status)
        self._kept_blocks.record_outcome(result.outcome, drop_reason, self.base, status)
        if drop_reason:
            self._session.progress_store.delete_progress()
            self.log_dropped_steps(drop_reason)
        carried_blocks = set() if drop_reason else self._find_carried_blocks()
        frozen_blocks = self._session.frozen_blocks
        self._kept_blocks.discard_blocks(frozen_blocks)
        self._merge_blocks(carried_blocks.difference(self._kept_blocks.blocks, frozen_blocks))
        return self.base.number

    def load_base(self, with_progress: bool) -> None:
        session = self._session
        merged_arrays = self._merged_arrays if with_progress else {}
        session.load_version(self.base, merged_arrays)
        if with_progress:
            self._merged_arrays = {}
            session.selector.start_round(session.binding)

    def start_report(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        version, values = replace(self.base, tensors={}, file=None), convert_metrics(metrics)
        if values:
            build_evaluation_request(version.id, values, example_count)  # raises for bad input
            self._reports.append(
                run_in_background(
                    lambda: self._session.report_evaluation(version, values, example_count)
                )
            )

    def log_dropped_steps(self, reason: str) -> None:
        if self._step_count:
            logger.warning("the last %d steps are dropped: %s", self._step_count, reason)

    def save_progress(self) -> None:
        """Leave what the next merge would need to the site's next job."""
        session, transfer, counter = self._session, self._transfer, self._example_counter
        session.save_after_interruption()
        if transfer is None:
            return
        transfer.encoded.wait()
        session.revert_check.verify(session.binding)
        trained_blocks = self._find_carried_blocks()
        blocks = trained_blocks.union(self._kept_blocks.blocks)
        record = ProgressRecord(
            base=transfer.base,
            update_id=transfer.update_id,
            kept_blocks=self._kept_blocks.blocks,
            kept_step_count=self._kept_blocks.step_count,
            trained_blocks=frozenset(trained_blocks),
            step_count=self._step_count,
            kept_examples=counter.snapshot_counts,
            trained_examples={block: counter.get_block_counts(block) for block in blocks},
        )
        values = select_tensors(session.binding, blocks, TensorKind.PARAMETER, TensorKind.BUFFER)
        names = select_tensors(session.binding, trained_blocks, TensorKind.PARAMETER)
        snapshot = {name: self._snapshot.tensors[name] for name in names}
        session.save_progress(SavedProgress(record, values, snapshot))

    def wait_for_version(self, timeout: float | None) -> None:
        """Wait for a round that is about to close, if steps follow the pending update."""
        info, transfer = self._info, self._transfer
        if transfer is None or not self._step_count or info.status.is_paused:
            return
        seconds: float = EXIT_EARLY_CLOSE_SECONDS if info.status.close_when_complete else 0
        if not self._timer.compute_seconds_left(info, transfer.base.number):
            seconds = EXIT_SILENCE_SECONDS + self._download_seconds
            if info.status.latest_version == transfer.base.number:
                seconds += info.seconds_to_deadline
        deadline = time.monotonic() + (seconds if timeout is None else min(seconds, timeout))
        while not (self.is_merge_due or termination.is_requested):
            if (seconds_left := deadline - time.monotonic()) <= 0:
                return
            wait([transfer.result], min(seconds_left, EXIT_POLL_SECONDS))

    def wait_for_uploads(self, timeout: float | None) -> None:
        """Wait until the last update is accepted, unless that takes a round or an outage begins."""
        transfer = self._transfer
        if timeout is None:
            timeout = self._info.status.duration_seconds + EXIT_SILENCE_SECONDS
        deadline = time.monotonic() + timeout

        def limit_wait(seconds: float) -> float:
            return max(0, min(seconds, deadline - time.monotonic()))

        try:
            while transfer and not transfer.accepted.wait(limit_wait(EXIT_POLL_SECONDS)):
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"the last update was not accepted in {timeout:.0f} s")
                self._session.client.get_round_info(limit_wait(EXIT_SILENCE_SECONDS))
            for report in self._reports:
                report.result(limit_wait(EXIT_SILENCE_SECONDS))
        except TimeoutError as error:
            logger.warning("%s; the next start resends an update from the outbox", error)
        if transfer and (transfer.error or transfer.is_refused):
            self._session.progress_store.delete_progress()
            self.log_dropped_steps("the update before them failed")
        if transfer and transfer.error:
            raise transfer.error

    def _resume_progress(self, resumption: Resumption) -> None:
        values = resumption.compute_values(self.base, self._info.status, self._compute_counts())
        self._merged_arrays = {name: convert_to_array(value) for name, value in values.items()}
        self._saved_progress, self._kept_blocks = resumption.saved, resumption.kept_blocks
        self._progress_blocks = resumption.blocks
        self._earlier_step_count = resumption.step_count
        if resumption.saved:
            self._example_counter.restore_counts(resumption.saved.record)
            self._example_counter.record_merge(self._kept_blocks.blocks, resumption.blocks)

    def _is_at_step_limit(self, steps_per_round: int | None) -> bool:
        """`steps_per_round` also limits the steps after a snapshot, which the merge carries."""
        carried_step_count = CARRY_FACTOR * self._step_count if self._transfer else 0
        return steps_per_round is not None and carried_step_count >= steps_per_round

    def _count_missed_rounds(self) -> int:
        """Count the whole rounds since the deadline of the base's round, by the site's clock."""
        status = self._info.status
        round_count = int(-self._base_info.seconds_to_deadline / status.duration_seconds)
        return 0 if status.is_paused else max(0, min(round_count, status.max_staleness))

    def _compute_counts(self) -> dict[str, int]:
        return self._session.compute_block_counts(self._example_counts)

    def _record_info(self, info: RoundInfo) -> None:
        self._info = max(self._info, info, key=lambda i: (i.status.latest_version, i.received_at))
        if self._info.status.latest_version == self.base.number:  # the deadline may have moved
            self._base_info = self._info
        self.limiter.max_epochs = self._info.status.max_local_epochs

    def _take_snapshot(self) -> None:
        """Copy every block that may train, and release B, whose memory G will need."""
        binding = self._session.binding
        self._snapshot_counts, self._resumed_blocks = self._compute_counts(), set()
        blocks = [*self._snapshot_counts, *self.limiter.limited_blocks]
        self._snapshot.capture_tensors(
            select_tensors(binding, blocks, TensorKind.PARAMETER, TensorKind.BUFFER)
        )
        self._session.selector.start_round(binding)
        self._example_counter.record_snapshot()
        self.base, self._step_count = replace(self.base, tensors={}), 0

    def _find_carried_blocks(self) -> set[str]:
        """Return the blocks whose parameters have trained since the snapshot."""
        session, counts = self._session, self._snapshot_counts
        explicit_blocks = list_explicit_blocks(session.binding.schema, self._example_counts)
        explicit_blocks |= self._resumed_blocks
        # The snapshot omits constants, such as a lookup table, so those compare as unchanged.
        references = session.binding.tensors | {
            name: values
            for name, values in self._snapshot.tensors.items()
            if not self._snapshot.is_frozen(name, session.binding.tensors[name])
        }
        while True:
            try:
                selection = session.selector.select_blocks(
                    session.binding, references.__getitem__, counts, explicit_blocks
                )
            except AmbiguousTrainingError as error:
                logger.warning("the changes of blocks %s are not carried", error.blocks)
                counts = counts | dict.fromkeys(error.blocks, 0)
            else:
                return selection.example_counts.keys() - selection.buffer_only_blocks

    def _merge_blocks(self, carried_blocks: set[str]) -> None:
        """Overwrite the snapshot, not the module, in which a tied tensor would merge twice."""
        binding, values = self._session.binding, self._snapshot.tensors
        kept_blocks = self._kept_blocks.blocks
        kept = select_tensors(binding, kept_blocks, TensorKind.PARAMETER, TensorKind.BUFFER)
        carried = select_tensors(binding, carried_blocks, TensorKind.PARAMETER)
        is_frozen = self._snapshot.is_frozen
        carried = {name: live for name, live in carried.items() if not is_frozen(name, live)}
        for name, live in kept.items():
            if not is_frozen(name, live):
                values[name].copy_(live.detach())
        for name, live in carried.items():
            start = convert_to_tensor(self.base.tensors[name])
            carry_change(start, live, values[name], CARRY_FACTOR)
        self._merged_arrays = {name: convert_to_array(values[name]) for name in kept | carried}
        self._progress_blocks = carried_blocks.union(kept_blocks)
        self._example_counter.record_merge(kept_blocks, carried_blocks)
        self._earlier_step_count = self._kept_blocks.count_steps(carried_blocks, self._step_count)
        self._step_count = 0
