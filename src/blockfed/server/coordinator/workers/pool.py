"""The leader's contact with the workers: membership, reconciliation and commands."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NoReturn

from blockfed.concurrency import Result, Signal, get_monotonic_time, run_all, run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.rpc import Address, Call, Network, Reply
from blockfed.protocol.workers import (
    RECONCILE,
    AnyCommand,
    Finalize,
    Fold,
    Reconcile,
    WorkerInfo,
    WorkerReport,
)
from blockfed.server.coordinator.rules.blame import Complaint, Symptom
from blockfed.server.coordinator.rules.failure_policy import Fault, Verdict, can_stage_update
from blockfed.server.coordinator.rules.health import (
    LONG_SILENCE_RATIO,
    HealthTable,
    Link,
    LinkHealth,
    WorkerHealth,
)
from blockfed.server.coordinator.workers.health_monitor import HealthMonitor
from blockfed.server.coordinator.workers.peer_probes import PeerProber
from blockfed.server.coordinator.workers.placement import Placement
from blockfed.server.coordinator.workers.restarts import RestartDetector
from blockfed.server.coordinator.workers.stragglers import StragglerDetector

RECONCILE_INTERVAL_SECONDS = 1
BUSY_RECONCILE_INTERVAL_SECONDS = 0.25  # while uploads or commands would wait for a silent worker
MAX_BUSY_RECONCILES_PER_SECOND = 128  # of all workers together
# A reconcile lists every upload, so one after each batch would cost the square of their number.
MAX_UNDELAYED_UPLOAD_COUNT = 1000
RECONCILE_SECONDS_PER_UPLOAD = 5e-5
RETRY_INTERVAL_SECONDS = 0.2
CHECKS_PER_TIMEOUT = 40
MIN_REPORTING_SITES = 2
LATENCY_SMOOTHING = 0.1

logger = logging.getLogger(__name__)


class RemoteTransferError(RequestError):
    """`caller` could not read from worker `node`, which is not in its pool."""

    caller: WorkerInfo


@dataclass(eq=False)
class WorkerEntry(WorkerHealth):
    is_waiting: bool = False  # for the answer to a reconcile
    # The last time that it reported a chunk from or to a site. It starts at the registration,
    # because sites' first reports may concern the previous process at this address.
    active_at: float = field(default_factory=get_monotonic_time)
    reporting_sites: set[str] = field(default_factory=set)  # those that cannot reach it
    lost: asyncio.Event = field(default_factory=asyncio.Event)


class WorkerPool:
    """Writes what it observes to the health table. A worker is a member until it is lost."""

    def __init__(
        self,
        network: Network,
        timeout: float,
        build_reconcile: Callable[[WorkerInfo], Reconcile],
        on_report: Callable[[WorkerInfo, WorkerReport], None],
        on_change: Callable[[], None],
        on_loss: Callable[[WorkerInfo], None] = lambda _: None,
        supports_probes: Callable[[], bool] = lambda: False,
    ) -> None:
        self.members: dict[str, WorkerEntry] = {}  # by worker ID
        self.table = table = HealthTable(timeout, self.members)
        self.monitor = HealthMonitor(table, PeerProber(network, table, supports_probes), on_change)
        self.placement: Placement | None = None  # the last one that was assigned
        self.sole_holder_ids: set[str] = set()  # while their accumulators are being copied
        self._network = network
        self._timeout = timeout
        self._build_reconcile = build_reconcile
        self._on_report = on_report
        self._on_change = on_change
        self._on_loss = on_loss
        self._new_members: asyncio.Queue[WorkerEntry] = asyncio.Queue()
        self._generation = 0  # of the state that a reconcile carries
        self._generation_changed = Signal()
        self._command_count = 0  # of the pending ones
        self._restarts = RestartDetector()
        self._stragglers = StragglerDetector()

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._measure_silences())
            tasks.create_task(self.monitor.run())
            while True:
                tasks.create_task(self._monitor_member(await self._new_members.get()))

    def register_workers(self, workers: Iterable[WorkerInfo], silent_seconds: float = 0) -> None:
        for info in workers:
            if info.worker_id not in self.members:
                self.members[info.worker_id] = member = WorkerEntry(
                    info, silent_seconds=silent_seconds
                )
                self._new_members.put_nowait(member)
                self._record_process_start(member)

    def request_reconcile(self) -> None:
        self._generation += 1
        self._generation_changed.notify()

    def list_responsive_members(self) -> list[WorkerEntry]:
        return [member for member in self.members.values() if member.report]

    def has_eligible_worker(self) -> bool:
        return any(m.report and not m.report.is_draining for m in self.members.values())

    def list_eligible_workers(self) -> list[WorkerInfo]:
        return [member.info for member in self.monitor.list_eligible_workers()]

    def get_shares(self, worker_ids: Iterable[str]) -> dict[str, float]:
        """Return, by ID, the fraction of its usual load that each slow one can take."""
        members = filter(None, map(self.members.get, sorted(worker_ids)))
        return {member.info.worker_id: member.share for member in members if member.share < 1}

    def set_placement(self, placement: Placement) -> None:
        """Adopt the previous leader's placement, with the shares that it measured."""
        self.placement = placement
        for worker_id, share in placement.shares.items():
            self.members[worker_id].share = share

    def is_slow(self, worker_id: str) -> bool:
        member = self.members.get(worker_id)
        return member is not None and self.monitor.bypassed.get(member) is Verdict.SLOW

    def can_stage_update(self, worker: WorkerInfo) -> bool:
        return can_stage_update(worker, self.table.update_bytes)

    def has_silent_member(self) -> bool:
        min_seconds = LONG_SILENCE_RATIO * self._timeout
        return any(member.silent_seconds >= min_seconds for member in self.members.values())

    def is_answering(self, worker_id: str) -> bool:
        member = self.members.get(worker_id)
        return member is not None and not member.is_overdue(self._timeout)

    async def abort_on_suspicion(
        self, worker_ids: Iterable[str], awaitable: Awaitable[Result]
    ) -> Result:
        """Return the result of `awaitable`, or raise once one of the workers is suspect or slow."""
        return await run_until_first(awaitable, self.raise_on_suspicion(list(worker_ids)))

    async def raise_on_suspicion(self, worker_ids: Iterable[str]) -> NoReturn:
        members = list(filter(None, map(self.members.get, sorted(worker_ids))))
        monitor = self.monitor
        await monitor.bypassed_changed.wait_until(
            lambda: any(m in monitor.bypassed for m in members)
        )
        member = next(member for member in members if member in monitor.bypassed)
        detail = "does not answer" if member.is_suspect else "is too slow"
        raise RequestError(ErrorCode.UNREACHABLE, f"worker {member.info.address} {detail}")

    async def raise_when_empty(self) -> NoReturn:
        for member in list(self.members.values()):
            await member.lost.wait()
        raise RequestError(ErrorCode.UNREACHABLE, "every worker of a group is lost")

    def list_crash_looping_nodes(self) -> list[str]:
        addresses = self._restarts.list_looping_addresses(get_monotonic_time())
        return sorted({address.node for address in addresses})

    def is_crash_looping(self, failed_at: float) -> bool:
        """Return whether all that answer restart repeatedly, and one did so after `failed_at`."""
        addresses = {member.info.address for member in self.list_responsive_members()}
        return addresses <= self._restarts.list_looping_addresses(get_monotonic_time()) and any(
            self._restarts.starts[address].registered_at > failed_at - self._timeout
            for address in addresses
        )

    def is_disconnected(self, machine: str) -> bool:
        """Return whether other machines answer, and the link to each one has failed."""
        others = {member.info.machine for member in self.list_responsive_members()} - {machine}
        pairs = self.table.list_failed_pairs()
        return bool(others) and others <= {b.machine for a, b in pairs if a.machine == machine}

    def has_usable_disk(self, worker: WorkerInfo) -> bool:
        member = self.members.get(worker.worker_id)
        return member is None or member.report is None or member.report.is_disk_usable

    async def send_commands(
        self, endpoint: Call[AnyCommand, Reply], commands: Sequence[AnyCommand], timeout: float
    ) -> list[Reply]:
        """Return all replies, or raise once any of the workers fails, is a suspect or is lost.

        That includes one that has replied, because the others may still wait for it as a peer.
        """
        started_at, latencies = get_monotonic_time(), {}

        async def send_timed_command(command: AnyCommand) -> Reply:
            reply = await self.send_command(endpoint, command, timeout)
            latencies[command.worker_id] = get_monotonic_time() - started_at
            return reply

        members = filter(None, (self.members.get(command.worker_id) for command in commands))
        replies = await self.abort_on_suspicion(
            (command.worker_id for command in commands),
            run_until_first(
                run_all(map(send_timed_command, commands)), *map(self._raise_when_lost, members)
            ),
        )
        if any(isinstance(command, Fold) and not command.skips_backup for command in commands):
            self.table.forget_links(latencies)  # each has reached its backup
        if not any(isinstance(c, Finalize) and c.remote_sums for c in commands):
            self._report_stragglers(latencies)  # else another group may have caused the delay
        return replies

    async def send_command(
        self, endpoint: Call[AnyCommand, Reply], command: AnyCommand, timeout: float
    ) -> Reply:
        """Return the worker's reply. A failure raises once the worker to blame is suspended."""
        member = self.members.get(command.worker_id)
        if member is None:
            raise RequestError(ErrorCode.UNREACHABLE, f"worker {command.worker_id} is lost")
        call = self._network.call(member.info.address, endpoint, command, timeout)
        self._command_count += 1
        try:
            return await run_until_first(call, self._raise_when_lost(member))
        except RequestError as error:
            if error.code is ErrorCode.PEER_UNREACHABLE:
                if error.node not in self.members:
                    remote_error = RemoteTransferError(error.code, error.detail, error.node)
                    remote_error.caller = member.info
                    raise remote_error from None
                callee = self.members[error.node]
                await self.monitor.resolve_complaint(
                    self._record_failure(member, callee, str(error))
                )
            elif error.code is ErrorCode.NO_QUORUM:  # of the mask service, or only as seen by it
                detail = f"worker {member.info.address}: {error.detail}"
                raise RequestError(error.code, detail, node=command.worker_id) from None
            elif isinstance(error, RequestTimeoutError):
                partners = self._list_backups([member])
                complaint = Complaint(Symptom.COMMAND_TIMEOUT, [member], str(error), partners)
                await self.monitor.resolve_complaint(complaint)
            elif error.code is not ErrorCode.MISSING_STATE:
                self.monitor.suspend_workers([member], str(error), Fault.FAILED_COMMAND)
            raise
        finally:
            self._command_count -= 1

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
                member.reporting_sites.clear()
                self.monitor.suspend_workers([member], cause, Fault.REPORTED_UNREACHABLE)

    def report_link_failure(
        self,
        caller_id: str,
        callee_id: str,
        cause: str,
        *,
        is_callee_needed: bool = False,
        fault: Fault = Fault.FAILED_COMMAND,
    ) -> None:
        """Have the link probed. A callee that has the only copy of some state stays."""
        caller, callee = self.members.get(caller_id), self.members.get(callee_id)
        if caller and callee:
            complaint = self._record_failure(caller, callee, cause)._replace(fault=fault)
            if is_callee_needed:
                complaint = complaint._replace(is_callee_needed=True)
            self.monitor.submit_complaint(complaint)

    def suspend_machine(self, worker_id: str, cause: str, *faults: Fault) -> None:
        """Suspend every process on the machine of worker `worker_id`."""
        if member := self.members.get(worker_id):
            members = self.table.list_machine_workers(member.info.machine)
            self.monitor.suspend_workers(members, cause, Fault.FAILED_MACHINE, *faults)

    def _record_failure(self, caller: WorkerEntry, callee: WorkerEntry, cause: str) -> Complaint:
        caller.link_failure_count += 1
        callee.link_failure_count += 1
        failure = LinkHealth(get_monotonic_time(), is_failed=True)
        self.table.record_link(Link(caller.info, callee.info), failure)
        is_needed = callee.info.worker_id in self.sole_holder_ids
        return Complaint(
            Symptom.FAILED_TRANSFER, [caller, callee], cause, is_callee_needed=is_needed
        )

    def _list_backups(self, members: Sequence[WorkerEntry]) -> list[WorkerEntry]:
        backup_ids = self.placement.backup_ids if self.placement else {}
        backups = (self.members.get(backup_ids.get(m.info.worker_id, "")) for m in members)
        return [backup for backup in backups if backup and backup not in members]

    def _record_process_start(self, member: WorkerEntry) -> None:
        """Suspend a process in a crash loop until it has run longer than the previous one.

        Each move of its share, at an exit and at a return, deletes that share's staged chunks.
        """
        start = self._restarts.record_start(member.info, get_monotonic_time())
        if start and self._has_staged_chunks():
            cause = f"it has restarted {start.restart_count} times in quick succession"
            seconds = start.stable_seconds
            self.monitor.suspend_workers([member], cause, Fault.CRASH_LOOP, min_seconds=seconds)

    def _has_staged_chunks(self) -> bool:
        reports = (member.report for member in self.members.values() if member.report)
        return any(report.staged_memory_bytes or report.staged_disk_bytes for report in reports)

    async def _measure_silences(self) -> NoReturn:
        """A late check adds no more than a timely one, because an answer may be unread."""
        interval = self._timeout / CHECKS_PER_TIMEOUT
        while True:
            await asyncio.sleep(interval)
            for member in self.members.values():
                member.advance_time(interval, is_waiting=member.is_waiting)
            self.monitor.check_workers()

    async def _monitor_member(self, member: WorkerEntry) -> None:
        answered_at = get_monotonic_time()
        while True:
            generation, sent_at = self._generation, get_monotonic_time()
            command = self._build_reconcile(member.info)
            if member.info.credential_id in command.revoked_credentials:
                self._remove_member(member, RequestError(ErrorCode.FORBIDDEN, "it is revoked"))
                return
            if command.live_upload_ids != () or command.last_batch_ids:
                self.monitor.busy_at = sent_at
            if self._must_refuse_uploads(member):
                command = command.replace(live_upload_ids=())
            member.is_waiting = True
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
            self._record_answer(member)
            self._handle_report(member, report)
            is_busy = bool(command.live_upload_ids or self._command_count or report.served_bytes)
            if generation == self._generation:
                await self._generation_changed.wait(self._select_interval(is_busy=is_busy))
            if (id_count := len(command.live_upload_ids or ())) > MAX_UNDELAYED_UPLOAD_COUNT:
                due_at = answered_at + id_count * RECONCILE_SECONDS_PER_UPLOAD
                await asyncio.sleep(due_at - get_monotonic_time())

    def _must_refuse_uploads(self, member: WorkerEntry) -> bool:
        """A site with an old routing asks for the new one only once its stream stalls or fails."""
        worker_id, placement = member.info.worker_id, self.placement
        return self.is_slow(worker_id) and bool(placement and worker_id not in placement.worker_ids)

    def _select_interval(self, *, is_busy: bool) -> float:
        min_seconds = len(self.members) / MAX_BUSY_RECONCILES_PER_SECOND
        seconds = max(BUSY_RECONCILE_INTERVAL_SECONDS, min_seconds) if is_busy else math.inf
        return min(seconds, RECONCILE_INTERVAL_SECONDS)

    def _record_answer(self, member: WorkerEntry) -> None:
        was_suspect, member.is_waiting = member.is_suspect, False
        if member.record_answer(self.members.values(), self._timeout):
            self.monitor.suspend_workers([member], "it pauses repeatedly", Fault.STRAGGLER)
        if was_suspect:
            self.monitor.update_verdicts()

    def _handle_report(self, member: WorkerEntry, report: WorkerReport) -> None:
        previous, member.report = member.report, report
        if report.active_upload_ids or report.served_bytes:
            member.active_at = get_monotonic_time()
            member.reporting_sites.clear()
        if report.served_bytes:
            self.monitor.busy_at = get_monotonic_time()
        if report.ingress:
            member.ingress.add_sample(report.ingress)
        if report.is_draining:
            self._restarts.record_drain(member.info.address)
        self._on_report(member.info, report)
        if mirror_id := report.unreachable_mirror_id:
            cause = f"{member.info.address} cannot reach the mirror of its persisted chunks"
            self.report_link_failure(
                member.info.worker_id, mirror_id, cause, fault=Fault.REPORTED_UNREACHABLE
            )
        if (
            previous is None
            or previous.is_draining != report.is_draining
            or previous.is_disk_usable != report.is_disk_usable
        ):
            self._on_change()

    def _remove_member(self, member: WorkerEntry, error: RequestError) -> None:
        logger.warning("worker %s is lost: %s", member.info.address, error)
        del self.members[member.info.worker_id]
        member.lost.set()
        self.monitor.update_verdicts()
        self._on_loss(member.info)
        self._on_change()

    def _report_stragglers(self, latencies: dict[str, float]) -> None:
        worker_ids = self._stragglers.find_suspects(latencies, get_monotonic_time())
        if members := list(filter(None, map(self.members.get, worker_ids))):
            cause, partners = (
                "it is much slower than the other workers",
                self._list_backups(members),
            )
            self.monitor.submit_complaint(
                Complaint(Symptom.LATE_REPLIES, members, cause, partners, fault=Fault.STRAGGLER)
            )

    @staticmethod
    async def _raise_when_lost(member: WorkerEntry) -> NoReturn:
        await member.lost.wait()
        raise RequestError(ErrorCode.UNREACHABLE, f"worker {member.info.address} is lost")
