"""A site's or an operator's directory: credentials, and where the replicas are."""

from pathlib import Path

from blockfed.model.record import Record
from blockfed.protocol.rpc import Address
from blockfed.storage.records import read_record
from blockfed.transport.threaded import ThreadedNetwork
from blockfed.transport.tls import Credentials

NODES_DIRECTORY_NAME = "nodes"
MASK_CREDENTIALS_DIRECTORY_NAME = "mask-credentials"
REPLICA_FILE_NAME = "replica.json"
CONNECTION_FILE_NAME = "connection.json"
GATEWAY_FILE_NAME = "gateway.json"  # in the operator's directory, if sites use a gateway


class Connection(Record):
    federation: str
    replicas: tuple[Address, ...]
    gateway: tuple[str, int] | None = None  # one public host and port in front of every node


class Gateway(Record):
    host: str
    port: int


def read_site_connection(directory: Path) -> Connection:
    """Return how sites reach the federation in the operator's `directory`."""
    connection = read_record(directory / CONNECTION_FILE_NAME, Connection)
    if not (directory / GATEWAY_FILE_NAME).exists():
        return connection
    gateway = read_record(directory / GATEWAY_FILE_NAME, Gateway)
    return connection.replace(gateway=(gateway.host, gateway.port))


def open_network(directory: Path) -> tuple[ThreadedNetwork, Connection]:
    """Return a network with the identity in `directory`. The caller closes it."""
    connection = read_record(directory / CONNECTION_FILE_NAME, Connection)
    network = ThreadedNetwork(
        Credentials(directory), gateway=connection.gateway, use_environment_proxy=True
    )
    return network, connection
