"""A node's directory: its configuration, its credentials and its data."""

from pathlib import Path
from typing import Literal

from blockfed.client.connection import NODES_DIRECTORY_NAME as NODES_DIRECTORY_NAME
from blockfed.client.connection import REPLICA_FILE_NAME as REPLICA_FILE_NAME
from blockfed.model.record import Count, PositiveCount, PositiveNumber, Record
from blockfed.protocol.rpc import Address
from blockfed.server.metadata.peers import MemberSpec

ETCD_AUTHORITY_DIRECTORY_NAME = "etcd-authority"

FEDERATION_FILE_NAME = "federation.json"
WORKER_FILE_NAME = "worker.json"
ETCD_CREDENTIALS_DIRECTORY_NAME = "etcd-credentials"
DATA_DIRECTORY_NAME = "data"


class NodeConfig(Record):
    format_version: Literal[1] = 1
    listen_host: str
    listen_port: int | None = None  # if a relay or NAT forwards the advertised port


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


class WorkerConfig(NodeConfig):
    address: Address  # of the first process; each further one takes the next port
    replicas: tuple[Address, ...]
    machine: str | None = None  # None: the host of `address`
    process_count: PositiveCount | None = None  # None: one for each core
    staging_memory_bytes: Count | None = None  # for each process
    staging_disk_bytes: Count | None = None
    weight: PositiveNumber = 1  # of each process, in the placement of chunks
