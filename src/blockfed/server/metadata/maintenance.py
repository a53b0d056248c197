"""Keeps the database file of a running etcd member within its quota.

Before `_FIRST_SAFE_VERSIONS`, etcd does not sync the directory of a defragmented file, so a power
loss can lose later writes. Those releases never defragment. They reuse the file's free pages, and
their quota is on top of the file's size at the start.
"""

import contextlib
import logging
import shutil
import time
from pathlib import Path

from blockfed.server.metadata.binary import EtcdVersion, parse_version
from blockfed.server.metadata.gateway import EtcdGateway
from blockfed.server.metadata.messages import StatusReply
from blockfed.server.metadata.store import StoreUnavailableError

logger = logging.getLogger(__name__)

QUOTA_BYTES = 2 << 30
MIN_RECLAIMABLE_BYTES = 64 << 20
TURN_SECONDS = 60
_FIRST_SAFE_VERSIONS: list[EtcdVersion] = [(3, 5, 37), (3, 6, 18), (3, 7, 5)]


def is_defragmentation_safe(version: EtcdVersion) -> bool:
    return version >= _FIRST_SAFE_VERSIONS[-1] or any(
        version[:2] == first[:2] and version >= first for first in _FIRST_SAFE_VERSIONS
    )


def compute_quota_bytes(version: EtcdVersion, database_bytes: int) -> int:
    return QUOTA_BYTES + (0 if is_defragmentation_safe(version) else database_bytes)


def is_higher_quota_due(status: StatusReply, quota_bytes: int) -> bool:
    """Return whether free pages exhaust the quota, so that a restart must raise it."""
    new_quota_bytes = compute_quota_bytes(parse_version(status.version), status.database_bytes)
    return (
        status.has_alarm("NOSPACE")
        and status.used_bytes < QUOTA_BYTES // 2
        and new_quota_bytes - quota_bytes > QUOTA_BYTES // 2
    )


def is_defragmentation_due(
    status: StatusReply, member_index: int, member_count: int, unix_time: float
) -> bool:
    """Defragmentation blocks a member, so each may begin only in the first half of its turn."""
    turn_index, elapsed_seconds = divmod(unix_time, TURN_SECONDS)
    if turn_index % member_count != member_index or elapsed_seconds > TURN_SECONDS / 2:
        return False
    reclaimable_bytes = status.database_bytes - status.used_bytes
    return reclaimable_bytes >= max(MIN_RECLAIMABLE_BYTES, status.used_bytes)


async def reclaim_space(
    gateway: EtcdGateway, status: StatusReply, directory: Path, member_index: int, member_count: int
) -> None:
    """Defragment if that is due, and recover from a NOSPACE alarm."""
    if status.has_alarm("NOSPACE"):
        logger.error("etcd reached its quota, with %d bytes in use", status.used_bytes)
        with contextlib.suppress(StoreUnavailableError):  # another member may have compacted
            await gateway.compact_history(status.header.revision)
        await _defragment_database(gateway, status, directory)
        # A member that still exceeds the quota raises the alarm again at the next write.
        await gateway.deactivate_space_alarms()
    elif is_defragmentation_due(status, member_index, member_count, time.time()):
        await _defragment_database(gateway, status, directory)


async def _defragment_database(gateway: EtcdGateway, status: StatusReply, directory: Path) -> None:
    if not is_defragmentation_safe(parse_version(status.version)):
        return
    if (free_bytes := shutil.disk_usage(directory).free) < 2 * status.used_bytes:
        logger.warning("cannot defragment etcd: %s has only %d free bytes", directory, free_bytes)
        return
    logger.info(
        "defragmenting etcd: %d of %d bytes in use", status.used_bytes, status.database_bytes
    )
    await gateway.defragment_database()
