"""Adds the certificates that replicas and operators sign for themselves to the audit log.

Each report is a file next to its certificate until a leader has logged it.
"""

import asyncio
import logging
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NoReturn

from blockfed.errors import BlockfedError
from blockfed.protocol.announcements import REPORT_RENEWAL, SelfRenewal
from blockfed.security.renewal import read_certificate
from blockfed.storage.records import read_record, write_record
from blockfed.transport.leader import Backoff, LeaderClient

FILE_NAME = "unreported-renewal-{}.json"
POLL_INTERVAL_SECONDS = 1
MAX_RETRY_SECONDS = 600

logger = logging.getLogger(__name__)


def store_renewal(directory: Path) -> None:
    certificate = read_certificate(directory)
    report = SelfRenewal(
        subject=certificate.subject.rfc4514_string(),
        serial_number=f"{certificate.serial_number:x}",
        valid_until=certificate.not_valid_after_utc.isoformat(),
    )
    write_record(directory / FILE_NAME.format(report.serial_number), report)


async def report_renewals(leader: LeaderClient, directories: Iterable[Path]) -> bool:
    """Return whether every stored report is logged. A failure leaves its file."""
    try:
        for directory in directories:
            for path in await asyncio.to_thread(list, directory.glob(FILE_NAME.format("*"))):
                await leader.call(REPORT_RENEWAL, read_record(path, SelfRenewal))
                path.unlink(missing_ok=True)
    except (BlockfedError, OSError) as error:
        logger.warning("the audit log lacks a certificate's renewal so far: %s", error)
        return False
    return True


async def keep_reporting_renewals(leader: LeaderClient, directories: Sequence[Path]) -> NoReturn:
    backoff = Backoff(POLL_INTERVAL_SECONDS, MAX_RETRY_SECONDS)
    while True:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if not await report_renewals(leader, directories):
            await backoff.sleep()
