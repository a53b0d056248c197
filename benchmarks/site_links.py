"""Puts real clients behind the simulator's emulated links."""

from contextvars import ContextVar

from blockfed.client import session
from blockfed.simulation.links import LinkNetwork
from blockfed.transport.leader import LeaderClient

_network_wrapper = ContextVar("network_wrapper", default=lambda network: network)


def set_client_link(link, chunk_bytes):
    """Apply `link` to every client that the calling thread creates from now on."""
    set_network_wrapper(lambda network: LinkNetwork(network, link, chunk_bytes))


def set_network_wrapper(wrap_network):
    _network_wrapper.set(wrap_network)
    session.LeaderClient = _create_leader_client


def _create_leader_client(network, replicas):
    return LeaderClient(_network_wrapper.get()(network), replicas)
