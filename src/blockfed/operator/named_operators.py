"""Issues and revokes the certificates of named operators."""

from collections.abc import Sequence
from pathlib import Path

from pydantic import ValidationError

from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.client.revocations import read_revoked_ids, record_revocations
from blockfed.client.site_directory import validate_study_name
from blockfed.errors import ConfigurationError
from blockfed.model.record import describe_validation_error
from blockfed.operator.revocation import record_revoked_sites
from blockfed.operator.session import OperatorSession
from blockfed.protocol.announcements import ReplicaAddresses
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import REVOKE_CREDENTIAL, Revocation
from blockfed.protocol.operators import ADD_OPERATOR, LIST_OPERATORS, OperatorRecord
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.security.authority import generate_credential_id
from blockfed.storage.files import create_directory
from blockfed.storage.records import read_record, write_record

# In the federation's directory: each issued record, so that one that a restore lost can be revoked.
ISSUED_DIRECTORY_NAME = "issued-operators"


def add_operator(
    operator: OperatorSession,
    name: str,
    output_directory: Path,
    role: str,
    study_names: Sequence[str],
    timeout: float | None,
) -> OperatorRecord:
    authority = operator.load_authority()
    if output_directory.exists() and (
        output_directory.is_file() or any(output_directory.iterdir())
    ):
        raise ConfigurationError(f"{output_directory} is not an empty directory")
    operator.refresh_directory(timeout)
    authority.reload_files()
    try:
        record = OperatorRecord.model_validate(
            {
                "name": name,
                "credential_id": generate_credential_id(),
                "access": {
                    "role": role,
                    "study_names": list(map(validate_study_name, study_names)),
                },
                "authority_generation": authority.generation,
            },
            strict=False,
        )
    except ValidationError as error:
        raise ConfigurationError(f"invalid operator: {describe_validation_error(error)}") from None
    connection = read_record(operator.directory / CONNECTION_FILE_NAME, Connection)
    record = record.replace(replicas_digest=ReplicaAddresses(addresses=connection.replicas).digest)
    create_directory(output_directory)
    operator.call(ADD_OPERATOR, record, timeout)
    _revoke_ids(operator, name, _list_issued_ids(operator.directory, name), timeout)
    issued_directory = create_directory(operator.directory / ISSUED_DIRECTORY_NAME)
    write_record(issued_directory / f"{record.credential_id}.json", record)
    write_record(output_directory / CONNECTION_FILE_NAME, connection)
    peer = Peer(Role.OPERATOR, name, record.credential_id, access=record.access)
    authority.issue_credentials(peer, output_directory)
    return record


def list_operators(operator: OperatorSession, timeout: float | None) -> list[OperatorRecord]:
    return list(operator.call(LIST_OPERATORS, Empty(), timeout).operators)


def revoke_operator(operator: OperatorSession, name: str, timeout: float | None) -> None:
    credential_ids = _list_issued_ids(operator.directory, name)
    credential_ids |= {r.credential_id for r in list_operators(operator, timeout) if r.name == name}
    if not credential_ids:
        detail = f"there is no operator {name!r}; see `blockfed operator list`"
        raise RequestError(ErrorCode.NOT_FOUND, detail)
    _revoke_ids(operator, name, credential_ids, timeout)


def _list_issued_ids(directory: Path, name: str) -> set[str]:
    """Return the unrevoked credential IDs that `directory` has issued to `name`."""
    paths = directory.glob(f"{ISSUED_DIRECTORY_NAME}/*.json")
    records = (read_record(path, OperatorRecord) for path in paths)
    return {r.credential_id for r in records if r.name == name} - read_revoked_ids(directory)


def _revoke_ids(
    operator: OperatorSession, name: str, credential_ids: set[str], timeout: float | None
) -> None:
    for credential_id in sorted(credential_ids):
        request = Revocation(name=name, credential_id=credential_id)
        operator.call(REVOKE_CREDENTIAL, request, timeout)
        record_revoked_sites(operator, timeout)  # that operator can no longer repeat a revocation
        record_revocations(operator.directory, [credential_id])
