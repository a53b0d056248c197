"""With the default timeouts, one machine's fault at any step delays the rounds by at most 5 s."""

import asyncio

import pytest

from blockfed.protocol import replicas, sites, workers
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.rpc import Role
from blockfed.server.metadata.leadership import LEADER_KEY
from tests.deterministic import workload
from tests.deterministic.store import BATCH_STEP, STATE_STEP, SimulatedStore
from tests.deterministic.test_regressions import connect_operator, delay_next_request, run_scenario

MAX_DELAY_SECONDS = {"worker": 5, "leader": 5, "follower": 5, "leader+worker": 7}
FAULT_SECONDS = 30
STEPS = (
    sites.STAGE_CHUNKS.path,
    workers.FOLD.path,
    BATCH_STEP,
    workers.FINALIZE.path,
    replicas.VOTE.path,
    STATE_STEP,
    sites.READ_CHUNKS.path,
)


async def measure_rounds(simulation, step, inject_fault):
    """Return the seconds from the next `step` until two more versions have every site's update."""
    started, versions = asyncio.get_running_loop().create_future(), simulation.auditor.versions

    def observe_step(name, is_reply, caller, *_):
        is_vote_read = name == sites.READ_CHUNKS.path and caller.peer.role is not Role.SITE
        if name == step and not (is_reply or is_vote_read or started.done()):
            started.set_result((simulation.scheduler.now, len(versions)))
            inject_fault()

    simulation.cluster.fabric.step_observers.append(observe_step)
    started_at, version_count = await started
    await simulation.wait_until(lambda: len(versions) >= version_count + 2, "two rounds commit")
    site_count = simulation.cluster.probe.site_count
    assert {len(version.ledger.updates) for version in versions[version_count:]} == {site_count}
    return simulation.scheduler.now - started_at


@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize(
    ("role", "fault"),
    [("worker", "cut_power"), *((role, "pause_node") for role in MAX_DELAY_SECONDS)],
)
def test_fault_adds_at_most_the_target_delay(role, fault, step, monkeypatch):
    monkeypatch.setattr(workload, "MAX_TRAINING_SECONDS", 0.1)
    durations = []

    async def scenario(simulation):
        cluster = simulation.cluster
        await simulation.wait_for_progress()
        values = {"rounds.close_when_complete": True, "rounds.duration_seconds": 600}
        await connect_operator(simulation).call(CHANGE_SETTINGS, SettingsChange(values=values))
        await simulation.wait_for_progress()
        leader = cluster.find_leader()
        follower = next(node for node in cluster.replicas if node is not leader)
        nodes = {"leader": leader, "follower": follower, "worker": cluster.workers[0]}

        def inject_fault():
            for name in role.split("+"):
                getattr(simulation.injector, fault)(nodes[name], FAULT_SECONDS)

        durations.append(await measure_rounds(simulation, step, lambda: None))
        durations.append(await measure_rounds(simulation, step, inject_fault))
        values = {"rounds.close_when_complete": False, "rounds.duration_seconds": 4}
        await connect_operator(simulation).call(CHANGE_SETTINGS, SettingsChange(values=values))

    run_scenario(scenario)
    assert durations[1] - durations[0] <= MAX_DELAY_SECONDS[role]


def test_new_leader_offers_the_workers_before_its_first_assignment():
    """Without a routing, every site would download the whole version from a replica."""

    async def scenario(simulation):
        await simulation.wait_for_progress()
        simulation.injector.cut_power(simulation.cluster.find_leader(), FAULT_SECONDS)
        await delay_next_request(simulation, workers.ASSIGN.path, 5)
        leader, request = simulation.cluster.find_leader(), sites.VersionRequest()

        offer = await simulation.node.network.call(leader.address, sites.GET_VERSION, request, 2)

        assert leader.service.coordinator.context.groups[DEFAULT_GROUP_NAME].assignment is None
        assert set(offer.routing.addresses) == {node.address for node in simulation.cluster.workers}

    run_scenario(scenario)


def test_replica_does_not_name_the_lost_leader_during_its_own_takeover(monkeypatch):
    transact, winners = SimulatedStore.transact, []

    async def delay_first_reply(store, transaction):
        result = await transact(store, transaction)
        if result.succeeded and LEADER_KEY in transaction.puts and not winners:
            winners.append(asyncio.get_running_loop().node)
            await asyncio.sleep(1)
        return result

    async def scenario(simulation):
        await simulation.wait_for_progress()
        simulation.injector.cut_power(simulation.cluster.find_leader(), FAULT_SECONDS)
        monkeypatch.setattr(SimulatedStore, "transact", delay_first_reply)
        await simulation.wait_until(lambda: winners, "a replica has won the election")
        address, request = winners[0].address, sites.VersionRequest()

        offer = await simulation.node.network.call(address, sites.GET_VERSION, request, 5)

        assert offer.digest in {version.digest for version in simulation.auditor.versions}

    run_scenario(scenario)
