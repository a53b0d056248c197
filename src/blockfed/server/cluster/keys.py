"""The keys in a node's directory. Only replicas hold signing keys."""

import asyncio
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.errors import ConfigurationError
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import (
    AUTHORITY_DIRECTORY_NAME,
    CertificateAuthority,
    generate_credential_id,
)
from blockfed.security.renewal import Renewer
from blockfed.security.revocation import build_next_id
from blockfed.server.deployment import nodes
from blockfed.server.deployment.nodes import ReplicaConfig, WorkerConfig
from blockfed.server.metadata.peers import MemberSpec
from blockfed.storage.records import write_record
from blockfed.transport.tls import Credentials


def create_authorities(directory: Path, name: str, members: Sequence[MemberSpec]) -> None:
    """Write the authorities of a new cluster, and its operator's credentials and connection."""
    CertificateAuthority.create(directory / nodes.ETCD_AUTHORITY_DIRECTORY_NAME, "etcd")
    authority = CertificateAuthority.create(directory / AUTHORITY_DIRECTORY_NAME, name)
    operator = Peer(Role.OPERATOR, "operator", generate_credential_id())
    authority.issue_credentials(operator, directory)
    connection = Connection(federation=name, replicas=tuple(member.address for member in members))
    write_record(directory / CONNECTION_FILE_NAME, connection)


def issue_node_credentials(
    directory: Path, config: ReplicaConfig | WorkerConfig, node_directory: Path
) -> None:
    """Write a node's keys, from the authorities in the federation's `directory`."""
    role = Role.REPLICA if isinstance(config, ReplicaConfig) else Role.WORKER
    authority = CertificateAuthority(directory / AUTHORITY_DIRECTORY_NAME)
    try:
        credential_id = build_next_id(Credentials(node_directory).peer.credential_id)
    except ConfigurationError:
        credential_id = generate_credential_id()
    peer = Peer(role, config.address.node, credential_id)
    authority.issue_credentials(peer, node_directory)
    if isinstance(config, ReplicaConfig):
        for name in (AUTHORITY_DIRECTORY_NAME, nodes.ETCD_AUTHORITY_DIRECTORY_NAME):
            CertificateAuthority(directory / name).copy_to(node_directory / name)
        if not config.external_etcd_endpoints:
            _issue_etcd_credentials(config, node_directory)


def build_replica_renewers(config: ReplicaConfig, credentials: Credentials) -> list[Renewer]:
    """A replica signs for itself, so it also recovers from certificates that have expired."""
    directory = credentials.directory
    authority = CertificateAuthority(directory / AUTHORITY_DIRECTORY_NAME)
    issue = partial(asyncio.to_thread, authority.issue_credentials, credentials.peer, directory)
    renewers = [Renewer(directory, issue, credentials)]
    if not config.external_etcd_endpoints:
        # etcd reads its certificate and key again for each handshake.
        issue = partial(asyncio.to_thread, _issue_etcd_credentials, config, directory)
        renewers.append(Renewer(directory / nodes.ETCD_CREDENTIALS_DIRECTORY_NAME, issue))
    return renewers


def _issue_etcd_credentials(config: ReplicaConfig, node_directory: Path) -> None:
    authority = CertificateAuthority(node_directory / nodes.ETCD_AUTHORITY_DIRECTORY_NAME)
    authority.issue_etcd_credentials(
        config.name, [config.address.host], node_directory / nodes.ETCD_CREDENTIALS_DIRECTORY_NAME
    )
