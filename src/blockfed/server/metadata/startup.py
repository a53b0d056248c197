"""Decides whether and how a stopped etcd member may start. No I/O.

Raft assumes that a voter never forgets. etcd does not check this, so a member with an empty or
outdated disk could form a majority that lacks acknowledged writes. Such a member must rejoin.

A replica with an old or empty disk rejoins etcd as a learner, and copies the retained versions
before it votes. So does one that has seen another copy of a disk than the majority, which a random
marker of each start reveals, but only after an accepted loss: until then it is a witness. A
placeholder keeps etcd's quorum at a majority of all replicas.

A member that crashes three times replaces its data from its peers only if the same binary runs from
an empty directory and a member of the quorum runs the same release. Otherwise the data stays.
"""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from enum import Enum, auto

from blockfed.server.metadata.identity import DiskIdentity

GRACE_PERIOD_SECONDS = 30.0
FOUNDER_ORDER_TIMEOUT_SECONDS = 2.0


class StartupAction(Enum):
    WAIT_FOR_BOOTSTRAP = auto()
    RECORD_FOUNDERS = auto()
    WAIT_FOR_PEERS = auto()
    START = auto()
    REJOIN = auto()


@dataclass(frozen=True)
class StartupView:
    name: str
    member_count: int
    identity: DiskIdentity  # already merged with `peers`
    has_log: bool
    peers: Mapping[str, DiskIdentity]  # those that answered the latest exchange, by name
    majority_seconds: float = 0.0  # for how long a majority, this member included, has answered
    has_run: bool = False  # this process has already run etcd on this disk
    is_absence_confirmed: bool = False  # peers saw this disk run while the absent peers were down
    witness: str | None = None  # a worker or site that has seen a newer generation of this disk
    requires_verified_disk: bool = False  # as in `MemberSupervisor`
    stop_witness_names: frozenset[str] = frozenset()  # as in `clean_stop`
    running_names: frozenset[str] = frozenset()  # the peers whose generations advance
    is_divergent: bool = False  # as in `PeerGroup`


def compute_majority(member_count: int) -> int:
    return member_count // 2 + 1


def choose_startup_action(view: StartupView) -> StartupAction:
    identity = view.identity
    if view.member_count == 1 and view.has_log:
        return StartupAction.START  # no other copy exists
    if identity.must_rejoin or view.is_divergent or _belongs_to_other_cluster(view):
        return StartupAction.REJOIN
    if not identity.founder_disk_ids:
        is_founding = _may_record_founders(view)
        return StartupAction.RECORD_FOUNDERS if is_founding else StartupAction.WAIT_FOR_BOOTSTRAP
    if not (view.has_log or identity.is_unstarted_founder):
        return StartupAction.REJOIN
    if not _is_disk_verified(view):
        return StartupAction.WAIT_FOR_PEERS
    if not view.has_log and _has_preceding_founder(view):
        return StartupAction.WAIT_FOR_BOOTSTRAP
    return StartupAction.START


def _belongs_to_other_cluster(view: StartupView) -> bool:
    counts = Counter(peer.founder_disk_ids for peer in view.peers.values() if peer.has_started)
    del counts[view.identity.founder_disk_ids]
    return max(counts.values(), default=0) >= compute_majority(view.member_count)


def _may_record_founders(view: StartupView) -> bool:
    """Only the first member by name founds a cluster, and only if every disk is unused."""
    return len(view.peers) == view.member_count - 1 and all(
        view.name < name and not (peer.founder_disk_ids or peer.has_started)
        for name, peer in view.peers.items()
    )


def _is_disk_verified(view: StartupView) -> bool:
    """Return whether waiting for more peers is unlikely to expose this disk as outdated."""
    if view.has_run or len(view.peers) == view.member_count - 1:
        return True
    # A majority of peers includes another member of every quorum that this disk was part of.
    valid_names = {
        name
        for name, peer in view.peers.items()
        if peer.has_started
        and not peer.must_rejoin
        and peer.founder_disk_ids == view.identity.founder_disk_ids
    }
    if (valid_peer_count := len(valid_names)) >= compute_majority(view.member_count):
        return True
    if view.stop_witness_names and view.stop_witness_names <= valid_names & view.running_names:
        return True
    if view.witness or view.requires_verified_disk:
        return False  # an absent member may be the only one with what this disk has lost
    if view.is_absence_confirmed and valid_peer_count + 1 >= compute_majority(view.member_count):
        return True
    return view.majority_seconds >= GRACE_PERIOD_SECONDS


def _has_preceding_founder(view: StartupView) -> bool:
    """Founders start in turn: those that start together block 1 s on each other's peer port."""
    return view.majority_seconds < FOUNDER_ORDER_TIMEOUT_SECONDS and any(
        name < view.name and peer.is_unstarted_founder for name, peer in view.peers.items()
    )
