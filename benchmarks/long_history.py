"""Times a takeover, an erased replica's return and an audit, for each length of a history.

    python -m benchmarks.long_history --versions 100 5256 52560

The history is generated: each version repeats the content of a real round with `--sites` updates.
The first vote is timed from the start of the erased replica's process to a commit that needs it,
because the third replica is killed as soon as the erased one has rejoined etcd.
"""

import argparse
import json
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.model.version import VersionRecord
from blockfed.operator.audit import verify_history
from blockfed.protocol.control import GET_SNAPSHOT, Snapshot
from blockfed.protocol.operators import GET_LATEST
from blockfed.protocol.replicas import GET_REPLICA_STATUS, ReplicaStatus
from blockfed.protocol.rpc import Empty
from blockfed.server.coordinator.records import STATE_KEY, ClusterState
from blockfed.server.replica.maintenance_api import RESTORE_POINT_FILE_NAME
from blockfed.storage.records import write_record
from blockfed.testing.cluster import LocalCluster, LocalNode

TIMEOUT_SECONDS = 900
CONFIG = """
name = "history"
rounds = { duration_seconds = 3600, min_contributors = 1 }
blocks = [{ name = "model", tensors = ["*"] }]
"""


@contextmanager
def start_cluster() -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory() as name:
        config_path, model_path, directory = (Path(name, n) for n in ("config", "model", "cluster"))
        config_path.write_text(CONFIG)
        save_file({"weight": np.zeros(1024, np.float32)}, model_path)
        with LocalCluster(config_path, model_path, directory, 3, 1, partitionable=False) as cluster:
            yield cluster


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.02)


def get_status(cluster: LocalCluster, node: LocalNode) -> ReplicaStatus:
    return cluster.operator.call_replica(node.address, GET_REPLICA_STATUS, Empty(), TIMEOUT_SECONDS)


def generate_history(cluster: LocalCluster, version_count: int, site_count: int) -> None:
    """Restart `cluster` from a restore point with `version_count` versions on every replica."""
    for index in range(site_count):
        with Client(cluster.enroll_site(f"site-{index}")) as client:
            base = client.fetch_version(timeout=TIMEOUT_SECONDS)
            client.submit_update(base, {"weight": base.tensors["weight"] + 1}, {"model": 100})
    record = cluster.operator.get_record(cluster.close_round())
    verify_history(cluster.operator, TIMEOUT_SECONDS)  # every replica then has the version
    values = cluster.operator.call(GET_SNAPSHOT, Empty()).values
    for node in cluster.nodes:
        node.kill()

    manifest, ledger = record.manifest, record.ledger.replace(actions=(), previous_action_version=1)
    first_directory, *other_directories = (n.data_directory / "versions" for n in cluster.replicas)
    for number in range(manifest.number + 1, version_count):
        record = VersionRecord.build(
            record.id, manifest.schema_digest, manifest.blocks, ledger, manifest.created_at
        )
        path = first_directory / f"{number:08d}-{record.digest}.jsonl"
        path.write_text(f"{record.manifest_json}\n{record.ledger_json}\n")
        for directory in other_directories:
            os.link(path, directory / path.name)
    state = ClusterState.decode(values[STATE_KEY])
    state = state.replace(latest=record.id, oldest_recent_version=version_count - 1)
    restore_point = Snapshot(values=values | {STATE_KEY: state.model_dump_json()})
    for node in cluster.replicas:
        shutil.rmtree(node.data_directory / "etcd")
        write_record(node.data_directory / RESTORE_POINT_FILE_NAME, restore_point)
    for node in cluster.workers:
        shutil.rmtree(node.data_directory)
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready(all_replicas=True)


def measure_takeover(cluster: LocalCluster) -> float:
    leader = cluster.get_leader()
    started_at = time.monotonic()
    leader.kill()
    cluster.operator.call(GET_LATEST, Empty(), TIMEOUT_SECONDS)
    seconds = time.monotonic() - started_at
    leader.start()
    wait_until(lambda: not get_status(cluster, leader).list_faults())
    return seconds


def measure_erased_replica(cluster: LocalCluster) -> dict[str, float]:
    leader = cluster.get_leader()
    erased_replica, third_replica = (node for node in cluster.replicas if node is not leader)
    erased_replica.kill()
    shutil.rmtree(erased_replica.data_directory)
    started_at = time.monotonic()
    erased_replica.start()
    wait_until(lambda: get_status(cluster, erased_replica).leader)
    figures = {"rejoin_seconds": time.monotonic() - started_at}
    third_replica.kill()
    cluster.close_round(TIMEOUT_SECONDS)
    figures["first_vote_seconds"] = time.monotonic() - started_at
    third_replica.start()
    wait_until(lambda: get_status(cluster, erased_replica).is_caught_up)
    return figures | {"all_records_seconds": time.monotonic() - started_at}


def measure_history(version_count: int, site_count: int) -> dict[str, float]:
    with start_cluster() as cluster:
        generate_history(cluster, version_count, site_count)
        figures = {"versions": version_count, "takeover_seconds": measure_takeover(cluster)}
        figures |= measure_erased_replica(cluster)
        started_at = time.monotonic()
        faults = verify_history(cluster.operator, TIMEOUT_SECONDS).faults
        if any(faults.values()):
            raise RuntimeError(f"the audit found faults: {faults!r:.500}")
        figures["audit_seconds"] = time.monotonic() - started_at
        sizes = (psutil.Process(node.pid).memory_info().rss for node in cluster.replicas)
        return figures | {"replica_megabytes": max(sizes) / 1e6}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, nargs="+", default=[100, 5256, 52560])
    parser.add_argument("--sites", type=int, default=10)
    arguments = parser.parse_args()
    for version_count in arguments.versions:
        figures = measure_history(version_count, arguments.sites)
        print(json.dumps({name: round(value, 2) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
