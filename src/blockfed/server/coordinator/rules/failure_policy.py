"""Decides which workers own chunks, from the evidence of every detector.

A worker that stops answering is first a suspect, and lost after `worker_timeout`. A suspect's
chunks move, but nothing that only it holds is given up, and one answer ends the suspicion.
See journal/failure-policy.md.

A slow or partly reachable worker is suspended. Its chunks spread over the others, which copy the
accumulators from its backup. A suspicion never voids a round.

- A worker crashes repeatedly: From its third restart, each within 20 minutes of the last (3 after a
  drain), it is suspended if uploads are staged: for twice the time between its last two starts,
  from 30 s to 10 minutes.
- Two worker machines cannot reach each other: The one that has failed with more machines is
  suspended, for 20 s and then four times as long each time, up to 10 minutes.
- Sums do not cross between groups, whichever adds them: The machine that those failures share is
  suspended from 60 s, if its group has another. Otherwise a whole group is, for 60 s.
- A worker is suspended once its delays or pauses add up to 8 s, or a step takes 20 s.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple

from blockfed.protocol.workers import WorkerInfo, WorkerReport

# As fractions of `worker_timeout`:
SUSPECT_SILENCE_RATIO = 1 / 2  # since the last answer
OVERDUE_RATIO = 1 / 12  # since the unanswered request
MAX_PAUSE_RATIO = 4 / 3  # of a worker's recent pauses together

PEAK_LATENCY_FACTOR = 3  # a request must be this much slower than any recent one
PEAK_HALF_LIFE_SECONDS = 600  # a default round, so that the last peak of the uploads counts
PAUSE_HALF_LIFE_SECONDS = 60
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


FIRST_SUSPENSION_SECONDS = {
    Fault.FAILED_COMMAND: 5,
    Fault.FAILED_MACHINE: 20,  # longer than the timeout that each new attempt costs
    Fault.CRASH_LOOP: 30,
    Fault.FAILED_REMOTE_LINK: 60,  # longer than the rest of a commit
    Fault.REPORTED_UNREACHABLE: 60,  # each new attempt costs every site a timeout
    Fault.STRAGGLER: 150,  # longer than the rest of a round's transfers
}


class Verdict(Enum):
    ELIGIBLE = auto()  # it owns chunks
    STANDBY = auto()  # it only serves the accumulators and persisted chunks that it holds
    SUSPECT = auto()  # no command waits for it


class Suspension(NamedTuple):
    ends_at: float = -math.inf
    duration_seconds: float = 0


@dataclass(eq=False)
class Evidence:
    """What the leader knows of one worker. Durations omit the leader's own pauses."""

    info: WorkerInfo
    report: WorkerReport | None = None  # None until its first reply
    silent_seconds: float = 0  # since its last answer
    waiting_seconds: float = 0  # since the first request that it has not answered
    peak_latency_seconds: float = 0
    paused_seconds: float = 0  # the sum of the long silences that have ended
    is_suspect: bool = False  # the last verdict, until it answers

    @property
    def peak_waiting_seconds(self) -> float:
        return max(self.peak_latency_seconds, self.waiting_seconds)

    def advance_time(self, seconds: float, *, is_waiting: bool) -> None:
        self.silent_seconds += seconds
        self.waiting_seconds += seconds * is_waiting
        self.peak_latency_seconds *= 0.5 ** (seconds / PEAK_HALF_LIFE_SECONDS)
        self.paused_seconds *= 0.5 ** (seconds / PAUSE_HALF_LIFE_SECONDS)

    def record_answer(self, workers: Collection["Evidence"], worker_timeout: float) -> Fault | None:
        """End the silence. It is a pause unless another machine was recently half as slow."""
        others = (w for w in workers if w.info.machine != self.info.machine)
        is_common = any(2 * w.peak_waiting_seconds > self.waiting_seconds for w in others)
        is_long = self.silent_seconds >= SUSPECT_SILENCE_RATIO * worker_timeout
        # An idle worker is also silent between two requests.
        is_late = self.waiting_seconds > OVERDUE_RATIO * worker_timeout
        if self.report and is_long and is_late and not is_common:
            self.paused_seconds += self.silent_seconds
        self.peak_latency_seconds = self.peak_waiting_seconds
        self.silent_seconds, self.waiting_seconds, self.is_suspect = 0, 0, False
        if self.paused_seconds <= MAX_PAUSE_RATIO * worker_timeout:
            return None
        self.paused_seconds = 0
        return Fault.STRAGGLER

    def is_overdue(self, worker_timeout: float) -> bool:
        return self.waiting_seconds > max(
            OVERDUE_RATIO * worker_timeout, PEAK_LATENCY_FACTOR * self.peak_latency_seconds
        )


def judge_workers(
    workers: Collection[Evidence],
    suspensions: Mapping[str, Suspension],
    update_bytes: int,
    worker_timeout: float,
    now: float,
) -> dict[Evidence, Verdict]:
    """Return each worker's verdict.

    Invariant: some worker is eligible whenever one answers and does not drain. A suspect always
    has an eligible replacement that is no suspect.
    """
    eligible = [worker for worker in workers if worker.report and not worker.report.is_draining]
    eligible = [w for w in eligible if can_stage_update(w.info, update_bytes)] or eligible
    suspended_ids = {worker_id for worker_id, s in suspensions.items() if now < s.ends_at}
    eligible = [w for w in eligible if w.info.worker_id not in suspended_ids] or eligible
    # Workers without a usable disk serve, from memory, if they are on most of the nodes.
    diskless = {w for w in eligible if w.report and not w.report.is_disk_usable}
    if 2 * _count_nodes(diskless) <= _count_nodes(eligible):
        eligible = [worker for worker in eligible if worker not in diskless]
    suspects = [worker for worker in workers if _is_suspect(worker, workers, worker_timeout)]
    if suspects and all(worker.is_overdue(worker_timeout) for worker in eligible):
        suspects = []
    return (
        dict.fromkeys(workers, Verdict.STANDBY)
        | dict.fromkeys(eligible, Verdict.ELIGIBLE)
        | dict.fromkeys(suspects, Verdict.SUSPECT)
    )


def compute_suspension(
    faults: Collection[Fault],
    previous: Collection[Suspension],
    worker_timeout: float,
    now: float,
    min_seconds: float = 0,
) -> Suspension | None:
    """Return the common suspension of workers with `faults`, or None if all have one already."""
    if all(now < suspension.ends_at for suspension in previous):
        return None
    scale = max(1, worker_timeout / BASE_TIMEOUT_SECONDS)
    seconds = max(
        min_seconds,
        *(scale * FIRST_SUSPENSION_SECONDS[fault] for fault in faults),
        *(SUSPENSION_GROWTH_FACTOR * suspension.duration_seconds for suspension in previous),
    )
    seconds = min(seconds, MAX_SUSPENSION_SECONDS)
    return Suspension(now + seconds, seconds)


def can_stage_update(worker: WorkerInfo, update_bytes: int) -> bool:
    """A worker checks this at its start, but knows only the initial model and encoding."""
    return worker.memory_bytes + worker.disk_bytes >= update_bytes


def _is_suspect(worker: Evidence, workers: Collection[Evidence], worker_timeout: float) -> bool:
    return worker.is_suspect or (
        worker.silent_seconds >= SUSPECT_SILENCE_RATIO * worker_timeout
        and worker.is_overdue(worker_timeout)
        and _is_isolated_silence(worker, workers, worker_timeout)
    )


def _is_isolated_silence(
    worker: Evidence, workers: Collection[Evidence], worker_timeout: float
) -> bool:
    """Several overdue machines suggest an overload or the leader's link, which no move repairs."""
    others = (other for other in workers if other.info.machine != worker.info.machine)
    return not any(other.is_overdue(worker_timeout) for other in others)


def _count_nodes(workers: Collection[Evidence]) -> int:
    return len({worker.info.address.node for worker in workers})
