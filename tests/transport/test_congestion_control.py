import asyncio
import contextlib
import socket
import sys
from pathlib import Path
from unittest import mock

import pytest

from blockfed.transport import sockets
from blockfed.transport.links import full_links

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_CONGESTION")


@pytest.fixture(autouse=True)
def reset_short_path_hosts(monkeypatch):
    monkeypatch.setattr(sockets, "_short_path_hosts", set())


@pytest.fixture
def long_path_algorithm(monkeypatch):
    """Use two algorithms that every process may select: Reno, and then the system's default."""
    name = Path("/proc/sys/net/ipv4/tcp_congestion_control").read_bytes().strip()
    if name == b"reno":
        pytest.skip("needs a default other than Reno")
    monkeypatch.setattr(sockets, "SHORT_PATH_ALGORITHMS", [b"reno"])
    monkeypatch.setattr(sockets, "LONG_PATH_ALGORITHM", name)
    return name


def read_algorithms(monkeypatch, is_long_path):
    """Return the congestion control of both ends of a new connection."""
    monkeypatch.setattr(sockets, "LONG_ROUND_TRIP_SECONDS", -1 if is_long_path else 60)
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as client:
        sockets.select_congestion_control(listener)
        sockets.select_congestion_control(client)
        client.connect(listener.getsockname())
        with listener.accept()[0] as server:
            for end in (client, server):
                sockets.configure_socket(end)
            option = socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16
            return {end.getsockopt(*option).rstrip(b"\0") for end in (client, server)}


def test_both_ends_switch_on_a_long_path(monkeypatch, long_path_algorithm):
    assert read_algorithms(monkeypatch, is_long_path=True) == {long_path_algorithm}


def test_host_with_a_short_path_never_switches(monkeypatch, long_path_algorithm):
    assert read_algorithms(monkeypatch, is_long_path=False) == {b"reno"}
    assert read_algorithms(monkeypatch, is_long_path=True) == {b"reno"}


def test_reno_is_selected_if_cubic_is_forbidden():
    class UnprivilegedSocket(socket.socket):
        def setsockopt(self, level, option, value):
            if value == b"cubic":
                raise PermissionError
            super().setsockopt(level, option, value)

    with UnprivilegedSocket() as connection:
        sockets.select_congestion_control(connection)

        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 4) == b"reno"


def test_missing_algorithm_leaves_the_initial_one(monkeypatch):
    monkeypatch.setattr(sockets, "LONG_PATH_ALGORITHM", b"missing")

    assert read_algorithms(monkeypatch, True) == read_algorithms(monkeypatch, False)


def test_statistics_count_the_delivered_bytes():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
        listener.accept()[0] as server,
    ):
        client.sendall(bytes(1000))
        server.recv(1000, socket.MSG_WAITALL)
        server.sendall(bytes(300))
        client.recv(300, socket.MSG_WAITALL)
        statistics = sockets.read_tcp_statistics(client)
        client.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                client.send(bytes(1 << 20))
        unsent_bytes = sockets.read_tcp_statistics(client).unsent_bytes

    assert statistics.unsent_bytes == 0 < unsent_bytes
    assert statistics.delivered_bytes == 1301  # the SYN counts as one
    assert statistics.sent_bytes - statistics.retransmitted_bytes == 1000
    assert 0 <= statistics.round_trip_seconds < 1


@pytest.mark.parametrize(("algorithm", "expected_count"), [(b"reno", 0), (b"bbr", 2)])
def test_restart_switches_only_bbr_off_and_on(algorithm, expected_count):
    option, selected = (socket.IPPROTO_TCP, socket.TCP_CONGESTION), []

    class RecordingSocket(socket.socket):
        def setsockopt(self, level, option, value):
            super().setsockopt(level, option, value)
            selected.append(value)

    with RecordingSocket() as connection:
        try:
            connection.setsockopt(*option, algorithm)
        except OSError:
            pytest.skip(f"the kernel does not permit {algorithm}")
        selected.clear()

        sockets.restart_bandwidth_probing(connection)

        assert connection.getsockopt(*option, 16).rstrip(b"\0") == algorithm
        assert len(set(selected)) == expected_count


@pytest.mark.parametrize(("loss_percent", "is_full"), [(1, False), (10, True)])
def test_heavy_loss_disables_bbr_on_each_connection_to_that_node(
    monkeypatch, loss_percent, is_full
):
    monkeypatch.setattr(full_links, "_full_until", {})
    start = sockets.TcpStatistics(0.25, None, 0, 0, sent_bytes=10**9, retransmitted_bytes=0)
    lossy = start._replace(sent_bytes=10**9 + 10**6, retransmitted_bytes=loss_percent * 10**4)

    async def is_bbr_disabled(node, statistics):
        stream = mock.Mock(**{"read_statistics.side_effect": [start, statistics]})
        with full_links.disable_bbr_on_loss(stream, node):
            return stream.disable_bbr.called

    assert asyncio.run(is_bbr_disabled("worker-0", lossy)) is is_full
    assert asyncio.run(is_bbr_disabled("worker-0", start)) is is_full
    assert not asyncio.run(is_bbr_disabled("worker-1", start))
