"""Asks the workers which chunks of a persisted update their disks hold."""

import contextlib
import random
from collections import Counter, defaultdict
from collections.abc import Iterable

from blockfed.concurrency import run_all, run_until_first
from blockfed.model.checksum import add_checksums
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.persistence import (
    LIST_PERSISTED,
    ListPersisted,
    PersistedSource,
    ReadPersisted,
)
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import ASSIGN, Assign, WorkerInfo
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import PersistedUpdate
from blockfed.server.coordinator.workers.group import MIN_COMMAND_BYTES_PER_SECOND, Assignment
from blockfed.server.coordinator.workers.pool import WorkerEntry

Inventory = dict[WorkerInfo, frozenset[int]]  # the chunks that each worker can read


def find_assignment(context: LeaderContext, update: PersistedUpdate) -> Assignment | None:
    """Return that of the update's group, outside which none of its chunks is ever copied."""
    group = context.groups.get(update.group_name)
    return group.assignment if group else None


def get_assignment(context: LeaderContext, update: PersistedUpdate) -> Assignment:
    if (assignment := find_assignment(context, update)) is None:
        raise RequestError(ErrorCode.UNAVAILABLE, "no worker is available")
    return assignment


async def locate_chunks(
    context: LeaderContext,
    update: PersistedUpdate,
    *,
    require_mirror: bool = False,
    verify_checksums: bool = False,
    ask_all_workers: bool = False,
) -> Inventory:
    """Return an inventory with every chunk.

    With `require_mirror`, each is on two machines if two serve, and all match the site's checksum.
    Raises `missing_state` if there is none, and `unavailable` if that is not known yet.
    """
    assignment = get_assignment(context, update)
    placement, indexes = assignment.placement, update.list_chunk_indexes(context.layout)
    expected_holders = {
        worker
        for owner in {placement.owners[index] for index in indexes}
        for worker in (placement.workers[owner], placement.select_mirror(owner))
        if worker
    }
    expected_ids = {worker.worker_id for worker in expected_holders}
    copy_count = min(2, len({w.machine for w in expected_holders})) if require_mirror else 1
    timeout = context.federation.cluster.worker_timeout_seconds
    timeout += verify_checksums * context.layout.size / MIN_COMMAND_BYTES_PER_SECOND
    inventory: Inventory = {}
    checksums: set[int] = set()  # equal copies of a chunk share one

    async def list_chunks(worker: WorkerInfo) -> None:
        command = ListPersisted(
            sequence_id=context.issue_sequence_id(),
            worker_id=worker.worker_id,
            persisted_id=update.persisted_id,
            verify_checksums=verify_checksums,
        )
        with contextlib.suppress(RequestError):
            await send_extensions(context, assignment, worker)
            reply = await context.network.call(worker.address, LIST_PERSISTED, command, timeout)
            inventory[worker] = frozenset(reply.chunk_indexes)
            checksums.update(reply.checksums)

    async def ask_member(member: WorkerEntry) -> None:
        await run_until_first(list_chunks(member.info), member.lost.wait())

    async with context.persisted.listing_slots:
        for is_expected in (True, False):  # the others hold chunks from an earlier placement
            await run_all(
                ask_member(member)
                for member in assignment.group.pool.list_responsive_members()
                if (member.info.worker_id in expected_ids) == is_expected
            )
            if _has_copies(inventory, indexes, copy_count) and not (
                is_expected and ask_all_workers
            ):
                if require_mirror and add_checksums(checksums) != update.checksum:
                    detail = "the persisted chunks do not match the site's checksum"
                    raise RequestError(ErrorCode.MISSING_STATE, detail)
                return inventory
    if expected_ids - {worker.worker_id for worker in inventory}:
        raise RequestError(ErrorCode.UNAVAILABLE, "a worker did not list its persisted chunks")
    detail = f"a persisted chunk has fewer than {copy_count} copies on the workers"
    raise RequestError(ErrorCode.MISSING_STATE, detail)


def build_sources(
    update: PersistedUpdate, inventory: Inventory, indexes: set[int], sequence_id: SequenceId
) -> tuple[PersistedSource, ...]:
    """Return the holders of the chunks `indexes`, in a random order that spreads the reads."""
    return tuple(
        PersistedSource(
            address=holder.address,
            request=ReadPersisted(
                sequence_id=sequence_id,
                worker_id=holder.worker_id,
                persisted_id=update.persisted_id,
                chunk_indexes=tuple(sorted(held_indexes)),
            ),
        )
        for holder in random.sample(list(inventory), len(inventory))
        if (held_indexes := indexes & inventory[holder])
    )


async def send_extensions(
    context: LeaderContext, assignment: Assignment, worker: WorkerInfo
) -> None:
    """Assign no chunks. Without the extensions, a restarted worker cannot read its files."""
    if not context.layout.extensions or worker.worker_id in assignment.placement.worker_ids:
        return
    command = Assign(
        sequence_id=assignment.id,  # so that it cannot replace a later assignment
        worker_id=worker.worker_id,
        owned_chunks={},
        backup=None,
        mirror=None,
        last_batch_ids={},
        sources=(),
        extensions=context.layout.extensions,
    )
    timeout = context.federation.cluster.worker_timeout_seconds
    with contextlib.suppress(RequestError):
        await context.network.call(worker.address, ASSIGN, command, timeout)


def _has_copies(inventory: Inventory, indexes: Iterable[int], copy_count: int) -> bool:
    indexes_by_machine: dict[str, set[int]] = defaultdict(set)
    for worker, held_indexes in inventory.items():
        indexes_by_machine[worker.machine] |= held_indexes
    counts = Counter(index for held in indexes_by_machine.values() for index in held)
    return all(counts[index] >= copy_count for index in indexes)
