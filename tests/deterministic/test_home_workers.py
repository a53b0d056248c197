"""Sites call the leader through their home workers, and continue if those fail or lie."""

import asyncio
import contextlib
import dataclasses

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.home.messages import CALL_HOME, HOME_ENDPOINTS, SEND_CALLS
from blockfed.protocol.membership import REVOKE_SITE, SiteName
from blockfed.protocol.rpc import Role
from blockfed.protocol.sites import GET_VERSION, VersionRequest
from blockfed.protocol.versioning import MIN_PROTOCOL_VERSION
from blockfed.server.coordinator.api import versions
from blockfed.server.coordinator.home import routes
from blockfed.server.worker.home import MAX_CALLS_PER_SITE
from blockfed.transport.leader import LeaderClient
from tests.deterministic import test_regions
from tests.deterministic.mutations import ANSWER_CALL, MUTATIONS, Mutation
from tests.deterministic.schedule import run_schedule
from tests.deterministic.test_regressions import block_links, connect_operator, run_scenario


@contextlib.contextmanager
def record_calls(simulation):
    """Yield the growing list of the sites' calls of each round, as (caller, callee)."""
    calls, observers = [], simulation.cluster.fabric.step_observers

    def record_call(path, is_reply, caller, callee, _message):
        if path in HOME_ENDPOINTS and not is_reply and caller.name.startswith("site-"):
            calls.append((caller, callee))

    observers.append(record_call)
    yield calls
    observers.remove(record_call)


def list_direct_callers(calls):
    return [caller.name for caller, callee in calls if callee.peer.role is Role.REPLICA]


def get_home(simulation, site):
    return simulation.cluster.fabric.nodes[site.service._leader.home.address.node]


async def wait_for_homes(simulation):
    await simulation.wait_for_progress()
    await simulation.wait_for_progress()


async def run_call(simulation, site, request, timeout):
    call = site.loop.create_task(site.service._leader.call(GET_VERSION, request))
    await simulation.wait_until(call.done, "the call ends", timeout)
    return call.result()


@pytest.fixture
def crowded_federation(monkeypatch):
    """The leader treats four sites as it does 10,000."""
    monkeypatch.setattr(routes, "DIRECT_SITE_COUNT", 2)
    monkeypatch.setattr(routes, "RETRY_SECONDS_PER_SITE", 5)
    monkeypatch.setattr(versions, "choose_poll_seconds", lambda _: 20)


@pytest.mark.parametrize("is_masked", [False, True])
def test_rounds_need_no_direct_call_and_no_worker_sees_a_key(is_masked):
    async def scenario(simulation):
        await wait_for_homes(simulation)
        site, first_index = simulation.workload.sites[0], len(simulation.scheduler.trace)

        with record_calls(simulation) as calls:
            await simulation.wait_for_progress()
            await simulation.wait_until(lambda: site.node.service.pending_updates, "an update")
            exit_task = site.node.loop.create_task(site.persist_updates())
            await simulation.wait_until(exit_task.done, "the update is persisted")

        assert exit_task.result()
        assert len(calls) > 12
        assert list_direct_callers(calls) == []
        key = site.node.service._leader.home._key.hex()
        assert key in str(simulation.scheduler.trace[:first_index])
        assert key not in str(simulation.scheduler.trace[first_index:])

    run_scenario(scenario, is_masked=is_masked)


def test_site_of_the_previous_release_gets_no_home():
    async def scenario(simulation):
        site = simulation.workload.sites[0].node
        site.peer = dataclasses.replace(site.peer, protocol_version=MIN_PROTOCOL_VERSION)
        await wait_for_homes(simulation)

        with record_calls(simulation) as calls:
            await simulation.wait_for_progress()

        assert {callee.peer.role for caller, callee in calls if caller is site} == {Role.REPLICA}
        assert set(list_direct_callers(calls)) == {site.name}

    run_scenario(scenario)


def test_sites_without_a_home_keep_every_promise(monkeypatch):
    monkeypatch.setattr(routes, "supports_feature", lambda *_: False)

    results = [run_schedule(seed) for seed in range(8)]

    assert [result.format_report() for result in results if result.failures] == []
    assert not any(CALL_HOME.path in line for result in results for line in result.format_trace())


def test_sites_that_cannot_reach_the_leader_lose_no_round():
    async def scenario(simulation):
        await wait_for_homes(simulation)
        cluster, versions = simulation.cluster, simulation.auditor.versions
        block_links(simulation, cluster.find_leader(), [s.node for s in simulation.workload.sites])
        start = len(versions)

        await asyncio.sleep(20)

        assert {len(record.ledger.updates) for record in versions[start:]} == {4}
        cluster.fabric.blocked_until.clear()

    run_scenario(scenario)


@pytest.mark.parametrize("fault", ["crash", "pause", "cut_from_site", "cut_from_leader"])
def test_failed_home_worker_delays_a_call_by_two_seconds(fault):
    async def scenario(simulation):
        await wait_for_homes(simulation)
        site, injector = simulation.workload.sites[0].node, simulation.injector
        home, number = get_home(simulation, site), simulation.auditor.state.latest.number
        if fault == "crash":
            injector.crash_node(home, 20)
        elif fault == "pause":
            injector.pause_node(home, 20)
        else:
            peer = site if fault == "cut_from_site" else simulation.cluster.find_leader()
            for link in (home, peer), (peer, home):
                simulation.cluster.fabric.blocked_until[link] = simulation.scheduler.now + 20

        offer = await run_call(simulation, site, VersionRequest(), timeout=3.25)

        assert offer.attestation.claims.version.number >= number
        await asyncio.sleep(30)
        await wait_for_homes(simulation)
        with record_calls(simulation) as calls:
            await simulation.wait_for_progress()
        assert list_direct_callers(calls) == []

    run_scenario(scenario)


@pytest.mark.usefixtures("crowded_federation")
@pytest.mark.parametrize("fault", ["crash_node", "pause_node"])
@pytest.mark.parametrize("role", [Role.REPLICA, Role.WORKER])
def test_many_sites_avoid_the_leader_after_a_failure(fault, role):
    async def scenario(simulation):
        await wait_for_homes(simulation)
        home = get_home(simulation, simulation.workload.sites[0].node)
        node = home if role is Role.WORKER else simulation.cluster.find_leader()
        number = simulation.auditor.state.latest.number

        with record_calls(simulation) as calls:
            getattr(simulation.injector, fault)(node, 60)
            await simulation.wait_until(
                lambda: all(
                    site.updates[-1].base.number > number + 1 for site in simulation.workload.sites
                ),
                "every site has trained from two new versions",
                timeout=25,
            )

        assert list_direct_callers(calls) == []

    run_scenario(scenario)


@pytest.mark.usefixtures("crowded_federation")
def test_many_sites_keep_every_promise():
    results = [run_schedule(seed) for seed in range(8)]

    assert [result.format_report() for result in results if result.failures] == []


@pytest.mark.parametrize("name", [name for name in MUTATIONS if "home_worker" in name])
def test_tags_make_a_faulty_home_worker_harmless(name):
    with Mutation({ANSWER_CALL: MUTATIONS[name].wrappers[ANSWER_CALL]}, "").apply():
        results = [run_schedule(seed, features=()) for seed in range(6)]

    assert [result.format_report() for result in results if result.failures] == []
    lines = [line for result in results for line in result.format_trace(is_verbose=False)]
    assert any(" is not from " in line for line in lines)


@pytest.mark.parametrize(
    "change", [{"name": "site-1", "credential_id": "site-1"}, {"key_id": "other"}]
)
def test_worker_cannot_pass_a_call_on_under_another_identity(change):
    async def scenario(simulation):
        await wait_for_homes(simulation)
        site, requests = simulation.workload.sites[0].node, []
        home = get_home(simulation, site)

        def record_request(path, is_reply, caller, _callee, message):
            if path == CALL_HOME.path and caller is site and not is_reply:
                requests.append(message)

        simulation.cluster.fabric.step_observers.append(record_request)
        await run_call(simulation, site, VersionRequest(), timeout=1)
        peer = dataclasses.replace(site.peer, **change)
        call = home.loop.create_task(home.service._home.answer_call(peer, requests[0]))
        await simulation.wait_until(call.done, "the leader answers")

        assert call.exception().code is ErrorCode.FORBIDDEN
        assert "the call is not from" in call.exception().detail

    run_scenario(scenario)


def test_revoked_site_is_refused_by_the_leader_although_its_home_serves_it():
    async def scenario(simulation):
        await wait_for_homes(simulation)
        workload = simulation.workload
        workload.is_stopping = True
        await simulation.wait_until(
            lambda: all(u.outcome for site in workload.sites for u in site.updates), "all are idle"
        )
        await asyncio.sleep(10)
        site = workload.sites[-1].node
        get_home(simulation, site).service.router.check_peer = lambda _: None
        await connect_operator(simulation).call(REVOKE_SITE, SiteName(name=site.name))

        with record_calls(simulation) as calls, pytest.raises(RequestError, match="revoked"):
            await run_call(simulation, site, VersionRequest(), timeout=1)

        assert [callee.peer.role for _, callee in calls][:2] == [Role.WORKER, Role.REPLICA]
        workload.sites.pop()

    run_scenario(scenario)


def test_calls_above_a_sites_limit_go_to_the_leader_and_the_worker_forgets_abandoned_ones():
    async def scenario(simulation):
        await wait_for_homes(simulation)
        site, batch_sizes = simulation.workload.sites[0].node, []
        service = get_home(simulation, site).service._home
        client = LeaderClient(site.network, simulation.cluster.replica_addresses)
        first_call = site.loop.create_task(client.call(GET_VERSION, VersionRequest()))
        await simulation.wait_until(first_call.done, "the client has a home")

        def record_batch(path, is_reply, _caller, _callee, message):
            if path == SEND_CALLS.path and not is_reply:
                batch_sizes.append(len(message.calls))

        simulation.cluster.fabric.step_observers.append(record_batch)
        with record_calls(simulation) as calls:
            request = VersionRequest(after=10**6)
            polls = [site.loop.create_task(client.call(GET_VERSION, request)) for _ in range(50)]
            await asyncio.sleep(0.9)

        assert len(service._calls) >= service._call_counts[site.peer] == MAX_CALLS_PER_SITE
        assert len(list_direct_callers(calls)) >= 50 - MAX_CALLS_PER_SITE
        assert max(batch_sizes) > 4
        for poll in polls:
            site.loop.call_soon(poll.cancel)
        await asyncio.sleep(25)
        assert service._call_counts[site.peer] <= 2

    run_scenario(scenario)


def test_restricted_site_uses_no_home_outside_its_regions():
    async def scenario(simulation):
        await wait_for_homes(simulation)
        cluster = simulation.cluster
        site = cluster.fabric.nodes["site-2"]
        workers = [node for node in cluster.workers if node.region == "eu"]
        assert get_home(simulation, site) in workers

        with record_calls(simulation) as calls:
            for node in workers:
                simulation.injector.crash_node(node, 40)
            await asyncio.sleep(39)

        callees = {callee for caller, callee in calls if caller is site}
        assert cluster.find_leader() in callees
        assert callees <= {*workers, *cluster.replicas}

    test_regions.run_scenario(scenario, allowed_regions={"site-2": ("eu",)})
