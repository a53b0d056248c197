"""Fetches a published bundle, and identifies the federation that a signature must name."""

from pathlib import Path

from blockfed.bundles.bundle import Bundle, BundleError
from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.model.record import Digest
from blockfed.protocol.code.endpoints import GET_ARCHIVE_PART, PartRequest
from blockfed.protocol.code.records import MAX_ARCHIVE_BYTES, PART_BYTES
from blockfed.storage.records import read_record
from blockfed.transport.leader import LeaderClient
from blockfed.transport.tls import Credentials


async def fetch_bundle(leader: LeaderClient, digest: Digest) -> Bundle:
    """Raise `BundleError` if the servers send anything but the bundle with `digest`."""
    parts = []
    for index in range(MAX_ARCHIVE_BYTES // PART_BYTES):
        part = await leader.call(GET_ARCHIVE_PART, PartRequest(digest=digest, index=index))
        if len(part.content) > PART_BYTES:
            break
        parts.append(part.content)
        if part.is_last:
            return Bundle.decode_archive(b"".join(parts), digest)
    raise BundleError(f"the archive of {digest} exceeds the size limit")


def read_federation_id(directory: Path) -> str:
    """Return the federation's name and its first authority's key ID, from local files only."""
    name = read_record(directory / CONNECTION_FILE_NAME, Connection).federation
    key_ids = (key_id.key_identifier or b"" for key_id in Credentials(directory).root_key_ids)
    return f"{name}:{b''.join(key_ids).hex()}"
