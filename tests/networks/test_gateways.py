"""Stock HAProxy with the configuration of `blockfed gateway`."""

import json
import socket
import threading
from pathlib import Path

import pytest

from tests.networks.harness import Federation, NameServer, run_scenario
from tests.operations.haproxy import find_haproxy, run_haproxy
from tests.support import run_blockfed

PORT = 8443


@pytest.fixture(autouse=True)
def install_haproxy():
    find_haproxy()  # the namespace cannot download it


def start_gateway(*options, host="127.0.0.1"):
    run_blockfed("gateway", f"gateway.test:{PORT}", "--worker-port-count=1", *options, check=True)
    return run_haproxy("federation/haproxy.cfg", PORT, host)


def start_pods(federation, resolver, full_name, address):
    """`listen_host` stands in for each pod's own interface."""
    for role in ("replica", "worker"):
        path = Path(f"federation/nodes/{role}-0/{role}.json")
        path.write_text(json.dumps(json.loads(path.read_text()) | {"listen_host": address}))
    resolver.records[full_name] = [address]
    federation.start_nodes()


def train_after_pod_restart(name, full_name):
    resolver = NameServer({"gateway.test": ["127.0.0.1"]})
    federation = Federation([name], name)
    start_pods(federation, resolver, full_name, "127.0.1.1")
    with start_gateway():
        federation.enroll_site()
        federation.verify_round()

        for process in federation.processes.values():
            process.kill()
            process.wait()
        start_pods(federation, resolver, full_name, "127.0.2.1")
        federation.verify_round()


def train_with_other_sources_of_names():
    """The gateway and the replica have only an AAAA record, and the worker is not in DNS."""
    NameServer({"gateway.test": ["::1"], "replica.test": ["::1"]}, hosts="127.0.1.1 worker.test")
    federation = Federation(["replica.test"], "worker.test")
    federation.start_nodes()
    with start_gateway():
        federation.enroll_site()
        federation.verify_round()


def train_with_faulty_first_gateway(fault):
    """It accepts connections and closes them, as HAProxy does without a backend, or is silent."""
    resolver = NameServer({"gateway.test": (addresses := ["127.0.2.3", "127.0.2.2"])})
    entries = socket.getaddrinfo("gateway.test", PORT, type=socket.SOCK_STREAM)
    faulty, healthy = (entry[4][0] for entry in entries)
    listener = socket.create_server((faulty, PORT))

    def close_connections():
        while True:
            listener.accept()[0].close()

    if fault == "closes":
        threading.Thread(target=close_connections, daemon=True).start()
    federation = Federation(["127.0.0.1"], "127.0.0.1")
    federation.start_nodes()
    with start_gateway(f"--bind={healthy}:{PORT}", host=healthy):
        resolver.records["gateway.test"] = [healthy]
        federation.enroll_site()
        resolver.records["gateway.test"] = addresses
        federation.verify_round()


@pytest.mark.parametrize(
    ("name", "full_name"),
    [("node.test", "node.test"), ("node.service", "node.service.pods.test")],
    ids=["full_name", "search_domain"],
)
def test_gateway_follows_a_node_to_its_new_address(tmp_path, name, full_name):
    run_scenario(train_after_pod_restart, tmp_path, name, full_name)


def test_gateway_serves_ipv6_and_names_from_the_hosts_file(tmp_path):
    run_scenario(train_with_other_sources_of_names, tmp_path)


@pytest.mark.parametrize("fault", ["closes", "silent"])
def test_site_uses_the_second_gateway(tmp_path, fault):
    run_scenario(train_with_faulty_first_gateway, tmp_path, fault)
