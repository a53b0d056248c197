"""Has workers probe each other, and writes the results to the health table."""

import random
from collections.abc import Callable, Collection, Sequence

from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Network
from blockfed.protocol.workers import (
    MAX_PROBE_BYTES,
    MIN_PROBE_BYTES,
    PROBE_PEER,
    ProbePeer,
    ProbeResult,
)
from blockfed.server.coordinator.rules.health import (
    OVERDUE_RATIO,
    HealthTable,
    Link,
    LinkHealth,
    WorkerHealth,
)

PEER_COUNT = 2  # that probe one worker, because one of them may be slow itself
REFERENCE_COUNT = 2  # of the workers whose rates are compared with it
TIMEOUTS_PER_TEST = 3  # for a connection, its handshake and a request
MIN_REMOTE_TIMEOUT_SECONDS = 1  # above any round trip between regions
# As fractions of `worker_timeout`:
RATE_PROBE_RATIO = 1 / 6
REPLY_RATIO = 1 / 6  # beyond the probe's own duration


class PeerProber:
    """Without `is_supported`, it probes nothing, and the table keeps its other evidence."""

    def __init__(self, network: Network, table: HealthTable, is_supported: Callable[[], bool]):
        self._network = network
        self._table = table
        self._is_supported = is_supported

    async def probe_silence(self, worker: WorkerHealth) -> None:
        """Record whether a peer gets an answer from `worker`, unless the leader gets one first."""
        timeout, report = OVERDUE_RATIO * self._table.worker_timeout, worker.report
        answers: list[bool] = []

        async def request_probe(peer: WorkerHealth) -> None:
            link = Link(peer.info, worker.info)
            result = await self._request_probe(link, 0, timeout, TIMEOUTS_PER_TEST * timeout)
            if result and worker.report is report:
                answers.append(result.is_answered)
                worker.is_reached_by_peers = any(answers)

        await run_all(map(request_probe, self._select_peers(worker, [worker])))

    async def test_link(self, link: Link) -> bool | None:
        """Return whether the target answers the source, or None if that is unknown."""
        timeout = max(RATE_PROBE_RATIO * self._table.worker_timeout, MIN_REMOTE_TIMEOUT_SECONDS)
        result = await self._request_probe(link, 0, timeout, TIMEOUTS_PER_TEST * timeout)
        return result.is_answered if result else None

    async def measure_rates(self, workers: Sequence[WorkerHealth]) -> None:
        """Probe `workers` and a few others at the same time, because the load changes."""
        await run_all(
            self._measure_link(link, MAX_PROBE_BYTES, is_test=False)
            for link in self._select_rate_links(workers)
        )

    async def probe_link(self, caller: WorkerHealth, callee: WorkerHealth) -> None:
        """Repeat a failed transfer, also with each end replaced by another process."""
        links = [Link(caller.info, callee.info)]
        links += [Link(caller.info, w.info) for w in self._select_peers(caller, [callee])]
        if caller.info.machine != callee.info.machine:
            links += [Link(caller.info, w.info) for w in self._select_sibling(callee)]
            links += [Link(w.info, callee.info) for w in self._select_sibling(caller)]
        sizes = dict.fromkeys(links, MIN_PROBE_BYTES)
        sizes |= dict.fromkeys(self._select_rate_links([caller, callee]), MAX_PROBE_BYTES)
        await run_all(self._measure_link(link, size, is_test=True) for link, size in sizes.items())

    def _select_rate_links(self, workers: Sequence[WorkerHealth]) -> list[Link]:
        machines = {worker.info.machine for worker in workers}
        others = [w for w in self._list_answering_workers() if w not in workers and w.share == 1]
        others = [w for w in others if w.info.machine not in machines] or others
        references = random.sample(others, min(REFERENCE_COUNT, len(others)))
        return [
            Link(peer.info, worker.info)
            for worker in (*workers, *references)
            for peer in self._select_peers(worker, workers)
        ]

    async def _measure_link(self, link: Link, max_bytes: int, *, is_test: bool) -> None:
        """Only with `is_test`, the probe has enough time to show that the link has failed."""
        size = max(min(max_bytes, link.target.memory_bytes), MIN_PROBE_BYTES)
        timeout = RATE_PROBE_RATIO * self._table.worker_timeout
        max_seconds = timeout * (TIMEOUTS_PER_TEST if is_test else 1)
        if result := await self._request_probe(link, size, timeout, max_seconds):
            previous, rate = self._table.links.get(link), result.bytes_per_second
            is_failed = not rate and (is_test or bool(previous and previous.is_failed))
            self._table.record_link(link, LinkHealth(get_monotonic_time(), rate, is_failed))

    async def _request_probe(
        self, link: Link, max_bytes: int, timeout: float, max_seconds: float
    ) -> ProbeResult | None:
        """Return None if the source does not report."""
        if not self._is_supported():
            return None
        request = ProbePeer(
            target=link.target,
            max_bytes=max_bytes,
            timeout_seconds=timeout,
            max_seconds=max_seconds,
        )
        reply_timeout = max_seconds + REPLY_RATIO * self._table.worker_timeout
        try:
            return await self._network.call(link.source.address, PROBE_PEER, request, reply_timeout)
        except RequestError:
            return None

    def _select_peers(
        self, target: WorkerHealth, candidates: Collection[WorkerHealth]
    ) -> list[WorkerHealth]:
        """Return random workers, on other machines if there are any, and not among `candidates`."""
        peers = [worker for worker in self._list_answering_workers() if worker is not target]
        if any(w.info.machine != target.info.machine for w in self._table.workers.values()):
            peers = [worker for worker in peers if worker.info.machine != target.info.machine]
        machines = {worker.info.machine for worker in candidates}
        peers = [worker for worker in peers if worker not in candidates]
        peers = [w for w in peers if w.info.machine not in machines and w.share == 1] or peers
        return random.sample(peers, min(PEER_COUNT, len(peers)))

    def _select_sibling(self, worker: WorkerHealth) -> list[WorkerHealth]:
        siblings = self._list_answering_workers()
        return [w for w in siblings if w is not worker and w.info.machine == worker.info.machine][
            :1
        ]

    def _list_answering_workers(self) -> list[WorkerHealth]:
        max_seconds = OVERDUE_RATIO * self._table.worker_timeout
        workers = self._table.workers.values()
        return [w for w in workers if w.report and w.waiting_seconds <= max_seconds]
