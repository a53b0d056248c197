"""The table of what is known about one group's workers and the links between them. Pure.

Detectors write it, and `failure_policy` decides from it. Durations omit the leader's own pauses.
"""

import math
from collections import deque
from collections.abc import Collection, Container, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from blockfed.protocol.workers import Ingress, WorkerInfo, WorkerReport

# As fractions of `worker_timeout`:
LONG_SILENCE_RATIO = 1 / 2  # since the last answer
OVERDUE_RATIO = 1 / 12  # since the unanswered request
MAX_PAUSE_RATIO = 4 / 3  # of a worker's recent pauses together

PEAK_LATENCY_FACTOR = 3  # a request must be this much slower than any recent one
PEAK_HALF_LIFE_SECONDS = 600  # a default round, so that the last peak of the uploads counts
PAUSE_HALF_LIFE_SECONDS = 60
COMPLAINT_HALF_LIFE_SECONDS = 120
INGRESS_WINDOW_SECONDS = 2
LINK_LIFETIME_SECONDS = 1200  # twice the longest suspension


class Suspension(NamedTuple):
    ends_at: float = -math.inf
    duration_seconds: float = 0
    is_for_slowness: bool = False


class IngressWindow:
    """What a worker has received in the last seconds, from the counters of its reports."""

    def __init__(self) -> None:
        self.peak_bytes_per_second = 0.0
        self._samples: deque[Ingress] = deque()

    def add_sample(self, sample: Ingress) -> None:
        samples = self._samples
        samples.append(sample)
        while len(samples) > 1 and sample.seconds - samples[1].seconds >= INGRESS_WINDOW_SECONDS:
            samples.popleft()
        self.peak_bytes_per_second = max(self.peak_bytes_per_second, self.bytes_per_second)

    @property
    def bytes_per_second(self) -> float:
        return self._get_growth("received_bytes")

    @property
    def stream_count(self) -> float:
        """The mean number of open streams."""
        return self._get_growth("stream_seconds")

    def has_queue(self, min_count: float) -> bool:
        """Return whether it has had that many streams on average, and still has."""
        return self.stream_count >= min_count and self._samples[-1].open_stream_count >= min_count

    def _get_growth(self, counter_name: str) -> float:
        if len(self._samples) < 2:
            return 0
        first, last = self._samples[0], self._samples[-1]
        growth = float(getattr(last, counter_name) - getattr(first, counter_name))
        return growth / max(last.seconds - first.seconds, INGRESS_WINDOW_SECONDS)


@dataclass(eq=False)
class WorkerHealth:
    info: WorkerInfo
    report: WorkerReport | None = None  # None until its first reply
    silent_seconds: float = 0  # since its last answer
    waiting_seconds: float = 0  # since the first request that it has not answered
    is_reached_by_peers: bool | None = None  # at the last probe of this silence
    peak_latency_seconds: float = 0
    peak_pause_seconds: float = 0  # likewise, but without the waits in which a peer reached it
    paused_seconds: float = 0  # the sum of the long silences that have ended
    reconcile_seconds: float = 0  # a moving average, which no other worker affects
    ingress: IngressWindow = field(default_factory=IngressWindow)
    share: float = 1  # the fraction of its usual load that fits its measured rate
    is_rate_doubted: bool = False  # it was below its peers under load; measure it when idle
    link_failure_count: int = 0  # failed transfers to or from other workers
    complaint_score: float = 0  # of the recent complaints that no probe confirmed
    is_suspect: bool = False  # the last verdict, until it answers

    @property
    def peak_waiting_seconds(self) -> float:
        return max(self.peak_latency_seconds, self.waiting_seconds)

    def advance_time(self, seconds: float, *, is_waiting: bool) -> None:
        self.silent_seconds += seconds
        self.waiting_seconds += seconds * is_waiting
        peak_decay = 0.5 ** (seconds / PEAK_HALF_LIFE_SECONDS)
        self.peak_latency_seconds *= peak_decay
        self.peak_pause_seconds *= peak_decay
        self.ingress.peak_bytes_per_second *= peak_decay
        self.paused_seconds *= 0.5 ** (seconds / PAUSE_HALF_LIFE_SECONDS)
        self.complaint_score *= 0.5 ** (seconds / COMPLAINT_HALF_LIFE_SECONDS)

    def record_answer(self, workers: Collection["WorkerHealth"], worker_timeout: float) -> bool:
        """End the silence, and return whether its pauses have reached `MAX_PAUSE_RATIO`.

        A silence is a pause unless another machine was recently half as slow.
        """
        others = (w for w in workers if w.info.machine != self.info.machine)
        is_long = self.silent_seconds >= LONG_SILENCE_RATIO * worker_timeout
        # An idle worker is also silent between two requests.
        is_late = self.waiting_seconds > OVERDUE_RATIO * worker_timeout
        if (
            self.report
            and is_long
            and is_late
            and not any(2 * w.peak_waiting_seconds > self.waiting_seconds for w in others)
        ):
            self.paused_seconds += self.silent_seconds
        self.peak_latency_seconds = self.peak_waiting_seconds
        if self.report and not self.is_reached_by_peers:  # a first answer needs a handshake
            self.peak_pause_seconds = max(self.peak_pause_seconds, self.waiting_seconds)
        self.silent_seconds, self.waiting_seconds = 0, 0
        self.is_suspect, self.is_reached_by_peers = False, None
        if self.paused_seconds <= MAX_PAUSE_RATIO * worker_timeout:
            return False
        self.paused_seconds = 0
        return True

    def is_overdue(self, worker_timeout: float) -> bool:
        return self.waiting_seconds > max(
            OVERDUE_RATIO * worker_timeout, PEAK_LATENCY_FACTOR * self.peak_latency_seconds
        )


class Link(NamedTuple):
    source: WorkerInfo
    target: WorkerInfo


class LinkHealth(NamedTuple):
    measured_at: float
    bytes_per_second: float = 0
    is_failed: bool = False  # a transfer has timed out, and no later probe has arrived


@dataclass
class HealthTable:
    worker_timeout: float
    workers: Mapping[str, WorkerHealth]  # by worker ID
    links: dict[Link, LinkHealth] = field(default_factory=dict)
    suspensions: dict[str, Suspension] = field(default_factory=dict)  # by worker ID
    update_bytes: int = 0  # of the largest possible update

    def record_link(self, link: Link, latest: LinkHealth) -> None:
        """Also forget old measurements, and those of a process that has ended."""
        self.links[link] = latest
        self.links = {
            link: health
            for link, health in self.links.items()
            if latest.measured_at < health.measured_at + LINK_LIFETIME_SECONDS
            and all(worker.worker_id in self.workers for worker in link)
        }

    def forget_links(self, worker_ids: Container[str]) -> None:
        """Forget the measurements between `worker_ids`, which have all exchanged data since."""
        self.links = {
            link: health
            for link, health in self.links.items()
            if not all(worker.worker_id in worker_ids for worker in link)
        }

    def list_failed_pairs(self) -> set[Link]:
        """Return the failed links in both directions."""
        failed = [link for link, health in self.links.items() if health.is_failed]
        return {*failed, *(Link(link.target, link.source) for link in failed)}

    def compute_rate(self, worker: WorkerHealth, min_time: float) -> float | None:
        """Return what `worker` receives from sites and probes, or None without a recent probe.

        The probes fill what the sites leave of its link and its core, so the sum is its capacity.
        """
        rates = [
            health.bytes_per_second
            for link, health in self.links.items()
            if link.target == worker.info and health.measured_at > min_time
        ]
        return sum(rates) + worker.ingress.bytes_per_second if rates else None

    def get_suspension(self, worker: WorkerHealth) -> Suspension:
        return self.suspensions.get(worker.info.worker_id, Suspension())

    def list_machine_workers(self, machine: str) -> list[WorkerHealth]:
        return [worker for worker in self.workers.values() if worker.info.machine == machine]
