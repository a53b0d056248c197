"""Moves the chunks, and their accumulators, to the workers that are eligible now."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Mapping

from blockfed.concurrency import get_monotonic_time
from blockfed.model.manifest import Manifest
from blockfed.protocol.errors import RequestError
from blockfed.protocol.workers import (
    ASSIGN,
    LIST_ACCUMULATORS,
    AccumulatorSource,
    Assign,
    ListAccumulators,
    WorkerInfo,
)
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.rounds.verification import list_verified_shards
from blockfed.server.coordinator.voiding import discard_accumulators
from blockfed.server.coordinator.workers.admission import Admission
from blockfed.server.coordinator.workers.balance import Balancer
from blockfed.server.coordinator.workers.group import Assignment, WorkerGroup
from blockfed.server.coordinator.workers.placement import Placement, place_chunks

# A live worker registers again within this time, so waiting for it can save the round.
VOID_DELAY_SECONDS = 3

Holders = Mapping[int, list[WorkerInfo]]  # by chunk index: the workers with its accumulator

logger = logging.getLogger(__name__)


async def assign_chunks(
    context: LeaderContext,
    group: WorkerGroup,
    manifest: Manifest,
    measured_weights: Mapping[str, float] | None,
    *,
    may_copy: bool,
) -> Assignment | None:
    """Place the chunks and restore every accumulator and backup. Voids the group if one is lost.

    `manifest` is the latest version's, or that of a candidate that extends it. Returns None if no
    worker is eligible. `may_copy=False` discards the accumulators.
    """
    state_store, layout = context.state_store, context.layout.select_extensions(manifest.extensions)
    holders = await _locate_accumulators(context, group) if may_copy else None
    workers = group.pool.list_eligible_workers()
    if not workers:
        return None
    if holders is None:
        await discard_accumulators(
            context, [group.name], "an accumulator is lost with its owner and its backup"
        )

    previous = state_store.placements.get(group.name)
    shares = group.pool.get_shares(worker.worker_id for worker in workers)
    placement = place_chunks(
        layout, workers, state_store.site_counts, previous, measured_weights, shares
    )
    stored_chunks = manifest.index_chunks(layout)
    sequence_id = context.issue_sequence_id()
    replica_regions = state_store.state.replica_regions.items()

    def build_command(worker_index: int, worker: WorkerInfo) -> Assign:
        backup = placement.backups[worker_index]
        return Assign(
            sequence_id=sequence_id,
            worker_id=worker.worker_id,
            owned_chunks={index: stored_chunks[index] for index in placement.shards[worker_index]},
            backup=None if backup is None else placement.workers[backup],
            mirror=placement.select_mirror(worker_index),
            last_batch_ids=state_store.round.get_last_batch_ids(group.name),
            sources=_select_sources(placement, worker_index, holders or {}),
            extensions=manifest.extensions,
            local_replica_names=tuple(n for n, region in replica_regions if region == group.region),
            verified_shards=list_verified_shards(context, placement, worker_index, stored_chunks),
        )

    bytes_per_worker = 2 * layout.size / len(workers)
    group.pool.placement = placement
    group.pool.sole_holder_ids = _list_sole_holders(placement, holders or {})
    try:
        await group.send_commands(placement.workers, ASSIGN, build_command, bytes_per_worker)
    finally:
        group.pool.sole_holder_ids = set()
    if placement != previous:
        await state_store.save_placement(placement)
        logger.info("placed %d chunks on %d workers", len(placement.owners), len(workers))
    admission = Admission(layout, placement, state_store.site_counts)
    previous_balancer = group.assignment.balancer if group.assignment else None
    balancer = Balancer(placement, get_monotonic_time(), previous_balancer)
    return Assignment(sequence_id, group, placement, admission, balancer)


async def _locate_accumulators(context: LeaderContext, group: WorkerGroup) -> Holders | None:
    """Return the holders of every accumulator of the round, or None if one has no holder.

    Ends the term instead if a follower reaches a holder of each.
    """
    open_round = context.state_store.round
    last_batch_ids = open_round.get_last_batch_ids(group.name)
    indexes = [chunk.index for chunk in context.layout.get_trainable_chunks(last_batch_ids)]
    holders = await _list_holders(context, group, omits_suspects=True) if indexes else {}
    if len(holders) < len(indexes):  # a suspicion never voids a round
        holders = await _list_holders(context, group)
    if len(holders) == len(indexes):
        return holders
    if not group.pool.list_responsive_members() and context.has_fallback(group):
        return None  # `monitor_silent_groups` asks the followers
    followers, _ = await asyncio.gather(
        context.prober.find_followers(context.build_worker_probe(group), indexes),
        asyncio.sleep(VOID_DELAY_SECONDS),
    )
    if len(holders := await _list_holders(context, group)) == len(indexes):
        return holders
    if followers:
        context.prober.resign_for_followers(followers, "every accumulator", open_round.number)
    return None


async def _list_holders(
    context: LeaderContext, group: WorkerGroup, *, omits_suspects: bool = False
) -> Holders:
    last_batch_ids = context.state_store.round.get_last_batch_ids(group.name)
    holders: dict[int, list[WorkerInfo]] = defaultdict(list)

    async def list_accumulators(worker: WorkerInfo) -> None:
        command = ListAccumulators(
            sequence_id=context.issue_sequence_id(),
            worker_id=worker.worker_id,
            last_batch_ids=last_batch_ids,
        )
        timeout = context.federation.cluster.worker_timeout_seconds
        try:
            reply = await group.pool.abort_on_suspicion(
                [worker.worker_id] if omits_suspects else [],
                group.pool.send_command(LIST_ACCUMULATORS, command, timeout),
            )
        except RequestError:
            return
        for chunk_index in reply.chunk_indexes:
            holders[chunk_index].append(worker)

    members = group.pool.list_responsive_members()
    await asyncio.gather(*(list_accumulators(member.info) for member in members))
    failure_counts = {member.info.worker_id: member.link_failure_count for member in members}
    for workers in holders.values():  # the first is the preferred source
        workers.sort(key=lambda worker: failure_counts[worker.worker_id])
    return holders


def _list_sole_holders(placement: Placement, holders: Holders) -> set[str]:
    """Return the IDs of the workers with an accumulator that no other machine or process has."""
    machines = {worker.machine for worker in placement.workers}
    return {
        worker.worker_id
        for workers in holders.values()
        if len(workers) == 1
        or (len({w.machine for w in workers}) == 1 and machines != {workers[0].machine})
        for worker in workers
    }


def _select_sources(
    placement: Placement, worker_index: int, holders: Holders
) -> tuple[AccumulatorSource, ...]:
    """Return where a worker can copy the accumulators that it must own or back up, but lacks."""
    worker = placement.workers[worker_index]
    owners = [
        worker_index,
        *(i for i, backup in enumerate(placement.backups) if backup == worker_index),
    ]
    indexes_by_source: dict[WorkerInfo, list[int]] = defaultdict(list)
    for owner in owners:
        for index in placement.shards[owner]:
            if index in holders and worker not in holders[index]:
                # A holder outside the placement may be slow or half reachable.
                source = max(holders[index], key=lambda w: w.worker_id in placement.worker_ids)
                indexes_by_source[source].append(index)
    return tuple(
        AccumulatorSource(worker=source, chunk_indexes=tuple(indexes))
        for source, indexes in indexes_by_source.items()
    )
