"""Decides which uploads may use staging space. Pure, with time as an input.

Fast uploads are admitted within the workers' memory, so a burst never touches a disk. Slow ones
would occupy that memory for minutes, so they draw on the disk budget, and those that will miss
the deadline on half of it at most.

Uploads wait in cohorts: first the accepted and persisted updates, then those of each round, oldest
first. Rare blocks and transfer times order only the members of a cohort, so that none starves.

The accounts are running totals, so a pass costs only the uploads that changed or are admitted.

Rare blocks rank a round ahead, and longer transfers go first. Staging is keyed by upload, not by
round, so an upload resumes after a crash and carries over a deadline. If the loss of a worker or a
disk leaves less space than was granted, the newest stalled uploads start again later.
"""

import bisect
import functools
import heapq
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from blockfed.model.codec import Encoding
from blockfed.model.layout import Layout
from blockfed.protocol.masks import contains_chunk
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import POLL_SECONDS, UpdateState
from blockfed.protocol.workers import WorkerReport
from blockfed.server.coordinator.rules.uploads import CompactedUploads, PendingUpload
from blockfed.server.coordinator.workers.admission_window import AdmissionWindow
from blockfed.server.coordinator.workers.delegates import DelegatePlanner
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
MAX_CACHED_SIZES = 1024
MAX_CACHED_BLOCK_SIZES = 1 << 14
DEADLINE_TOLERANCE_SECONDS = 0.01
MEMORY, DISK, LATE_DISK = range(3)  # the rows of an account


class _Demand(NamedTuple):
    """What an upload needs. Demands compare in the order of admission."""

    priority: tuple[float, float, float, int, int, str, str]
    upload: PendingUpload
    size: NDArray[np.int64]  # in the declared encoding
    fraction_size: NDArray[np.int64]  # the part of `size` that wide masked chunks add
    exceeds_memory: bool
    seconds: float  # of the transfer
    declared_second: int
    total_bytes: int  # the sum of `size`
    memory_fraction: float  # of the budget, at the worker where that is highest

    @property
    def needs_disk(self) -> bool:
        return self.exceeds_memory or self.seconds > SLOW_UPLOAD_SECONDS


class Admission:
    """The staging accounts of one placement. Every vector has one byte count for each worker."""

    def __init__(
        self, layout: Layout, placement: Placement, site_counts: Mapping[str, int]
    ) -> None:
        self._site_counts = site_counts  # it changes as sites enroll
        self._memory_budget = np.array([worker.memory_bytes for worker in placement.workers])
        self._disk_budget = np.array([worker.disk_bytes for worker in placement.workers])
        self._layout = layout
        self.delegate_planner = DelegatePlanner(layout, placement, site_counts)
        self._get_block_size = functools.lru_cache(MAX_CACHED_BLOCK_SIZES)(self._compute_block_size)
        encoding = layout.schema.encodings.upload
        self._block_bytes = {b: layout.compute_transfer_size([b], encoding) for b in layout.blocks}
        self._get_sizes = functools.lru_cache(MAX_CACHED_SIZES)(self._compute_sizes)
        self._demands: dict[PendingUpload, _Demand] = {}
        self._waiting: tuple[list[_Demand], list[_Demand]] = [], []  # sorted, by `needs_disk`
        self._charges: dict[PendingUpload | CompactedUploads, NDArray[np.int64]] = {}
        self._used = np.zeros((3, len(placement.workers)), np.int64)  # the sum of the charges
        self._deadline = -math.inf  # for which the charges hold
        self._busy_at = -math.inf

    @property
    def round_bytes(self) -> int:
        """The size of one update of every site, before lossless coding."""
        return sum(self._site_counts.get(b, 0) * size for b, size in self._block_bytes.items())

    def select_uploads(
        self,
        changed_uploads: Iterable[PendingUpload],
        now: float,
        seconds_to_deadline: float,
        reports: Collection[WorkerReport],
        *,
        use_disks: bool = True,
        is_deferred: Callable[[PendingUpload], bool] = lambda _: False,
        window: AdmissionWindow | None = None,
    ) -> list[PendingUpload]:
        """Return the waiting uploads to admit, and set their `is_slow`.

        `changed_uploads` has at least those that were added, changed or removed since the last
        call. Each overdue one among them moves to the disk budget. A deferred one reserves nothing.
        """
        uploads, deadline = dict.fromkeys(changed_uploads), now + seconds_to_deadline
        if abs(deadline - self._deadline) > DEADLINE_TOLERANCE_SECONDS:
            uploads, self._deadline = dict.fromkeys((*self._demands, *uploads)), deadline
        for upload in sorted(uploads, key=lambda u: bool(u.state)):  # a removed one frees its key
            self._update_accounts(upload, now)
        for compaction in dict.fromkeys(
            upload.compaction for upload in uploads if upload.compaction
        ):
            self._charge_compaction(compaction)
        if self._update_idle_state(reports, now) and use_disks:
            self._move_overdue_uploads(uploads, now)
        used_memory, used_disk, used_late_disk = self._used
        free_memory = self._memory_budget - used_memory - used_disk * (not use_disks)
        free_disk = (self._disk_budget - used_disk) * use_disks
        free_late_disk = (self._disk_budget // 2 - used_late_disk) * use_disks
        total_budget = self._memory_budget + self._disk_budget * use_disks

        selected: list[PendingUpload] = []
        deferred_kinds = set()  # what did not fit cannot fit later in the pass
        last_cohort = math.inf
        is_memory_full = False  # later, smaller uploads must not starve a large one
        is_window_full = False
        has_urgent_upload = any(demand.upload.is_urgent for demand in self._waiting[False])
        fast_demands = itertools.takewhile(
            lambda _: not (is_memory_full or (is_window_full and not has_urgent_upload)),
            self._waiting[False],
        )
        for demand in heapq.merge(fast_demands, self._waiting[True]):
            if (cohort := demand.priority[0]) > last_cohort:
                break
            upload, size, seconds = demand.upload, demand.size, demand.seconds
            if is_deferred(upload):
                continue
            if demand.needs_disk:
                is_late = seconds > max(seconds_to_deadline, SLOW_UPLOAD_SECONDS)
                if (kind := (id(size), is_late, is_memory_full)) in deferred_kinds:
                    continue
                if demand.exceeds_memory and (size > total_budget).any():
                    continue  # it could never complete, and would keep the space from all others
                # What one budget lacks for the admitted uploads, they take from the other.
                fits_disk = (size <= free_disk + free_memory.clip(max=0)).all() and (
                    size * is_late <= free_late_disk.clip(0)
                ).all()
                is_first = not self._charges and not selected  # one update always fits the budgets
                if fits_disk or (is_first and use_disks):
                    upload.is_slow = True
                    free_disk -= size
                    free_late_disk -= size * is_late
                    selected.append(upload)
                    continue
                if is_memory_full or (is_late and not is_first):
                    deferred_kinds.add(kind)
                if is_late and not is_first:
                    continue
            is_memory_full = is_memory_full or bool(
                (size > free_memory + free_disk.clip(max=0)).any()
            )
            if not is_memory_full:
                if window and not window.acquire_slot(
                    upload, demand.total_bytes, now, demand.memory_fraction
                ):
                    is_window_full = True
                    continue
                free_memory -= size
                selected.append(upload)
            elif demand.exceeds_memory:  # it waits for the disks, so later cohorts get none
                last_cohort = cohort
        return selected

    def fits_waiting_uploads(self) -> bool:
        """Return whether the free memory holds every fast upload that waits."""
        fraction = sum(demand.memory_fraction for demand in self._waiting[False])
        return fraction + self._compute_memory_fraction(self._used[MEMORY]) <= 1

    def estimate_remaining_bytes(self, reports: Collection[WorkerReport]) -> float:
        """Return the bytes that the declared uploads have yet to send."""
        sizes: dict[UpdateState | None, float] = defaultdict(float)
        for upload, demand in self._demands.items():
            sizes[upload.state] += demand.total_bytes * (1 - upload.summed_fraction)
        staged_bytes = sum(r.staged_memory_bytes + r.staged_disk_bytes for r in reports)
        # A lossless upload stages fewer bytes than it reserves.
        received_bytes = max(staged_bytes - sizes[UpdateState.COMPLETE], 0)
        running_bytes = max(sizes[UpdateState.UPLOADING] - received_bytes, 0)
        return sizes[UpdateState.WAITING] + running_bytes

    def find_excess_uploads(
        self, uploads: Collection[PendingUpload], now: float, *, use_disks: bool = True
    ) -> list[PendingUpload]:
        """Return the stalled uploads that must give up their grants, so that the others fit.

        The grants exceed the budgets after the loss of a worker or a disk. Call this right after
        `select_uploads`.
        """
        free_bytes, excess = self._memory_budget + self._disk_budget * use_disks, []
        if (self._used[MEMORY] + self._used[DISK] <= free_bytes).all():
            return []
        admitted = [upload for upload in uploads if upload.grant]

        def is_revocable(upload: PendingUpload) -> bool:
            is_stalled = now - upload.progressed_at > OVERCOMMIT_STALL_SECONDS
            return is_stalled and not (upload.completion or upload.compaction or upload.is_claimed)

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

    def _update_accounts(self, upload: PendingUpload, now: float) -> None:
        demand = self._demands.pop(upload, None)
        if demand and upload not in self._charges:
            queue = self._waiting[demand.needs_disk]
            del queue[bisect.bisect_left(queue, demand.priority, key=lambda d: d.priority)]
        self._used -= self._charges.pop(upload, 0)
        if upload.state is None:
            return
        demand = self._compute_demand(upload, demand.declared_second if demand else int(now))
        self._demands[upload] = demand
        if upload.state is UpdateState.WAITING:
            bisect.insort(self._waiting[demand.needs_disk], demand)
        elif not upload.is_slow:
            self._add_charge(upload, self._get_staged_size(upload), MEMORY)
        elif demand.seconds > self._deadline - upload.granted_at:
            self._add_charge(upload, self._get_staged_size(upload), DISK, LATE_DISK)
        else:
            self._add_charge(upload, self._get_staged_size(upload), DISK)

    def _charge_compaction(self, compaction: CompactedUploads) -> None:
        self._used -= self._charges.pop(compaction, 0)
        if sizes := [self._demands[u].fraction_size for u in compaction.members if u.state]:
            blocks = {block for u in compaction.members for block in u.declaration.example_counts}
            size = sum(self._get_block_size(block, Encoding.FLOAT32, ()) for block in blocks)
            self._add_charge(compaction, size + np.max(sizes, axis=0), MEMORY)

    def _add_charge(
        self, holder: PendingUpload | CompactedUploads, size: NDArray[np.int64], *rows: int
    ) -> None:
        charge = self._charges[holder] = np.zeros(self._used.shape, np.int64)
        for row in rows:
            charge[row] = size
        self._used += charge

    def _move_overdue_uploads(self, uploads: Iterable[PendingUpload], now: float) -> None:
        for upload in uploads:
            if (
                is_overdue(upload, now)
                and (self._get_staged_size(upload) <= self._disk_budget - self._used[DISK]).all()
            ):
                upload.is_slow = True
                self._update_accounts(upload, now)

    def _compute_demand(self, upload: PendingUpload, declared_second: int) -> _Demand:
        blocks = tuple(upload.declaration.example_counts)
        size, fraction_size, exceeds_memory, schema_bytes = self._get_sizes(
            blocks, upload.declaration.encoding, upload.declaration.wide_chunks, upload.delegates
        )
        rate = upload.bytes_per_second  # in the schema's encoding
        seconds = schema_bytes / rate if rate else 0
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
            upload.site,
        )
        return _Demand(
            priority,
            upload,
            size,
            fraction_size,
            exceeds_memory,
            seconds,
            declared_second,
            int(size.sum()),
            self._compute_memory_fraction(size),
        )

    def _compute_memory_fraction(self, size: NDArray[np.int64]) -> float:
        return float((size / np.maximum(self._memory_budget, 1)).max())

    def _compute_sizes(
        self,
        blocks: tuple[str, ...],
        declared_encoding: Encoding | None,
        wide_chunks: str,
        delegates: tuple[Address, ...],
    ) -> tuple[NDArray[np.int64], NDArray[np.int64], bool, int]:
        """Return a demand's sizes, `exceeds_memory`, and the bytes in the schema's encoding."""
        schema_encoding = self._layout.schema.encodings.upload
        size, schema_size = (
            np.sum([self._get_block_size(block, encoding, delegates) for block in blocks], axis=0)
            for encoding in (declared_encoding or schema_encoding, schema_encoding)
        )
        fraction_size = np.zeros_like(self._memory_budget)
        holders = self.delegate_planner.get_holders(delegates)
        for block in blocks if wide_chunks else ():
            for chunk in self._layout.blocks[block].trainable_chunks:
                if contains_chunk(wide_chunks, chunk.index):
                    fraction_size[holders[chunk.index]] += chunk.size
        # The budgets may have shrunk since the masking. Workers exceed them for a sole wide upload.
        size = (size + fraction_size).clip(max=size.clip(self._memory_budget + self._disk_budget))
        return size, fraction_size, bool((size > self._memory_budget).any()), int(schema_size.sum())

    def _compute_block_size(
        self, block: str, encoding: Encoding, delegates: tuple[Address, ...]
    ) -> NDArray[np.int64]:
        size = np.zeros_like(self._memory_budget)
        holders = self.delegate_planner.get_holders(delegates)
        for chunk in self._layout.blocks[block].trainable_chunks:
            size[holders[chunk.index]] += chunk.get_payload_size(encoding)
        return size


def is_overdue(upload: PendingUpload, now: float) -> bool:
    """Return whether an upload that was expected to be fast is not."""
    is_fast = upload.state is UpdateState.UPLOADING and not upload.is_slow
    return is_fast and now - upload.granted_at > SLOW_UPLOAD_SECONDS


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
