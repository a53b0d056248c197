"""The leader's contact with the workers: membership, reconciliation and commands."""

import asyncio
import logging
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NoReturn

from blockfed.concurrency import Signal, get_monotonic_time, run_all, run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Call, Network, Reply
from blockfed.protocol.workers import RECONCILE, AnyCommand, Reconcile, WorkerInfo, WorkerReport
from blockfed.server.coordinator.stragglers import StragglerDetector

RECONCILE_INTERVAL_SECONDS = 1
RETRY_INTERVAL_SECONDS = 0.2
MIN_SUSPENSION_SECONDS = 5
# Only sites can tell that such a worker is still unreachable, at the cost of a timeout for all.
MIN_REPORTED_SUSPENSION_SECONDS = 60
MAX_SUSPENSION_SECONDS = 600
MIN_REPORTING_SITES = 2
MIN_STRAGGLER_SUSPENSION_SECONDS = 150  # longer than the rest of a round's transfers
LATENCY_SMOOTHING = 0.1

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Member:
    info: WorkerInfo
    report: WorkerReport | None = None  # None until its first reply
    # The last time that it reported a chunk from or to a site. It starts at the registration,
    # because sites' first reports may concern the previous process at this address.
    active_at: float = field(default_factory=get_monotonic_time)
    reconcile_seconds: float = 0  # a moving average, which no other worker affects
    link_failure_count: int = 0  # failed transfers to or from other workers
    reporting_sites: set[str] = field(default_factory=set)  # those that cannot reach it
    lost: asyncio.Event = field(default_factory=asyncio.Event)


class WorkerPool:
    """A worker is a member while it answers. A suspended one only serves its accumulators."""

    def __init__(
        self,
        network: Network,
        timeout: float,
        build_reconcile: Callable[[WorkerInfo], Reconcile],
        on_report: Callable[[WorkerInfo, WorkerReport], None],
        on_change: Callable[[], None],
        on_loss: Callable[[WorkerInfo], None] = lambda _: None,
    ) -> None:
        self.members: dict[str, Member] = {}  # by worker ID
        self._network = network
        self._timeout = timeout
        self._build_reconcile = build_reconcile
        self._on_report = on_report
        self._on_change = on_change
        self._on_loss = on_loss
        self._new_members: asyncio.Queue[Member] = asyncio.Queue()
        self._generation = 0  # of the state that a reconcile carries
        self._generation_changed = Signal()
        self._suspensions: dict[str, tuple[float, float]] = {}  # by worker ID: (end, duration)
        self._stragglers = StragglerDetector()

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._monitor_member(await self._new_members.get()))

    def register_workers(self, workers: Iterable[WorkerInfo]) -> None:
        for info in workers:
            if info.worker_id not in self.members:
                self.members[info.worker_id] = member = Member(info)
                self._new_members.put_nowait(member)

    def request_reconcile(self) -> None:
        self._generation += 1
        self._generation_changed.notify()

    def list_responsive_members(self) -> list[Member]:
        return [member for member in self.members.values() if member.report]

    def has_eligible_worker(self) -> bool:
        return any(m.report and not m.report.is_draining for m in self.members.values())

    def list_eligible_workers(self) -> list[WorkerInfo]:
        """Return the workers that should own chunks. Suspended ones serve if no other can.

        Those without a usable disk serve, from memory, if they are on most of the nodes.
        """
        now = get_monotonic_time()
        workers = [m.info for m in self.members.values() if m.report and not m.report.is_draining]
        healthy = [w for w in workers if self._suspensions.get(w.worker_id, (0, 0))[0] <= now]
        workers = healthy or workers
        diskless_nodes = {w.address.node for w in workers if not self.has_usable_disk(w)}
        if 2 * len(diskless_nodes) > len({worker.address.node for worker in workers}):
            return workers
        return list(filter(self.has_usable_disk, workers))

    def has_usable_disk(self, worker: WorkerInfo) -> bool:
        member = self.members.get(worker.worker_id)
        return member is None or member.report is None or member.report.is_disk_usable

    async def send_commands(
        self, endpoint: Call[AnyCommand, Reply], commands: Sequence[AnyCommand], timeout: float
    ) -> list[Reply]:
        """Return all replies, or raise once any of the workers fails or is lost.

        That includes one that has replied, because the others may still wait for it as a peer.
        """
        started_at, latencies = get_monotonic_time(), {}

        async def send_timed_command(command: AnyCommand) -> Reply:
            reply = await self.send_command(endpoint, command, timeout)
            latencies[command.worker_id] = get_monotonic_time() - started_at
            return reply

        members = filter(None, (self.members.get(command.worker_id) for command in commands))
        replies = await run_until_first(
            run_all(map(send_timed_command, commands)), *map(self._raise_when_lost, members)
        )
        self._suspend_straggler(latencies)
        return replies

    async def send_command(
        self, endpoint: Call[AnyCommand, Reply], command: AnyCommand, timeout: float
    ) -> Reply:
        """Return the worker's reply. A failure suspends the worker that caused it."""
        member = self.members.get(command.worker_id)
        if member is None:
            raise RequestError(ErrorCode.UNREACHABLE, f"worker {command.worker_id} is lost")
        call = self._network.call(member.info.address, endpoint, command, timeout)
        try:
            return await run_until_first(call, self._raise_when_lost(member))
        except RequestError as error:
            if error.code is ErrorCode.PEER_UNREACHABLE:
                self._handle_link_failure(member, self.members.get(error.node or ""), str(error))
            elif error.code not in (ErrorCode.MISSING_STATE, ErrorCode.NO_QUORUM):
                self._suspend_member(member, str(error))
            raise

    def report_unreachable(self, site: str, addresses: Iterable[Address]) -> None:
        """Suspend a worker that several sites cannot reach and that exchanges chunks with none."""
        unreachable = set(addresses)
        members = [m for m in self.members.values() if m.info.address in unreachable]
        if len(members) >= max(len(self.list_eligible_workers()), 2):
            return  # the site reaches no worker, so its own network has failed
        for member in members:
            member.reporting_sites.add(site)
            is_idle = get_monotonic_time() - member.active_at > self._timeout
            if is_idle and len(member.reporting_sites) >= MIN_REPORTING_SITES:
                cause = f"unreachable for {len(member.reporting_sites)} sites"
                self._suspend_member(member, cause, MIN_REPORTED_SUSPENSION_SECONDS)

    async def _monitor_member(self, member: Member) -> None:
        answered_at = get_monotonic_time()
        while True:
            generation, sent_at = self._generation, get_monotonic_time()
            command = self._build_reconcile(member.info)
            if member.info.credential_id in command.revoked_credentials:
                self._remove_member(member, RequestError(ErrorCode.FORBIDDEN, "it is revoked"))
                return
            try:
                report = await self._network.call(
                    member.info.address, RECONCILE, command, self._timeout
                )
            except RequestError as error:
                is_gone = error.code in (ErrorCode.CONNECTION_REFUSED, ErrorCode.STALE_COMMAND)
                if is_gone or get_monotonic_time() - answered_at >= self._timeout:
                    self._remove_member(member, error)
                    return
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
                continue
            answered_at = get_monotonic_time()
            member.reconcile_seconds += LATENCY_SMOOTHING * (
                answered_at - sent_at - member.reconcile_seconds
            )
            self._handle_report(member, report)
            if generation == self._generation:
                await self._generation_changed.wait(RECONCILE_INTERVAL_SECONDS)

    def _handle_report(self, member: Member, report: WorkerReport) -> None:
        previous, member.report = member.report, report
        if report.active_upload_ids or report.served_bytes:
            member.active_at = get_monotonic_time()
            member.reporting_sites.clear()
        self._on_report(member.info, report)
        if (
            previous is None
            or previous.is_draining != report.is_draining
            or previous.is_disk_usable != report.is_disk_usable
        ):
            self._on_change()

    def _remove_member(self, member: Member, error: RequestError) -> None:
        logger.warning("worker %s is lost: %s", member.info.address, error)
        del self.members[member.info.worker_id]
        member.lost.set()
        self._on_loss(member.info)
        self._on_change()

    def _handle_link_failure(self, caller: Member, callee: Member | None, cause: str) -> None:
        """Suspend one end of a broken link: the one that has been part of more of them."""
        if callee:
            caller.link_failure_count += 1
            callee.link_failure_count += 1
            self._suspend_member(max(callee, caller, key=lambda end: end.link_failure_count), cause)

    def _suspend_straggler(self, latencies: dict[str, float]) -> None:
        worker_ids = self._stragglers.find_suspects(latencies, get_monotonic_time())
        if suspects := list(filter(None, map(self.members.get, worker_ids))):
            member = max(suspects, key=lambda suspect: suspect.reconcile_seconds)
            cause = "it is much slower than the other workers"
            self._suspend_member(member, cause, MIN_STRAGGLER_SUSPENSION_SECONDS)

    def _suspend_member(
        self, member: Member, cause: str, min_seconds: float = MIN_SUSPENSION_SECONDS
    ) -> None:
        now, worker_id = get_monotonic_time(), member.info.worker_id
        self._suspensions = {
            key: (end, duration)
            for key, (end, duration) in self._suspensions.items()
            if now < end + MAX_SUSPENSION_SECONDS
        }
        end, duration = self._suspensions.get(worker_id, (now, 0))
        if now >= end:
            duration = min(max(4 * duration, min_seconds), MAX_SUSPENSION_SECONDS)
            logger.warning(
                "worker %s is suspended for %g s: %s", member.info.address, duration, cause
            )
            if self.list_eligible_workers() == [member.info]:  # the others replace the last worker
                self._suspensions = {key: (now, d) for key, (_, d) in self._suspensions.items()}
            self._suspensions[worker_id] = (now + duration, duration)
            member.reporting_sites.clear()
            self._on_change()

    @staticmethod
    async def _raise_when_lost(member: Member) -> NoReturn:
        await member.lost.wait()
        raise RequestError(ErrorCode.UNREACHABLE, f"worker {member.info.address} is lost")
