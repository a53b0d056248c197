"""Follows the changes that other processes make to a site's or an operator's directory."""

import asyncio
import logging
from collections.abc import Callable
from typing import NoReturn

from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.errors import ConfigurationError
from blockfed.storage.records import read_record
from blockfed.transport.tls import (
    CA_FILE_NAME,
    CREDENTIAL_FILE_NAME,
    RENEWAL_KEY_FILE_NAME,
    Credentials,
)

POLL_INTERVAL_SECONDS = 2

logger = logging.getLogger(__name__)


async def watch_directory(
    credentials: Credentials,
    on_connection: Callable[[Connection], None],
    on_pending_renewal: Callable[[], None] = lambda: None,
) -> NoReturn:
    """Reload `credentials`, and report `connection.json`, after each change of their files.

    No reply can prompt this: an outdated certificate or address fails before any request.
    """
    directory, loaded_contents = credentials.directory, list[bytes]()

    def reload_files() -> tuple[Connection | None, bool]:
        nonlocal loaded_contents
        names = CA_FILE_NAME, CREDENTIAL_FILE_NAME, CONNECTION_FILE_NAME
        contents, connection = [(directory / name).read_bytes() for name in names], None
        if contents != loaded_contents:
            credentials.reload_if_renewed()
            connection = read_record(directory / CONNECTION_FILE_NAME, Connection)
            loaded_contents = contents
        return connection, (directory / RENEWAL_KEY_FILE_NAME).exists()

    while True:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        try:
            connection, is_renewing = await asyncio.to_thread(reload_files)
        except (ConfigurationError, OSError) as error:  # the loaded files remain in use
            logger.debug("cannot reload %s: %s", directory, error)
            continue
        if connection:
            on_connection(connection)
        if is_renewing:
            on_pending_renewal()
