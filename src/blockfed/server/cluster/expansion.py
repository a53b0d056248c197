"""Adds and replaces nodes in a federation's directory, after `blockfed init`."""

import itertools
from pathlib import Path
from typing import NamedTuple

from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.errors import ConfigurationError
from blockfed.protocol.rpc import Address, replace_addresses
from blockfed.security.revocation import list_previous_ids
from blockfed.server.cluster.data_directory import move_data_directory
from blockfed.server.cluster.initialize import write_worker_directory
from blockfed.server.cluster.keys import issue_node_credentials
from blockfed.server.deployment import nodes
from blockfed.server.deployment.federation import Federation
from blockfed.server.deployment.nodes import ReplicaConfig, WorkerConfig, get_listen_host
from blockfed.server.metadata.peers import MemberSpec
from blockfed.storage.records import read_record, write_record
from blockfed.transport.tls import Credentials

OLD_DATA_DIRECTORY_NAME = "old-data"


class ReissueResult(NamedTuple):
    changed_paths: list[Path]  # the files of the other nodes and of the operator
    old_data_directory: Path | None
    previous_ids: tuple[str, ...]  # of the node's credentials; empty if the old one was unreadable


def read_worker_configs(directory: Path) -> dict[Path, WorkerConfig]:
    paths = directory.glob(f"{nodes.NODES_DIRECTORY_NAME}/*/{nodes.WORKER_FILE_NAME}")
    return {path: read_record(path, WorkerConfig) for path in sorted(paths)}


def read_replica_configs(directory: Path) -> dict[Path, ReplicaConfig]:
    paths = directory.glob(f"{nodes.NODES_DIRECTORY_NAME}/*/{nodes.REPLICA_FILE_NAME}")
    return {path: read_record(path, ReplicaConfig) for path in sorted(paths)}


def add_worker(directory: Path, host: str, port: int) -> Path:
    """Write the directory of a new worker machine, and return its path."""
    federation = read_record(directory / nodes.FEDERATION_FILE_NAME, Federation)
    replicas = read_record(directory / CONNECTION_FILE_NAME, Connection).replicas
    names = (f"worker-{index}" for index in itertools.count())
    name = next(n for n in names if not (directory / nodes.NODES_DIRECTORY_NAME / n).exists())
    address = Address(node=name, host=host, port=port)
    _check_address(directory, address)
    return write_worker_directory(directory, federation, replicas, address)


def reissue_node(directory: Path, name: str, host: str | None, port: int | None) -> ReissueResult:
    """Give node `name` new keys, and any new `host` or `port`. Its settings are kept.

    Its data moves out of its directory, because a copy would be an old disk on the new machine.
    """
    configs = read_replica_configs(directory) | read_worker_configs(directory)
    paths = {config.address.node: path for path, config in configs.items()}
    if name not in paths:
        raise ConfigurationError(f"{directory} has no node {name!r}; its nodes are {list(paths)}")
    path, old_address = paths[name], configs[paths[name]].address
    address = Address(node=name, host=host or old_address.host, port=port or old_address.port)
    _check_address(directory, address)

    new_configs = {path: _move_node(config, address) for path, config in configs.items()}
    if address.host != old_address.host:
        new_configs[path] = new_configs[path].replace(listen_host=get_listen_host(address.host))
    old_data_directory = move_data_directory(
        path.parent / nodes.DATA_DIRECTORY_NAME, directory / OLD_DATA_DIRECTORY_NAME, name
    )
    issue_node_credentials(directory, new_configs[path], path.parent)
    changed_paths = [other for other in configs if new_configs[other] != configs[other]]
    for changed_path in changed_paths:
        write_record(changed_path, new_configs[changed_path])
    connection = read_record(directory / CONNECTION_FILE_NAME, Connection)
    if (replicas := _replace_address(connection.replicas, address)) != connection.replicas:
        write_record(directory / CONNECTION_FILE_NAME, connection.replace(replicas=replicas))
        changed_paths.append(directory / CONNECTION_FILE_NAME)
    previous_ids = list_previous_ids(Credentials(path.parent).peer.credential_id)
    other_paths = [other for other in changed_paths if other != path]
    return ReissueResult(other_paths, old_data_directory, previous_ids)


def _check_address(directory: Path, address: Address) -> None:
    """Raise if another node has a port that the node needs at `address`."""
    configs = (read_replica_configs(directory) | read_worker_configs(directory)).values()
    own_configs = [_move_node(c, address) for c in configs if c.address.node == address.node]
    ports = {address.port}.union(*map(_list_ports, own_configs))
    for config in configs:
        other = config.address
        is_neighbor = other.node != address.node and other.host == address.host
        if is_neighbor and (shared_ports := ports & _list_ports(config)):
            raise ConfigurationError(
                f"{other} already has port {min(shared_ports)}; to replace that node, run "
                f"`blockfed node reissue {other.node}`"
            )


def _list_ports(config: ReplicaConfig | WorkerConfig) -> set[int]:
    """A worker's further ports are unknown, because its machine may set the process count."""
    if isinstance(config, WorkerConfig) or config.external_etcd_endpoints:
        return {config.address.port}
    (member,) = (member for member in config.members if member.address.node == config.name)
    return {member.address.port, member.etcd_peer_port, member.etcd_client_port}


def _move_node(
    config: ReplicaConfig | WorkerConfig, address: Address
) -> ReplicaConfig | WorkerConfig:
    if isinstance(config, ReplicaConfig):
        return config.replace(members=tuple(_move_member(m, address) for m in config.members))
    (own_address,) = _replace_address((config.address,), address)
    return config.replace(address=own_address, replicas=_replace_address(config.replicas, address))


def _move_member(member: MemberSpec, address: Address) -> MemberSpec:
    if member.address.node != address.node:
        return member
    offset = address.port - member.address.port
    return MemberSpec(
        address=address,
        etcd_peer_port=member.etcd_peer_port + offset,
        etcd_client_port=member.etcd_client_port + offset,
    )


def _replace_address(addresses: tuple[Address, ...], address: Address) -> tuple[Address, ...]:
    return tuple(replace_addresses(addresses, [address]))
