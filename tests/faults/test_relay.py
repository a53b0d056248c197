"""The relay between this process, which counts as a site, and processes registered as nodes."""

import contextlib
import errno
import os
import socket
import subprocess
import sys
import time

import pytest

from blockfed.testing import relay_process
from blockfed.testing.faults.experiment import poll_until
from blockfed.testing.relay import RegionLink, Relay
from blockfed.testing.relay_process import HOST, SITES

# Connects from a child process, as a replica's etcd member does, and sends each line of its input.
CALLER_SCRIPT = """
import os, socket, sys
if os.fork():
    sys.exit(os.wait()[1])
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
for line in sys.stdin.buffer:
    connection.sendall(line)
"""


@pytest.fixture
def network():
    """Yield the relay, the listener of node "server", and that node's advertised address."""
    with contextlib.closing(Relay()) as relay, socket.create_server((HOST, 0)) as listener:
        with socket.create_server((HOST, 0)) as reservation:
            address = reservation.getsockname()
        relay.add_route("server", address[1], listener.getsockname()[1])
        listener.settimeout(30)
        yield relay, listener, address


def receive_bytes(connection, timeout=30):
    connection.settimeout(timeout)
    return connection.recv(100)


def assert_nothing_arrives(connection):
    with pytest.raises(TimeoutError):
        receive_bytes(connection, timeout=0.3)


def test_partition_withholds_a_nodes_open_connection_but_not_a_sites(network):
    relay, listener, address = network
    command = [sys.executable, "-c", CALLER_SCRIPT, str(address[1])]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0, process_group=0) as caller:
        relay.set_pid("caller", caller.pid)
        from_node, _ = listener.accept()
        site = socket.create_connection(address)
        from_site, _ = listener.accept()

        relay.set_blocked_links([("caller", "server")])
        caller.stdin.write(b"node\n")
        site.sendall(b"site")

        assert receive_bytes(from_site) == b"site"
        assert_nothing_arrives(from_node)
        relay.set_blocked_links([])
        assert receive_bytes(from_node) == b"node\n"


def test_one_way_partition_delivers_requests_and_withholds_replies_and_closes(network):
    relay, listener, address = network
    relay.set_blocked_links([("server", SITES)])
    site = socket.create_connection(address)
    site.sendall(b"request")
    with listener.accept()[0] as from_site:
        assert receive_bytes(from_site) == b"request"

    assert_nothing_arrives(site)
    relay.set_blocked_links([])
    assert receive_bytes(site) == b""


def test_new_connection_into_partition_is_neither_refused_nor_delivered(network):
    relay, listener, address = network
    relay.set_blocked_links([(SITES, "server")])
    listener.settimeout(0.3)

    site = socket.create_connection(address)

    assert_nothing_arrives(site)
    with pytest.raises(TimeoutError):
        listener.accept()


def test_exited_node_refuses_connections_until_it_restarts(network):
    def is_refused():
        with socket.socket() as probe:
            return probe.connect_ex(address) == errno.ECONNREFUSED

    relay, listener, address = network
    listen_address = listener.getsockname()
    listener.close()
    with subprocess.Popen([sys.executable, "-c", ""]) as node:
        relay.set_pid("server", node.pid)
    assert poll_until(is_refused, timeout=30, interval=0)

    relay.set_pid("server", os.getpid())
    assert poll_until(lambda: not is_refused(), timeout=30)
    with (
        socket.create_server(listen_address) as listener,
        socket.create_connection(address) as site,
    ):
        listener.settimeout(30)
        site.sendall(b"request")
        while (
            receive_bytes(listener.accept()[0]) != b"request"
        ):  # skips the last probe's connection
            pass


def test_link_between_regions_delays_limits_and_counts_only_its_own_bytes(network):
    relay, listener, local_address = network
    with socket.create_server((HOST, 0)) as reservation:
        remote_address = reservation.getsockname()
    relay.add_link(RegionLink(regions=("us", "eu"), round_trip_ms=200, mbit_per_second=1.6))
    relay.set_region("server", "us")
    relay.set_region("remote", "eu")
    relay.add_route("server", remote_address[1], listener.getsockname()[1], "remote")
    content = os.urandom(40_000)  # 0.2 s at that rate

    for address in (local_address, remote_address):
        started_at, site = time.monotonic(), socket.create_connection(address, timeout=30)
        site.sendall(content)
        site.shutdown(socket.SHUT_WR)
        with listener.accept()[0] as server, server.makefile("rb") as request:
            server.sendall(request.read())
        assert site.makefile("rb").read() == content

    assert time.monotonic() - started_at >= 0.6
    assert relay.count_link_bytes() == 2 * len(content)


def test_both_inode_lookups_find_the_callers_socket():
    with socket.create_server((HOST, 0)) as listener:
        caller = socket.create_connection(listener.getsockname())
        ports, inode = (
            (caller.getsockname()[1], caller.getpeername()[1]),
            os.fstat(caller.fileno()).st_ino,
        )

        assert relay_process.search_inode(*ports) == inode
        has_sock_diag = relay_process.query_inode(ports[1], 0) is not None
        assert relay_process.query_inode(*ports) == (inode if has_sock_diag else None)
