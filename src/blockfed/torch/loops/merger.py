"""The cycle of snapshots and merges in the process that owns the client.

B is the base, L the live module, Z the snapshot and G the next version. An update is Z - B. After
its final outcome, a kept block stays L, and any other becomes G + (L - Z) / 2. No part of Z - B
remains in a block that may have counted. See journal/continuous-training.md.

The caller restores the limiter's blocks before each snapshot, merge, extension and save, and
defers signals during them.
"""

import logging
import sys
import time
from collections.abc import Collection, Mapping
from concurrent.futures import Future, wait
from contextlib import ExitStack
from dataclasses import replace
from typing import NamedTuple, SupportsFloat

from torch import Tensor

from blockfed.model.schema import TensorKind
from blockfed.site.evaluation import build_evaluation_request
from blockfed.site.rounds import RoundInfo, UploadTimer
from blockfed.site.submission.cancellation import UpdateCancelledError
from blockfed.site.updates.counts import compute_block_counts, list_explicit_blocks
from blockfed.torch.boundaries.termination import termination
from blockfed.torch.boundaries.unsubmitted import save_on_mismatch
from blockfed.torch.loops.background import run_in_background
from blockfed.torch.loops.examples import Counts
from blockfed.torch.loops.held_blocks import (
    CARRY_FACTOR,
    KeptBlocks,
    add_omitted_blocks,
    add_trained_blocks,
    find_drop_reason,
    log_drop,
)
from blockfed.torch.loops.limits import TrainingLimiter
from blockfed.torch.loops.outbox_write import EXIT_REPLY_SECONDS, OutboxWrite
from blockfed.torch.loops.progress import ProgressRecord, SavedProgress, select_blocks
from blockfed.torch.loops.resume import Resumption, wait_for_resumed_updates
from blockfed.torch.loops.session import SAVE_ERRORS, SiteSession, convert_metrics
from blockfed.torch.loops.transfer import BackgroundTransfer
from blockfed.torch.stale_weights.revert_check import StaleWeightsError
from blockfed.torch.tensors.arrays import convert_to_array, convert_to_tensor
from blockfed.torch.tensors.binding import Arrays
from blockfed.torch.tensors.quantized import UnchangedArrays
from blockfed.torch.tensors.snapshot import Snapshot, carry_change, select_tensors

STEPS_WHEN_CLOSING_EARLY = 32  # with close_when_complete, the round waits for this site
EXIT_SILENCE_SECONDS = 30
EXIT_POLL_SECONDS = 1
EXIT_EARLY_CLOSE_SECONDS = 10  # the exit's wait for a round that closes once all sites are accepted

logger = logging.getLogger(__name__)


class _UnsentProgress(NamedTuple):
    """Describes the training since the base that the snapshot's buffer holds."""

    kept_blocks: KeptBlocks
    trained_blocks: set[str]
    examples: dict[str, Counts]  # by block
    step_count: int  # including those of `kept_blocks`


class Merger:
    """Only the constructor and the `wait_for` methods wait for the network."""

    def __init__(self, session: SiteSession, example_counts: Mapping[str, int]) -> None:
        compute_block_counts(session.binding.schema, example_counts)  # fails before any training
        saved = session.progress_store.read_progress(is_claimed=True)
        outcomes = wait_for_resumed_updates(session, is_blocking=False)
        started_at = time.monotonic()
        self.base = session.fetch_version(None, session.timeout)  # B; without tensors in a transfer
        self._download_seconds = time.monotonic() - started_at
        self._timer = UploadTimer(self._download_seconds, session.client.directory)
        self._info = self._base_info = session.client.get_round_info(session.timeout)
        self._poll = session.client.start_round_poll(self._info.status.latest_version)
        self._session = session
        self._example_counts = dict(example_counts)  # as of the last snapshot
        self.limiter = TrainingLimiter(session)
        self.limiter.max_epochs = self._info.status.max_local_epochs
        self._example_counter = self.limiter.examples
        self._snapshot = Snapshot()
        self._snapshot_counts: dict[str, int] = {}  # by block, as of the snapshot
        self._snapshot_blocks: set[str] = set()  # also those without a count
        self._transfer: BackgroundTransfer | None = None
        self._kept_blocks = KeptBlocks()
        self._progress_blocks: set[str] = set()  # kept or carried
        self._merged_arrays: Arrays = {}  # of those blocks, in the snapshot's buffer
        self._step_count = 0  # since the last snapshot or merge
        self._earlier_step_count = 0  # of the kept and carried progress
        self._reports: list[Future[None]] = []
        self._resumed_blocks: set[str] = set()  # an earlier job trained them after the snapshot
        self._saved_progress: SavedProgress | None = None  # until `await_resumed_updates`
        self._omitted_progress: SavedProgress | None = None  # of blocks without a count
        self._unsent_progress: _UnsentProgress | None = None  # from the first snapshot or merge
        self._copied_blocks: set[str] = set()  # a limit has overwritten their merged values
        self._paused_seconds = 0.0  # after the deadline of the base's round
        self._is_saved = False
        self._resume_progress(Resumption(session, saved, outcomes, self.base, self._info.status))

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
        held_round_counts = self._kept_blocks.count_held_rounds(self.base)
        return self.limiter.find_due_blocks(held_round_counts, step_limit)

    def limit_due_blocks(self, steps_per_round: int | None) -> set[str]:
        due_blocks = self.find_due_blocks(steps_per_round)
        if self._transfer:
            return self.limiter.limit_blocks(due_blocks)
        self._copied_blocks.update(due_blocks)
        return self.limiter.limit_blocks(due_blocks, self._snapshot)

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
        blocks, max_staleness = self._progress_blocks, self._info.status.max_staleness
        with save_on_mismatch(self._session, self.base, blocks, self._step_count, max_staleness):
            update = self._session.prepare_update(
                self.base, example_counts, metrics, step_count, blocks
            )
        weights = update.selection.example_counts
        trained_counts = self._example_counter.compute_trained_counts(example_counts, weights)
        update = replace(update, trained_counts=trained_counts)
        self._example_counts = dict(example_counts)
        self._unsent_progress = None  # if the copy fails, the buffer has neither state
        self._take_snapshot()
        kept, offer = self._kept_blocks, self._kept_blocks.build_offer(update)
        log_drop(kept.blocks.keys() - offer.blocks, "no update offers it again")
        kept.discard_blocks(kept.blocks.keys() - offer.blocks)
        examples, self._kept_blocks = self._example_counter.snapshot_counts, offer
        self._unsent_progress = _UnsentProgress(kept, set(offer.blocks), examples, step_count)
        write, session, omitted = None, self._session, self._omitted_progress
        if weights:
            arrays = {name: convert_to_array(x) for name, x in self._snapshot.tensors.items()}
            values = self._select_values(offer.blocks, is_live=False)
            offered = offer.build_progress(self.base.id, values, examples)
            write = OutboxWrite(session, update, arrays, offered, omitted)
        else:
            session.progress_store.delete_progress(omitted)
        self._transfer = BackgroundTransfer(session, self.base.id, write)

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
        self._transfer = BackgroundTransfer(
            self._session, record.base, None, record.update_id, is_resumed=True
        )

    def prepare_merge(self) -> int | None:
        """Compute the merged values, and return the next version's number if there is one."""
        assert self._transfer is not None
        transfer, result = self._transfer, self._transfer.result.result()
        self._session.prepare_load(result.version)
        self._session.revert_check.verify(self._session.binding)
        base_number, self.base, self._transfer = transfer.base.number, result.version, None
        transfer.close()
        self._record_info(result.info)
        self._base_info, self._paused_seconds, self._unsent_progress = self._info, 0, None
        self.limiter.start_round()
        if transfer.upload_seconds is not None:
            self._timer.record_upload(
                transfer.upload_seconds, result.info, transfer.size_ratios, max_fraction=1
            )
        if self.base.number == base_number:  # the base already contained the resumed update
            self._example_counter.record_merge((), self._snapshot_counts)
            return None
        status = result.info.status
        drop_reason = find_drop_reason(base_number, transfer.is_refused, self.base, status)
        self._kept_blocks.record_outcome(result.outcome, drop_reason, self.base, status)
        if drop_reason:
            self._session.progress_store.delete_progress(self._omitted_progress)
            self.log_dropped_steps(drop_reason)
        carried_blocks = set() if drop_reason else self._find_carried_blocks()
        trainable_blocks = self._session.trainable_blocks
        self._kept_blocks.discard_blocks(self._kept_blocks.blocks.keys() - trainable_blocks)
        self._merge_blocks((carried_blocks & trainable_blocks).difference(self._kept_blocks.blocks))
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
                    lambda: self._session.report_evaluation(version, values, example_count, None)
                )
            )

    def log_dropped_steps(self, reason: str) -> None:
        if self._step_count:
            logger.warning("the last %d steps are dropped: %s", self._step_count, reason)

    def save_progress(self, timeout: float | None) -> None:
        """Leave what the next merge would need to the site's next job."""
        session = self._session
        session.save_after_interruption()
        if self._transfer:
            session.revert_check.verify(session.binding)
            seconds = (
                EXIT_SILENCE_SECONDS if timeout is None else min(timeout, EXIT_SILENCE_SECONDS)
            )
            progress = self._build_progress(seconds, is_live=True)
            if progress and progress.has_nan_values:  # `save_snapshot` keeps the earlier values
                self.log_dropped_steps("they have NaN values")
                return
            self._save_blocks(progress)
        elif self._unsent_progress:  # the last merge left nothing
            self._save_blocks(None)
        self._is_saved = True

    def save_snapshot(self) -> None:
        """Unless `save_progress` has succeeded, save the state of the last snapshot or merge.

        The module may be anywhere in a step. It does not raise over another error.
        """
        if self._is_saved or sys.is_finalizing() or not self._unsent_progress:
            return  # a resumed file is still unchanged
        self._is_saved = True
        try:
            self._save_blocks(self._build_progress(EXIT_REPLY_SECONDS, is_live=False))
        except SAVE_ERRORS as error:
            logger.error("the training that has not counted yet was not saved: %s", error)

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
        while not (self.is_merge_due or termination.is_interrupted):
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
                termination.call_deferred_handler()
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"the last update was not accepted in {timeout:.0f} s")
                self._session.client.get_round_info(limit_wait(EXIT_SILENCE_SECONDS))
            for report in self._reports:
                report.result(limit_wait(EXIT_SILENCE_SECONDS))
        except TimeoutError as error:
            logger.warning("%s; the next start resends an update from the outbox", error)
        if transfer and transfer.is_refused and self._session.progress_store.claim_progress():
            self._session.progress_store.delete_progress(self._omitted_progress)
            self.log_dropped_steps("the update before them failed")
        if transfer and transfer.error and not isinstance(transfer.error, UpdateCancelledError):
            raise transfer.error

    def close(self, after_client: ExitStack) -> None:
        """`after_client` must close after the client, whose closing ends the last transfer."""
        self._reports.clear()  # a failed report's traceback references this object
        if self._transfer:
            after_client.callback(self._transfer.close)

    def _resume_progress(self, resumption: Resumption) -> None:
        omitted_blocks = resumption.blocks.difference(self._compute_counts())
        self._omitted_progress = resumption.build_omitted_progress(omitted_blocks)
        resumption.discard_blocks(omitted_blocks)
        values = resumption.compute_values()
        self._merged_arrays = {name: convert_to_array(value) for name, value in values.items()}
        self._saved_progress, self._kept_blocks = resumption.saved, resumption.kept_blocks
        self._progress_blocks = resumption.blocks
        self._earlier_step_count = resumption.step_count
        resumption.restore_examples(self._example_counter)

    def _save_blocks(self, progress: SavedProgress | None) -> None:
        schema = self._session.binding.schema
        self._session.save_progress(add_omitted_blocks(progress, self._omitted_progress, schema))

    def _build_progress(self, timeout: float, is_live: bool) -> SavedProgress | None:
        """Take the values from the module if `is_live`, and otherwise from the snapshot."""
        transfer, counter = self._transfer, self._example_counter
        if transfer is None:
            return self._build_unsent_progress(is_live)
        update_id = transfer.resumed_update_id
        if transfer.write and (submission := transfer.write.wait_until_done(timeout)):
            update_id = submission.update_id
        elif transfer.write:
            transfer.accepted.wait()
            if not transfer.is_refused:
                return self._build_unsent_progress(is_live)
        if transfer.is_refused:
            log_drop(self._kept_blocks.blocks, "the update was refused")
            return None
        trained_blocks = self._find_carried_blocks() if is_live else set()
        values = self._select_values(trained_blocks.union(self._kept_blocks.blocks), is_live)
        progress = self._kept_blocks.build_progress(
            transfer.base, values, counter.snapshot_counts, update_id
        )
        if not is_live:
            return progress
        names = select_tensors(self._session.binding, trained_blocks, TensorKind.PARAMETER)
        snapshot = {name: self._snapshot.tensors[name] for name in names}
        examples = counter.list_block_counts()
        return add_trained_blocks(progress, trained_blocks, snapshot, examples, self._step_count)

    def _build_unsent_progress(self, is_live: bool) -> SavedProgress | None:
        """No update has the snapshot, so all of the training since the base can be carried."""
        assert self._unsent_progress is not None
        session, (kept, trained_blocks, examples, step_count) = self._session, self._unsent_progress
        blocks = trained_blocks.union(kept.blocks)
        if is_live:
            blocks |= self._find_carried_blocks()
            examples = {block: self._example_counter.get_total_counts(block) for block in blocks}
            step_count += self._step_count
        values = self._select_values(blocks, is_live)
        progress = kept.build_unsent_progress(
            self.base.id, self._open_base(), session.binding.schema, values, examples, step_count
        )
        if self._copied_blocks & blocks:
            try:
                session.revert_check.verify(session.binding)
            except StaleWeightsError as error:
                log_drop(self._copied_blocks.intersection(blocks, error.blocks), str(error))
                blocks -= self._copied_blocks.intersection(error.blocks)
        return select_blocks(progress, blocks, session.binding.schema)

    def _open_base(self) -> Arrays:
        """After a snapshot, only its file has the base."""
        schema = self._session.binding.schema
        return self.base.tensors or UnchangedArrays(schema, self.base, schema.tensors)

    def _select_values(self, blocks: Collection[str], is_live: bool) -> dict[str, Tensor]:
        kinds = (TensorKind.PARAMETER, TensorKind.BUFFER)
        tensors = select_tensors(self._session.binding, blocks, *kinds)
        return tensors if is_live else {name: self._snapshot.tensors[name] for name in tensors}

    def _is_at_step_limit(self, steps_per_round: int | None) -> bool:
        """`steps_per_round` also limits the steps after a snapshot, which the merge carries."""
        carried_step_count = CARRY_FACTOR * self._step_count if self._transfer else 0
        return steps_per_round is not None and carried_step_count >= steps_per_round

    def _count_missed_rounds(self) -> int:
        """Count the whole rounds since the deadline of the base's round, by the site's clock."""
        status = self._info.status
        overdue_seconds = -self._base_info.seconds_to_deadline - self._paused_seconds
        round_count = int(overdue_seconds / status.duration_seconds)
        return 0 if status.is_paused else max(0, min(round_count, status.max_staleness))

    def _compute_counts(self) -> dict[str, int]:
        return self._session.compute_block_counts(self._example_counts)

    def _record_info(self, info: RoundInfo) -> None:
        previous = self._info
        self._info = max(previous, info, key=lambda i: (i.status.latest_version, i.received_at))
        if previous.status.is_paused:
            seconds = self._info.received_at - previous.received_at
            self._paused_seconds += max(0, min(seconds, -self._base_info.seconds_to_deadline))
        if self._info.status.latest_version == self.base.number:  # the deadline may have moved
            self._base_info = self._info
        self.limiter.max_epochs = self._info.status.max_local_epochs

    def _take_snapshot(self) -> None:
        """Copy every block that may train, and release B, whose memory G will need."""
        binding = self._session.binding
        self._snapshot_counts, self._resumed_blocks = self._compute_counts(), set()
        # A block without a count may get one before the merge.
        blocks = self._session.trainable_blocks.union(self.limiter.limited_blocks)
        self._snapshot_blocks, self._copied_blocks = blocks, set()
        self._snapshot.capture_tensors(
            select_tensors(binding, blocks, TensorKind.PARAMETER, TensorKind.BUFFER)
        )
        self._session.selector.start_round(binding)
        self._example_counter.record_snapshot()
        self.base, self._step_count = replace(self.base, tensors={}), 0

    def _find_carried_blocks(self) -> set[str]:
        """Return the blocks whose parameters have trained since the snapshot."""
        session = self._session
        example_counts = self.limiter.example_counts or self._example_counts  # of the last step
        counts = session.compute_block_counts(example_counts) | self._snapshot_counts
        counts = {block: counts[block] for block in counts if block in self._snapshot_blocks}
        explicit_blocks = self._resumed_blocks | list_explicit_blocks(
            session.binding.schema, self._example_counts | example_counts
        )
        # The snapshot omits constants, such as a lookup table, so those compare as unchanged.
        references = session.binding.tensors | {
            name: values
            for name, values in self._snapshot.tensors.items()
            if not self._snapshot.is_frozen(name, session.binding.tensors[name])
        }
        return session.select_trained_blocks(references.__getitem__, counts, explicit_blocks)[0]

    def _merge_blocks(self, carried_blocks: set[str]) -> None:
        """Overwrite the snapshot, not the module, in which a tied tensor would merge twice."""
        binding, values = self._session.binding, self._snapshot.tensors
        kept_blocks = self._kept_blocks.blocks
        kept = select_tensors(binding, kept_blocks, TensorKind.PARAMETER, TensorKind.BUFFER)
        carried = select_tensors(binding, carried_blocks, TensorKind.PARAMETER)
        is_frozen = self._snapshot.is_frozen
        carried = {name: live for name, live in carried.items() if not is_frozen(name, live)}
        other_names = select_tensors(
            binding, carried_blocks, TensorKind.PARAMETER, TensorKind.BUFFER
        )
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
        for name in other_names.keys() - carried.keys():  # for `save_snapshot`
            self._snapshot.replace_tensor(name, convert_to_tensor(self.base.tensors[name]))
        examples, step_count = dict(self._example_counter.counts), self._earlier_step_count
        self._unsent_progress = _UnsentProgress(
            self._kept_blocks, set(carried_blocks), examples, step_count
        )
