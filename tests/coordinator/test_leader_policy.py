"""Which replica should lead, given the table of their health."""

import asyncio
from types import SimpleNamespace

import pytest

from blockfed.concurrency import run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import ReplicaHealth, ReplicaProbeReply
from blockfed.protocol.rpc import Address
from blockfed.server.coordinator.recovery.replica_probes import ReplicaProber
from blockfed.server.coordinator.rules.leader_policy import (
    Reason,
    ReplicaTable,
    judge_term,
    list_best_replicas,
    should_move_raft_leader,
)
from blockfed.storage.disk_monitor import DiskMonitor
from tests.virtual_time import run_in_virtual_time

NAMES = ("us", "eu", "asia")
ROUND_TRIPS = {frozenset(NAMES[:2]): 0.08, frozenset(NAMES[::2]): 0.15, frozenset(NAMES[1:]): 0.25}


def build_table(has_regions=False, syncs=None, cut_links=(), non_voters=()):
    rows = {
        name: ReplicaHealth(
            region=name if has_regions else None,
            sync_seconds=(syncs or {}).get(name, 0.01),
            can_vote=name not in non_voters,
            round_trip_seconds={
                peer: ROUND_TRIPS[frozenset((name, peer))]
                for peer in NAMES
                if peer != name and (name, peer) not in cut_links
            },
        )
        for name in NAMES
    }
    return ReplicaTable(len(NAMES), rows)


@pytest.mark.parametrize(
    ("leader", "options", "expected"),
    [
        pytest.param("asia", {}, None, id="load_in_one_region"),
        pytest.param("eu", {"has_regions": True}, None, id="equal_distance"),
        pytest.param("asia", {"has_regions": True}, (Reason.DISTANCE, ["us", "eu"]), id="distant"),
        pytest.param("us", {"syncs": {"us": 0.2}}, None, id="noisy_disk"),
        pytest.param("us", {"syncs": dict.fromkeys(NAMES, 0.5)}, None, id="shared_slow_disk"),
        pytest.param(
            "us", {"syncs": {"us": 0.5, "eu": 0.4}}, (Reason.SLOW_DISK, ["asia"]), id="slow_disk"
        ),
        pytest.param("us", {"syncs": {"us": 5}, "non_voters": NAMES}, None, id="no_other_voter"),
        pytest.param("us", {"cut_links": [("us", "eu")]}, None, id="one_cut_link"),
        pytest.param(
            "us",
            {"cut_links": [("us", "eu"), ("us", "asia")]},
            (Reason.NO_MAJORITY, ["eu", "asia"]),
            id="no_majority",
        ),
    ],
)
def test_term_ends_only_for_a_clearly_better_replica(leader, options, expected):
    table = build_table(**options)

    assert judge_term(table, leader, is_unreachable=False, is_writing=False) == expected


@pytest.mark.parametrize(("seconds", "expected"), [(29, None), (31, Reason.BLOCKED_DISK)])
def test_own_writes_explain_a_slow_sync_but_not_a_blocked_one(seconds, expected):
    table = build_table(syncs={"us": seconds})

    objection = judge_term(table, "us", is_unreachable=False, is_writing=True)

    assert (objection and objection.reason) == expected


def test_successor_is_the_best_of_the_candidates():
    table = build_table(has_regions=True)

    assert list_best_replicas(table, ["asia", "eu"]) == ["eu"]
    assert list_best_replicas(table, ["asia"]) == ["asia"]
    assert list_best_replicas(table, ["unknown"]) == ["unknown"]


@pytest.mark.parametrize(
    ("member", "leader", "options", "expected"),
    [
        pytest.param("eu", "us", {}, False, id="one_region"),
        pytest.param("eu", "us", {"syncs": {"eu": 0.5}}, True, id="slow_member"),
        pytest.param("eu", "us", {"has_regions": True}, True, id="other_region"),
        pytest.param("eu", "asia", {"has_regions": True}, False, id="worse_coordinator"),
        pytest.param(
            "eu", "us", {"has_regions": True, "cut_links": [("eu", "us")]}, False, id="cut"
        ),
    ],
)
def test_raft_leader_follows_the_coordinator_if_that_shortens_writes(
    member, leader, options, expected
):
    assert should_move_raft_leader(build_table(**options), member, leader) == expected


def run_prober(tmp_path, seconds, passes_large_packets=True):
    """Return whether a replica that nobody calls is unreachable, and the peers that it reaches."""

    async def answer_probe(address, _endpoint, probe, timeout):
        if probe.padding and not passes_large_packets:
            await asyncio.sleep(timeout)
            raise RequestError(ErrorCode.UNREACHABLE, "no progress")
        health = build_table().rows[address.node]
        return ReplicaProbeReply(health=health, is_relaying=False, padding=probe.padding)

    async def run_probes():
        replicas = [Address(node=name, host="127.0.0.1", port=1) for name in NAMES]
        network = SimpleNamespace(call=answer_probe)
        prober = ReplicaProber("us", replicas, network, 3, DiskMonitor(tmp_path))
        await run_until_first(prober.run_probes(), asyncio.sleep(seconds))
        return prober.is_unreachable(), set(prober.build_table().rows["us"].round_trip_seconds)

    return run_in_virtual_time(run_probes())


@pytest.mark.parametrize(("seconds", "is_unreachable"), [(9, False), (20, True)])
def test_peers_that_answer_but_never_call_show_that_it_is_unreachable(
    tmp_path, seconds, is_unreachable
):
    assert run_prober(tmp_path, seconds) == (is_unreachable, {"eu", "asia"})


def test_link_that_loses_only_large_packets_does_not_count(tmp_path):
    assert run_prober(tmp_path, 80)[1] == {"eu", "asia"}
    assert run_prober(tmp_path, 80, passes_large_packets=False)[1] == set()
