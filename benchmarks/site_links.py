"""Puts real clients behind the simulator's emulated links."""

from contextvars import ContextVar

from blockfed.client import session
from blockfed.simulation.links import LinkNetwork
from blockfed.transport.leader import LeaderClient

_network_arguments = ContextVar("network_arguments")


def set_client_link(link, chunk_bytes):
    """Apply `link` to every client that the calling thread creates from now on."""
    _network_arguments.set((link, chunk_bytes))
    session.LeaderClient = _create_leader_client


def _create_leader_client(network, replicas):
    return LeaderClient(LinkNetwork(network, *_network_arguments.get()), replicas)
