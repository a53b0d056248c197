"""A site's or an operator's directory: credentials, and where the replicas are."""

from pathlib import Path
from typing import TypeVar

from pydantic import ValidationError

from blockfed.errors import ConfigurationError
from blockfed.files import write_file_durably
from blockfed.model.record import Record, describe_validation_error
from blockfed.protocol.rpc import Address
from blockfed.transport.threaded import ThreadedNetwork
from blockfed.transport.tls import Credentials

CONNECTION_FILE_NAME = "connection.json"
GATEWAY_FILE_NAME = "gateway.json"  # in the operator's directory, if sites use a gateway

AnyRecord = TypeVar("AnyRecord", bound=Record)


class Connection(Record):
    federation: str
    replicas: tuple[Address, ...]
    gateway: tuple[str, int] | None = None  # one public host and port in front of every node


class Gateway(Record):
    host: str
    port: int


def read_record(path: Path, record_type: type[AnyRecord]) -> AnyRecord:
    """Read a JSON file, or raise a `ConfigurationError` that names the file and the cause."""
    try:
        return record_type.decode(path.read_bytes())
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from None
    except ValidationError as error:
        raise ConfigurationError(f"{path}: {describe_validation_error(error)}") from None


def write_record(path: Path, record: Record) -> None:
    write_file_durably(path, f"{record.model_dump_json(indent=2)}\n".encode())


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
