"""Loopback ports that stay reserved while the node that uses them is down."""

import secrets
import socket
from collections.abc import Collection

HOST = "127.0.0.1"
MAX_ATTEMPT_COUNT = 1000
RETRY_PORTS = range(20_000, 30_000)  # below the ephemeral range, which connections fragment


class PortReservations:
    """Each port is held by a bound socket that never listens.

    The kernel then gives the port to no other socket that asks for a free one, but a server that
    sets SO_REUSEADDR can still listen on it.
    """

    def __init__(self) -> None:
        self._sockets: list[socket.socket] = []

    def reserve_ports(self, count: int) -> int:
        """Reserve `count` consecutive ports, and return the first."""
        socket_count, requested_port = len(self._sockets), 0
        for _ in range(MAX_ATTEMPT_COUNT):
            try:
                first_port = self.reserve_port(requested_port)
                for port in range(first_port + 1, first_port + count):
                    self.reserve_port(port)
                return first_port
            except (OSError, OverflowError):
                self._close_sockets(kept_count=socket_count)
                requested_port = secrets.choice(RETRY_PORTS)
        raise OSError(f"found no {count} consecutive free ports in {MAX_ATTEMPT_COUNT} attempts")

    def reserve_offset(self, ports: Collection[int], min_offset: int) -> int:
        """Reserve each of `ports` plus one offset, and return the offset."""
        socket_count = len(self._sockets)
        for offset in range(min_offset, min_offset + MAX_ATTEMPT_COUNT):
            try:
                for port in ports:
                    self.reserve_port(port + offset)
                return offset
            except (OSError, OverflowError):
                self._close_sockets(kept_count=socket_count)
        raise OSError(f"found no free ports at an offset of {min_offset} or more from {ports}")

    def reserve_port(self, port: int = 0) -> int:
        reservation = socket.socket()
        self._sockets.append(reservation)
        reservation.bind((HOST, port))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return int(reservation.getsockname()[1])

    def close(self) -> None:
        self._close_sockets(kept_count=0)

    def _close_sockets(self, kept_count: int) -> None:
        while len(self._sockets) > kept_count:
            self._sockets.pop().close()
