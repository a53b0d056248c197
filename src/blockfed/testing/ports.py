"""Loopback ports that stay reserved while the node that uses them is down."""

import contextlib
import socket

HOST = "127.0.0.1"


class PortReservations:
    """Each port is held by a bound socket that never listens.

    The kernel then gives the port to no other socket that asks for a free one, but a server that
    sets SO_REUSEADDR can still listen on it.
    """

    def __init__(self) -> None:
        self._sockets: list[socket.socket] = []

    def reserve_ports(self, count: int) -> int:
        """Reserve `count` consecutive ports, and return the first."""
        while True:
            first_port = self.reserve_port()
            with contextlib.suppress(OSError, OverflowError):
                for port in range(first_port + 1, first_port + count):
                    self.reserve_port(port)
                return first_port

    def reserve_port(self, port: int = 0) -> int:
        reservation = socket.socket()
        self._sockets.append(reservation)
        reservation.bind((HOST, port))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return int(reservation.getsockname()[1])

    def close(self) -> None:
        while self._sockets:
            self._sockets.pop().close()
