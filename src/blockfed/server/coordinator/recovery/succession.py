"""Ends a term that the leader policy objects to, names the successor, and moves etcd's leader.

An objection that only saves time must persist, needs a follower that could do all that the leader
does, and ends at most one of a replica's terms in ten minutes.
"""

import asyncio
import math
import random
from collections import deque
from collections.abc import Awaitable, Callable, Collection
from typing import NoReturn, Protocol

import psutil

from blockfed.concurrency import get_monotonic_time
from blockfed.server.coordinator.recovery.replica_probes import ReplicaProber
from blockfed.server.coordinator.rules.leader_policy import (
    MIN_SYNC_SECONDS,
    Objection,
    Reason,
    ReplicaTable,
    judge_term,
    list_best_replicas,
    should_move_raft_leader,
)
from blockfed.server.metadata.leadership import Election, Leadership, ResignationError

CHECK_INTERVAL_SECONDS = 0.5
# For how long an objection must persist. The other replicas' rows are up to 2 s old.
PERSISTENCE_SECONDS = {
    Reason.BLOCKED_DISK: 4,
    Reason.NO_MAJORITY: 4,
    Reason.CUT_LINK: 4,
    Reason.DISTANCE: 4,
}
SYNC_PROBE_COUNT = 3  # in a row
SYNC_PROBE_INTERVAL_SECONDS = 2  # after probes that found no objection
RETRY_SECONDS = 10  # after no follower was eligible
HOLD_SECONDS = 600
# For how long it waits until no upload is in progress.
DEFERRAL_SECONDS = {Reason.CUT_LINK: 30, Reason.DISTANCE: 60}
MAX_IDLE_WRITE_BYTES = 32 << 20  # in the last `WRITE_WINDOW_SECONDS`
WRITE_WINDOW_SECONDS = 10
CANDIDACY_DELAY_SECONDS = 0.6  # longer than the election's random delay and its poll interval
RAFT_CHECK_INTERVAL_SECONDS = 1


class RaftMember(Protocol):
    async def is_raft_leader(self) -> bool: ...

    async def transfer_leadership(self, name: str) -> bool:
        """Return whether this member was etcd's leader, and that of replica `name` now is."""


class Succession:
    def __init__(
        self, prober: ReplicaProber, election: Election, member: RaftMember | None
    ) -> None:
        self._prober = prober
        self._election = election
        self._member = member  # None with an external etcd
        self._held_until: dict[Reason, float] = {}
        self._written_bytes: deque[int] = deque(
            maxlen=round(WRITE_WINDOW_SECONDS / CHECK_INTERVAL_SECONDS)
        )

    async def monitor_term(
        self,
        leadership: Leadership,
        list_eligible_followers: Callable[[], Awaitable[list[str]]],
        is_idle: Callable[[], bool],
    ) -> NoReturn:
        """Raise `ResignationError` once an objection to the term is confirmed."""
        reason, since, sync_probed_at = None, 0.0, -math.inf
        while True:
            if not self._prober.is_unreachable():  # as it may already be when the term starts
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            self._written_bytes.append(read_written_bytes())
            table, now = self._prober.build_table(), get_monotonic_time()
            objection = self._judge_term(table)
            # Its etcd member syncs in each renewal, which shows a slow disk before its own probe.
            round_trip_seconds = table.compute_distance(self._prober.name)
            is_write_slow = leadership.write_seconds > MIN_SYNC_SECONDS + 2 * round_trip_seconds
            is_disk_suspect = objection.reason is Reason.SLOW_DISK if objection else is_write_slow
            if is_disk_suspect:
                if now < sync_probed_at + SYNC_PROBE_INTERVAL_SECONDS:
                    continue
                objection, sync_probed_at = await self._confirm_slow_disk(), get_monotonic_time()
            if (objection and objection.reason) is not reason:
                reason, since = objection and objection.reason, now
            if not objection or now < self._held_until.get(objection.reason, now):
                continue
            is_deferred = now < since + DEFERRAL_SECONDS.get(objection.reason, 0)
            if now >= since + PERSISTENCE_SECONDS.get(objection.reason, 0) and (
                not is_deferred or is_idle()
            ):
                await self._resign(objection, list_eligible_followers)

    async def transfer_term(self, candidates: Collection[str]) -> None:
        """Name the best of `candidates`: a random one of equals, since one may fail to lead."""
        table = self._prober.build_table()
        successor = random.choice(list_best_replicas(table, candidates))
        if self._member and should_move_raft_leader(table, self._prober.name, successor):
            await self._member.transfer_leadership(successor)  # first, as it shortens the write
        await self._election.resign_leadership(successor)

    def compute_candidacy_delay(self) -> float:
        """Return how long this replica leaves a silent leader's term to a better follower."""
        table = self._prober.build_table()
        names = set(table.list_better_replicas(self._prober.name)) - {self._election.leader}
        return CANDIDACY_DELAY_SECONDS * bool(names)

    async def move_raft_leader(self) -> NoReturn:
        """Have etcd's leader follow the coordinator."""
        previous_leader = None
        while True:
            await asyncio.sleep(RAFT_CHECK_INTERVAL_SECONDS)
            leader, name = self._election.leader, self._prober.name
            is_stable, previous_leader = leader == previous_leader, leader
            if not (self._member and leader and is_stable):
                continue
            if not (
                should_move_raft_leader(self._prober.build_table(), name, leader)
                and await self._member.is_raft_leader()
            ):
                continue
            # The coordinator may have just failed, and one slow sync is no evidence.
            for _ in range(SYNC_PROBE_COUNT):
                if not should_move_raft_leader(await self._prober.measure_syncs(), name, leader):
                    break
            else:
                if self._election.leader != leader:
                    continue
                is_moved = await self._member.transfer_leadership(leader)
                # etcd refuses writes during an attempt, so a failed one is not repeated soon.
                await asyncio.sleep(RETRY_SECONDS if is_moved else HOLD_SECONDS)

    def _judge_term(self, table: ReplicaTable) -> Objection | None:
        return judge_term(
            table,
            self._prober.name,
            is_unreachable=self._prober.is_unreachable(),
            is_writing=self._written_bytes[-1] - self._written_bytes[0] > MAX_IDLE_WRITE_BYTES,
        )

    async def _confirm_slow_disk(self) -> Objection | None:
        objection = None
        for _ in range(SYNC_PROBE_COUNT):
            table = await self._prober.measure_syncs()
            self._written_bytes.append(read_written_bytes())
            objection = self._judge_term(table)
            if not objection or objection.reason is not Reason.SLOW_DISK:
                return None
        return objection

    async def _resign(
        self, objection: Objection, list_eligible_followers: Callable[[], Awaitable[list[str]]]
    ) -> None:
        """Return only if no candidate is eligible."""
        reason, candidates = objection
        if reason not in (Reason.UNREACHABLE, Reason.BLOCKED_DISK):
            candidates = [name for name in await list_eligible_followers() if name in candidates]
            is_optional = reason is not Reason.NO_MAJORITY
            seconds = HOLD_SECONDS if candidates and is_optional else RETRY_SECONDS
            self._held_until[reason] = get_monotonic_time() + seconds
            if not candidates:
                return
        raise ResignationError(reason.value, candidates)


def read_written_bytes() -> int:
    """Return the bytes that this process has written to disks. macOS does not count them."""
    process = psutil.Process()
    return int(process.io_counters().write_bytes) if hasattr(process, "io_counters") else 0
