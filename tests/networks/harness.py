"""Runs a scenario in its own network, mount and PID namespaces, with its own name server.

The namespace has only a loopback interface, so fixed ports are safe, and its processes end with the
scenario.
"""

import ipaddress
import os
import pkgutil
import socket
import struct
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

from blockfed import Client, Operator
from blockfed.server.metadata.binary import find_etcd_binary
from tests.support import run_blockfed, wait_until, write_init_inputs

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child"]
NAME_SERVER, SILENT_NAME_SERVER = "127.0.0.53", "127.0.0.54"
TIMEOUT = 120
CONFIG = """name = "study"
rounds = { min_contributors = 1 }
has_table = { trunk = false }
blocks = [{ name = "trunk", tensors = ["*"] }]
"""
RECORD_TYPES = {4: 1, 6: 28}  # A and AAAA, by IP version


def run_scenario(function, directory, *arguments):
    """Call `function` with the strings `arguments`, in `directory`. It fails by raising."""
    command = [*UNSHARE, "--mount-proc"]
    try:
        subprocess.run([*command, "ip", "link", "set", "lo", "up"], check=True)
    except (OSError, subprocess.CalledProcessError):
        pytest.skip("needs unshare, ip and user namespaces")
    find_etcd_binary()  # the namespace cannot download it
    name = f"{function.__module__}:{function.__name__}"
    command += [sys.executable, "-m", __name__, name, directory, *arguments]
    subprocess.run(command, cwd=Path(__file__).parents[2], timeout=5 * TIMEOUT, check=True)


def mount_file(path, content):
    (source := Path(path.name).absolute()).write_text(content)
    subprocess.run(["mount", "--bind", source, path], check=True)


class NameServer:
    """Answers queries from `records`, a dictionary of lists. `SILENT_NAME_SERVER` never answers."""

    def __init__(self, records, hosts=""):
        self.records = records
        mount_file(Path("/etc/resolv.conf"), "")
        mount_file(Path("/etc/nsswitch.conf"), "hosts: files dns\n")
        mount_file(Path("/etc/hosts"), f"127.0.0.1 localhost\n{hosts}\n")
        self.select_servers([NAME_SERVER])
        self._sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
        for listener, host in zip(self._sockets, (NAME_SERVER, SILENT_NAME_SERVER), strict=True):
            listener.bind((host, 53))
        threading.Thread(target=self._answer_queries, daemon=True).start()

    def select_servers(self, hosts):
        """Running processes read the new list at their next lookup."""
        lines = [*(f"nameserver {host}\n" for host in hosts), "search other.test pods.test\n"]
        Path("resolv.conf").write_text("".join(lines))

    def _answer_queries(self):
        while True:
            query, sender = self._sockets[0].recvfrom(512)
            labels, offset = [], 12
            while size := query[offset]:
                labels.append(query[offset + 1 : (offset := offset + 1 + size)].decode())
            (record_type,) = struct.unpack_from("!H", query, offset + 1)
            addresses = self.records.get(".".join(labels), [])
            answers = [
                struct.pack("!HHHIH", 0xC00C, record_type, 1, 5, len(x.packed)) + x.packed
                for x in map(ipaddress.ip_address, addresses)
                if RECORD_TYPES[x.version] == record_type
            ]
            header = struct.pack("!5H", 0x8180 if addresses else 0x8183, 1, len(answers), 0, 0)
            reply = query[:2] + header + query[12 : offset + 5] + b"".join(answers)
            self._sockets[0].sendto(reply, sender)


class Federation:
    """The commands of docs/deployment.md, for a model of zeros."""

    def __init__(self, replica_addresses, worker_address):
        inputs = write_init_inputs(Path(), CONFIG, {"weight": np.zeros(4096, np.float32)})
        options = [f"--replica={address}" for address in replica_addresses]
        run_blockfed("init", *inputs, *options, f"--worker={worker_address}", check=True)
        self.processes = {}

    def start_nodes(self, worker_options=("--processes=1",)):
        for path in sorted(Path("federation/nodes").iterdir()):
            self.start_node(path.name, worker_options if path.name.startswith("worker") else ())
        wait_until(lambda: any(x.is_assigned for x in self.get_status().workers), TIMEOUT)

    def start_node(self, name, options=()):
        command = [sys.executable, "-m", "blockfed", name.partition("-")[0]]
        command += [f"federation/nodes/{name}", *options]
        with Path(f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def get_status(self):
        with Operator("federation") as operator:
            return operator.get_status(TIMEOUT)

    def enroll_site(self):
        run_blockfed("site", "invite", "hospital", check=True)
        run_blockfed("site", "join", "tokens/hospital.token", "site", check=True)

    def verify_round(self):
        """Add 1 to each weight with a new client, and check the next version."""
        with Client("site", exit_timeout=1) as client, Operator("federation") as operator:
            version = client.fetch_version(timeout=TIMEOUT)
            expected = version.tensors["weight"] + 1
            client.submit_update(version, {"weight": expected}, {"trunk": 100}, timeout=TIMEOUT)
            operator.close_round(TIMEOUT)
            actual = client.wait_for_version(after=version.number, timeout=TIMEOUT)
            np.testing.assert_array_equal(actual.tensors["weight"], expected)


if __name__ == "__main__":
    function_name, working_directory, *function_arguments = sys.argv[1:]
    scenario = pkgutil.resolve_name(function_name)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.chdir(working_directory)
    scenario(*function_arguments)
