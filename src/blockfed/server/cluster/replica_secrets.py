"""etcd's authority and the attestation key, which follow the rotations in a replica's directory.

A replica accepts those of every generation that it has and has not retired. `authority rotate`
announces a generation only once every replica accepts it, and `authority retire` drops the
previous one only once no replica presents it. So no order of adoption disconnects two members.
"""

import asyncio
import logging
import threading
from pathlib import Path
from typing import NamedTuple, NoReturn

from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Peer
from blockfed.security.authority import (
    AUTHORITY_DIRECTORY_NAME,
    CA_KEY_FILE_NAME,
    CertificateAuthority,
    is_issued_by,
)
from blockfed.security.renewal import read_certificate
from blockfed.security.self_renewals import store_renewal
from blockfed.security.trust import read_trusted_pems
from blockfed.server.deployment import nodes
from blockfed.server.deployment.nodes import ReplicaConfig
from blockfed.server.metadata.member import MemberSupervisor
from blockfed.storage.files import write_file_durably
from blockfed.transport.tls import CA_FILE_NAME

POLL_INTERVAL_SECONDS = 1
RESTART_INTERVAL_SECONDS = 5  # between two members, so that a majority keeps running

logger = logging.getLogger(__name__)
_write_lock = threading.RLock()  # a renewal and a rotation may coincide


class _EtcdAuthorities(NamedTuple):
    """Directories, because a replica with an external etcd need not have the initial one."""

    signer: Path
    trusted: list[Path]  # the oldest first

    def read_trusted_pem(self) -> bytes:
        return b"".join((path / CA_FILE_NAME).read_bytes() for path in self.trusted)


def issue_etcd_credentials(config: ReplicaConfig, node_directory: Path) -> None:
    directory = node_directory / nodes.ETCD_CREDENTIALS_DIRECTORY_NAME
    with _write_lock:
        authorities = _extract_etcd_authorities(node_directory)
        CertificateAuthority(authorities.signer).issue_etcd_credentials(
            config.name, [config.address.host], directory, authorities.read_trusted_pem()
        )


class ReplicaSecrets:
    def __init__(
        self,
        config: ReplicaConfig,
        directory: Path,
        supervisor: MemberSupervisor | None,
        key_purpose: str = "attestation",
    ) -> None:
        self.attestation_keys: list[bytes] = []  # changes in place; the first one signs
        self._key_purpose = key_purpose
        self._config = config
        self._directory = directory
        self._supervisor = supervisor
        self.update_secrets()

    async def run(self) -> NoReturn:
        delay_seconds = RESTART_INTERVAL_SECONDS * self._config.replicas.index(self._config.address)
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            try:
                await asyncio.to_thread(self.update_secrets)
                if self._supervisor and self._supervisor.has_outdated_trust():
                    await asyncio.sleep(delay_seconds)
                    self._supervisor.reload_trust()
            except (ConfigurationError, OSError, ValueError) as error:
                logger.warning("cannot update etcd's authority: %s", error)
                await asyncio.sleep(RESTART_INTERVAL_SECONDS)

    async def confirm_trust(self) -> None:
        """Raise a transient error until etcd runs, and accepts each generation in the directory."""
        await asyncio.to_thread(self.update_secrets)
        if self._supervisor:
            self._supervisor.reload_trust()
        self._check_member()

    async def confirm_retirement(self, _peer: Peer, _request: Empty) -> Empty:
        """Raise a transient error until this replica and its etcd trust one generation only."""
        if len(await asyncio.to_thread(read_trusted_pems, self._directory)) > 1:
            raise RequestError(ErrorCode.UNAVAILABLE, "it still trusts the previous authority")
        await asyncio.to_thread(self.update_secrets)
        self._check_member()  # `run` restarts it, after this replica's delay
        return Empty()

    def _check_member(self) -> None:
        if (supervisor := self._supervisor) is None:
            return
        if supervisor.has_outdated_trust() or supervisor.describe_state() != "running":
            detail = f"its etcd member must restart, and is {supervisor.describe_state()}"
            raise RequestError(ErrorCode.UNAVAILABLE, detail)

    def update_secrets(self) -> None:
        with _write_lock:
            authorities = _extract_etcd_authorities(self._directory)
            initial_path = self._directory / nodes.ETCD_AUTHORITY_DIRECTORY_NAME
            self.attestation_keys[:] = [
                CertificateAuthority(
                    self._directory / AUTHORITY_DIRECTORY_NAME if path == initial_path else path
                ).derive_secret(self._key_purpose)
                for path in authorities.trusted
            ]
            if self._supervisor and authorities.trusted != [initial_path]:
                self._update_etcd_credentials(authorities)

    def _update_etcd_credentials(self, authorities: _EtcdAuthorities) -> None:
        directory = self._directory / nodes.ETCD_CREDENTIALS_DIRECTORY_NAME
        issuer = read_certificate(authorities.signer, CA_FILE_NAME)
        if not is_issued_by(read_certificate(directory), issuer):
            issue_etcd_credentials(self._config, self._directory)
            store_renewal(directory)
        elif (directory / CA_FILE_NAME).read_bytes() != (pem := authorities.read_trusted_pem()):
            write_file_durably(directory / CA_FILE_NAME, pem)


def _extract_etcd_authorities(node_directory: Path) -> _EtcdAuthorities:
    """A generation from before feature level 3 keeps its predecessor's authority for etcd."""
    authority = CertificateAuthority(node_directory / AUTHORITY_DIRECTORY_NAME)
    paths = [node_directory / nodes.ETCD_AUTHORITY_DIRECTORY_NAME]  # by generation
    for generation in range(1, authority.generation + 2):  # the next one may have been copied
        pems, path = authority.read_etcd_authority(generation), paths[0] / str(generation)
        key_path = path / CA_KEY_FILE_NAME  # written last
        if pems and not (key_path.exists() and key_path.read_bytes() == pems[0]):
            CertificateAuthority.write_files(path, *pems)
        paths.append(path if key_path.exists() else paths[-1])
    is_rotating = len(read_trusted_pems(authority.directory)) > 1
    trusted = dict.fromkeys(paths[max(0, authority.generation - is_rotating) :])
    return _EtcdAuthorities(paths[authority.generation], list(trusted))
