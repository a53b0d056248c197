"""Socket options, and what a fork does to sockets. journal/transport.md has the options' gains.

TCP keep-alive starts after 60 s. On Linux, the kernel receive buffer is 2.4 MB per connection,
autotuned up to `net.ipv4.tcp_rmem`.
"""

import contextlib
import os
import socket
import struct
import sys
from typing import NamedTuple
from weakref import WeakSet

SOCKET_OPTIONS: list[tuple[int, str, int | bytes]] = [
    (socket.IPPROTO_TCP, "TCP_NODELAY", 1),
    # Otherwise thousands of connections queue 4 MiB each. Bytes in flight are not limited.
    (socket.IPPROTO_TCP, "TCP_NOTSENT_LOWAT", 512 << 10),
    # Probes keep an idle connection in NAT tables, and expose a peer that is gone.
    (socket.SOL_SOCKET, "SO_KEEPALIVE", 1),
    (socket.IPPROTO_TCP, "TCP_KEEPIDLE", 60),
    (socket.IPPROTO_TCP, "TCP_KEEPINTVL", 15),
    (socket.SOL_SOCKET, "SO_NOSIGPIPE", 1),  # where MSG_NOSIGNAL is missing
]
# A write to a closed connection must not kill a host program that has the default SIGPIPE action.
SEND_FLAGS: int = getattr(socket, "MSG_NOSIGNAL", 0)
RECEIVE_WINDOW_BYTES = 1200 << 10  # so that a default frame passes in one turn
LONG_ROUND_TRIP_SECONDS = 0.005  # above it, a path leaves the datacenter
# A kernel whose default is BBR forbids CUBIC to unprivileged processes, but always allows Reno.
SHORT_PATH_ALGORITHMS = (b"cubic", b"reno")
LONG_PATH_ALGORITHM = b"bbr"  # CUBIC takes a link's random loss for congestion
MAX_REMEMBERED_HOSTS = 1 << 16
ALL_ADDRESSES = "::"  # of both families, or of IPv4 on a system without IPv6

# From Linux's linux/tcp.h.
TCP_CA_NAME_MAX = 16
# tcpi_last_data_sent, last_data_recv, last_ack_recv, rtt, rcv_rtt, bytes_acked, bytes_received,
# notsent_bytes, min_rtt, bytes_sent and bytes_retrans, from Linux 4.19.
TCP_INFO_STATISTICS = struct.Struct("44xI4xII8xI20xI24xQQ8xII48xQQ")
ACTIVE_MILLISECONDS = 500

_process_sockets: WeakSet[socket.socket] = WeakSet()
_short_path_hosts: set[str] = set()


def close_in_forked_children(connection: socket.socket) -> None:
    """Keep a child, such as a DataLoader worker, from holding `connection` open or using it."""
    _process_sockets.add(connection)


def _close_inherited_sockets() -> None:
    for connection in list(_process_sockets):
        with contextlib.suppress(OSError):
            connection.close()


os.register_at_fork(after_in_child=_close_inherited_sockets)


def resolve_listen_address(host: str) -> str:
    """Return the IP address to bind for `host`, preferably one of IPv4. It blocks."""
    if host == ALL_ADDRESSES and not socket.has_dualstack_ipv6():
        return "0.0.0.0"
    return str(min(socket.getaddrinfo(host or "0.0.0.0", None))[4][0])


def create_listener(host: str, port: int, backlog: int) -> socket.socket:
    is_ipv6 = ":" in (address := resolve_listen_address(host))
    return socket.create_server(
        (address, port),
        family=socket.AF_INET6 if is_ipv6 else socket.AF_INET,
        backlog=backlog,
        dualstack_ipv6=address == ALL_ADDRESSES,
    )


def remove_ipv4_mapping(address: str) -> str:
    """Return the IPv4 address that a listener on `ALL_ADDRESSES` shows as one of IPv6."""
    return address.removeprefix("::ffff:") if "." in address else address


def select_congestion_control(connection: socket.socket) -> None:
    """Start without BBR, before connecting or accepting: its pacing timers would outlive it.

    Hundreds of short streams under BBR never leave its start-up phase, which ignores loss. They
    overflow a shared queue, and some then stall for over 10 s. See journal/scale-out.md.
    `configure_socket` switches a connection on a long path to `LONG_PATH_ALGORITHM`.
    """
    for algorithm in SHORT_PATH_ALGORITHMS:
        with contextlib.suppress(AttributeError, OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
            return


def restart_bandwidth_probing(connection: socket.socket) -> None:
    """Return BBR to its start-up phase. Otherwise it gains only 25% in every 8 round trips."""
    with contextlib.suppress(AttributeError, OSError):
        name = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, TCP_CA_NAME_MAX)
        if name.rstrip(b"\0") == b"bbr":
            select_congestion_control(connection)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)


class TcpStatistics(NamedTuple):
    round_trip_seconds: float  # the lowest so far
    queue_seconds: float | None  # the current round trip's excess; None on an idle connection
    stalled_seconds: float  # since data was both sent and acknowledged
    delivered_bytes: int  # acknowledged or received
    sent_bytes: int
    retransmitted_bytes: int
    unsent_bytes: int = 0  # in the send buffer


def read_tcp_statistics(connection: socket.socket) -> TcpStatistics | None:
    """Return None if the kernel does not report them."""
    if sys.platform != "linux":
        return None
    try:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_STATISTICS.size)
        fields = TCP_INFO_STATISTICS.unpack(info)
    except (OSError, struct.error):
        return None
    send_age_ms, receive_age_ms, ack_age_ms, sender_rtt_us, receiver_rtt_us = fields[:5]
    acked_bytes, received_bytes, unsent_bytes = fields[5:8]
    min_rtt_us, sent_bytes, retransmitted_bytes = fields[8:]
    if min_rtt_us == 0xFFFFFFFF:  # no sample yet
        return None
    rtt_us = sender_rtt_us if send_age_ms <= receive_age_ms else receiver_rtt_us
    is_active = min(send_age_ms, receive_age_ms) < ACTIVE_MILLISECONDS
    return TcpStatistics(
        round_trip_seconds=min_rtt_us / 1e6,
        queue_seconds=(rtt_us - min_rtt_us) / 1e6 if is_active else None,
        stalled_seconds=max(send_age_ms, ack_age_ms) / 1e3,
        delivered_bytes=acked_bytes + received_bytes,
        sent_bytes=sent_bytes,
        retransmitted_bytes=retransmitted_bytes,
        unsent_bytes=unsent_bytes,
    )


def configure_socket(connection: socket.socket) -> None:
    """Make a new `connection` non-blocking, and set the options that this system supports."""
    connection.setblocking(False)
    for level, name, value in SOCKET_OPTIONS:
        with contextlib.suppress(AttributeError, OSError):
            connection.setsockopt(level, getattr(socket, name), value)
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            _size_receive_buffer(connection)
        with contextlib.suppress(OSError):  # the kernel may lack the algorithm, or forbid it
            if _has_long_path(connection):
                connection.setsockopt(
                    socket.IPPROTO_TCP, socket.TCP_CONGESTION, LONG_PATH_ALGORITHM
                )


def _has_long_path(connection: socket.socket) -> bool:
    """One short round trip to a host outweighs later ones, which a full queue may lengthen."""
    if not (statistics := read_tcp_statistics(connection)):
        return False
    host = remove_ipv4_mapping(connection.getpeername()[0])
    if statistics.round_trip_seconds > LONG_ROUND_TRIP_SECONDS:
        return host not in _short_path_hosts
    if len(_short_path_hosts) < MAX_REMEMBERED_HOSTS:
        _short_path_hosts.add(host)
    return False


def _size_receive_buffer(connection: socket.socket) -> None:
    # The buffer grows to fit this mark and stays after the reset. SO_RCVBUF would be capped by
    # net.core.rmem_max, and would disable the autotuning that long links need. A buffer that
    # cannot grow also drops packets. See journal/bugs/locked-receive-buffer.md.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, RECEIVE_WINDOW_BYTES)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
