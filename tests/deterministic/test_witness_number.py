"""The highest version number that a replica reports with a fork."""

from unittest.mock import AsyncMock, Mock, patch

from blockfed.server.metadata.store import StoreUnavailableError
from tests.deterministic.test_regressions import run_scenario


def get_reported_number(node):
    return node.service._witnesses.disk_evidence.get_highest_number()


def fail_state_reads(node):
    """Fail the replica's own reads of etcd. Its coordinator keeps the real store."""
    store = Mock(get=AsyncMock(side_effect=StoreUnavailableError("no reply")))
    return patch.object(node.service, "_store", store)


async def wait_for_commits(simulation, commit_count):
    state_store = simulation.cluster.find_leader().service.coordinator.context.state_store
    number = state_store.state.latest.number + commit_count
    await simulation.wait_until(lambda: state_store.state.latest.number >= number, "a commit")
    return state_store.state.latest.number


def test_witness_reports_a_version_that_it_stored_after_its_last_read_of_etcd():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        leader = simulation.cluster.find_leader()

        with fail_state_reads(leader):
            number = await wait_for_commits(simulation, 2)

        assert leader.service.state.latest.number < number
        assert get_reported_number(leader) == number

    run_scenario(scenario)


def test_divergent_witness_stores_and_reports_no_version_of_the_other_history():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        leader = simulation.cluster.find_leader()
        witness = next(node for node in simulation.cluster.replicas if node is not leader)
        confirm_history = AsyncMock(side_effect=StoreUnavailableError("the histories diverge"))
        witness.service._supervisor = Mock(
            confirm_history=confirm_history, describe_state=lambda: "rejoining"
        )

        with fail_state_reads(witness):
            max_number = await wait_for_commits(simulation, 1)
            await wait_for_commits(simulation, 3)

        paths = witness.disk.directory.glob("versions/*.jsonl")
        assert max(int(path.name.partition("-")[0]) for path in paths) <= max_number
        assert get_reported_number(witness) <= max_number
        confirm_history.side_effect = None
        with fail_state_reads(witness):
            number = await wait_for_commits(simulation, 2)
        assert get_reported_number(witness) >= number - 1  # the parent of its last vote

    run_scenario(scenario)
