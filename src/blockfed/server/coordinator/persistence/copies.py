"""Keeps each chunk of a persisted update on enough machines, while machines come and go.

After each change of the workers, the leader has them copy every persisted chunk that is on one
machine only, or only on two whose loss voids the round. A drain waits for that.
"""

import asyncio
import logging
from collections import defaultdict
from typing import NoReturn

from blockfed.concurrency import get_monotonic_time, run_all, run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.persistence import COPY_PERSISTED, CopyPersisted
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.persistence.inventory import (
    Inventory,
    build_sources,
    find_assignment,
    get_assignment,
    locate_chunks,
    send_extensions,
)
from blockfed.server.coordinator.records import PersistedUpdate

CHECK_INTERVAL_SECONDS = 0.5
RETRY_SECONDS = 10
MAX_PARALLEL_REPAIRS = 4

logger = logging.getLogger(__name__)


async def run_repairs(context: LeaderContext) -> NoReturn:
    """Check every persisted update once after each change of the workers."""
    table, slots = context.persisted, asyncio.Semaphore(MAX_PARALLEL_REPAIRS)
    retry_at = 0.0

    async def repair_update(update: PersistedUpdate) -> None:
        async with slots:
            is_current = context.get_holder_ids() == table.checked_holder_ids
            if not is_current or table.updates.get(update.key) is not update:
                return
            if not find_assignment(context, update):  # it waits for its group
                return
            try:
                if _plan_copies(context, update, await locate_chunks(context, update), set()):
                    inventory = await locate_chunks(context, update, ask_all_workers=True)
                    await restore_copies(context, update, inventory)
            except RequestError as error:
                logger.warning("the update of site %s lacks a copy: %s", update.site, error)
                if error.code is not ErrorCode.MISSING_STATE:  # else no worker has some chunk
                    return
            if table.updates.get(update.key) is update:  # else nothing would remove the ID
                table.checked_ids.add(update.persisted_id)

    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        assignments, placements = context.list_assignments(), context.state_store.placements
        if not assignments or any(a.placement != placements[a.group.name] for a in assignments):
            continue
        if (holder_ids := context.get_holder_ids()) != table.checked_holder_ids:
            table.checked_holder_ids, table.checked_ids, retry_at = holder_ids, set(), 0
        if get_monotonic_time() >= retry_at and (updates := table.list_unchecked_updates()):
            await run_all(map(repair_update, updates))
            remaining_ids = {update.persisted_id for update in table.list_unchecked_updates()}
            if any(update.persisted_id in remaining_ids for update in updates):
                retry_at = get_monotonic_time() + RETRY_SECONDS


async def restore_copies(
    context: LeaderContext, update: PersistedUpdate, inventory: Inventory
) -> None:
    """Add the copies that `inventory` lacks. Raises `unavailable` if one could not be made."""
    inventory, failed_machines = dict(inventory), set[str]()

    async def copy_chunks(worker: WorkerInfo, indexes: set[int]) -> None:
        if assignment := find_assignment(context, update):
            await send_extensions(context, assignment, worker)
        sequence_id = context.issue_sequence_id()
        command = CopyPersisted(
            sequence_id=sequence_id,
            worker_id=worker.worker_id,
            persisted_id=update.persisted_id,
            sources=build_sources(update, inventory, indexes, sequence_id),
            encrypt_files=True,
            has_wide_chunks=bool(update.declaration.wide_chunks),
        )
        try:
            reply = await context.network.call(
                worker.address, COPY_PERSISTED, command, context.model_transfer_timeout
            )
            inventory[worker] = inventory.get(worker, frozenset()).union(reply.chunk_indexes)
        except RequestError as error:
            logger.info("%s cannot copy a persisted update: %s", worker.address, error)
        if not indexes.issubset(inventory.get(worker, ())):
            failed_machines.add(worker.machine)

    async def copy_unless_lost(worker: WorkerInfo, indexes: set[int]) -> None:
        if member := context.groups[update.group_name].pool.members.get(worker.worker_id):
            await run_until_first(copy_chunks(worker, indexes), member.lost.wait())

    while plan := _plan_copies(context, update, inventory, failed_machines):
        await run_all(copy_unless_lost(worker, indexes) for worker, indexes in plan.items())
    if _plan_copies(context, update, inventory, set()):
        detail = f"the machines {sorted(failed_machines)} did not copy its chunks"
        raise RequestError(ErrorCode.UNAVAILABLE, detail)


def _plan_copies(
    context: LeaderContext, update: PersistedUpdate, inventory: Inventory, failed_machines: set[str]
) -> dict[WorkerInfo, set[int]]:
    """Return the chunks that each worker must copy. A draining worker's copies do not count.

    A chunk must outlive one machine, and two whose loss voids the round, as far as others exist.
    A suspended worker gets a chunk only as its second copy.
    """
    assignment = get_assignment(context, update)
    placement, staying_ids = assignment.placement, context.get_holder_ids()[1]
    workers = placement.workers
    backup_pairs = {
        frozenset({worker.machine, workers[backup].machine})
        for worker, backup in zip(workers, placement.backups, strict=True)
        if backup is not None
    }
    machines_by_chunk: dict[int, set[str]] = defaultdict(set)
    for holder, indexes in inventory.items():
        for index in indexes if holder.worker_id in staying_ids else ():
            machines_by_chunk[index].add(holder.machine)

    def is_safe(machines: set[str]) -> bool:
        return len(machines) > 1 and frozenset(machines) not in backup_pairs

    def can_copy(worker: WorkerInfo) -> bool:
        return (
            worker.worker_id in staying_ids
            and worker.machine not in failed_machines
            and assignment.group.pool.has_usable_disk(worker)
        )

    members = assignment.group.pool.list_responsive_members()
    suspended = [m.info for m in members if m.info.worker_id not in placement.worker_ids]
    suspended = list(filter(can_copy, suspended))
    plan: dict[WorkerInfo, set[int]] = defaultdict(set)
    candidates: dict[int, list[WorkerInfo]] = {}  # by owner, in order of preference
    for index in update.list_chunk_indexes(context.layout):
        machines, owner = machines_by_chunk[index], placement.owners[index]
        if is_safe(machines):
            continue
        if owner not in candidates:
            mirror = placement.select_mirror(owner) or workers[owner]
            ordered = (workers[owner], mirror, *workers[owner:], *workers[:owner])
            candidates[owner] = list(filter(can_copy, ordered))
        for worker in candidates[owner]:
            if worker.machine not in machines and not is_safe(machines):
                machines.add(worker.machine)
                plan[worker].add(index)
        if len(machines) < 2 and (others := [w for w in suspended if w.machine not in machines]):
            plan[others[owner % len(others)]].add(index)
    return plan
