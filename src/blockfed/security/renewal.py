"""Replaces a key and its certificate long before the certificate expires."""

import asyncio
import fcntl
import logging
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import NoReturn

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from blockfed.errors import BlockfedError
from blockfed.protocol.announcements import Authorities
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import RENEW_CERTIFICATE, SigningRequest
from blockfed.security.authority import (
    CERTIFICATE_VALIDITY,
    encode_private_key,
    encode_public_key,
    generate_private_key,
    write_certificate,
)
from blockfed.security.trust import read_generation, store_authorities
from blockfed.storage.files import write_file_durably
from blockfed.transport.leader import LeaderClient
from blockfed.transport.tls import CREDENTIAL_FILE_NAME, RENEWAL_KEY_FILE_NAME, Credentials

RENEWAL_MARGIN = CERTIFICATE_VALIDITY / 2
CHECK_INTERVAL_SECONDS = 3600
RESUME_INTERVAL_SECONDS = 10  # of an incomplete renewal, whose old key may be refused already
LOCK_POLL_SECONDS = 0.05
LOCK_FILE_NAME = "renewal.lock"

logger = logging.getLogger(__name__)


def read_certificate(directory: Path, file_name: str = CREDENTIAL_FILE_NAME) -> x509.Certificate:
    return x509.load_pem_x509_certificate((directory / file_name).read_bytes())


def get_seconds_to_renewal(directory: Path) -> float:
    """Return a negative number if the renewal of the credential in `directory` is due."""
    renewal_time = read_certificate(directory).not_valid_after_utc - RENEWAL_MARGIN
    return (renewal_time - datetime.now(UTC)).total_seconds()


async def request_certificate(leader: LeaderClient, directory: Path) -> None:
    """Write a new key, and the coordinator's certificate for it.

    The coordinator refuses the old key from then on, except to repeat this request. So the new key
    is saved before it is sent, and running this again completes an interrupted renewal.
    """
    old_certificate, key_path = read_certificate(directory), directory / RENEWAL_KEY_FILE_NAME
    if (expiry_time := old_certificate.not_valid_after_utc) < datetime.now(UTC):
        raise BlockfedError(
            f"it expired on {expiry_time:%F}, or this machine's clock is wrong; after expiry, "
            "only the operator can replace it"
        )
    async with _lock_directory(directory):
        if read_certificate(directory) != old_certificate:  # another process has renewed it
            return
        key = _prepare_key(key_path, old_certificate)  # a thread could outlive the lock
        request = SigningRequest(public_key_pem=encode_public_key(key))
        try:
            certificate = await leader.call(RENEW_CERTIFICATE, request)
        except RequestError:  # a permanent refusal
            key_path.unlink()
            raise
        write_certificate(directory, key, certificate.pem.encode())
        key_path.unlink()


def _find_pending_key(
    path: Path, old_certificate: x509.Certificate
) -> ec.EllipticCurvePrivateKey | None:
    """Return the key of an incomplete renewal."""
    with suppress(FileNotFoundError):
        key = load_pem_private_key(path.read_bytes(), password=None)
        is_in_use = key.public_key() == old_certificate.public_key()  # its renewal is complete
        if isinstance(key, ec.EllipticCurvePrivateKey) and not is_in_use:
            return key
    return None


def _prepare_key(path: Path, old_certificate: x509.Certificate) -> ec.EllipticCurvePrivateKey:
    if (key := _find_pending_key(path, old_certificate)) is None:
        key = generate_private_key()
        write_file_durably(path, encode_private_key(key))
    return key


@asynccontextmanager
async def _lock_directory(directory: Path) -> AsyncIterator[None]:
    with (directory / LOCK_FILE_NAME).open("a") as file:
        while True:
            with suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            await asyncio.sleep(LOCK_POLL_SECONDS)
        try:
            yield
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # a forked child may keep the descriptor open


class Renewer:
    """Keeps the credential in `directory` current. Several processes may share the directory."""

    def __init__(
        self,
        directory: Path,
        write_credential: Callable[[], Awaitable[None]],
        credentials: Credentials | None = None,
        on_renewal: Callable[[Path], Awaitable[None]] | None = None,
    ) -> None:
        """`credentials`, if given, follows the file."""
        self.lock = asyncio.Lock()  # held during a renewal
        self._directory = directory
        self._write_credential = write_credential
        self._credentials = credentials
        self._on_renewal = on_renewal
        self._check_requested = asyncio.Event()

    async def run(self) -> NoReturn:
        while True:
            self._check_requested.clear()
            delay_seconds = min(await self.renew_if_due(), CHECK_INTERVAL_SECONDS)
            with suppress(TimeoutError):
                async with asyncio.timeout(delay_seconds):
                    await asyncio.sleep(RESUME_INTERVAL_SECONDS)
                    await self._check_requested.wait()

    def request_check(self) -> None:
        """Have `run` complete a renewal that another process may have abandoned."""
        self._check_requested.set()

    async def renew_if_due(self) -> float:
        """Return the seconds until the next renewal or attempt. A failure is only logged."""
        try:
            async with self.lock:
                self._reload_credentials()
                seconds = get_seconds_to_renewal(self._directory)
                key_path = self._directory / RENEWAL_KEY_FILE_NAME
                if seconds <= 0 or _find_pending_key(key_path, read_certificate(self._directory)):
                    await self._renew_credential()
                self._reload_credentials()
        except (BlockfedError, OSError, ValueError) as error:
            logger.warning("cannot renew the certificate in %s: %s", self._directory, error)
            is_incomplete = (self._directory / RENEWAL_KEY_FILE_NAME).exists()
            return RESUME_INTERVAL_SECONDS if is_incomplete else CHECK_INTERVAL_SECONDS
        return seconds if seconds > 0 else CHECK_INTERVAL_SECONDS

    async def adopt_authorities(self, authorities: Authorities) -> None:
        """Trust `authorities`, and replace a certificate of an earlier generation."""
        async with self.lock:
            await asyncio.to_thread(store_authorities, self._directory, authorities)
            if read_generation(self._directory) < authorities.generation:
                await self._renew_credential()
            self._reload_credentials()

    async def _renew_credential(self) -> None:
        await self._write_credential()
        logger.info("renewed the certificate in %s", self._directory)
        self._reload_credentials()
        if self._on_renewal:
            await self._on_renewal(self._directory)

    def _reload_credentials(self) -> None:
        if self._credentials:
            self._credentials.reload_if_changed()
