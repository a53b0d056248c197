"""Many rounds: garbage collection during a fetch, and resources that must stay flat."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from unittest import mock

import psutil
import pytest

from blockfed.client import attestation
from blockfed.client.fetch import VersionUnavailableError
from blockfed.client.leases import VersionLease
from blockfed.server.coordinator.records import ACTION_PREFIX
from blockfed.server.deployment.nodes import WORKER_FILE_NAME, WorkerConfig
from blockfed.server.replica import retained_versions
from blockfed.server.replica.etcd_copies import read_prefix_copy
from blockfed.storage.records import read_record, write_record
from blockfed.testing.faults.chunk_files import list_intact_digests
from blockfed.testing.faults.experiment import wait_until
from blockfed.testing.faults.plan import Plan
from blockfed.testing.history import Probe
from tests.faults.harness import start_scenario

CHUNK_BYTES = 256 << 10
PLAN = Plan(probe=Probe(chunk_bytes=CHUNK_BYTES, chunk_count=1), retained_version_count=2)


@contextmanager
def start_mixed_staging_scenario(directory):
    options = {"worker_count": 2, "partitionable": False}
    sections = {"retention": {"daily_versions": 0}, "cluster": {"batch_delay_seconds": 0.02}}
    with start_scenario(directory, PLAN, options, **sections) as scenario:
        # One worker stages in memory, and the other in spill files.
        worker = scenario.cluster.workers[0]
        path = worker.directory / WORKER_FILE_NAME
        write_record(path, read_record(path, WorkerConfig).replace(staging_memory_bytes=0))
        scenario.restart_nodes([worker])
        yield scenario


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    with start_mixed_staging_scenario(tmp_path_factory.mktemp("endurance")) as scenario:
        yield scenario


def list_chunk_digests(scenario):
    return set().union(*(list_intact_digests(r.data_directory) for r in scenario.cluster.replicas))


@pytest.mark.parametrize("is_numbered", [False, True], ids=["latest", "numbered"])
@pytest.mark.parametrize("received_chunk_count", [0, 3])
def test_fetch_across_garbage_collection_gives_a_whole_version_or_a_typed_error(
    scenario, is_numbered, received_chunk_count, monkeypatch
):
    # As if the sites had reached their limit of leases, which would prevent the collection.
    monkeypatch.setattr(VersionLease, "select_version", mock.AsyncMock())

    def run_round():
        scenario.submit_updates(scenario.sites[:3])
        scenario.close_round()

    def collect_version(completed_bytes, _total_bytes):
        if scenario.number == number and completed_bytes >= received_chunk_count * CHUNK_BYTES:
            for _ in range(3):
                run_round()
            wait_until(lambda: digests.isdisjoint(list_chunk_digests(scenario)), "the collection")

    run_round()
    number, site = scenario.number, scenario.sites[3]
    digests = scenario.cluster.operator.get_record(number).chunk_digests

    try:
        version = site.fetch_version(number if is_numbered else None, on_progress=collect_version)
    except VersionUnavailableError:
        assert is_numbered
    else:
        assert version.number in ([number] if is_numbered else [number, number + 3])

    assert scenario.number == number + 3
    assert scenario.run_directory.check_record() == []  # compares it with the observer's copy


def measure_file(path):
    """Return its size. Version numbers, and an attestation's others, count as one digit each."""
    if path.name == attestation.FILE_NAME:
        return len(re.sub(rb"(?<=:) ?\d+", b"0", path.read_bytes()))
    if path.name == retained_versions.RETAINED_VERSIONS_FILE_NAME:
        return len(re.sub(rb"\d+", b"0", path.read_bytes()))
    if path.name == "actions.json":
        return len(re.sub(r"\d+", "0", str(read_prefix_copy(path.parent, ACTION_PREFIX))))
    return os.path.getsize(path)


def measure_resources(scenario):
    """Return each node's resident bytes, open files, and bytes on disk outside its history."""
    scenario.wait_for_replicas()
    directories = [replica.data_directory for replica in scenario.cluster.replicas]
    wait_until(lambda: not any(any(d.glob("chunks/*.pack")) for d in directories), "the snapshots")
    # etcd keeps the last round's `round close`, and its copy follows a commit with a delay.
    wait_until(
        lambda: all(len(read_prefix_copy(d, ACTION_PREFIX) or ()) == 1 for d in directories),
        "the removal of the earlier rounds' actions",
    )
    usage = {}
    for node in scenario.cluster.nodes:
        process = psutil.Process(node.pid)
        files = [
            path
            for name in ("chunks", "candidates")
            for path in node.data_directory.glob(f"{name}/*")
        ]
        files += [p for p in node.data_directory.iterdir() if p.is_file()]
        disk_bytes = sum(map(measure_file, files))
        usage[node.name] = process.memory_info().rss, process.num_fds(), disk_bytes
    return usage


@pytest.mark.timeout(600)
def test_memory_disk_and_open_files_are_flat_over_200_rounds_with_aborted_uploads(tmp_path):
    aborted_updates, usage = {}, {}

    def abort_upload(site):
        if site in aborted_updates:
            site.resume_update(aborted_updates[site])  # refused as stale
        aborted_updates[site] = scenario.abort_upload(site, 0.9)

    # Not the module's scenario: an aborted upload closes a client that the other tests use.
    with start_mixed_staging_scenario(tmp_path) as scenario:
        for round_index in range(1, 201):
            with ThreadPoolExecutor() as executor:
                future = executor.submit(abort_upload, scenario.sites[3 + round_index % 5])
                updates = scenario.submit_updates(scenario.sites[:3])
                future.result()
            scenario.close_round()
            if round_index % 50 == 0:
                usage[round_index] = measure_resources(scenario)
                print(round_index, usage[round_index])

        scenario.assert_counted(updates)
    later_usage = (entry for index in (100, 150, 200) for entry in usage[index].items())
    for name, (memory_bytes, file_count, disk_bytes) in later_usage:
        early_memory_bytes, early_file_count, early_disk_bytes = usage[50][name]
        # Leaking one chunk of each aborted upload would add 39 MB, or 150 files.
        assert memory_bytes < early_memory_bytes + 10e6, name
        assert file_count <= early_file_count + 10, name
        assert disk_bytes <= early_disk_bytes, name
