"""A command that returns while a round is finalizing applies to that round."""

import asyncio

import pytest

from blockfed.protocol import control, membership, replicas, sites, workers
from blockfed.protocol.membership import SiteBatch
from blockfed.server.coordinator.api.membership import add_sites
from blockfed.transport.leader import LeaderClient
from tests.deterministic.test_regressions import connect_operator, run_scenario

DELAY_SECONDS = 2
parametrize_steps = pytest.mark.parametrize("step", [workers.FINALIZE.path, replicas.VOTE.path])


async def delay_commit(simulation, step):
    """Delay `step` of a round that has every site's update, and return the round's number."""
    await simulation.wait_for_progress()
    state_store = simulation.cluster.find_leader().service.coordinator.context.state_store
    started = asyncio.get_running_loop().create_future()

    def observe_step(name, is_reply, *_):
        if name == step and not is_reply:
            if not started.done() and len(state_store.round.updates) == len(state_store.sites):
                started.set_result(state_store.round.number)
            if started.done() and started.result() == state_store.round.number:
                return DELAY_SECONDS
        return None

    simulation.cluster.fabric.step_observers.append(observe_step)
    return await started


async def wait_for_record(simulation, number):
    versions = simulation.auditor.versions
    await simulation.wait_until(lambda: len(versions) > number, f"version {number} commits")
    return versions[number]


def run_until_checked(scenario, **options):
    """Run `scenario` without the history checker, which assumes fixed settings and sites."""

    class ScenarioFinishedError(Exception):
        pass

    async def run_and_stop(simulation):
        await scenario(simulation)
        raise ScenarioFinishedError

    with pytest.raises(pytest.fail.Exception) as failure:
        run_scenario(run_and_stop, **options)
    # `match=` would raise an AssertionError, which an xfail mark may expect for another reason.
    if not str(failure.value).rstrip().endswith(".ScenarioFinishedError"):
        raise failure.value


@parametrize_steps
def test_pause_keeps_the_round_open(step):
    async def scenario(simulation):
        number, operator = await delay_commit(simulation, step), connect_operator(simulation)

        await operator.call(control.SET_PAUSED, control.PauseRequest(is_paused=True))
        await asyncio.sleep(30)

        assert simulation.auditor.state.latest.number == number - 1
        await operator.call(control.SET_PAUSED, control.PauseRequest(is_paused=False))
        record = await wait_for_record(simulation, number)
        assert len(record.ledger.updates) == simulation.cluster.probe.site_count

    run_scenario(scenario)


@parametrize_steps
def test_raised_min_contributors_holds_the_block(step):
    async def scenario(simulation):
        number = await delay_commit(simulation, step)

        change = control.SettingsChange(values={"rounds.min_contributors": 5})
        await connect_operator(simulation).call(control.CHANGE_SETTINGS, change)

        health = (await wait_for_record(simulation, number)).ledger.blocks["trunk"]
        assert (health.contributor_count, health.hold_reason) == (4, "too_few_contributors")

    run_until_checked(scenario)


@parametrize_steps
def test_longer_duration_moves_the_deadline(step):
    async def scenario(simulation):
        number = await delay_commit(simulation, step)

        change = control.SettingsChange(values={"rounds.duration_seconds": 60})
        await connect_operator(simulation).call(control.CHANGE_SETTINGS, change)
        await asyncio.sleep(40)

        assert simulation.auditor.state.latest.number == number - 1
        await wait_for_record(simulation, number)

    run_until_checked(scenario)


@parametrize_steps
def test_revoked_site_is_not_counted(step):
    async def scenario(simulation):
        number = await delay_commit(simulation, step)
        revoked_site, *other_sites = simulation.workload.sites
        revoked_site.node.crash()
        simulation.auditor.is_void_justified = True

        request = membership.SiteName(name=revoked_site.name)
        await connect_operator(simulation).call(membership.REVOKE_SITE, request)

        record = await wait_for_record(simulation, number)
        assert record.ledger.updates_by_site.keys() == {site.name for site in other_sites}

    run_until_checked(scenario)


@parametrize_steps
def test_revoked_worker_does_not_compute_the_version(step):
    async def scenario(simulation):
        number = await delay_commit(simulation, step)
        revoked, *others = simulation.cluster.workers
        finalizing_workers = set()

        def observe_step(name, is_reply, _caller, callee, _message):
            is_open = simulation.auditor.state.latest.number < number
            if is_open and name == workers.FINALIZE.path and not is_reply:
                finalizing_workers.add(callee)

        request = membership.Revocation(name=revoked.name, credential_id=revoked.peer.credential_id)
        await connect_operator(simulation).call(membership.REVOKE_CREDENTIAL, request)
        simulation.cluster.fabric.step_observers.append(observe_step)

        record = await wait_for_record(simulation, number)
        assert finalizing_workers == set(others)
        assert len(record.ledger.updates) == simulation.cluster.probe.site_count

    run_until_checked(scenario)


def test_site_is_not_offered_a_candidate_that_a_revocation_then_replaces():
    """Its difference from the committed version would be the revoked site's update."""

    async def scenario(simulation):
        number = await delay_commit(simulation, replicas.VOTE.path)
        revoked_site, site, *_ = simulation.workload.sites
        leader = LeaderClient(site.node.network, simulation.cluster.replica_addresses)
        offered_digests = []

        async def poll_version():
            request = sites.VersionRequest(after=number - 1)
            while not (offer := await leader.call(sites.GET_VERSION, request)).digest:
                pass
            offered_digests.append(offer.digest)

        site.node.loop.create_task(poll_version())
        await asyncio.sleep(DELAY_SECONDS / 2)
        revoked_site.node.crash()
        simulation.auditor.is_void_justified = True
        request = membership.SiteName(name=revoked_site.name)
        await connect_operator(simulation).call(membership.REVOKE_SITE, request)

        record = await wait_for_record(simulation, number)
        await simulation.wait_until(lambda: offered_digests, "the site is offered a version")
        assert revoked_site.name not in record.ledger.updates_by_site
        assert offered_digests == [record.digest]

    run_until_checked(scenario)


def test_leader_without_a_majority_does_not_refuse_an_enrollment():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        leader = simulation.cluster.find_leader()
        context = leader.service.coordinator.context
        site = context.state_store.sites["site-0"].replace(credential_id="0" * 32)
        context.leadership.is_lost = True  # its successor may have revoked the site

        request = SiteBatch(sites=(site,))
        task = leader.loop.create_task(add_sites(context, simulation.node.peer, request))
        await simulation.wait_until(task.done, "the request ends")

        assert task.exception().code == "no_quorum"

    run_until_checked(scenario)
