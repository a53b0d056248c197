"""Decides from the replicas' health whether a term ends, and which replica follows. Pure.

A replica's score is the time of one replicated write: its sync, and its round trip to a majority.
A link counts only while large packets pass it too. See journal/leader-score.md.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from enum import Enum
from typing import NamedTuple

from blockfed.protocol.replicas import ReplicaHealth

MAX_SYNC_SECONDS = 30  # of a leader, even if its own writes or its followers' alerts explain it
MIN_SYNC_SECONDS = 0.25  # a shorter sync counts as 0, because a healthy disk's time varies
# A leader is replaced by a follower whose score is lower by both of these:
MIN_SCORE_RATIO = 1.5
MIN_SCORE_SECONDS = 0.02


class Reason(Enum):
    UNREACHABLE = "no replica or site has connected to this one for several seconds"
    BLOCKED_DISK = f"a sync has blocked for {MAX_SYNC_SECONDS} s"
    NO_MAJORITY = "this replica reaches no majority, but another one does"
    SLOW_DISK = "this replica's syncs are much slower than another one's"
    CUT_LINK = "another replica reaches more replicas directly"
    DISTANCE = "another replica is much closer to a majority"


class Objection(NamedTuple):
    reason: Reason
    candidates: Collection[str] = ()  # empty: the next election decides


@dataclass(frozen=True)
class ReplicaTable:
    replica_count: int
    rows: Mapping[str, ReplicaHealth]  # by the name of each replica that has answered recently

    def compute_distance(self, name: str) -> float:
        """Return the round trip to the last replica of a majority, or infinity without one."""
        row = self.rows[name]
        round_trips = [0.0]
        for peer_name, seconds in row.round_trip_seconds.items():
            peer = self.rows.get(peer_name)
            # Within a region, a round trip shows only the load of the two processes.
            is_local = row.region is None or (peer is not None and peer.region == row.region)
            reverse_seconds = peer.round_trip_seconds.get(name, seconds) if peer else seconds
            round_trips.append(0 if is_local else min(seconds, reverse_seconds))
        round_trips.sort()
        index = self.replica_count // 2
        return round_trips[index] if index < len(round_trips) else math.inf

    def compute_score(self, name: str) -> float:
        if name not in self.rows:
            return math.inf
        sync_seconds = self.rows[name].sync_seconds
        return self.compute_distance(name) + sync_seconds * (sync_seconds >= MIN_SYNC_SECONDS)

    def list_better_replicas(self, name: str) -> list[str]:
        """Return those with a clearly lower score, unless they are worse connected."""
        score = self.compute_score(name)
        return [
            other
            for other in self.rows
            if _is_better(self.compute_score(other), score)
            and name not in self.list_better_connected(other)
        ]

    def list_better_connected(self, name: str) -> list[str]:
        """Return those that reach more replicas. Between regions, sites share such a cut link."""
        if not (row := self.rows.get(name)) or row.region is None:
            return []
        own_names = {name, *row.round_trip_seconds}
        return [
            other
            for other, other_row in self.rows.items()
            if own_names < {other, *other_row.round_trip_seconds}
            and other_row.sync_seconds < MIN_SYNC_SECONDS
        ]


def judge_term(
    table: ReplicaTable, leader: str, *, is_unreachable: bool, is_writing: bool
) -> Objection | None:
    """Return why another replica should lead.

    With `is_writing`, the leader's own data delays its syncs, as it would any successor's.
    """
    rows = table.rows
    if is_unreachable:
        return Objection(Reason.UNREACHABLE)
    if rows[leader].sync_seconds > MAX_SYNC_SECONDS:
        names = [name for name, row in rows.items() if row.can_vote and name != leader]
        if len(names) > table.replica_count // 2:  # no successor does better on a shared disk
            return Objection(Reason.BLOCKED_DISK, names)
    candidates = [name for name in table.list_better_replicas(leader) if rows[name].can_vote]
    if not candidates:
        candidates = [name for name in table.list_better_connected(leader) if rows[name].can_vote]
        return Objection(Reason.CUT_LINK, candidates) if candidates else None
    distance = table.compute_distance(leader)
    if math.isinf(distance):
        return Objection(Reason.NO_MAJORITY, candidates)
    if rows[leader].sync_seconds >= MIN_SYNC_SECONDS:
        return None if is_writing else Objection(Reason.SLOW_DISK, candidates)
    return Objection(Reason.DISTANCE, candidates)


def list_best_replicas(table: ReplicaTable, candidates: Collection[str]) -> list[str]:
    """Return the `candidates` than which no other one is clearly better."""
    return [n for n in candidates if set(table.list_better_replicas(n)).isdisjoint(candidates)]


def should_move_raft_leader(table: ReplicaTable, member: str, leader: str) -> bool:
    """Return whether etcd's leader `member` delays the writes of the coordinator `leader`.

    Within one region both may stay apart: one machine's loss then needs only one election.
    """
    if member == leader or leader not in table.rows[member].round_trip_seconds:
        return False
    if leader not in table.rows or member in table.list_better_replicas(leader):
        return False  # that term may be about to end
    is_remote = table.rows[member].region != table.rows[leader].region
    return is_remote or leader in table.list_better_replicas(member)


def _is_better(score: float, other_score: float) -> bool:
    return MIN_SCORE_RATIO * score + MIN_SCORE_SECONDS < other_score
