"""Decides which uploads may use staging space. Pure, with time as an input.

Fast uploads are admitted within the workers' memory, so a burst never touches a disk. Slow ones
would occupy that memory for minutes, so they draw on the disk budget, and those that will miss
the deadline on half of it at most.

Uploads wait in cohorts: first the accepted and persisted updates, then those of each round, oldest
first. Rare blocks and transfer times order only the members of a cohort, so that none starves.
"""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from blockfed.model.codec import Encoding
from blockfed.model.layout import Layout
from blockfed.protocol.masks import contains_chunk
from blockfed.protocol.sites import POLL_SECONDS, Declaration, UpdateState
from blockfed.protocol.workers import WorkerReport
from blockfed.server.coordinator.rules.uploads import PendingUpload
from blockfed.server.coordinator.workers.placement import Placement

SLOW_UPLOAD_SECONDS = 10
# Above either mean for each worker, a long upload may be the workers' fault, not its link's.
BUSY_BYTES_PER_SECOND = 100e6
BUSY_CPU_UTILIZATION = 0.25  # the kernel's network stack can use several times as much
MIN_IDLE_SECONDS = 5  # longer than the gap between two waves of uploads
ABSENT_SITE_SECONDS = 3 * POLL_SECONDS
OVERCOMMIT_STALL_SECONDS = 3  # longer than the interval of the workers' reports
RARE_BLOCK_FRACTION = 0.1  # of the sites of the most common block
RARE_BLOCK_LEAD_ROUNDS = 1  # so a backlog from the previous round does not hold a rare block


class _Demand(NamedTuple):
    """What an upload needs. It is cached, because every admission visits every upload."""

    size: NDArray[np.int64]  # in the declared encoding
    fraction_size: NDArray[np.int64]  # the part of `size` that wide masked chunks add
    exceeds_memory: bool
    bytes_per_second: float | None
    seconds: float  # of the transfer at that rate
    declared_second: int
    is_confirmed: bool
    cohort: float
    priority: tuple[float, float, float, int, int, str]


class Admission:
    """The staging accounts of one placement. Every vector has one byte count for each worker."""

    def __init__(
        self, layout: Layout, placement: Placement, site_counts: Mapping[str, int]
    ) -> None:
        self._site_counts = site_counts  # it changes as sites enroll
        self._memory_budget = np.array([worker.memory_bytes for worker in placement.workers])
        self._disk_budget = np.array([worker.disk_bytes for worker in placement.workers])
        self._layout, self._owners = layout, placement.owners
        self._block_sizes: dict[tuple[str, Encoding], NDArray[np.int64]] = {}
        encoding = layout.schema.encodings.upload
        self._block_bytes = {b: layout.compute_transfer_size([b], encoding) for b in layout.blocks}
        self._demands: dict[PendingUpload, _Demand] = {}  # in the order of admission
        self._busy_at = -math.inf

    @property
    def round_bytes(self) -> int:
        """The size of one update of every site, before lossless coding."""
        return sum(self._site_counts.get(b, 0) * size for b, size in self._block_bytes.items())

    def select_uploads(
        self,
        uploads: Collection[PendingUpload],
        now: float,
        seconds_to_deadline: float,
        reports: Collection[WorkerReport],
        *,
        use_disks: bool = True,
    ) -> list[PendingUpload]:
        """Return the waiting uploads to admit, and update every upload's `is_slow`."""
        self._update_demands(uploads, now)
        free_memory, free_disk = self._memory_budget.copy(), self._disk_budget * use_disks
        free_late_disk, total_budget = free_disk // 2, free_memory + free_disk
        are_workers_idle = self._update_idle_state(reports, now)
        admitted = [upload for upload in uploads if upload.grant]
        for group in {upload.group for upload in admitted if upload.group}:
            blocks = {block for u in group.members for block in u.declaration.example_counts}
            free_memory -= sum(self._get_block_size(block, Encoding.FLOAT32) for block in blocks)
            free_memory -= np.max(
                [self._demands[u].fraction_size for u in admitted if u.group is group], axis=0
            )
        for upload in sorted(admitted, key=lambda upload: not upload.is_slow):
            if upload.completion and upload.summed_fraction == 1:
                continue
            size = self._get_staged_size(upload)
            is_overdue = now - upload.granted_at > SLOW_UPLOAD_SECONDS
            if is_overdue and are_workers_idle and not upload.is_slow:
                upload.is_slow = not upload.completion and bool((size <= free_disk).all())
            if upload.is_slow and use_disks:
                free_disk -= size
                if self._demands[upload].seconds > seconds_to_deadline + now - upload.granted_at:
                    free_late_disk -= size
            else:
                free_memory -= size

        selected: list[PendingUpload] = []
        last_cohort = math.inf
        is_memory_full = False  # later, smaller uploads must not starve a large one
        for upload, demand in self._demands.items():
            if upload.grant:
                continue
            if demand.cohort > last_cohort:
                break
            size, seconds = demand.size, demand.seconds
            if demand.exceeds_memory or seconds > SLOW_UPLOAD_SECONDS:
                is_late = seconds > max(seconds_to_deadline, SLOW_UPLOAD_SECONDS)
                if demand.exceeds_memory and (size > total_budget).any():
                    continue  # it could never complete, and would keep the space from all others
                # What one budget lacks for the admitted uploads, they take from the other.
                fits_disk = (size <= free_disk + free_memory.clip(max=0)).all() and (
                    size * is_late <= free_late_disk.clip(0)
                ).all()
                is_first = not admitted and not selected  # one update always fits the budgets
                if fits_disk or (is_first and use_disks):
                    upload.is_slow = True
                    free_disk -= size
                    free_late_disk -= size * is_late
                    selected.append(upload)
                    continue
                if is_late and not is_first:
                    continue
            is_memory_full = is_memory_full or bool(
                (size > free_memory + free_disk.clip(max=0)).any()
            )
            if not is_memory_full:
                free_memory -= size
                selected.append(upload)
            elif demand.exceeds_memory:  # it waits for the disks, so later cohorts get none
                last_cohort = demand.cohort
        return selected

    def find_excess_uploads(
        self, uploads: Collection[PendingUpload], now: float, *, use_disks: bool = True
    ) -> list[PendingUpload]:
        """Return the stalled uploads that must give up their grants, so that the others fit.

        The grants exceed the budgets after the loss of a worker or a disk. Call this right after
        `select_uploads`.
        """
        admitted = [upload for upload in uploads if upload.grant]

        def is_revocable(upload: PendingUpload) -> bool:
            is_stalled = now - upload.progressed_at > OVERCOMMIT_STALL_SECONDS
            return is_stalled and not (upload.completion or upload.group or upload.is_claimed)

        if not any(map(is_revocable, admitted)):
            return []
        free_bytes, excess = self._memory_budget + self._disk_budget * use_disks, []
        for upload in sorted(admitted, key=lambda u: (not u.completion, u.granted_at)):
            size = self._get_staged_size(upload)
            if (size <= free_bytes).all():
                free_bytes = free_bytes - size
            elif is_revocable(upload):
                excess.append(upload)
        return excess

    def _get_staged_size(self, upload: PendingUpload) -> NDArray[np.int64]:
        size = self._demands[upload].size
        if upload.summed_fraction:
            size = (size * (1 - upload.summed_fraction)).astype(np.int64)
        return size

    def _update_idle_state(self, reports: Collection[WorkerReport], now: float) -> bool:
        worker_count = len(self._memory_budget)
        if (
            sum(r.ingest_bytes_per_second for r in reports) >= BUSY_BYTES_PER_SECOND * worker_count
            or sum(r.cpu_utilization for r in reports) >= BUSY_CPU_UTILIZATION * worker_count
        ):
            self._busy_at = now
        return now - self._busy_at >= MIN_IDLE_SECONDS

    def _update_demands(self, uploads: Collection[PendingUpload], now: float) -> None:
        demands, is_sorted = self._demands, True
        for upload in uploads:
            demand = demands.get(upload)
            if (
                demand is None
                or demand.bytes_per_second != upload.bytes_per_second
                or demand.is_confirmed != upload.is_confirmed
            ):
                declared_second = demand.declared_second if demand else int(now)
                demands[upload], is_sorted = self._compute_demand(upload, declared_second), False
        if len(demands) > len(uploads):
            for upload in demands.keys() - uploads:
                del demands[upload]
        if not is_sorted:
            self._demands = {
                u: demands[u] for u in sorted(demands, key=lambda u: demands[u].priority)
            }

    def _compute_demand(self, upload: PendingUpload, declared_second: int) -> _Demand:
        blocks = upload.declaration.example_counts
        schema_encoding = self._layout.schema.encodings.upload
        size, schema_size = (
            np.sum([self._get_block_size(block, encoding) for block in blocks], axis=0)
            for encoding in (upload.declaration.encoding or schema_encoding, schema_encoding)
        )
        fraction_size = self._compute_fraction_size(upload.declaration)
        # The budgets may have shrunk since the masking. Workers exceed them for a sole wide upload.
        size = (size + fraction_size).clip(max=size.clip(self._memory_budget + self._disk_budget))
        exceeds_memory = bool((size > self._memory_budget).any())
        rate = upload.bytes_per_second  # in the schema's encoding
        seconds = int(schema_size.sum()) / rate if rate else 0
        site_count = min(self._site_counts[block] for block in blocks)
        rare_site_count = RARE_BLOCK_FRACTION * max(self._site_counts.values(), default=0)
        cohort: float = upload.declaration.base.number + upload.declared_staleness
        if upload.is_confirmed:
            cohort = -math.inf
        elif site_count < rare_site_count:
            cohort -= RARE_BLOCK_LEAD_ROUNDS
        priority = (
            cohort,
            min(site_count, rare_site_count),  # rare blocks go first
            -seconds,  # long transfers decide when the last upload ends
            site_count,
            declared_second,
            upload.declaration.update_id,  # sites that declare back to back may share one link
        )
        return _Demand(
            size,
            fraction_size,
            exceeds_memory,
            rate,
            seconds,
            declared_second,
            upload.is_confirmed,
            cohort,
            priority,
        )

    def _compute_fraction_size(self, declaration: Declaration) -> NDArray[np.int64]:
        size = np.zeros_like(self._memory_budget)
        for block in declaration.example_counts if declaration.wide_chunks else ():
            for chunk in self._layout.blocks[block].trainable_chunks:
                if contains_chunk(declaration.wide_chunks, chunk.index):
                    size[self._owners[chunk.index]] += chunk.size
        return size

    def _get_block_size(self, block: str, encoding: Encoding) -> NDArray[np.int64]:
        if (size := self._block_sizes.get((block, encoding))) is None:
            size = self._block_sizes[block, encoding] = np.zeros_like(self._memory_budget)
            for chunk in self._layout.blocks[block].trainable_chunks:
                size[self._owners[chunk.index]] += chunk.get_payload_size(encoding)
        return size


def find_expired_uploads(
    uploads: Collection[PendingUpload], now: float, stall_seconds: float, expiry_seconds: float
) -> list[PendingUpload]:
    """Return the uploads to remove, right after an admission.

    A stalled upload keeps its chunks until `expiry_seconds`, unless another one waits for space.
    """
    waiting = [upload for upload in uploads if not upload.grant]
    absent = [upload for upload in waiting if now - upload.active_at > ABSENT_SITE_SECONDS]
    timeout = stall_seconds if len(waiting) > len(absent) else max(stall_seconds, expiry_seconds)
    return absent + [
        upload
        for upload in uploads
        if upload.state is UpdateState.UPLOADING and now - upload.progressed_at > timeout
    ]
