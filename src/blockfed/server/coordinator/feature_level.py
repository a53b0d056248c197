"""Raises the feature level once every replica and worker supports a higher one."""

import asyncio
import contextlib
import logging
from functools import partial
from typing import NoReturn

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.membership import Revocation
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.protocol.versioning import PROTOCOL_VERSION
from blockfed.protocol.workers import WorkerInfo
from blockfed.security.revocation import build_next_id, list_previous_ids
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.replica_status import get_replica_statuses
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.metadata.store import StoreUnavailableError

CHECK_INTERVAL_SECONDS = 1
RESTORE_SECONDS = 30  # for which a restored cluster waits for its workers, unless it is resumed
OLD_WORKER_PREFIX = "old-workers/"  # + node: WorkerInfo. Older releases ignore the key.
REISSUE_PREFIX = "reissues/"  # + the old credential ID: Revocation. Likewise.
FEATURE_LEVEL_COMMAND = "feature-level raise"  # in the audit log, from which a restore repeats it

logger = logging.getLogger(__name__)


async def maintain_feature_level(context: LeaderContext) -> NoReturn:
    # By node. One that is down counts with its last version, until it is revoked.
    workers = _index_oldest_processes(context.state_store.list_placed_workers())
    old_workers = await _read_old_workers(context)
    workers, started_at = old_workers | workers, get_monotonic_time()
    logged_names: list[str] = []
    while (level := context.state_store.state.feature_level) < PROTOCOL_VERSION:
        old_workers = await _store_old_workers(context, old_workers, workers)
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        statuses = await get_replica_statuses(context.network, context.replicas)
        versions = {name: s.protocol_version if s else level for name, s in statuses.items()}
        revoked_ids = await _list_retired_ids(context)
        workers |= _index_oldest_processes([member.info for member in context.list_members()])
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
        state, term_seconds = context.state_store.state, get_monotonic_time() - started_at
        # An older leader's backup lists no workers, and the first to register may be upgraded.
        is_restoring = state.may_be_restored and state.is_paused
        if versions.keys() <= statuses.keys() or (is_restoring and term_seconds < RESTORE_SECONDS):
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


async def record_reissue(context: LeaderContext, _peer: Peer, request: Revocation) -> Empty:
    """Let a worker hold the level although the revocation of its old key follows."""
    await context.confirm_leadership()
    if context.state_store.state.feature_level < PROTOCOL_VERSION:
        await context.state_store.save_records({REISSUE_PREFIX + request.credential_id: request})
    return Empty()


async def _list_retired_ids(context: LeaderContext) -> set[str]:
    """Return the revoked credential IDs, except those whose node has a valid reissued one."""
    revoked_ids = set(context.state_store.state.revoked_credentials)  # a reissue is stored earlier
    try:
        keys = await context.state_store.read_values(REISSUE_PREFIX) if revoked_ids else {}
    except StoreUnavailableError:
        return set()
    next_ids = (build_next_id(key.removeprefix(REISSUE_PREFIX)) for key in keys)
    return revoked_ids.difference(*(list_previous_ids(i) for i in next_ids if i not in revoked_ids))


async def _read_old_workers(context: LeaderContext) -> dict[str, WorkerInfo]:
    while context.state_store.state.feature_level < PROTOCOL_VERSION:
        with contextlib.suppress(StoreUnavailableError):
            values = await context.state_store.read_values(OLD_WORKER_PREFIX)
            workers = map(WorkerInfo.decode, values.values())
            return {w.address.node: w for w in workers if w.protocol_version < PROTOCOL_VERSION}
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
    return {}


async def _store_old_workers(
    context: LeaderContext, old_workers: dict[str, WorkerInfo], workers: dict[str, WorkerInfo]
) -> dict[str, WorkerInfo]:
    """Store each change from `old_workers`, and return the `workers` of an older release.

    The next leader finds a worker that is down in no placement, nor always in a checkpoint.
    """
    new_workers = {n: w for n, w in workers.items() if w.protocol_version < PROTOCOL_VERSION}
    names = sorted(n for n in {*old_workers, *new_workers} if old_workers.get(n) != workers[n])
    if names:
        await context.state_store.save_records({OLD_WORKER_PREFIX + n: workers[n] for n in names})
    return new_workers


def _index_oldest_processes(workers: list[WorkerInfo]) -> dict[str, WorkerInfo]:
    """Return the process with the lowest protocol version of each node."""
    return {w.address.node: w for w in sorted(workers, key=lambda w: -w.protocol_version)}
