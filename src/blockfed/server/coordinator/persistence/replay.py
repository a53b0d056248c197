"""Submits a persisted update for its absent site, whenever the open round lacks it.

It is admitted, validated and folded like any other upload. Only the source of its chunks differs.

A site that exits before its update is final first sends it to the disks of the owners and of their
mirrors. With four or more machines, a mirror is outside the owner's backup pair. No step of a round
waits for these disks.
"""

import asyncio
import contextlib
import logging
import random
from collections import defaultdict
from typing import NoReturn

from blockfed.concurrency import run_all, run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.persistence import RESTAGE, Restage
from blockfed.protocol.sites import Completion, Grant, SubmitRequest, UpdateState
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.persistence.inventory import (
    Inventory,
    build_sources,
    find_assignment,
    get_assignment,
    locate_chunks,
)
from blockfed.server.coordinator.records import PersistedUpdate
from blockfed.server.coordinator.rounds.assignment import VOID_DELAY_SECONDS
from blockfed.server.coordinator.updates.submission import advance_update
from blockfed.server.coordinator.workers.group import Assignment
from blockfed.server.metadata.leadership import LeadershipLostError
from blockfed.transport.leader import Backoff

SCAN_INTERVAL_SECONDS = 0.5
MAX_RETRY_SECONDS = 8  # below the shortest extension of a voided round
MAX_PARALLEL_REPLAYS = 64
PROBE_INTERVAL_SECONDS = 1

logger = logging.getLogger(__name__)


async def run_replays(context: LeaderContext) -> NoReturn:
    """Remove the persisted updates that can no longer count, and replay the missing ones."""
    table, slots = context.persisted, asyncio.Semaphore(MAX_PARALLEL_REPLAYS)
    replays: dict[str, asyncio.Task[None]] = {}  # by key
    try:
        while True:
            await asyncio.sleep(SCAN_INTERVAL_SECONDS)
            obsolete_keys = set()
            for update in table.list_updates():
                if (key := update.key) in replays and replays[key].done():
                    replays.pop(key).result()
                with contextlib.suppress(RequestError):  # an old ledger is unavailable
                    if await _is_obsolete(context, update):
                        obsolete_keys.add(key)
                    elif key not in replays and _is_replayable(context, update):
                        replay = _replay_with_retries(context, update, slots)
                        replays[key] = asyncio.create_task(replay)
            for key in sorted(obsolete_keys & replays.keys()):
                replays.pop(key).cancel()
            await table.remove_updates(sorted(obsolete_keys))
    finally:
        for task in (*replays.values(), *(transfer.task for transfer in table.transfers.values())):
            task.cancel()


async def monitor_failed_replays(context: LeaderContext) -> NoReturn:
    """End the term if a follower finds a persisted update whose chunks this replica does not."""
    table = context.persisted

    def is_failing(update: PersistedUpdate) -> bool:
        return update.persisted_id in table.failed_replay_ids and _is_replayable(context, update)

    while True:
        await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        if not (updates := list(filter(is_failing, table.updates.values()))):
            continue
        update = random.choice(updates)
        probe = context.build_worker_probe(context.groups[update.group_name], update.persisted_id)
        indexes = update.list_chunk_indexes(context.layout)
        if not (followers := await context.prober.find_followers(probe, indexes)):
            continue
        await asyncio.sleep(VOID_DELAY_SECONDS)  # for workers that have just started
        try:
            await locate_chunks(context, update)
        except RequestError:
            # A holder may have ended since the first probe.
            if await context.prober.find_followers(probe, indexes) and is_failing(update):
                subject = f"the persisted update of site {update.site}"
                round_number = context.state_store.round.number
                context.prober.resign_for_followers(followers, subject, round_number)


async def _is_obsolete(context: LeaderContext, update: PersistedUpdate) -> bool:
    accepted = context.state_store.round.updates.get(update.site)
    if accepted and accepted.update_id == update.declaration.update_id:
        return False  # nearly every update of a scan; a revocation first voids the round
    status = await context.state_store.look_up_update(update.site, update.declaration)
    site = context.state_store.sites.get(update.site)
    if site is None or site.credential_id != update.credential_id:
        return True
    if status:
        return status.state is not UpdateState.ACCEPTED
    return context.state_store.check_declaration(site, update.declaration) is not None


def _is_replayable(context: LeaderContext, update: PersistedUpdate) -> bool:
    site = context.state_store.sites.get(update.site)
    return (
        context.persisted.updates.get(update.key) is update
        and site is not None
        and site.credential_id == update.credential_id
        and context.state_store.round.admits_update(update.site, update.declaration)
        and find_assignment(context, update) is not None
        and not context.state_store.find_predecessor(site.name, update.declaration)
    )


async def _replay_with_retries(
    context: LeaderContext, update: PersistedUpdate, slots: asyncio.Semaphore
) -> None:
    backoff, last_error = Backoff(SCAN_INTERVAL_SECONDS, MAX_RETRY_SECONDS), None
    while _is_replayable(context, update):
        assignment = find_assignment(context, update)
        try:
            async with slots:
                await _replay_update(context, update)
        except LeadershipLostError:
            return
        except RequestError as error:
            if error.code is not last_error:
                logger.warning("cannot replay the update of site %s yet: %s", update.site, error)
            last_error = error.code
            context.persisted.failed_replay_ids.add(update.persisted_id)
            await run_until_first(
                backoff.sleep(), _wait_for_reassignment(context, update, assignment)
            )
        else:
            context.persisted.failed_replay_ids.discard(update.persisted_id)
            return


async def _wait_for_reassignment(
    context: LeaderContext, update: PersistedUpdate, assignment: Assignment | None
) -> None:
    while find_assignment(context, update) is assignment:
        await asyncio.sleep(SCAN_INTERVAL_SECONDS)


async def _replay_update(context: LeaderContext, update: PersistedUpdate) -> None:
    """Return once the update is accepted or final, or no longer replayable."""
    inventory = await locate_chunks(context, update)
    request = SubmitRequest(declaration=update.declaration, regions=update.regions)
    group, is_staged = context.groups[update.group_name], False
    while _is_replayable(context, update):
        status = await advance_update(
            context, context.state_store.sites[update.site], request, group
        )
        request = request.replace(completion=None)
        if status.plan and update.checksum is not None:
            if is_staged:
                raise RequestError(ErrorCode.MISSING_STATE, "the staged chunks were not accepted")
            await _restage_chunks(context, update, status.plan.grant, inventory)
            completion = Completion(upload_id=status.plan.grant.upload_id, checksum=update.checksum)
            request, is_staged = request.replace(completion=completion), True
        elif status.state in (UpdateState.WAITING, UpdateState.COMPLETE):
            await context.site_signals[update.site].wait(SCAN_INTERVAL_SECONDS)
        else:
            return


async def _restage_chunks(
    context: LeaderContext, update: PersistedUpdate, grant: Grant, inventory: Inventory
) -> None:
    """Have each owner read its chunks. Only a broken link suspends one: a disk may have failed."""
    assignment = get_assignment(context, update)
    placement, sequence_id = assignment.placement, context.issue_sequence_id()
    indexes_by_owner: dict[int, set[int]] = defaultdict(set)
    for index in update.list_chunk_indexes(context.layout):
        indexes_by_owner[placement.owners[index]].add(index)
    machine_count = len({worker.machine for worker in placement.workers})

    async def restage_shard(owner: WorkerInfo, indexes: set[int]) -> None:
        command = Restage(
            sequence_id=sequence_id,
            worker_id=owner.worker_id,
            assignment_id=assignment.id,
            grant=grant,
            sources=build_sources(update, inventory, indexes, sequence_id),
        )
        try:
            await context.network.call(
                owner.address, RESTAGE, command, context.model_transfer_timeout
            )
        except RequestError as error:
            is_sole_holder = (
                machine_count == 1 and update.group_name in context.state_store.round.last_batch_ids
            )
            if error.code is ErrorCode.PEER_UNREACHABLE and not is_sole_holder:
                assignment.group.pool.report_link_failure(
                    owner.worker_id, error.node or "", str(error), is_callee_needed=True
                )
            raise

    await run_all(
        restage_shard(placement.workers[owner], indexes)
        for owner, indexes in indexes_by_owner.items()
    )
