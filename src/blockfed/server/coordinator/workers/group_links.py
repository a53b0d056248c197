"""Finds what failed transfers of sums between groups have in common: a machine, or else a group.

While a round has uploads or sums, the regions also probe each other, so that the first attempt
avoids a cut link. See journal/bugs/region-blame.md.
"""

import asyncio
import itertools
import logging
from collections import Counter
from collections.abc import Callable, Mapping
from typing import NamedTuple, NoReturn

from blockfed.concurrency import Signal, get_monotonic_time, run_all
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.rules import health
from blockfed.server.coordinator.rules.failure_policy import Fault
from blockfed.server.coordinator.rules.reduction import Link
from blockfed.server.coordinator.rules.round import OpenRound
from blockfed.server.coordinator.workers.group import WorkerGroup
from blockfed.server.coordinator.workers.pool import RemoteTransferError

PROBE_INTERVAL_SECONDS = 1
FAILURE_LIFETIME_SECONDS = 1800  # each new attempt on a broken link delays a commit
MIN_FAILURE_COUNT = 2  # a link gets its second attempt only if every root has failed

Machine = tuple[str, str]  # the name of a group, and that of one of its machines

logger = logging.getLogger(__name__)


class _Failure(NamedTuple):
    ends: tuple[WorkerInfo, WorkerInfo]  # the reader of the sums, and their holder
    round_number: int
    failed_at: float

    @property
    def link(self) -> Link:
        return self.ends[0].group_name, self.ends[1].group_name

    @property
    def is_mask_failure(self) -> bool:
        return self.ends[0] == self.ends[1]

    @property
    def machines(self) -> set[Machine]:
        return set(map(_get_machine, self.ends))


class _MaskOutage(NamedTuple):
    round_number: int
    started_at: float  # the round's first mask failure
    group_names: set[str]  # those with a mask failure, and no later failure to read sums


class GroupLinks:
    def __init__(self, groups: Mapping[str, WorkerGroup]) -> None:
        self.cut_links: set[Link] = set()  # in both directions, as of the last probes
        self._cut_signal = Signal()
        self._groups = groups
        self._failures: list[_Failure] = []
        self._mask_retry_round_number: int | None = None
        self._is_mask_retry_due = False
        self._mask_outage = _MaskOutage(-1, 0, set())
        self._is_mask_service_awaited = False

    async def run_probes(self, is_needed: Callable[[], bool]) -> NoReturn:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            groups = [group for _, group in sorted(self._groups.items()) if group.assignment]
            pairs = itertools.combinations(groups if is_needed() else (), 2)
            await run_all(self._probe_groups(a, b) for a, b in pairs if a.region != b.region)

    async def raise_on_cut(self, is_avoidable: Callable[[], bool]) -> NoReturn:
        """Raise once the probes find a newly cut link that other roots or a relay would avoid."""
        while True:
            await self._cut_signal.wait()
            if is_avoidable():
                raise RequestError(ErrorCode.UNREACHABLE, "a link between two groups is cut")

    async def _probe_groups(self, first: WorkerGroup, second: WorkerGroup) -> None:
        """Test both directions, between other workers if possible. One machine may be at fault."""
        workers, others = first.pool.list_eligible_workers(), second.pool.list_eligible_workers()
        if not (workers and others):
            return
        links = [health.Link(workers[0], others[0]), health.Link(others[-1], workers[-1])]
        results = await run_all(map(first.pool.monitor.prober.test_link, links))
        names = {(first.name, second.name), (second.name, first.name)}
        if any(results):
            self.cut_links -= names
        elif None not in results and not names <= self.cut_links:
            logger.warning("groups %r and %r cannot reach each other", first.name, second.name)
            self.cut_links |= names
            self._cut_signal.notify()

    def start_attempt(self, round_number: int, duration_seconds: float) -> None:
        """Once per round, retry the groups with a mask failure before a link causes a suspension.

        A group's suspension can lose the sealed round, so the retries before it continue for
        `duration_seconds`. Without limits, a permanent mask failure would prevent every suspension.
        """
        outage = self._mask_outage
        self._is_mask_service_awaited = (
            outage.round_number == round_number
            and get_monotonic_time() < outage.started_at + duration_seconds
            and any(self._groups[name].is_active for name in outage.group_names)
        )
        self._is_mask_retry_due = self._mask_retry_round_number != round_number and any(
            f.is_mask_failure for f in self._failures
        )

    def count_failures(self, min_round_number: int = 0) -> Counter[Link]:
        """Return the recent failures between workers that still own chunks, and the cut links."""
        self._expire_failures()
        assignments = filter(None, (group.assignment for group in self._groups.values()))
        worker_ids = set[str]().union(*(a.placement.worker_ids for a in assignments))
        return Counter(self.cut_links) + Counter(
            f.link
            for f in self._failures
            if f.round_number >= min_round_number
            and all(end.worker_id in worker_ids for end in f.ends)
        )

    def record_mask_failure(self, worker: WorkerInfo, round_number: int) -> None:
        """Avoid the group of `worker`, which got no mask sums, as a root until a link fails."""
        self._failures.append(_Failure((worker, worker), round_number, get_monotonic_time()))
        if self._mask_outage.round_number != round_number:
            self._mask_outage = _MaskOutage(round_number, get_monotonic_time(), set())
        self._mask_outage.group_names.add(worker.group_name)

    def record_failure(self, error: RemoteTransferError, open_round: OpenRound) -> None:
        """Once no root avoids the link, suspend a machine. Suspend a group if that cannot help."""
        members = (g.pool.members.get(error.node or "") for g in self._groups.values())
        if (holder := next(filter(None, members), None)) is None:
            return
        failure = _Failure((error.caller, holder.info), open_round.number, get_monotonic_time())
        # A mask failure may have ended, so its group is tried before this link is tried again.
        self._failures = [f for f in self._failures if not f.is_mask_failure] + [failure]
        self._expire_failures()
        self._mask_outage.group_names.discard(error.caller.group_name)
        if self._is_mask_service_awaited:  # else its limit of failed steps would suspend the group
            self._groups[error.caller.group_name].failure_count = 0
        repeats = [f for f in self._failures if f.link == failure.link]
        if failure not in repeats or len(repeats) < MIN_FAILURE_COUNT:
            return
        if self._is_mask_retry_due:  # both directions of the link may fail in this attempt
            self._mask_retry_round_number = open_round.number
            return
        current = [
            f
            for f in self._failures
            if f.round_number == open_round.number and set(f.link) == set(failure.link)
        ]
        common_ends = [
            end for end in failure.ends if all(_get_machine(end) in f.machines for f in current)
        ]
        if ends := list(filter(self._has_replacement, common_ends)):
            worker = max(ends, key=lambda end: self._count_partners(_get_machine(end)))
            pool = self._groups[worker.group_name].pool
            pool.suspend_machine(worker.worker_id, str(error), Fault.FAILED_REMOTE_LINK)
        elif self._is_mask_service_awaited:
            return
        elif sum(f in current for f in repeats) >= MIN_FAILURE_COUNT:
            name = min(
                (end.group_name for end in common_ends or failure.ends),
                key=lambda name: (
                    -self._count_peers(name),
                    self._count_confined_updates(name, open_round),
                    open_round.group_update_counts[name],
                ),
            )
            logger.warning("group %r is suspended: %r cannot read from %r", name, *failure.link)
            self._groups[name].suspend_workers()

    def _has_replacement(self, worker: WorkerInfo) -> bool:
        members = self._groups[worker.group_name].pool.members.values()
        return any(
            member.report and not member.report.is_draining
            for member in members
            if member.info.machine != worker.machine
        )

    def _count_confined_updates(self, group_name: str, open_round: OpenRound) -> int:
        """Count the group's updates that no other active group may receive after a void.

        Their `allowed_regions` exclude those groups, or they are persisted, so their sites may
        have exited.
        """
        regions = {g.region for g in self._groups.values() if g.is_active and g.name != group_name}
        table = open_round.table
        return sum(
            table.get_member(site).persisted is not None
            or (member.allowed_regions is not None and regions.isdisjoint(member.allowed_regions))
            for site, member in table.members.items()
            if member.group_name == group_name and site in open_round.updates
        )

    def _count_partners(self, machine: Machine) -> int:
        return len({m for f in self._failures if machine in f.machines for m in f.machines})

    def _count_peers(self, group_name: str) -> int:
        return len({name for f in self._failures if group_name in f.link for name in f.link})

    def _expire_failures(self) -> None:
        """Also forget those that the loss of a worker explains."""
        oldest_time = get_monotonic_time() - FAILURE_LIFETIME_SECONDS
        self._failures = [
            failure
            for failure in self._failures
            if failure.failed_at > oldest_time
            and all(w.worker_id in self._groups[w.group_name].pool.members for w in failure.ends)
        ]


def _get_machine(worker: WorkerInfo) -> Machine:
    return worker.group_name, worker.machine
