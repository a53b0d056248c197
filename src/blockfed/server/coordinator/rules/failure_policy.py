"""Decides from the health table which workers own chunks. See journal/failure-policy.md. Pure.

A worker that stops answering is first a suspect, and lost after `worker_timeout`. It is a suspect
after 1 s if its peers do not reach it either, and otherwise after 3 s. A suspect's chunks move, but
nothing that only it holds is given up, and one answer ends the suspicion.

A slow or partly reachable worker is suspended, as `blame.py` decides. Its chunks spread over the
others, which copy the accumulators from its backup. A suspicion never voids a round.

- A worker crashes repeatedly: From its third restart, each within 20 minutes of the last (3 after a
  drain), it is suspended if uploads are staged: for twice the time between its last two starts,
  from 30 s to 10 minutes.
- Sums do not cross between groups, whichever adds them: The machine that those failures share is
  suspended from 60 s, if its group has another. Otherwise a whole group is, for 60 s.
- A worker is suspended once its pauses add up to 8 s.
"""

import heapq
from collections.abc import Collection
from enum import Enum, auto

from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.rules.health import (
    LONG_SILENCE_RATIO,
    OVERDUE_RATIO,
    PEAK_LATENCY_FACTOR,
    HealthTable,
    Suspension,
    WorkerHealth,
)

CONFIRMED_SILENCE_RATIO = 1 / 6  # of `worker_timeout`, for a worker that no peer reaches
MAX_SILENT_MACHINE_FRACTION = 1 / 3  # more suggest an overload or the leader's link
MIN_SHARE = 1 / 32  # a slower worker owns no chunks
SUSPENSION_GROWTH_FACTOR = 4
MAX_SUSPENSION_SECONDS = 600
BASE_TIMEOUT_SECONDS = 6  # a longer `worker_timeout` lengthens each first suspension alike


class Fault(Enum):
    FAILED_COMMAND = auto()
    FAILED_MACHINE = auto()
    FAILED_REMOTE_LINK = auto()
    CRASH_LOOP = auto()
    REPORTED_UNREACHABLE = auto()
    STRAGGLER = auto()
    LOW_RATE = auto()


FIRST_SUSPENSION_SECONDS = {
    Fault.FAILED_COMMAND: 5,
    Fault.FAILED_MACHINE: 20,  # longer than the timeout that each new attempt costs
    Fault.CRASH_LOOP: 30,
    Fault.FAILED_REMOTE_LINK: 60,  # longer than the rest of a commit
    Fault.REPORTED_UNREACHABLE: 60,  # each new attempt costs every site a timeout
    Fault.STRAGGLER: 150,  # longer than the rest of a round's transfers
    Fault.LOW_RATE: 150,  # likewise; it ends once the group is idle
}


class Verdict(Enum):
    ELIGIBLE = auto()  # it owns chunks, in proportion to its share
    STANDBY = auto()  # it only serves the accumulators and persisted chunks that it holds
    SLOW = auto()  # likewise, but no command waits for it, and it refuses uploads
    SUSPECT = auto()  # no command waits for it


def judge_workers(table: HealthTable, now: float) -> dict[WorkerHealth, Verdict]:
    """Return each worker's verdict.

    Invariant: some worker is eligible whenever one answers and does not drain. A suspect always
    has an eligible replacement that is no suspect.
    """
    workers = table.workers.values()
    eligible = [worker for worker in workers if worker.report and not worker.report.is_draining]
    eligible = [w for w in eligible if can_stage_update(w.info, table.update_bytes)] or eligible
    suspended = {w for w in workers if now < table.get_suspension(w).ends_at}
    slow = {
        w
        for w in workers
        if w.share < MIN_SHARE or (w in suspended and table.get_suspension(w).is_for_slowness)
    }
    eligible = [w for w in eligible if w not in suspended and w not in slow] or eligible
    # Workers without a usable disk serve, from memory, if they are on most of the nodes.
    diskless = {w for w in eligible if w.report and not w.report.is_disk_usable}
    if 2 * _count_nodes(diskless) <= _count_nodes(eligible):
        eligible = [worker for worker in eligible if worker not in diskless]
    suspects = _list_suspects(table)
    if suspects and all(w in suspects or w.is_overdue(table.worker_timeout) for w in eligible):
        suspects = set()
    return (
        dict.fromkeys(workers, Verdict.STANDBY)
        | dict.fromkeys(slow, Verdict.SLOW)
        | dict.fromkeys(eligible, Verdict.ELIGIBLE)
        | dict.fromkeys(suspects, Verdict.SUSPECT)
    )


def list_unusually_silent_workers(table: HealthTable, fraction: float = 1) -> list[WorkerHealth]:
    """Return the few whose wait exceeds `fraction` of the longest that load has explained.

    That is three times its own longest pause, or that of the second slowest machine: the slowest
    one may have had a fault.
    """
    timeout, peaks = table.worker_timeout, dict[str, float]()
    for worker in table.workers.values():
        peak = max(peaks.get(worker.info.machine, 0), worker.peak_pause_seconds)
        peaks[worker.info.machine] = peak
    common_peak = heapq.nlargest(2, [*peaks.values(), 0, 0])[1]
    workers = [
        worker
        for worker in table.workers.values()
        if worker.waiting_seconds / fraction
        > max(
            OVERDUE_RATIO * timeout,
            PEAK_LATENCY_FACTOR * max(worker.peak_pause_seconds, common_peak),
        )
    ]
    return workers if _are_isolated(workers, table) else []


def compute_suspension(
    faults: Collection[Fault],
    previous: Collection[Suspension],
    worker_timeout: float,
    now: float,
    min_seconds: float = 0,
) -> Suspension | None:
    """Return the common suspension of workers with `faults`, or None if all have one already."""
    is_for_slowness = Fault.LOW_RATE in faults
    if all(now < s.ends_at and s.is_for_slowness >= is_for_slowness for s in previous):
        return None
    scale = max(1, worker_timeout / BASE_TIMEOUT_SECONDS)
    seconds = max(
        min_seconds,
        *(scale * FIRST_SUSPENSION_SECONDS[fault] for fault in faults),
        *(SUSPENSION_GROWTH_FACTOR * suspension.duration_seconds for suspension in previous),
    )
    seconds = min(seconds, MAX_SUSPENSION_SECONDS)
    return Suspension(now + seconds, seconds, is_for_slowness)


def can_stage_update(worker: WorkerInfo, update_bytes: int) -> bool:
    """A worker checks this at its start, but knows only the initial model and encoding."""
    return worker.memory_bytes + worker.disk_bytes >= update_bytes


def _list_suspects(table: HealthTable) -> set[WorkerHealth]:
    timeout, workers = table.worker_timeout, table.workers.values()
    suspects = {worker for worker in workers if worker.is_suspect}
    overdue = [worker for worker in workers if worker.is_overdue(timeout)]
    if overdue and _are_isolated(overdue, table):
        suspects.update(w for w in overdue if w.silent_seconds >= LONG_SILENCE_RATIO * timeout)
    if any(worker.is_reached_by_peers is False for worker in workers):
        suspects.update(
            worker
            for worker in list_unusually_silent_workers(table)
            if worker.is_reached_by_peers is False
            and worker.silent_seconds >= CONFIRMED_SILENCE_RATIO * timeout
        )
    return suspects


def _are_isolated(workers: Collection[WorkerHealth], table: HealthTable) -> bool:
    machine_count = len({worker.info.machine for worker in table.workers.values()})
    silent_count = len({worker.info.machine for worker in workers})
    return silent_count <= max(1, MAX_SILENT_MACHINE_FRACTION * machine_count)


def _count_nodes(workers: Collection[WorkerHealth]) -> int:
    return len({worker.info.address.node for worker in workers})
