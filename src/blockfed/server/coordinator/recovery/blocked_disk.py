"""Ends the term of a leader whose disk blocks, whose threads then cannot resolve host names."""

import asyncio
from collections.abc import Sequence
from typing import NoReturn

from blockfed.protocol.replicas import ReplicaStatus
from blockfed.protocol.rpc import Address, Network
from blockfed.server.coordinator.replica_status import get_replica_statuses
from blockfed.server.metadata.leadership import LeadershipLostError
from blockfed.storage.disk_monitor import DiskMonitor

MAX_SYNC_SECONDS = 30
CHECK_INTERVAL_SECONDS = 2


async def end_blocked_term(
    disk: DiskMonitor, network: Network, replicas: Sequence[Address]
) -> NoReturn:
    """Raise only if a majority has working disks: no successor does better on a shared slow one."""
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if disk.pending_probe_seconds > MAX_SYNC_SECONDS:
            statuses = (await get_replica_statuses(network, replicas)).values()
            if sum(map(_has_working_disk, filter(None, statuses))) > len(replicas) // 2:
                detail = f"a sync in {disk.directory} has blocked for {MAX_SYNC_SECONDS} s"
                raise LeadershipLostError(detail)


def _has_working_disk(status: ReplicaStatus) -> bool:
    """Also requires a quorum, without which that replica cannot take over."""
    return not status.has_disk_alert and status.leader is not None
