"""Nodes that have DNS names, as the manual advises."""

from pathlib import Path

from tests.networks.harness import (
    NAME_SERVER,
    SILENT_NAME_SERVER,
    TIMEOUT,
    Federation,
    NameServer,
    run_scenario,
)
from tests.support import run_blockfed


def start_cluster(addresses):
    resolver = NameServer({f"node-{index}.test": [x] for index, x in enumerate(addresses)})
    replicas = [f"node-{index}.test:{7400 + 10 * index}" for index in range(3)]
    federation = Federation(replicas, "node-3.test")
    federation.start_nodes()
    federation.enroll_site()
    federation.verify_round()
    return federation, resolver


def train_with_ipv6_names():
    start_cluster(["::1"] * 4)
    run_blockfed("health", "--wait", TIMEOUT, check=True)


def restart_follower_and_kill_leader():
    """With the first of two name servers down, each lookup takes 5 s."""
    federation, resolver = start_cluster([f"127.0.1.{index + 1}" for index in range(4)])
    leader = federation.get_status().leader
    follower = next(name for name in federation.processes if name != leader)

    resolver.select_servers([SILENT_NAME_SERVER, NAME_SERVER])
    federation.processes[follower].terminate()
    federation.processes[follower].wait()
    federation.start_node(follower)
    run_blockfed("health", "--wait", 60)
    run_blockfed("health", check=True)  # each new process starts without an answer
    run_blockfed("site", "check", "site", check=True)
    federation.processes[leader].kill()

    federation.verify_round()
    assert "check the name servers" in Path(f"{follower}.log").read_text()


def test_names_with_only_an_ipv6_address_work(tmp_path):
    run_scenario(train_with_ipv6_names, tmp_path)


def test_replica_rejoins_while_the_first_name_server_is_down(tmp_path):
    run_scenario(restart_follower_and_kill_leader, tmp_path)
