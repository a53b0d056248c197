"""Creates the mask service's directory, and the operator's input to it."""

from collections.abc import Sequence
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.errors import ConfigurationError
from blockfed.operator.masks import SERVICE_FILE_NAME, MaskServiceInfo
from blockfed.protocol.mask_administration import ReleaseRules
from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.security.authority import (
    AUTHORITY_DIRECTORY_NAME,
    CertificateAuthority,
    generate_credential_id,
)
from blockfed.security.envelopes import get_public_key, write_private_key
from blockfed.server.cluster.data_directory import create_directory_atomically
from blockfed.server.cluster.keys import create_authorities, issue_node_credentials
from blockfed.server.deployment import nodes
from blockfed.server.deployment.nodes import MASK_PORT_COUNT, MaskNodeConfig, get_listen_host
from blockfed.server.metadata.peers import MemberSpec
from blockfed.storage.files import create_directory, write_file_durably
from blockfed.storage.records import read_record, write_record
from blockfed.transport.tls import CA_FILE_NAME, CREDENTIAL_FILE_NAME, Credentials


def write_mask_credentials(directory: Path, name: str, addresses: Sequence[Address]) -> Path:
    """Issue the certificates by which the federation in `directory` recognizes the mask nodes."""
    _check_addresses(addresses)
    output_directory = create_directory(directory / nodes.MASK_CREDENTIALS_DIRECTORY_NAME)
    authority = CertificateAuthority(directory / AUTHORITY_DIRECTORY_NAME)
    for address in addresses:
        peer = Peer(Role.MASK, address.node, generate_credential_id())
        authority.issue_credentials(peer, output_directory / address.node)
    connection = Connection(federation=name, replicas=tuple(addresses))
    write_record(output_directory / CONNECTION_FILE_NAME, connection)
    return output_directory


def initialize_mask_service(
    credentials_directory: Path, directory: Path, rules: ReleaseRules
) -> MaskServiceInfo:
    """Create `directory` with a new key, from the output of `write_mask_credentials`."""
    connection = read_record(credentials_directory / CONNECTION_FILE_NAME, Connection)
    _check_addresses(connection.replicas)
    members = tuple(
        MemberSpec(
            address=address.replace(port=address.port + 1),
            etcd_peer_port=address.port + 2,
            etcd_client_port=address.port + 3,
        )
        for address in connection.replicas
    )
    key = X25519PrivateKey.generate()
    info = MaskServiceInfo(service_key=get_public_key(key), nodes=connection.replicas, rules=rules)
    with create_directory_atomically(directory) as draft:
        create_authorities(draft, "mask service", members)
        write_record(draft / SERVICE_FILE_NAME, info)
        for address in connection.replicas:
            config = MaskNodeConfig(
                name=address.node,
                members=members,
                listen_host=get_listen_host(address.host),
                public_listen_port=address.port,
                rules=rules,
            )
            node_directory = create_directory(draft / nodes.NODES_DIRECTORY_NAME / address.node)
            issue_node_credentials(draft, config, node_directory)
            write_record(node_directory / nodes.MASK_NODE_FILE_NAME, config)
            write_private_key(node_directory / nodes.MASK_KEY_FILE_NAME, key)
            _copy_credentials(credentials_directory / address.node, node_directory)
    return info


def _check_addresses(addresses: Sequence[Address]) -> None:
    if len(addresses) < 3 or len(addresses) % 2 == 0:
        raise ConfigurationError(
            f"the mask node count must be odd and at least 3; got {len(addresses)}"
        )
    if (port := max(address.port for address in addresses)) + MASK_PORT_COUNT > 1 << 16:
        raise ConfigurationError(f"a mask node needs {MASK_PORT_COUNT} ports from {port} on")


def _copy_credentials(source: Path, node_directory: Path) -> None:
    if (role := Credentials(source).peer.role) is not Role.MASK:
        raise ConfigurationError(f"{source} has a certificate of role {role}, not of a mask node")
    target = create_directory(node_directory / nodes.MASK_CREDENTIALS_DIRECTORY_NAME)
    for name in (CA_FILE_NAME, CREDENTIAL_FILE_NAME):
        write_file_durably(target / name, (source / name).read_bytes())
