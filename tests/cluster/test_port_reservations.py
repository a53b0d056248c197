import contextlib

from blockfed.testing.ports import RETRY_PORTS, PortReservations


def test_failed_attempt_releases_its_ports(monkeypatch):
    reserve_port, sockets = PortReservations.reserve_port, []

    def fail_first_attempt(reservations, port):
        reserved_port = reserve_port(reservations, port)
        sockets.append(reservations._sockets[-1])
        if port == 0:
            raise OSError("the port is in use")
        return reserved_port

    monkeypatch.setattr(PortReservations, "reserve_port", fail_first_attempt)
    with contextlib.closing(PortReservations()) as reservations:
        first_port = reservations.reserve_ports(34)
        held_ports = [s.getsockname()[1] for s in sockets if s.fileno() >= 0]

    assert first_port in RETRY_PORTS
    assert held_ports == list(range(first_port, first_port + 34))
