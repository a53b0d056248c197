"""Decides which workers a complaint concerns, after their peers have probed them. Pure.

A symptom does not identify its cause: a fold also waits for its backup, a failed transfer has two
ends, and a full link stalls healthy streams. So, in this order:

1. A worker that receives at under 40% of its peers' rate is suspended for the rest of the round's
   transfers. It returns with a share that fits its rate. One that is below 70% of it under
   load is measured again between two rounds, and gets such a share if it is below half.
2. If a probe of the failed link fails too, the end with more failed links is suspended for 20 s:
   one process, or a machine with several failed ones. Each repetition takes four times as long, up
   to 10 minutes.
3. Otherwise the step is repeated. Only a second complaint within two minutes suspends the worker,
   or a fifth if its link is full.

See journal/health-table.md.
"""

import statistics
from collections.abc import Collection, Sequence
from enum import Enum, auto
from typing import NamedTuple

from blockfed.server.coordinator.rules.failure_policy import Fault, Verdict, judge_workers
from blockfed.server.coordinator.rules.health import HealthTable, Link, WorkerHealth

# Of its peers' rate. Above it, work stealing costs less than the resends after a suspension.
MAX_SLOW_RATIO = 0.4
MAX_IDLE_SPEEDUP = 5  # of a worker's rate in a probe over that under load, as seen at full size
MAX_QUEUED_RATIO = 0.45  # of the median rate of one stream
MAX_IDLE_SLOW_RATIO = 0.5  # healthy machines differ by a factor of 2
MIN_RECOVERED_RATIO = 0.7
SHARE_MARGIN = 0.75  # a share that is too high delays every site; a low one wastes little
MIN_SHARE_CHANGE = 1.25
MIN_QUEUED_STREAM_COUNT = 10  # 8 may all come from one slow site
MAX_COMPLAINT_SCORE = 1.5
CONGESTED_COMPLAINT_SCORE = 1 / 3


class Symptom(Enum):
    QUEUED_STREAMS = auto()  # its uploads are much slower than those to other workers
    LATE_REPLIES = auto()
    COMMAND_TIMEOUT = auto()
    FAILED_TRANSFER = auto()


class Complaint(NamedTuple):
    symptom: Symptom
    workers: Sequence[WorkerHealth]  # that show the symptom; a transfer's caller and callee
    cause: str
    partners: Sequence[WorkerHealth] = ()  # for which they may have waited
    is_callee_needed: bool = False  # it has the only copy of some state
    fault: Fault = Fault.FAILED_COMMAND


class Blame(NamedTuple):
    workers: Sequence[WorkerHealth] = ()
    faults: Collection[Fault] = ()  # empty: `complaint_score` is added instead of a suspension
    share: float | None = None
    complaint_score: float = 0
    is_rate_doubted: bool = False


def assign_blame(table: HealthTable, complaint: Complaint, probed_at: float, now: float) -> Blame:
    """`table` has the probes that started at `probed_at`, unless the workers cannot probe."""
    is_transfer = complaint.symptom is Symptom.FAILED_TRANSFER
    candidates = [*complaint.workers, *complaint.partners]
    is_congested = any(_has_full_link(table, worker) for worker in candidates)
    is_link_broken = False
    if is_transfer:
        link = table.links.get(Link(*(worker.info for worker in complaint.workers)))
        is_link_broken = bool(link and link.is_failed)
    speeds = {
        worker: speed
        for worker in candidates
        if not (complaint.is_callee_needed and worker is complaint.workers[-1])
        and (speed := compute_speed(table, worker, candidates, probed_at)) is not None
        and speed < MAX_SLOW_RATIO * worker.share
        and (worker.ingress.bytes_per_second or (speed and not is_link_broken))
    }
    if speeds:
        worker = min(speeds, key=speeds.__getitem__)
        workers = _extend_to_machine(table, worker, candidates)
        return Blame(workers, [Fault.LOW_RATE], SHARE_MARGIN * speeds[worker])
    if complaint.symptom is Symptom.QUEUED_STREAMS:
        speed = compute_speed(table, candidates[0], candidates, probed_at)
        return Blame(candidates, is_rate_doubted=speed is not None and speed < MIN_RECOVERED_RATIO)
    if is_transfer:
        blame = _blame_link_end(table, complaint, now)
    else:
        worker = max(complaint.workers, key=lambda worker: worker.reconcile_seconds)
        blame = Blame(_extend_to_machine(table, worker, complaint.workers), [complaint.fault])
    is_probed = is_transfer and _has_probe(table, complaint.workers, probed_at)
    is_cleared = any(table.compute_rate(worker, probed_at) for worker in blame.workers)
    if is_transfer:
        is_cleared = is_probed and (is_congested or not is_link_broken)
    score = CONGESTED_COMPLAINT_SCORE if is_congested else 1
    if is_cleared and all(w.complaint_score + score < MAX_COMPLAINT_SCORE for w in blame.workers):
        return Blame(blame.workers, complaint_score=score)
    if is_probed and is_link_broken and blame.faults:  # an early retry would only time out
        return blame._replace(faults=[*blame.faults, Fault.FAILED_MACHINE])
    return blame


def compute_speed(
    table: HealthTable, worker: WorkerHealth, candidates: Collection[WorkerHealth], probed_at: float
) -> float | None:
    """Return its rate as a fraction of the one that its weight needs, or None if it is unknown.

    The reference is the workers of full share that were probed with the `candidates`.
    """
    probed = {link.target for link, health in table.links.items() if health.measured_at > probed_at}
    reference_rates = [
        rate * min(worker.info.weight / other.info.weight, 1)
        for other in table.workers.values()
        if other.info in probed
        and other not in candidates
        and other.share == 1
        and (rate := table.compute_rate(other, probed_at))
    ]
    own_rate = table.compute_rate(worker, probed_at)
    if own_rate is None or not reference_rates:
        return None
    reference_rate = statistics.median_low(reference_rates)
    if worker.ingress.has_queue(MIN_QUEUED_STREAM_COUNT):
        # A probe of an idle worker is far faster than hundreds of streams at a busy one.
        others = (other for other in table.workers.values() if other not in candidates)
        peak_rate = statistics.median_high(other.ingress.peak_bytes_per_second for other in others)
        reference_rate = min(reference_rate, max(peak_rate, reference_rate / MAX_IDLE_SPEEDUP))
    return own_rate / reference_rate


def count_required_probes(complaint: Complaint, share: float) -> int:
    """Return how many probes in a row must find a worker slow, which a brief dip must not do."""
    if complaint.symptom is not Symptom.QUEUED_STREAMS:
        return 1  # that symptom has already lasted for seconds
    return 2 if share < SHARE_MARGIN * MAX_SLOW_RATIO / 2 else 4


def revise_share(share: float, speed: float) -> float:
    """Return the share for a new measurement. A small difference is not worth moving chunks."""
    is_fast = speed >= (MAX_IDLE_SLOW_RATIO if share == 1 else MIN_RECOVERED_RATIO)
    new_share = 1 if is_fast else SHARE_MARGIN * speed
    is_similar = share / MIN_SHARE_CHANGE < new_share < share * MIN_SHARE_CHANGE
    return share if is_similar else new_share


def list_queued_workers(workers: Collection[WorkerHealth]) -> list[WorkerHealth]:
    """Return those at which streams queue, the slowest first.

    If the sites' links are the limit, a stream has the same rate at every worker.
    """
    rates = {
        worker: worker.ingress.bytes_per_second / count
        for worker in workers
        if (count := worker.ingress.stream_count)
    }
    limit = MAX_QUEUED_RATIO * statistics.median_high(rates.values() or [0])
    queued = [w for w in rates if w.ingress.has_queue(MIN_QUEUED_STREAM_COUNT)]
    # It is also the limit once the others have finished.
    is_last = 2 * len(rates) <= len(workers)
    return sorted((w for w in queued if is_last or rates[w] < limit), key=rates.__getitem__)


def _has_full_link(table: HealthTable, worker: WorkerHealth) -> bool:
    """Return whether it receives many streams, at a total rate like that of the others."""
    median_rate = statistics.median(w.ingress.bytes_per_second for w in table.workers.values())
    return (
        worker.ingress.stream_count >= MIN_QUEUED_STREAM_COUNT
        and worker.ingress.bytes_per_second > MAX_SLOW_RATIO * median_rate
    )


def _has_probe(table: HealthTable, ends: Sequence[WorkerHealth], probed_at: float) -> bool:
    link = table.links.get(Link(*(worker.info for worker in ends)))
    return link is not None and link.measured_at > probed_at


def _extend_to_machine(
    table: HealthTable, worker: WorkerHealth, candidates: Collection[WorkerHealth]
) -> list[WorkerHealth]:
    """Return all processes of the machine of `worker` if each is a candidate, else only it."""
    workers = [w for w in table.list_machine_workers(worker.info.machine) if w.report]
    is_whole = set(workers).issubset(candidates) and len(workers) < len(table.workers)
    return workers if is_whole else [worker]


def _blame_link_end(table: HealthTable, complaint: Complaint, now: float) -> Blame:
    caller, callee = complaint.workers
    eligible = {w for w, v in judge_workers(table, now).items() if v is Verdict.ELIGIBLE}
    pairs = [p for p in table.list_failed_pairs() if p.source.machine != p.target.machine]

    def list_failures(end: WorkerHealth) -> list[Link]:
        return [pair for pair in pairs if pair.source.machine == end.info.machine]

    def count_partner_machines(end: WorkerHealth) -> int:
        return len({pair.target.machine for pair in list_failures(end)})

    def rank_end(end: WorkerHealth) -> tuple[int, int, float, int]:
        partner_count = sum(pair.source == end.info for pair in pairs)
        # The same end each time, so that its suspensions grow.
        suspended_seconds = table.get_suspension(end).duration_seconds
        return count_partner_machines(end), partner_count, suspended_seconds, end.link_failure_count

    def blame_machine(end: WorkerHealth) -> Blame:
        workers = table.list_machine_workers(end.info.machine)
        return Blame(workers, [complaint.fault, Fault.FAILED_MACHINE])

    ends_at, duration_seconds, _ = table.get_suspension(callee)
    is_source_suspended = ends_at - duration_seconds + table.worker_timeout / 2 < now < ends_at
    is_last_machine = {worker.info.machine for worker in eligible} == {caller.info.machine}
    if is_source_suspended and is_last_machine and callee.info.machine != caller.info.machine:
        return blame_machine(caller)  # the others then serve again
    end = caller if complaint.is_callee_needed else max(callee, caller, key=rank_end)
    other_end = callee if end is caller else caller
    is_machine_failed = len({pair.source for pair in list_failures(end)}) > 1
    if is_machine_failed and count_partner_machines(end) > count_partner_machines(other_end):
        is_serving = any(worker.info.machine == end.info.machine for worker in eligible)
        return blame_machine(end) if is_serving else Blame()
    if not eligible.issuperset(complaint.workers):
        return Blame()  # a concurrent failure has removed this link
    return blame_machine(end) if is_machine_failed else Blame([end], [complaint.fault])
