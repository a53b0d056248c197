"""Runs one group's detectors and probes, and applies what the failure policy decides."""

import asyncio
import itertools
import logging
import math
from collections.abc import Callable, Coroutine, Mapping, Sequence
from functools import partial
from typing import Any, NoReturn

from blockfed.concurrency import Signal, get_monotonic_time
from blockfed.server.coordinator.rules.blame import (
    Blame,
    Complaint,
    Symptom,
    assign_blame,
    compute_speed,
    count_required_probes,
    list_queued_workers,
    revise_share,
)
from blockfed.server.coordinator.rules.failure_policy import (
    MAX_SUSPENSION_SECONDS,
    Fault,
    Verdict,
    compute_suspension,
    judge_workers,
    list_unusually_silent_workers,
)
from blockfed.server.coordinator.rules.health import OVERDUE_RATIO, HealthTable, WorkerHealth
from blockfed.server.coordinator.workers.peer_probes import PeerProber

SILENCE_PROBE_FRACTION = 0.5  # of an unusual wait, so that the probes end at about the same time
MAX_PROBED_MACHINE_COUNT = 3  # for one complaint
# Between two probes of a worker at which streams queue. It doubles while they find no fault.
MIN_QUEUE_PROBE_SECONDS, MAX_QUEUE_PROBE_SECONDS = 1, 8
MIN_IDLE_SECONDS = 10  # longer than a gap in a version's downloads
SHARE_PROBE_COUNT = 3  # of which the fastest counts, because a shared host's speed varies
IDLE_SHARE_PROBE_SECONDS = 60
BUSY_SHARE_PROBE_SECONDS = 600  # a new share then costs resent chunks

Job = Callable[[], Coroutine[Any, Any, None]]

logger = logging.getLogger(__name__)


class HealthMonitor:
    def __init__(self, table: HealthTable, prober: PeerProber, on_change: Callable[[], None]):
        self.table = table
        self.bypassed: Mapping[WorkerHealth, Verdict] = {}  # those for which no command waits
        self.bypassed_changed = Signal()
        self.busy_at = get_monotonic_time()  # when the group last had uploads, sums or readers
        self.prober = prober
        self._on_change = on_change
        self._jobs: asyncio.Queue[Job] = asyncio.Queue()
        self._probed_silences: set[WorkerHealth] = set()
        self._is_measuring = False  # concurrent measurements would share their links
        self._queue_probes: dict[str, tuple[float, float]] = {}  # by machine: time and interval
        self._shares_probed_at: dict[str, float] = {}  # by machine

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task((await self._jobs.get())())

    def list_eligible_workers(self) -> list[WorkerHealth]:
        verdicts = judge_workers(self.table, get_monotonic_time())
        return [worker for worker, verdict in verdicts.items() if verdict is Verdict.ELIGIBLE]

    def check_workers(self) -> None:
        """Start the probes that are due, and update the verdicts. Call it at each tick."""
        table = self.table
        if self.bypassed or any(worker.waiting_seconds for worker in table.workers.values()):
            for worker in list_unusually_silent_workers(table, SILENCE_PROBE_FRACTION):
                if worker not in self._probed_silences and worker not in self.bypassed:
                    self._probed_silences.add(worker)
                    self._jobs.put_nowait(partial(self._probe_silence, worker))
            self.update_verdicts()
        if not self._is_measuring and (job := self._find_queue_probe() or self._find_share_probe()):
            self._is_measuring = True
            self._jobs.put_nowait(lambda: self._run_measurement(job))

    def update_verdicts(self) -> None:
        verdicts = judge_workers(self.table, get_monotonic_time())
        bypassed = {w: v for w, v in verdicts.items() if v in (Verdict.SUSPECT, Verdict.SLOW)}
        for worker, verdict in verdicts.items():
            if verdict is Verdict.SUSPECT and not worker.is_suspect:
                message = "worker %s is a suspect: it has not answered for %.1f s"
                logger.warning(message, worker.info.address, worker.silent_seconds)
            worker.is_suspect = verdict is Verdict.SUSPECT
        if bypassed != self.bypassed:
            self.bypassed = bypassed
            self.bypassed_changed.notify()
            self._on_change()

    def submit_complaint(self, complaint: Complaint) -> None:
        self._jobs.put_nowait(lambda: self.resolve_complaint(complaint))

    async def resolve_complaint(self, complaint: Complaint) -> None:
        """Probe the workers of `complaint`, and suspend those that are to blame."""
        for count in itertools.count(1):
            blame = await self._probe_complaint(complaint)
            if blame.share is None or count >= count_required_probes(complaint, blame.share):
                break
        for worker in blame.workers:
            worker.complaint_score += blame.complaint_score
            worker.is_rate_doubted |= blame.is_rate_doubted
        cause = complaint.cause
        if blame.share is not None:
            cause += f"; its measured rate fits {blame.share:.0%} of its load"
            for worker in blame.workers:
                worker.share = blame.share
                self._shares_probed_at[worker.info.machine] = get_monotonic_time()
        if blame.faults:
            self.suspend_workers(blame.workers, cause, *blame.faults)
        elif blame.complaint_score:
            logger.info("the probes confirm no fault, so no worker is suspended: %s", cause)

    def suspend_workers(
        self, workers: Sequence[WorkerHealth], cause: str, *faults: Fault, min_seconds: float = 0
    ) -> None:
        table, now = self.table, get_monotonic_time()
        table.suspensions = {
            worker_id: suspension
            for worker_id, suspension in table.suspensions.items()
            if now < suspension.ends_at + MAX_SUSPENSION_SECONDS
        }
        previous = list(map(table.get_suspension, workers))
        if not (
            new := compute_suspension(faults, previous, table.worker_timeout, now, min_seconds)
        ):
            return
        eligible = self.list_eligible_workers()
        if eligible and set(eligible).issubset(workers):  # the others replace the last workers
            table.suspensions = {i: s._replace(ends_at=now) for i, s in table.suspensions.items()}
        for worker in workers:
            message = "worker %s is suspended for %g s: %s"
            logger.warning(message, worker.info.address, new.duration_seconds, cause)
            table.suspensions[worker.info.worker_id] = new
        self.update_verdicts()
        self._on_change()

    async def _probe_complaint(self, complaint: Complaint) -> Blame:
        probed_at = get_monotonic_time()
        if complaint.symptom is Symptom.FAILED_TRANSFER:
            await self.prober.probe_link(*complaint.workers)
        else:
            workers = (*complaint.workers, *complaint.partners)
            by_machine = {w.info.machine: w for w in reversed(workers)}
            probed = [worker for worker in dict.fromkeys(workers) if worker in by_machine.values()]
            await self.prober.measure_rates(probed[:MAX_PROBED_MACHINE_COUNT])
        if any(w.info.worker_id not in self.table.workers for w in complaint.workers):
            return Blame()  # the end of a process explains it
        return assign_blame(self.table, complaint, probed_at, get_monotonic_time())

    async def _probe_silence(self, worker: WorkerHealth) -> None:
        await self.prober.probe_silence(worker)
        self.update_verdicts()
        await asyncio.sleep(OVERDUE_RATIO * self.table.worker_timeout)  # until the next probe
        self._probed_silences.discard(worker)

    async def _run_measurement(self, job: Job) -> None:
        await job()
        self._is_measuring = False

    def _find_queue_probe(self) -> Job | None:
        now = get_monotonic_time()
        serving = [w for w in self.table.workers.values() if w.report and w not in self.bypassed]
        queued = list_queued_workers(serving)
        for worker in queued:
            probed_at, interval = self._queue_probes.get(worker.info.machine, (-math.inf, 0))
            if now >= probed_at + interval:
                is_repeated = now < probed_at + 2 * MAX_QUEUE_PROBE_SECONDS
                interval = 2 * interval if is_repeated else MIN_QUEUE_PROBE_SECONDS
                self._queue_probes[worker.info.machine] = (
                    now,
                    min(interval, MAX_QUEUE_PROBE_SECONDS),
                )
                workers = [w for w in queued if w.info.machine == worker.info.machine]
                complaint = Complaint(Symptom.QUEUED_STREAMS, workers, "uploads queue at it")
                return lambda: self.resolve_complaint(complaint)
        return None

    def _find_share_probe(self) -> Job | None:
        now = get_monotonic_time()
        is_idle = now >= self.busy_at + MIN_IDLE_SECONDS
        for worker in self.table.workers.values():
            if worker.share < 1 or (is_idle and worker.is_rate_doubted):
                probed_at = self._shares_probed_at.setdefault(worker.info.machine, now)
                interval = IDLE_SHARE_PROBE_SECONDS if is_idle else BUSY_SHARE_PROBE_SECONDS
                is_first = is_idle and probed_at < self.busy_at and worker in self.bypassed
                if is_first or (is_idle and worker.is_rate_doubted) or now >= probed_at + interval:
                    self._shares_probed_at[worker.info.machine] = now
                    return lambda: self._revise_shares(worker, was_idle=is_idle)
        return None

    async def _revise_shares(self, worker: WorkerHealth, *, was_idle: bool) -> None:
        """Measure the machine of the slow `worker` again, and let it serve with the new share."""
        table, started_at = self.table, get_monotonic_time()
        workers = table.list_machine_workers(worker.info.machine)
        workers = [other for other in workers if other.share < 1 or other.is_rate_doubted]
        for other in workers:
            other.is_rate_doubted = False
        speed = await self._measure_speed(worker)
        if speed is None or (was_idle and self.busy_at >= started_at):
            return
        share, now = revise_share(worker.share, speed), get_monotonic_time()
        for other in workers:
            if other.share != share:
                message = "worker %s gets %.0f%% of its load, which fits its measured rate"
                logger.info(message, other.info.address, 100 * share)
            other.share, suspension = share, table.get_suspension(other)
            if suspension.is_for_slowness and now < suspension.ends_at:
                table.suspensions[other.info.worker_id] = suspension._replace(ends_at=now)
        self.update_verdicts()
        self._on_change()

    async def _measure_speed(self, worker: WorkerHealth) -> float | None:
        """Repeat the probe only while it would lower the worker's share."""
        speeds: list[float] = []
        for _ in range(SHARE_PROBE_COUNT):
            probed_at = get_monotonic_time()
            await self.prober.measure_rates([worker])
            if (speed := compute_speed(self.table, worker, [worker], probed_at)) is None:
                return None
            speeds.append(speed)
            if revise_share(worker.share, speed) >= worker.share:
                break
        return max(speeds)
