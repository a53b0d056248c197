"""However a site's process exits, its accepted update survives a restart of the whole cluster."""

import subprocess
import sys

import pytest
from safetensors.numpy import save_file

from blockfed import Client
from tests.cluster.federation import TIMEOUT, Federation, add_noise, assert_is_mean
from tests.support import build_command, wait_until

SUBMIT_SOURCE = """
import multiprocessing, os, sys
from blockfed import Client

def submit_update():
    client = Client(sys.argv[1])
    base = client.fetch_version()
    tensors = {name: values + int(sys.argv[2]) / 100 for name, values in base.tensors.items()}
    client.submit_update(base, {n: v for n, v in tensors.items() if "fusion" in n}, {"fusion": 1})
    return client
"""
EXIT_SOURCES = [
    "submit_update().close()",
    "submit_update()",
    "submit_update(); raise RuntimeError",
    "multiprocessing.get_context('fork').Process(target=submit_update).start()",
]


@pytest.fixture(scope="module")
def shared_federation(tmp_path_factory):
    directory = tmp_path_factory.mktemp("federation")
    with Federation(directory, replica_count=1, worker_count=2, partitionable=False) as federation:
        yield federation


def start_site(directory, percent, exit_source):
    command = [sys.executable, "-c", SUBMIT_SOURCE + exit_source, directory, str(percent)]
    return subprocess.Popen(command)


def restart_nodes(nodes):
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()


def list_persisted_files(cluster):
    return [path for node in cluster.workers for path in node.data_directory.glob("persisted/*")]


def test_updates_of_exited_processes_survive_a_restart(federation):
    cluster, [observer] = federation.cluster, federation.add_clients(1)
    base = observer.fetch_version(timeout=TIMEOUT)
    processes = [
        start_site(federation.enroll_site(["xray"]), percent, source)
        for percent, source in enumerate(EXIT_SOURCES, 1)
    ]
    assert [process.wait(TIMEOUT) for process in processes] == [0, 0, 1, 0]

    restart_nodes([*cluster.replicas, *cluster.workers])
    version = observer.fetch_version(federation.close_round(), timeout=TIMEOUT)

    expected = {"fusion.weight": base.tensors["fusion.weight"] + 0.025}
    assert_is_mean(version, "fusion.weight", [expected])
    wait_until(lambda: not list_persisted_files(cluster))


def test_short_lived_client_resends_the_update_of_a_killed_process(federation):
    cluster, directory = federation.cluster, federation.enroll_site(["xray"])
    assert start_site(directory, 1, "submit_update(); os._exit(0)").wait(TIMEOUT) == 0
    assert not list_persisted_files(cluster)
    restart_nodes(cluster.workers)
    wait_until(lambda: cluster.operator.get_status(TIMEOUT).update_counts["accepted"] == 0)

    Client(directory).close()
    restart_nodes(cluster.workers)
    number = federation.close_round()

    assert cluster.operator.get_status(TIMEOUT).blocks["fusion"].last_round.contributor_count == 1
    with Client(directory) as client:
        wait_until(lambda: not client.pending_submissions)
        assert client.fetch_version(timeout=TIMEOUT).number == number


def test_file_command_that_times_out_leaves_its_update(federation, tmp_path):
    cluster, directory = federation.cluster, federation.enroll_site(["xray"])
    base_path, trained_path = tmp_path / "base.safetensors", tmp_path / "trained.safetensors"
    subprocess.run(build_command("fetch", directory, "--output", base_path), check=True)
    with Client(directory) as client:
        trained = add_noise(client.fetch_version(timeout=TIMEOUT), 0)
    save_file({name: trained[name] for name in ("fusion.weight", "fusion.bias")}, trained_path)
    options = "--base", base_path, "--count", "fusion=1", "--timeout", "5"

    process = subprocess.run(
        build_command("submit", directory, trained_path, *options), check=False
    )
    assert process.returncode  # the round is still open
    restart_nodes(cluster.workers)
    federation.close_round()

    assert cluster.operator.get_status(TIMEOUT).blocks["fusion"].last_round.contributor_count == 1


def test_connected_site_writes_nothing_to_the_workers_disks(federation):
    wait_until(lambda: not list_persisted_files(federation.cluster))
    with Client(federation.enroll_site(["xray"])) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        submission = client.submit_update(base, add_noise(base, 0), {"fusion": 1}, timeout=TIMEOUT)
        assert not list_persisted_files(federation.cluster)
        federation.close_round()
        submission.wait(TIMEOUT)

    assert not list_persisted_files(federation.cluster)
