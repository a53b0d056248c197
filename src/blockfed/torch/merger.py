"""The cycle of snapshots and merges in the process that owns the client.

B is the base, L the live module, Z the snapshot and G the next version. An update is Z - B. After
its final outcome, a kept block stays L, and any other becomes G + (L - Z) / 2. No part of Z - B
remains in a block that may have counted. See journal/continuous-training.md.
"""

import logging
import time
from collections.abc import Mapping
from concurrent.futures import Future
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
from blockfed.torch.examples import ExampleCounter
from blockfed.torch.held_blocks import KeptBlocks
from blockfed.torch.session import SiteSession, convert_metrics
from blockfed.torch.snapshot import Snapshot, add_change, select_tensors
from blockfed.torch.transfer import BackgroundTransfer, TransferResult

CARRY_FACTOR = 0.5
STEPS_WHEN_CLOSING_EARLY = 32  # with close_when_complete, the round waits for this site
EXIT_SILENCE_SECONDS = 30
EXIT_POLL_SECONDS = 1

logger = logging.getLogger(__name__)


class Merger:
    """Only the constructor and `wait_for_uploads` wait for the network."""

    def __init__(self, session: SiteSession, example_counts: Mapping[str, int]) -> None:
        compute_block_counts(session.binding.schema, example_counts)  # fails before any training
        started_at = time.monotonic()
        self.base = session.fetch_version(None, session.timeout)  # B; without tensors in a transfer
        self._timer = UploadTimer(download_seconds=time.monotonic() - started_at)
        self._info = session.client.get_round_info(session.timeout)
        self._poll = session.client.start_round_poll(self._info.status.latest_version)
        self._session = session
        self._example_counts = dict(example_counts)  # as of the last snapshot
        self._example_counter = ExampleCounter(session.binding)
        self._snapshot = Snapshot()
        self._snapshot_counts: dict[str, int] = {}  # by block in the snapshot
        self._transfer: BackgroundTransfer | None = None
        self._kept_blocks = KeptBlocks()
        self._progress_blocks: set[str] = set()  # kept or carried
        self._merged_arrays: Arrays = {}  # of those blocks, in the snapshot's buffer
        self._step_count = 0  # since the last snapshot or merge
        self._earlier_step_count = 0  # of the kept and carried progress
        self._reports: list[Future[None]] = []

    @property
    def has_unsubmitted_progress(self) -> bool:
        return not self._transfer and bool(self._step_count or self._progress_blocks)

    @property
    def is_merge_due(self) -> bool:
        return self._transfer is not None and self._transfer.result.done()

    def count_step(self, step_counts: dict[str, int]) -> None:
        self._example_counter.count_step(step_counts)
        self._session.revert_check.finish_step()
        self._step_count += 1
        if self._poll.done():
            self._record_info(self._poll.result())
            self._poll = self._session.client.start_round_poll(self._info.status.latest_version)
        while self._reports and self._reports[0].done():
            self._reports.pop(0).result()

    def is_snapshot_due(self, step_seconds: float, steps_per_round: int | None) -> bool:
        if self._transfer:
            return False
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
        self._transfer = BackgroundTransfer(self._session, update, arrays)

    def await_resumed_updates(self) -> None:
        """Train on while an earlier process's update is pending. Call it after the first load."""
        if self._session.resumed_submissions:
            self._take_snapshot()
            self._transfer = BackgroundTransfer(self._session, None, {})

    def prepare_merge(self) -> int | None:
        """Compute the merged values, and return the next version's number if there is one."""
        assert self._transfer is not None
        transfer, result = self._transfer, self._transfer.result.result()
        base_number, self.base, self._transfer = self.base.number, result.version, None
        self._record_info(result.info)
        if transfer.upload_seconds is not None:
            self._timer.record_upload(transfer.upload_seconds, result.info)
        if self.base.number == base_number:  # the base already contained the resumed update
            return None
        self._session.save_private_blocks(is_submitted=False)
        self._session.revert_check.verify(self._session.binding)
        self._kept_blocks.record_outcome(
            transfer.update, result.outcome, result.version, result.info.status
        )
        carried_blocks = self._find_carried_blocks() if _can_carry(result, base_number) else set()
        self._merge_blocks(carried_blocks.difference(self._kept_blocks.first_bases))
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

    def wait_for_uploads(self) -> None:
        """Wait until the last update is accepted, unless that takes a round or an outage begins."""
        transfer, timeout = self._transfer, self._session.timeout
        if timeout is None:
            timeout = self._info.status.duration_seconds + EXIT_SILENCE_SECONDS
        if transfer:
            transfer.encoded.wait()
            if self._step_count:
                message = "the last %d steps are not submitted, because an update is not yet final"
                logger.warning(message, self._step_count)
        deadline = time.monotonic() + timeout
        try:
            while transfer and not transfer.accepted.wait(EXIT_POLL_SECONDS):
                if (seconds_left := deadline - time.monotonic()) <= 0:
                    raise TimeoutError(f"the last update was not accepted in {timeout} s")
                self._session.client.get_round_info(min(seconds_left, EXIT_SILENCE_SECONDS))
            for report in self._reports:
                report.result(min(timeout, EXIT_SILENCE_SECONDS))
        except TimeoutError as error:
            logger.warning("exiting; the next start resends an update from the outbox: %s", error)
        if transfer and transfer.error:
            raise transfer.error

    def _record_info(self, info: RoundInfo) -> None:
        self._info = max(self._info, info, key=lambda i: (i.status.latest_version, i.received_at))

    def _take_snapshot(self) -> None:
        """Copy every block that may train, and release B, whose memory G will need."""
        binding = self._session.binding
        self._snapshot_counts = {
            block: count
            for block, count in compute_block_counts(binding.schema, self._example_counts).items()
            if count and block in binding.permitted_blocks
        }
        self._snapshot.capture_tensors(
            select_tensors(binding, self._snapshot_counts, TensorKind.PARAMETER, TensorKind.BUFFER)
        )
        self._session.selector.start_round(binding)
        self._example_counter.record_snapshot()
        self.base, self._step_count = replace(self.base, tensors={}), 0

    def _find_carried_blocks(self) -> set[str]:
        """Return the blocks whose parameters have trained since the snapshot."""
        session, counts = self._session, self._snapshot_counts
        explicit_blocks = list_explicit_blocks(session.binding.schema, self._example_counts)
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
        kept_blocks = self._kept_blocks.first_bases
        kept = select_tensors(binding, kept_blocks, TensorKind.PARAMETER, TensorKind.BUFFER)
        carried = select_tensors(binding, carried_blocks, TensorKind.PARAMETER)
        is_frozen = self._snapshot.is_frozen
        carried = {name: live for name, live in carried.items() if not is_frozen(name, live)}
        for name, live in kept.items():
            if not is_frozen(name, live):
                values[name].copy_(live.detach())
        for name, live in carried.items():
            start = convert_to_tensor(self.base.tensors[name])
            values[name].copy_(add_change(start, live, values[name], CARRY_FACTOR))
        self._merged_arrays = {name: convert_to_array(values[name]) for name in kept | carried}
        self._progress_blocks = carried_blocks.union(kept_blocks)
        self._example_counter.record_merge(kept_blocks, carried_blocks)
        factor = 1 if kept else CARRY_FACTOR if carried else 0
        self._earlier_step_count = self._kept_blocks.step_count + round(factor * self._step_count)
        self._step_count = 0


def _can_carry(result: TransferResult, base_number: int) -> bool:
    """Training that continued from a refused, rolled-back or expired state is discarded."""
    status = result.info.status
    is_expired = result.version.number - base_number > status.max_staleness + 1
    return not (result.is_refused or is_expired or status.min_base_version > base_number)
