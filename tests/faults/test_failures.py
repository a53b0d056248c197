"""Each failure that docs/guarantees.md lists, in the middle of a round, on real processes."""

import resource
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from blockfed.protocol.sites import GET_VERSION, VersionRequest
from blockfed.testing.faults import disks
from blockfed.testing.faults.chunk_files import corrupt_chunk, list_intact_digests
from blockfed.testing.faults.experiment import wait_until
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS
from tests.faults.harness import start_scenario


@pytest.fixture(scope="module")
def shared_scenario(tmp_path_factory):
    directory = tmp_path_factory.mktemp("failures")
    settings = {"worker_timeout_seconds": 3, "batch_delay_seconds": 0.05}
    with start_scenario(directory, cluster=settings) as scenario:
        yield scenario


@pytest.fixture
def scenario(shared_scenario):
    shared_scenario.cluster.heal()  # a test that failed may have left a partition
    shared_scenario.cluster.wait_until_ready()
    shared_scenario.wait_for_replicas()
    return shared_scenario


def submit_and_go_offline(scenario):
    updates = scenario.submit_updates(scenario.sites[:2])
    for site in updates:
        site.client.close(persist=False)
    return updates


def finish_round(scenario, earlier_updates):
    with ThreadPoolExecutor() as executor:  # every client's timeout on a lost node runs at once
        executor.submit(scenario.get_status)
        executor.submit(scenario.observer.fetch_version, scenario.number)
        updates = earlier_updates | scenario.submit_updates(scenario.sites[2:4])
    scenario.close_round()
    return updates


def test_site_that_dies_mid_upload_is_not_counted_until_it_resumes(scenario):
    site = scenario.sites[4]
    aborted_update = scenario.abort_upload(site, 0.5)
    scenario.assert_counted(finish_round(scenario, submit_and_go_offline(scenario)))

    updates = submit_and_go_offline(scenario)
    site.reopen_client()  # sends the rest from the outbox
    wait_until(lambda: scenario.get_status().update_counts["accepted"] == 3, "the resumed update")

    scenario.assert_counted(finish_round(scenario, updates | {site: aborted_update}))


FAULTS = {
    "kill": lambda cluster, node: node.kill(),
    "pause": lambda cluster, node: node.pause(),
    "drain": lambda cluster, node: node.stop(),
    "one_way": lambda cluster, node: cluster.partition([node], one_way=True),
}


@pytest.mark.parametrize("fault", ["kill", "pause", "drain"])
def test_worker_loss_keeps_the_updates_of_offline_sites(scenario, fault):
    updates, worker = submit_and_go_offline(scenario), scenario.cluster.workers[1]

    FAULTS[fault](scenario.cluster, worker)
    updates = finish_round(scenario, updates)

    scenario.restart_nodes([worker])
    scenario.assert_counted(updates)


def test_worker_that_only_sites_cannot_reach_costs_one_timeout(scenario):
    updates, sites = submit_and_go_offline(scenario), scenario.sites[2:4]
    # Both sites must need the worker. Chunk 0 is in the trunk, which every site trains.
    routing = scenario.cluster.operator.call(GET_VERSION, VersionRequest(), 60).routing
    worker = next(w for w in scenario.cluster.workers if w.address == routing.get_address(0))
    arguments = [scenario.create_update(site) for site in sites]

    scenario.cluster.partition_from_sites([worker])
    started_at = time.monotonic()
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda site, pair: site.submit_update(*pair), sites, arguments))
    scenario.close_round()

    assert time.monotonic() - started_at < 2 * TRANSFER_TIMEOUT_SECONDS
    scenario.restart_nodes([worker])
    scenario.assert_counted(updates | {s: u for s, (u, _) in zip(sites, arguments, strict=True)})


@pytest.mark.parametrize("have_exited", [False, True], ids=["resend", "replay"])
def test_loss_of_owner_and_backup_voids_the_round_and_keeps_its_updates(scenario, have_exited):
    updates, workers = scenario.submit_updates(scenario.sites[:2]), scenario.cluster.workers[:2]
    for site, update in updates.items() if have_exited else ():
        site.exit_client(update)

    for action in ("pause", "kill"):
        for worker in workers:
            getattr(worker, action)()
    updates = finish_round(scenario, updates)

    assert f"voiding round {scenario.number}" in scenario.cluster.get_leader().read_log()
    scenario.restart_nodes(workers)
    scenario.assert_counted(updates)


@pytest.mark.parametrize("fault", ["kill", "pause", "one_way"])
def test_leader_loss_keeps_the_updates_of_offline_sites(scenario, fault):
    updates, leader = submit_and_go_offline(scenario), scenario.cluster.get_leader()

    FAULTS[fault](scenario.cluster, leader)
    updates = finish_round(scenario, updates)

    scenario.cluster.heal()
    leader.resume()  # it must not act on its old epoch
    leader.start()
    scenario.assert_counted(updates)


def test_isolated_leader_stores_nothing_while_the_majority_commits_every_round(scenario):
    leader, first_number = scenario.cluster.get_leader(), scenario.number + 1

    scenario.cluster.partition([leader])
    for _ in range(3):
        scenario.assert_counted(finish_round(scenario, scenario.submit_updates(scenario.sites[:2])))

    assert not list(leader.data_directory.glob(f"versions/{first_number:08d}-*"))
    scenario.cluster.heal()
    scenario.wait_for_replicas()
    assert disks.list_stored_digests(leader.data_directory, scenario.number)


def test_nothing_commits_without_a_majority_and_the_round_resumes_after_healing(scenario):
    updates, cluster = submit_and_go_offline(scenario), scenario.cluster

    for replica in cluster.replicas:
        cluster.partition([replica])
    with pytest.raises(TimeoutError, match="no_quorum"):
        cluster.close_round(timeout=4)
    with pytest.raises(TimeoutError, match="no_quorum"):
        scenario.sites[2].client.fetch_version(timeout=4)
    cluster.heal()

    assert scenario.get_status().latest.number == scenario.number
    scenario.assert_counted(finish_round(scenario, updates))


def test_cluster_restarts_unattended_after_every_node_is_killed(scenario):
    updates = scenario.submit_updates(scenario.sites[:2])

    for node in scenario.cluster.nodes:
        node.pause()
    scenario.restart_nodes(scenario.cluster.nodes)

    scenario.assert_counted(finish_round(scenario, updates))


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_replica_with_a_lost_disk_catches_up_and_then_forms_a_majority(scenario, disk):
    leader = scenario.cluster.get_leader()
    replica, other = (node for node in scenario.cluster.replicas if node is not leader)
    snapshot = replica.directory / "snapshot"
    replica.kill()
    shutil.copytree(replica.data_directory, snapshot) if disk == "old" else snapshot.mkdir()
    scenario.restart_nodes([replica])
    scenario.assert_counted(finish_round(scenario, submit_and_go_offline(scenario)))
    updates = submit_and_go_offline(scenario)

    replica.kill()
    shutil.rmtree(replica.data_directory)
    snapshot.rename(replica.data_directory)
    scenario.restart_nodes([replica])
    other.kill()
    updates = finish_round(scenario, updates)

    for number in range(scenario.number + 1):
        assert disks.list_stored_digests(replica.data_directory, number)
    other.start()
    scenario.assert_counted(updates)


def test_replica_with_a_full_disk_declines_to_vote_and_raises_an_alert(scenario):
    replica, limits = scenario.cluster.get_leader(), resource.getrlimit(resource.RLIMIT_FSIZE)

    resource.prlimit(replica.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    scenario.assert_counted(finish_round(scenario, submit_and_go_offline(scenario)))

    wait_until(lambda: scenario.get_status().replicas[replica.name].alerts, "an alert")
    assert not disks.list_stored_digests(replica.data_directory, scenario.number)
    assert disks.list_stored_digests(replica.data_directory, scenario.number - 1)
    resource.prlimit(replica.pid, resource.RLIMIT_FSIZE, limits)
    scenario.wait_for_replicas()  # the alert must end without another round
    assert disks.list_stored_digests(replica.data_directory, scenario.number)


def test_corrupt_chunks_are_never_served_and_are_repaired_from_a_peer(scenario):
    cluster = scenario.cluster
    digests = sorted(cluster.operator.get_record(scenario.number).chunk_digests)
    copies = [  # each chunk stays intact on one replica only
        (replica.data_directory, digest)
        for index, digest in enumerate(digests)
        for replica in cluster.replicas
        if replica is not cluster.replicas[index % 3]
    ]

    [record_path] = cluster.replicas[0].data_directory.glob(f"versions/{scenario.number:08d}-*")
    record_content = record_path.read_bytes()

    for data_directory, digest in copies:
        corrupt_chunk(data_directory, digest, offset=100)
    disks.corrupt_file(record_path, offset=100)
    scenario.restart_nodes(cluster.workers)  # they must read the version from the replicas

    scenario.assert_counted(finish_round(scenario, submit_and_go_offline(scenario)))
    wait_until(
        lambda: all(digest in list_intact_digests(directory) for directory, digest in copies),
        "the scrub to repair every chunk",
    )
    wait_until(lambda: record_path.read_bytes() == record_content, "the repair of the record")
