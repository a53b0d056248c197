"""A node's directory: its configuration, its credentials and its data."""

import ipaddress
from pathlib import Path
from typing import Annotated, Literal

from blockfed.client.connection import (
    MASK_CREDENTIALS_DIRECTORY_NAME as MASK_CREDENTIALS_DIRECTORY_NAME,
)
from blockfed.client.connection import NODES_DIRECTORY_NAME as NODES_DIRECTORY_NAME
from blockfed.client.connection import REPLICA_FILE_NAME as REPLICA_FILE_NAME
from blockfed.model.record import OMIT_IF_NONE, Count, Name, PositiveCount, PositiveNumber, Record
from blockfed.protocol.mask_administration import ReleaseRules
from blockfed.protocol.rpc import Address
from blockfed.server.metadata.peers import MemberSpec
from blockfed.transport.sockets import ALL_ADDRESSES

ETCD_AUTHORITY_DIRECTORY_NAME = "etcd-authority"

FEDERATION_FILE_NAME = "federation.json"
STUDY_FILE_NAME = "study.json"
WORKER_FILE_NAME = "worker.json"
ETCD_CREDENTIALS_DIRECTORY_NAME = "etcd-credentials"
DATA_DIRECTORY_NAME = "data"

MASK_SERVICE_DIRECTORY_NAME = "mask-service"  # in a federation's directory only for a trial
MASK_NODE_FILE_NAME = "mask-node.json"
MASK_KEY_FILE_NAME = "mask-key.pem"
MASK_PORT_COUNT = 4  # the public and the internal port, and etcd's peer and client ports


class NodeConfig(Record):
    format_version: Literal[1] = 1
    listen_host: str
    listen_port: int | None = None  # if a relay or NAT forwards the advertised port
    region: Annotated[Name | None, OMIT_IF_NONE] = None


class ReplicaConfig(NodeConfig):
    name: str
    members: tuple[MemberSpec, ...]
    etcd_peer_listen_port: int | None = None
    etcd_binary: Path | None = None
    external_etcd_endpoints: tuple[str, ...] = ()  # if set, no member is started

    @property
    def replicas(self) -> list[Address]:
        return [member.address for member in self.members]

    @property
    def address(self) -> Address:
        return next(address for address in self.replicas if address.node == self.name)


class MaskNodeConfig(ReplicaConfig):
    """`members` has the internal addresses, which only the service's own organization uses."""

    public_listen_port: int
    rules: ReleaseRules


class WorkerConfig(NodeConfig):
    address: Address  # of the first process; each further one takes the next port
    replicas: tuple[Address, ...]
    machine: str | None = None  # None: the host of `address`
    process_count: PositiveCount | None = None  # None: one for each core
    staging_memory_bytes: Count | None = None  # for each process
    staging_disk_bytes: Count | None = None
    weight: PositiveNumber = 1  # of each process, in the placement of chunks
    subgroup: Annotated[Name | None, OMIT_IF_NONE] = None  # as in `WorkerInfo`


def get_listen_host(host: str) -> str:
    """Return what to bind: a node that advertises a loopback address stays off the network."""
    try:
        address = ipaddress.ip_address("127.0.0.1" if host == "localhost" else host)
    except ValueError:
        return ALL_ADDRESSES
    return str(address if address.is_loopback else type(address)(0))
