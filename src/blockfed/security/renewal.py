"""Replaces a key and its certificate long before the certificate expires."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import NoReturn

from cryptography import x509

from blockfed.errors import BlockfedError
from blockfed.protocol.membership import RENEW_CERTIFICATE, SigningRequest
from blockfed.security.authority import (
    CERTIFICATE_VALIDITY,
    encode_public_key,
    generate_private_key,
    write_certificate,
)
from blockfed.transport.leader import LeaderClient
from blockfed.transport.tls import CREDENTIAL_FILE_NAME, Credentials

RENEWAL_MARGIN = CERTIFICATE_VALIDITY / 2
CHECK_INTERVAL_SECONDS = 3600

logger = logging.getLogger(__name__)


def read_certificate(directory: Path, file_name: str = CREDENTIAL_FILE_NAME) -> x509.Certificate:
    return x509.load_pem_x509_certificate((directory / file_name).read_bytes())


def get_seconds_to_renewal(directory: Path) -> float:
    """Return a negative number if the renewal of the credential in `directory` is due."""
    renewal_time = read_certificate(directory).not_valid_after_utc - RENEWAL_MARGIN
    return (renewal_time - datetime.now(UTC)).total_seconds()


async def request_certificate(leader: LeaderClient, directory: Path) -> None:
    """Write a new key, and the coordinator's certificate for it. The old pair stays valid."""
    if (expiry_time := read_certificate(directory).not_valid_after_utc) < datetime.now(UTC):
        raise BlockfedError(
            f"it expired on {expiry_time:%F}, or this machine's clock is wrong; after expiry, "
            "only the operator can replace it"
        )
    key = generate_private_key()
    request = SigningRequest(public_key_pem=encode_public_key(key))
    certificate = await leader.call(RENEW_CERTIFICATE, request)
    await asyncio.to_thread(write_certificate, directory, key, certificate.pem.encode())


class Renewer:
    """Keeps the credential in `directory` current. Several processes may share the directory."""

    def __init__(
        self,
        directory: Path,
        write_credential: Callable[[], Awaitable[None]],
        credentials: Credentials | None = None,
    ) -> None:
        """`credentials`, if given, follows the file."""
        self.lock = asyncio.Lock()  # held during a renewal
        self._directory = directory
        self._write_credential = write_credential
        self._credentials = credentials

    async def run(self) -> NoReturn:
        while True:
            delay_seconds = await self.renew_if_due()
            await asyncio.sleep(min(delay_seconds, CHECK_INTERVAL_SECONDS))

    async def renew_if_due(self) -> float:
        """Return the seconds until the next renewal or attempt. A failure is only logged."""
        try:
            async with self.lock:
                if (seconds := get_seconds_to_renewal(self._directory)) <= 0:
                    await self._write_credential()
                    logger.info("renewed the certificate in %s", self._directory)
                credentials = self._credentials
                if credentials and credentials.certificate != read_certificate(self._directory):
                    credentials.reload_files()
        except (BlockfedError, OSError, ValueError) as error:
            logger.warning("cannot renew the certificate in %s: %s", self._directory, error)
            return CHECK_INTERVAL_SECONDS
        return seconds if seconds > 0 else CHECK_INTERVAL_SECONDS
