"""The keys in a node's directory. Only replicas hold signing keys."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NoReturn

from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.protocol.announcements import Announcement
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import (
    AUTHORITY_DIRECTORY_NAME,
    CertificateAuthority,
    generate_credential_id,
)
from blockfed.security.renewal import Renewer
from blockfed.security.revocation import build_next_id
from blockfed.server.cluster.replica_secrets import issue_etcd_credentials
from blockfed.server.deployment import nodes
from blockfed.server.deployment.nodes import ReplicaConfig, WorkerConfig
from blockfed.server.metadata.peers import MemberSpec
from blockfed.storage.records import write_record
from blockfed.transport.tls import Credentials

ANNOUNCEMENT_POLL_SECONDS = 3

logger = logging.getLogger(__name__)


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
            issue_etcd_credentials(config, node_directory)


def build_replica_renewers(
    config: ReplicaConfig,
    credentials: Credentials,
    on_renewal: Callable[[Path], Awaitable[None]] | None = None,
    before_renewal: Callable[[], None] = lambda: None,
) -> list[Renewer]:
    """A replica signs for itself, so it also recovers from certificates that have expired."""
    directory = credentials.directory

    def issue_credentials() -> None:
        before_renewal()
        authority = CertificateAuthority(directory / AUTHORITY_DIRECTORY_NAME)
        authority.issue_credentials(credentials.peer, directory)

    issue = partial(asyncio.to_thread, issue_credentials)
    renewers = [Renewer(directory, issue, credentials, on_renewal)]
    if not config.external_etcd_endpoints:
        # etcd reads its certificate and key again for each handshake.
        issue = partial(asyncio.to_thread, issue_etcd_credentials, config, directory)
        etcd_directory = directory / nodes.ETCD_CREDENTIALS_DIRECTORY_NAME
        renewers.append(Renewer(etcd_directory, issue, on_renewal=on_renewal))
    return renewers


async def follow_authorities(
    renewer: Renewer, fetch_announcement: Callable[[], Awaitable[Announcement]]
) -> NoReturn:
    """Keep a node's trust and certificate at the announced generation."""
    adopted = None
    while True:
        await asyncio.sleep(ANNOUNCEMENT_POLL_SECONDS)
        try:
            authorities = (await fetch_announcement()).authorities
        except RequestError:
            continue
        if authorities and authorities != adopted:
            try:
                await renewer.adopt_authorities(authorities)
                adopted = authorities
            except (BlockfedError, OSError) as error:
                logger.warning("cannot adopt the announced certificate authority: %s", error)
