"""Raises the feature level once every replica and worker supports a higher one."""

import asyncio
import logging
from collections.abc import Collection
from functools import partial
from typing import NoReturn

from blockfed.protocol.rpc import Peer, Role
from blockfed.protocol.versioning import PROTOCOL_VERSION
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.replica_status import get_replica_statuses
from blockfed.server.coordinator.state.audit import build_action

CHECK_INTERVAL_SECONDS = 1
FEATURE_LEVEL_COMMAND = "feature-level raise"  # in the audit log, from which a restore repeats it

logger = logging.getLogger(__name__)


async def maintain_feature_level(
    context: LeaderContext, refused_workers: Collection[WorkerInfo]
) -> NoReturn:
    """`refused_workers` is a view of those that cannot register before the level rises."""
    # By node. One that is down counts with its last version, until it is revoked.
    workers = _index_oldest_processes(context.state_store.list_placed_workers())
    logged_names: list[str] = []
    while (level := context.state_store.state.feature_level) < PROTOCOL_VERSION:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        statuses = await get_replica_statuses(context.network, context.replicas)
        versions = {name: s.protocol_version if s else level for name, s in statuses.items()}
        workers |= _index_oldest_processes(
            [*refused_workers, *(member.info for member in context.list_members())]
        )
        revoked_ids = context.state_store.state.revoked_credentials
        versions |= {  # an earlier leader has lost it, so its version is unknown
            name: level
            for name, worker in context.observations.lost_workers.items()
            if name not in workers and worker.credential_id not in revoked_ids
        }
        versions |= {
            name: worker.protocol_version
            for name, worker in workers.items()
            if worker.credential_id not in revoked_ids
        }
        if versions.keys() <= statuses.keys():  # as after a restore, before any worker has started
            versions["all workers"] = level
        if not (names := sorted(name for name, version in versions.items() if version <= level)):
            new_level = min(versions.values())  # this replica is among them
            actor = Peer(Role.REPLICA, context.leadership.replica, credential_id="")
            action = build_action(actor, FEATURE_LEVEL_COMMAND, level=new_level)
            change = partial(ClusterState.raise_feature_level, level=new_level)
            await context.state_store.change_state(change, action)
            logger.info("the feature level is now %d", new_level)
        elif names != logged_names:
            logger.info("the feature level stays %d: %s are older or down", level, names)
            logged_names = names
    await asyncio.Event().wait()
    raise AssertionError("the event is never set")


def _index_oldest_processes(workers: list[WorkerInfo]) -> dict[str, WorkerInfo]:
    """Return the process with the lowest protocol version of each node."""
    return {w.address.node: w for w in sorted(workers, key=lambda w: -w.protocol_version)}
