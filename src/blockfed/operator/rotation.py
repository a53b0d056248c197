"""Replaces the certificate authority, and tells the sites the replicas' addresses."""

from dataclasses import dataclass
from pathlib import Path

from cryptography import x509

from blockfed.client.connection import (
    CONNECTION_FILE_NAME,
    MASK_CREDENTIALS_DIRECTORY_NAME,
    NODES_DIRECTORY_NAME,
    Connection,
)
from blockfed.client.revocations import read_revoked_ids
from blockfed.errors import BlockfedError
from blockfed.model.schema import format_names
from blockfed.operator.invitation import is_admitted
from blockfed.operator.named_operators import list_operators
from blockfed.operator.session import OperatorSession
from blockfed.protocol.announcements import (
    CONFIRM_RETIREMENT,
    GET_ANNOUNCEMENT,
    GET_MASK_CERTIFICATES,
    LIST_AUTHORITY_KEYS,
    SET_ANNOUNCEMENT,
    Announcement,
    Authorities,
    ReplicaAddresses,
)
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.rpc import Address, Empty, Role
from blockfed.security.authority import (
    AUTHORITY_DIRECTORY_NAME,
    CertificateAuthority,
    encode_certificates,
    is_issued_by,
)
from blockfed.security.trust import read_generation, read_trusted_pems
from blockfed.storage.files import write_file_durably
from blockfed.storage.records import read_record
from blockfed.transport.tls import (
    CA_FILE_NAME,
    CREDENTIAL_FILE_NAME,
    Credentials,
    parse_subject,
    read_certificates,
)

LOST_WORKER_REMEDY = "it does not answer; wait for it, or run `blockfed node revoke`"


@dataclass(frozen=True)
class AuthorityStatus:
    generation: int  # the number of rotations
    is_rotating: bool  # the previous generation is still trusted
    outdated_nodes: dict[str, str]  # by address: why it is not known to have a current certificate
    outdated_sites: list[str]  # their certificates or tokens are of an earlier generation
    outdated_operators: list[str]  # likewise


def get_authority_status(operator: OperatorSession, timeout: float | None) -> AuthorityStatus:
    authority = _load_current_authority(operator, timeout)
    certificate, *previous = read_certificates(authority.directory / CA_FILE_NAME)
    status, mask_nodes = operator.get_status(timeout), _list_mask_nodes(operator)
    workers = (worker.address for worker in status.workers)
    # The leader does not know a worker that has been down since a restore, or for over a week.
    absent_names = _list_outdated_workers(operator.directory, authority.generation)
    absent_names -= {worker.address.node for worker in status.workers}
    nodes = dict.fromkeys(sorted(absent_names.union(status.lost_workers)), LOST_WORKER_REMEDY)
    reported = _fetch_mask_certificates(operator, timeout) if mask_nodes else {}
    for address in (*operator.connection.replicas, *workers, *mask_nodes):
        try:
            presented = reported.get(address.node) or operator.fetch_server_certificate(address)
            if not is_issued_by(presented, certificate):
                nodes[str(address)] = "its certificate is of an earlier generation"
        except RequestError as error:
            nodes[str(address)] = error.detail
    sites = _list_admitted_sites(operator, timeout)
    names = [site.name for site in sites if site.authority_generation < authority.generation]
    records = list_operators(operator, timeout)
    operators = [r.name for r in records if r.authority_generation < authority.generation]
    return AuthorityStatus(authority.generation, bool(previous), nodes, names, operators)


def rotate_authority(operator: OperatorSession, timeout: float | None) -> int:
    """Start a rotation, unless one is in progress, or a restore has lost its announcement."""
    authority = _load_current_authority(operator, timeout)
    generation, pems = authority.generation, read_trusted_pems(authority.directory)
    if (
        len(pems) == 1
        and operator.call(GET_ANNOUNCEMENT, Empty(), timeout).generation == generation
    ):
        generation, pems = generation + 1, (_distribute_key(operator, authority, timeout), *pems)
    _announce_authorities(operator, generation, pems, timeout)
    authority.reload_files()
    for address in _list_mask_nodes(operator):
        directory = operator.directory / MASK_CREDENTIALS_DIRECTORY_NAME / address.node
        if read_generation(directory) < generation:
            authority.issue_credentials(Credentials(directory).peer, directory)
        write_file_durably(directory / CA_FILE_NAME, pems[0].encode())  # saves a second hand-over
    return generation


def retire_authority(operator: OperatorSession, timeout: float | None) -> None:
    status = get_authority_status(operator, timeout)
    if status.generation == 0:
        raise BlockfedError("there is no previous authority; run `blockfed authority rotate` first")
    names = [*status.outdated_nodes, *status.outdated_sites, *status.outdated_operators]
    if status.is_rotating and names:
        raise BlockfedError(
            f"{format_names(names)} would be locked out, so nothing changed; "
            "`blockfed authority status` has the remedies"
        )
    pems = read_trusted_pems(operator.directory)[:1]
    _announce_authorities(operator, status.generation, pems, timeout)
    for address in operator.connection.replicas:
        _wait_for_retirement(operator, address, timeout)


def announce_replicas(operator: OperatorSession, timeout: float | None) -> list[str]:
    operator.reload_connection()
    replicas = ReplicaAddresses(addresses=operator.connection.replicas)
    operator.call(SET_ANNOUNCEMENT, Announcement(replicas=replicas), timeout)
    return list_uninformed_sites(operator, timeout)


def list_uninformed_sites(operator: OperatorSession, timeout: float | None) -> list[str]:
    """Return the sites and named operators that have not confirmed the announced addresses."""
    replicas = operator.call(GET_ANNOUNCEMENT, Empty(), timeout).replicas
    sites = _list_admitted_sites(operator, timeout)
    digests = {site.name: site.replicas_digest for site in sites}
    records = list_operators(operator, timeout)
    digests |= {f"operator/{record.name}": record.replicas_digest for record in records}
    return [name for name, digest in digests.items() if replicas and digest != replicas.digest]


def _load_current_authority(
    operator: OperatorSession, timeout: float | None
) -> CertificateAuthority:
    operator.reload_connection()
    operator.refresh_directory(timeout)
    return operator.load_authority()


def _distribute_key(
    operator: OperatorSession, authority: CertificateAuthority, timeout: float | None
) -> str:
    """Return the next generation's certificate, if every replica has its key.

    The key is never sent over a connection that the old key authenticates.
    """
    path = authority.prepare_successor()
    for directory in operator.directory.glob(f"{NODES_DIRECTORY_NAME}/*/{path.parent.name}"):
        write_file_durably(directory / path.name, path.read_bytes())
    pem, names = encode_certificates(read_certificates(path)[:1]).decode(), []
    required_pems = {pem}
    if etcd_pems := authority.read_etcd_authority(authority.generation + 1):
        required_pems.add(etcd_pems[1].decode())  # a copy from below feature level 3 lacks it
    for address in operator.connection.replicas:
        keys = operator.call_replica(address, LIST_AUTHORITY_KEYS, Empty(), timeout)
        if not required_pems.issubset(keys.certificate_pems):
            names.append(address.node)
    if names:
        raise BlockfedError(
            f"{format_names(names)} cannot sign with the new key yet; copy {path} into "
            f"{AUTHORITY_DIRECTORY_NAME}/ on each, with mode 0600, replacing any earlier copy, "
            "and repeat this command"
        )
    return pem


def _announce_authorities(
    operator: OperatorSession, generation: int, pems: tuple[str, ...], timeout: float | None
) -> None:
    authorities = Authorities(generation=generation, certificate_pems=pems)
    operator.call(SET_ANNOUNCEMENT, Announcement(authorities=authorities), timeout)
    operator.refresh_directory(timeout)


def _wait_for_retirement(
    operator: OperatorSession, address: Address, timeout: float | None
) -> None:
    try:
        operator.call_replica(address, CONFIRM_RETIREMENT, Empty(), timeout)
    except TimeoutError as error:
        raise BlockfedError(
            f"the previous authority is retired, but {address.node!r} has not confirmed that "
            f"it refuses it ({error}); repeat this command once that replica is healthy"
        ) from None


def _list_admitted_sites(operator: OperatorSession, timeout: float | None) -> list[SiteRecord]:
    sites = operator.get_registry(timeout).sites
    return list(filter(is_admitted, sites))


def _list_outdated_workers(directory: Path, generation: int) -> set[str]:
    """Return the unrevoked workers whose certificate in `nodes/` precedes `generation`."""
    paths = list(directory.glob(f"{NODES_DIRECTORY_NAME}/*/{CREDENTIAL_FILE_NAME}"))
    revoked_ids = read_revoked_ids(directory)
    outdated_paths = (path for path in paths if read_generation(path.parent) < generation)
    peers = (parse_subject(read_certificates(path)[0].subject) for path in outdated_paths)
    return {p.name for p in peers if p.role is Role.WORKER and p.credential_id not in revoked_ids}


def _list_mask_nodes(operator: OperatorSession) -> tuple[Address, ...]:
    path = operator.directory / MASK_CREDENTIALS_DIRECTORY_NAME / CONNECTION_FILE_NAME
    return read_record(path, Connection).replicas if path.exists() else ()


def _fetch_mask_certificates(
    operator: OperatorSession, timeout: float | None
) -> dict[str, x509.Certificate]:
    """Ask a replica, because neither the gateway nor the firewall lets an operator reach them."""
    pems = operator.call(GET_MASK_CERTIFICATES, Empty(), timeout).certificate_pems
    return {name: x509.load_pem_x509_certificate(pem.encode()) for name, pem in pems.items()}
