"""The leader's contact with the workers: membership, reconciliation and commands."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, NoReturn

from blockfed.concurrency import Result, Signal, get_monotonic_time, run_all, run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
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
from blockfed.server.coordinator.rules.failure_policy import (
    FIRST_SUSPENSION_SECONDS,
    MAX_SUSPENSION_SECONDS,
    SUSPECT_SILENCE_RATIO,
    Evidence,
    Fault,
    Suspension,
    Verdict,
    can_stage_update,
    compute_suspension,
    judge_workers,
)
from blockfed.server.coordinator.workers.link_history import LinkHistory
from blockfed.server.coordinator.workers.stragglers import StragglerDetector

RECONCILE_INTERVAL_SECONDS = 1
# A reconcile lists every upload, so one after each batch would cost the square of their number.
MAX_UNDELAYED_UPLOAD_COUNT = 1000
RECONCILE_SECONDS_PER_UPLOAD = 5e-5
RETRY_INTERVAL_SECONDS = 0.2
CHECKS_PER_TIMEOUT = 40
MIN_REPORTING_SITES = 2
CRASH_LOOP_RESTART_COUNT = 3
MAX_DRAIN_LOOP_SECONDS = 180  # between two starts; a later one after a drain was planned
LATENCY_SMOOTHING = 0.1

logger = logging.getLogger(__name__)


class RemoteTransferError(RequestError):
    """`caller` could not read from worker `node`, which is not in its pool."""

    caller: WorkerInfo


@dataclass(eq=False)
class WorkerEntry(Evidence):
    is_waiting: bool = False  # for the answer to a reconcile
    # The last time that it reported a chunk from or to a site. It starts at the registration,
    # because sites' first reports may concern the previous process at this address.
    active_at: float = field(default_factory=get_monotonic_time)
    reconcile_seconds: float = 0  # a moving average, which no other worker affects
    link_failure_count: int = 0  # failed transfers to or from other workers
    reporting_sites: set[str] = field(default_factory=set)  # those that cannot reach it
    lost: asyncio.Event = field(default_factory=asyncio.Event)


class _LinkFailure(NamedTuple):
    """The last failed transfer between two machines."""

    failed_at: float
    suspended_id: str
    is_machine_suspended: bool


class _ProcessStart(NamedTuple):
    """The first registration of the latest process at an address."""

    worker_id: str
    registered_at: float
    restart_count: int  # consecutive ones
    has_drained: bool = False
    previous_interval: float = 0  # in seconds, since the previous registration

    @property
    def stable_seconds(self) -> float:
        """The uptime after which a crash loop counts as ended."""
        return max(2 * self.previous_interval, FIRST_SUSPENSION_SECONDS[Fault.CRASH_LOOP])


class WorkerPool:
    """Collects the evidence for `judge_workers`. A worker is a member until it is lost."""

    def __init__(
        self,
        network: Network,
        timeout: float,
        build_reconcile: Callable[[WorkerInfo], Reconcile],
        on_report: Callable[[WorkerInfo, WorkerReport], None],
        on_change: Callable[[], None],
        on_loss: Callable[[WorkerInfo], None] = lambda _: None,
    ) -> None:
        self.members: dict[str, WorkerEntry] = {}  # by worker ID
        self.update_bytes = 0  # of the largest possible update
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
        self._suspensions: dict[str, Suspension] = {}  # by worker ID
        self._suspects_changed = Signal()
        self._link_failures: dict[frozenset[str], _LinkFailure] = {}  # by pair of machines
        self._link_history = LinkHistory(2 * MAX_SUSPENSION_SECONDS)
        self._process_starts: dict[Address, _ProcessStart] = {}
        self._stragglers = StragglerDetector()

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._measure_silences())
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
        verdicts = self._judge_members().items()
        return [member.info for member, verdict in verdicts if verdict is Verdict.ELIGIBLE]

    def can_stage_update(self, worker: WorkerInfo) -> bool:
        return can_stage_update(worker, self.update_bytes)

    def has_silent_member(self) -> bool:
        min_seconds = SUSPECT_SILENCE_RATIO * self._timeout
        return any(member.silent_seconds >= min_seconds for member in self.members.values())

    def is_answering(self, worker_id: str) -> bool:
        member = self.members.get(worker_id)
        return member is not None and not member.is_overdue(self._timeout)

    async def abort_on_suspicion(
        self, worker_ids: Iterable[str], awaitable: Awaitable[Result]
    ) -> Result:
        """Return the result of `awaitable`, or raise once one of the workers is a suspect."""
        return await run_until_first(awaitable, self.raise_on_suspicion(list(worker_ids)))

    async def raise_on_suspicion(self, worker_ids: Iterable[str]) -> NoReturn:
        members = list(filter(None, map(self.members.get, sorted(worker_ids))))
        await self._suspects_changed.wait_until(lambda: any(m.is_suspect for m in members))
        address = next(member.info.address for member in members if member.is_suspect)
        raise RequestError(ErrorCode.UNREACHABLE, f"worker {address} does not answer")

    async def raise_when_empty(self) -> NoReturn:
        for member in list(self.members.values()):
            await member.lost.wait()
        raise RequestError(ErrorCode.UNREACHABLE, "every worker of a group is lost")

    def list_crash_looping_nodes(self) -> list[str]:
        return sorted({address.node for address in self._list_crash_looping_addresses()})

    def is_crash_looping(self, failed_at: float) -> bool:
        """Return whether all that answer restart repeatedly, and one did so after `failed_at`."""
        addresses = {member.info.address for member in self.list_responsive_members()}
        return addresses <= self._list_crash_looping_addresses() and any(
            self._process_starts[address].registered_at > failed_at - self._timeout
            for address in addresses
        )

    def _list_crash_looping_addresses(self) -> set[Address]:
        now = get_monotonic_time()
        return {
            address
            for address, start in self._process_starts.items()
            if start.restart_count >= CRASH_LOOP_RESTART_COUNT
            and now < start.registered_at + min(start.stable_seconds, MAX_SUSPENSION_SECONDS)
        }

    def is_disconnected(self, machine: str) -> bool:
        """Return whether other machines answer, and the link to each one has failed."""
        others = {member.info.machine for member in self.list_responsive_members()} - {machine}
        return bool(others) and all(self._link_history.has_failure(machine, m) for m in others)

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
        if any(isinstance(command, Fold) for command in commands):  # each has reached its backup
            self._link_history.record_success(latencies)
        if not any(isinstance(c, Finalize) and c.remote_sums for c in commands):
            self._suspend_straggler(latencies)  # else another group may have caused the delay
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
                if error.node not in self.members:
                    remote_error = RemoteTransferError(error.code, error.detail, error.node)
                    remote_error.caller = member.info
                    raise remote_error from None
                self.report_link_failure(command.worker_id, error.node or "", str(error))
            elif error.code is ErrorCode.NO_QUORUM:  # of the mask service, or only as seen by it
                detail = f"worker {member.info.address}: {error.detail}"
                raise RequestError(error.code, detail, node=command.worker_id) from None
            elif error.code is not ErrorCode.MISSING_STATE:
                self._suspend_members([member], str(error), Fault.FAILED_COMMAND)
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
                self._suspend_members([member], cause, Fault.REPORTED_UNREACHABLE)

    def report_link_failure(
        self,
        caller_id: str,
        callee_id: str,
        cause: str,
        *,
        is_callee_needed: bool = False,
        fault: Fault = Fault.FAILED_COMMAND,
    ) -> None:
        """Suspend one end of a broken link: the one that has been part of more of them.

        A callee that has the only copy of some state stays. Once the suspension of one process has
        not repaired the link between two machines, each failure suspends a whole machine. So does
        one at a machine whose processes have failed with several others.
        """
        caller, callee = self.members.get(caller_id), self.members.get(callee_id)
        if caller is None or callee is None:
            return
        caller.link_failure_count += 1
        callee.link_failure_count += 1
        is_callee_needed = is_callee_needed or callee_id in self.sole_holder_ids
        ends = [caller] if is_callee_needed else [callee, caller]
        now, eligible_workers = get_monotonic_time(), self.list_eligible_workers()
        self._link_history.record_failure(caller.info, callee.info, now, self.members)
        for end in ends:
            other_end = callee if end is caller else caller
            if self._link_history.is_isolated(end.info.machine, other_end.info.machine):
                if any(worker.machine == end.info.machine for worker in eligible_workers):
                    self.suspend_machine(end.info.worker_id, cause, fault)
                return
        ends_at, duration = self._suspensions.get(callee_id, Suspension())
        is_source_suspended = ends_at - duration + self._timeout / 2 < now < ends_at
        is_last_machine = {worker.machine for worker in eligible_workers} == {caller.info.machine}
        if is_source_suspended and is_last_machine and callee.info.machine != caller.info.machine:
            self.suspend_machine(caller_id, cause, fault)  # the others then serve again
            return
        if any(end.info not in eligible_workers for end in ends):
            return  # a concurrent failure has removed this link
        member = max(ends, key=lambda end: end.link_failure_count)
        worker_id = member.info.worker_id
        machines = frozenset({caller.info.machine, callee.info.machine})
        last = self._link_failures.get(machines)
        is_repeated = (
            last is not None
            and len(machines) > 1
            and now < last.failed_at + 2 * MAX_SUSPENSION_SECONDS
            and last.suspended_id in self.members  # else that process had ended
            and (last.is_machine_suspended or last.suspended_id != worker_id)
        )
        self._link_failures[machines] = _LinkFailure(now, worker_id, is_repeated)
        if is_repeated:
            self.suspend_machine(worker_id, cause, fault)
        else:
            self._suspend_members([member], cause, fault)

    def suspend_machine(self, worker_id: str, cause: str, *faults: Fault) -> None:
        """Suspend every process on the machine of worker `worker_id`."""
        if member := self.members.get(worker_id):
            members = [m for m in self.members.values() if m.info.machine == member.info.machine]
            self._suspend_members(members, cause, Fault.FAILED_MACHINE, *faults)

    def _record_process_start(self, member: WorkerEntry) -> None:
        """Suspend a process in a crash loop until it has run longer than the previous one.

        Each move of its share, at an exit and at a return, deletes that share's staged chunks.
        """
        info, now = member.info, get_monotonic_time()
        previous = self._process_starts.get(info.address)
        if previous and previous.worker_id == info.worker_id:
            return
        restart_count, interval = 0, now - previous.registered_at if previous else 0
        if previous and interval < (
            MAX_DRAIN_LOOP_SECONDS if previous.has_drained else 2 * MAX_SUSPENSION_SECONDS
        ):
            restart_count = previous.restart_count + 1
        self._process_starts[info.address] = _ProcessStart(
            info.worker_id, now, restart_count, previous_interval=interval
        )
        if restart_count >= CRASH_LOOP_RESTART_COUNT and self._has_staged_chunks():
            cause = f"it has restarted {restart_count} times in quick succession"
            seconds = self._process_starts[info.address].stable_seconds
            self._suspend_members([member], cause, Fault.CRASH_LOOP, min_seconds=seconds)

    def _has_staged_chunks(self) -> bool:
        reports = (member.report for member in self.members.values() if member.report)
        return any(report.staged_memory_bytes or report.staged_disk_bytes for report in reports)

    def _judge_members(self) -> dict[Evidence, Verdict]:
        members, now = self.members.values(), get_monotonic_time()
        return judge_workers(members, self._suspensions, self.update_bytes, self._timeout, now)

    async def _measure_silences(self) -> NoReturn:
        """A late check adds no more than a timely one, because an answer may be unread."""
        interval = self._timeout / CHECKS_PER_TIMEOUT
        while True:
            await asyncio.sleep(interval)
            for member in self.members.values():
                member.advance_time(interval, is_waiting=member.is_waiting)
            if not all(map(self.is_answering, self.members)):
                self._update_suspects()

    def _update_suspects(self) -> None:
        for member, verdict in self._judge_members().items():
            if member.is_suspect != (verdict is Verdict.SUSPECT):
                member.is_suspect = not member.is_suspect
                if member.is_suspect:
                    message = "worker %s is a suspect: it has not answered for %.1f s"
                    logger.warning(message, member.info.address, member.silent_seconds)
                self._suspects_changed.notify()
                self._on_change()

    async def _monitor_member(self, member: WorkerEntry) -> None:
        answered_at = get_monotonic_time()
        while True:
            generation, sent_at = self._generation, get_monotonic_time()
            command = self._build_reconcile(member.info)
            if member.info.credential_id in command.revoked_credentials:
                self._remove_member(member, RequestError(ErrorCode.FORBIDDEN, "it is revoked"))
                return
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
            if generation == self._generation:
                await self._generation_changed.wait(RECONCILE_INTERVAL_SECONDS)
            if (id_count := len(command.live_upload_ids or ())) > MAX_UNDELAYED_UPLOAD_COUNT:
                due_at = answered_at + id_count * RECONCILE_SECONDS_PER_UPLOAD
                await asyncio.sleep(due_at - get_monotonic_time())

    def _record_answer(self, member: WorkerEntry) -> None:
        was_suspect, member.is_waiting = member.is_suspect, False
        if fault := member.record_answer(self.members.values(), self._timeout):
            self._suspend_members([member], "it pauses repeatedly", fault)
        if was_suspect:
            self._suspects_changed.notify()
            self._on_change()

    def _handle_report(self, member: WorkerEntry, report: WorkerReport) -> None:
        previous, member.report = member.report, report
        if report.active_upload_ids or report.served_bytes:
            member.active_at = get_monotonic_time()
            member.reporting_sites.clear()
        if report.is_draining and (start := self._process_starts.get(member.info.address)):
            self._process_starts[member.info.address] = start._replace(has_drained=True)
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
        self._update_suspects()
        self._on_loss(member.info)
        self._on_change()

    def _suspend_straggler(self, latencies: dict[str, float]) -> None:
        worker_ids = self._stragglers.find_suspects(latencies, get_monotonic_time())
        if suspects := list(filter(None, map(self.members.get, worker_ids))):
            member = max(suspects, key=lambda suspect: suspect.reconcile_seconds)
            commanded = filter(None, map(self.members.get, latencies))
            members = [other for other in commanded if other.info.machine == member.info.machine]
            if not set(members).issubset(suspects):  # else its whole machine is slow
                members = [member]
            cause = "it is much slower than the other workers"
            self._suspend_members(members, cause, Fault.STRAGGLER)

    def _suspend_members(
        self, members: Sequence[WorkerEntry], cause: str, *faults: Fault, min_seconds: float = 0
    ) -> None:
        now, worker_ids = get_monotonic_time(), {member.info.worker_id for member in members}
        self._suspensions = suspensions = {
            key: s
            for key, s in self._suspensions.items()
            if now < s.ends_at + MAX_SUSPENSION_SECONDS
        }
        previous = [suspensions.get(worker_id, Suspension()) for worker_id in worker_ids]
        if not (new := compute_suspension(faults, previous, self._timeout, now, min_seconds)):
            return
        eligible_ids = {worker.worker_id for worker in self.list_eligible_workers()}
        if eligible_ids and eligible_ids <= worker_ids:  # the others replace the last workers
            self._suspensions = {key: s._replace(ends_at=now) for key, s in suspensions.items()}
        for member in members:
            logger.warning(
                "worker %s is suspended for %g s: %s",
                member.info.address,
                new.duration_seconds,
                cause,
            )
            self._suspensions[member.info.worker_id] = new
            member.reporting_sites.clear()
        self._on_change()

    @staticmethod
    async def _raise_when_lost(member: WorkerEntry) -> NoReturn:
        await member.lost.wait()
        raise RequestError(ErrorCode.UNREACHABLE, f"worker {member.info.address} is lost")
