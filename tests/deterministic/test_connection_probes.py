"""A leader is replaced if a site needs a relay and no follower can connect to it."""

import asyncio
import math

import pytest

from blockfed.protocol.relay import FORWARD
from blockfed.protocol.replicas import PROBE_CONNECTIONS
from blockfed.protocol.rpc import Role
from tests.deterministic.test_persistence import get_context
from tests.deterministic.test_regressions import run_scenario


def close_port(simulation, target, sources, keeps_connections=False):
    """With `keeps_connections`, the replicas' periodic calls continue. Return the undo function."""
    fabric = simulation.cluster.fabric

    def drop_request(path, is_reply, caller, callee, _message):
        is_pooled = keeps_connections and caller.peer.role is Role.REPLICA and path != FORWARD.path
        return 1000 if callee is target and caller in sources and not (is_reply or is_pooled) else 0

    def open_port():
        fabric.step_observers.remove(drop_request)
        fabric.closed_ports.clear()

    fabric.step_observers.append(drop_request)
    fabric.closed_ports.update((source, target) for source in sources)
    return open_port


async def start_term(simulation):
    """Return the leader, its followers, the sites' nodes and the epoch."""
    await simulation.wait_for_progress()
    cluster, leader = simulation.cluster, simulation.cluster.find_leader()
    followers = [node for node in cluster.replicas if node is not leader]
    sites = [node for node in cluster.fabric.nodes.values() if is_site(node)]
    assert len(sites) > 1
    return leader, followers, sites, get_epoch(simulation)


def is_site(node):
    return getattr(node, "peer", None) is not None and node.peer.role is Role.SITE


def get_epoch(simulation):
    return get_context(simulation).leadership.epoch


@pytest.mark.parametrize("keeps_connections", [False, True])
def test_leader_that_no_follower_can_connect_to_is_replaced_once(keeps_connections):
    async def scenario(simulation):
        leader, followers, sites, epoch = await start_term(simulation)
        sources = followers + (sites if keeps_connections else sites[1:])
        open_port = close_port(simulation, leader, sources, keeps_connections)

        await asyncio.sleep(60)
        assert simulation.cluster.find_leader() in followers
        await simulation.wait_for_progress()
        await asyncio.sleep(90)

        assert get_epoch(simulation) == epoch + 1
        open_port()

    run_scenario(scenario)


def test_leader_that_every_site_reaches_keeps_its_term_without_probes():
    async def scenario(simulation):
        leader, followers, _, epoch = await start_term(simulation)
        paths = set()
        simulation.cluster.fabric.step_observers.append(lambda path, *_: paths.add(path))
        open_port = close_port(simulation, leader, followers)

        await asyncio.sleep(90)

        assert get_epoch(simulation) == epoch
        assert PROBE_CONNECTIONS.path not in paths
        open_port()

    run_scenario(scenario)


@pytest.mark.parametrize("case", ["overload", "full_backlog", "one_relay", "no_successor"])
def test_leader_keeps_its_term_while_a_site_needs_a_relay(case):
    async def scenario(simulation):
        leader, followers, sites, epoch = await start_term(simulation)
        fabric, paths = simulation.cluster.fabric, set()
        fabric.step_observers.append(lambda path, *_: paths.add(path))
        sources = followers[:1] if case == "one_relay" else followers
        open_port = close_port(simulation, leader, sources + sites[1:])
        if case == "overload":  # requests time out, but the kernel accepts connections
            fabric.closed_ports.clear()
        elif case == "no_successor":
            fabric.closed_ports.add(tuple(followers))

        for _ in range(20):
            await asyncio.sleep(5)
            if case == "full_backlog":
                leader.loop.call_soon(leader.service.router.record_backlog)

        assert PROBE_CONNECTIONS.path in paths
        assert get_epoch(simulation) == epoch
        open_port()

    run_scenario(scenario)


@pytest.mark.parametrize("fault", ["full_disk", "mask_service", "workers"])
def test_leader_keeps_its_term_until_the_followers_could_commit(fault):
    async def scenario(simulation):
        leader, followers, sites, epoch = await start_term(simulation)
        cluster = simulation.cluster
        targets = {"mask_service": cluster.mask_nodes, "workers": cluster.workers}.get(fault, [])
        links = [(follower, target) for follower in followers for target in targets]
        cluster.fabric.blocked_until.update(dict.fromkeys(links, math.inf))
        if fault == "full_disk":
            followers[0].disk.full_until = math.inf
        open_port = close_port(simulation, leader, followers + sites[-1:])

        await asyncio.sleep(90)

        assert cluster.find_leader() is leader
        assert get_epoch(simulation) == epoch
        cluster.fabric.blocked_until.clear()
        followers[0].disk.full_until = 0
        await simulation.wait_until(lambda: cluster.find_leader() in followers, "a follower leads")
        open_port()

    run_scenario(scenario, is_masked=fault == "mask_service")
