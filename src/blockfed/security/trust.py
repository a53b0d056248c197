"""The authorities that a credentials directory trusts, and the one that signed it."""

from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.protocol.announcements import Authorities
from blockfed.security.authority import (
    AUTHORITY_DIRECTORY_NAME,
    SUCCESSOR_FILE_NAME,
    CertificateAuthority,
    encode_certificates,
)
from blockfed.storage.files import write_file_durably
from blockfed.transport.tls import CA_FILE_NAME, CREDENTIAL_FILE_NAME, read_certificates


def read_generation(directory: Path) -> int:
    """Return the generation of the authority that signed the credential: its number of links."""
    return len(read_certificates(directory / CREDENTIAL_FILE_NAME)) - 1


def read_trusted_pems(directory: Path) -> tuple[str, ...]:
    certificates = read_certificates(directory / CA_FILE_NAME)
    return tuple(encode_certificates([certificate]).decode() for certificate in certificates)


def store_authorities(directory: Path, authorities: Authorities) -> None:
    """Update `ca.pem`, also in any `authority/`. A restored cluster cannot undo a retirement."""
    if authorities.generation < read_generation(directory):
        return
    pems, directories = authorities.certificate_pems, [directory]
    if (oldest_pem := read_trusted_pems(directory)[-1]) in pems:
        pems = pems[: pems.index(oldest_pem) + 1]
    if (signer_directory := directory / AUTHORITY_DIRECTORY_NAME).exists():
        if pems[0] not in CertificateAuthority(signer_directory).index_successors():
            raise ConfigurationError(
                f"{signer_directory} lacks the announced authority's key; copy "
                f"{SUCCESSOR_FILE_NAME.format(authorities.generation)} there from the directory "
                "in which `blockfed authority rotate` ran"
            )
        directories.append(signer_directory)
    for target in directories:
        if read_trusted_pems(target) != pems:
            write_file_durably(target / CA_FILE_NAME, "".join(pems).encode())
