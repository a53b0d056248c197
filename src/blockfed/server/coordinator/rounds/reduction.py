"""Adds the groups' sums at each chunk's root, and hands the new chunks to the other groups."""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import NoReturn

from blockfed.concurrency import run_all, run_until_first
from blockfed.model.ledger import HoldReason
from blockfed.model.manifest import StoredChunk
from blockfed.model.schema import format_names
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import COPY_RESULTS, CopyResults
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import Routing, SequenceId
from blockfed.protocol.versioning import Feature
from blockfed.protocol.workers import (
    DISTRIBUTE,
    FINALIZE,
    AccumulatorSource,
    Distribute,
    Finalize,
    FinalizeReply,
    RemoteSums,
    WorkerInfo,
)
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import BatchRecord
from blockfed.server.coordinator.rounds.commit import Candidate, build_round_version
from blockfed.server.coordinator.rounds.residuals import find_lost_residuals, record_holders
from blockfed.server.coordinator.rounds.verification import (
    Verification,
    has_late_residuals,
    plan_verifications,
    select_verifier,
)
from blockfed.server.coordinator.rules.lost_residuals import locate_residuals
from blockfed.server.coordinator.rules.reduction import Link, select_relays, select_roots
from blockfed.server.coordinator.rules.residency import select_deferred_sites
from blockfed.server.coordinator.rules.seal import RoundSnapshot
from blockfed.server.coordinator.voiding import discard_accumulators
from blockfed.server.coordinator.workers.group import Assignment
from blockfed.server.coordinator.workers.group_links import GroupLinks
from blockfed.server.coordinator.workers.placement import Placement
from blockfed.server.coordinator.workers.pool import RemoteTransferError
from blockfed.transport.leader import CALL_TIMEOUT_SECONDS

DISTRIBUTE_TIMEOUT_SECONDS = 3

Assignments = Mapping[str, Assignment]  # by group name
Roots = Mapping[int, str]  # by the index of a chunk that advances: a group name

logger = logging.getLogger(__name__)


class Reducer:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._links = GroupLinks(context.groups)

    async def probe_links(self) -> NoReturn:
        updates = self._context.updates
        await self._links.run_probes(lambda: bool(updates.uploads_by_site or updates.folded))

    async def defer_conflicting_updates(self, sealed: RoundSnapshot) -> bool:
        """Move the updates whose policies would hold a block to the next round. True if any did."""
        context = self._context
        regions = [assignment.group.region for assignment in context.list_assignments()]
        if sites := select_deferred_sites(sealed, regions):
            context.state_store.round.deferred_sites |= sites
            cause = (
                f"the updates of {format_names(sites)} wait for the next round, because their "
                "allowed_regions conflict with those of other sites"
            )
            group_names = {context.updates.members[site].group_name for site in sites}
            await discard_accumulators(context, group_names, cause)
        return bool(sites)

    async def finalize_round(self, sealed: RoundSnapshot) -> Candidate:
        """Have the workers compute the new chunks. No group may run a step meanwhile."""
        context = self._context
        if lost := await find_lost_residuals(context):
            sealed = replace(sealed, lost_residuals=locate_residuals(sealed.old_entries, lost))
        assignments = {a.group.name: a for a in context.list_assignments()}
        if names := sorted(sealed.round.last_batch_ids.keys() - assignments.keys()):
            raise RequestError(ErrorCode.MISSING_STATE, f"groups {names} have sums, but no workers")
        regions = {name: assignment.group.region for name, assignment in assignments.items()}
        self._links.start_attempt(sealed.round.number, sealed.settings.rounds.duration_seconds)

        plan_reduction = partial(self._plan_reduction, sealed, regions)
        candidates, relays = plan = plan_reduction()
        chunks = context.layout.chunks
        excluded_blocks = {chunks[i].block for i, name in candidates.items() if name is None}
        sealed = sealed.hold_blocks(excluded_blocks, HoldReason.REGION_POLICY)
        roots = {
            index: name
            for index, name in candidates.items()
            if name is not None and chunks[index].block not in excluded_blocks
        }
        if roots and context.spans_regions and not context.state_store.round.may_defer_uploads:
            # Before the first sum is sent, so that a later leader defers the same uploads.
            start = BatchRecord(batch_id=context.issue_sequence_id(), starts_reduction=True)
            await context.state_store.record_batch(start, {}, lambda: True)
        context.set_activity("the workers to compute the new version")
        replies = await run_until_first(
            run_all(
                self._finalize_group(name, assignments, sealed, roots, relays)
                for name in assignments
            ),
            self._links.raise_on_cut(lambda: plan_reduction() != plan),
        )
        record = await build_round_version(context, sealed, [r for part in replies for r in part])
        record_holders(context, record)
        routing = _build_root_routing(assignments, roots)
        root_ids = frozenset[str]().union(*(a.placement.worker_ids for a in assignments.values()))
        old, new = sealed.index_old_chunks(), record.manifest.index_chunks(context.layout)
        changed = {
            index: new[index]
            for index in roots
            if new[index].state_digests != old[index].state_digests
        }
        verifications: list[Verification] = []
        for name, assignment in assignments.items():
            computed = {
                index: stored
                for index, stored in changed.items()
                if roots[index] == name and stored.digest != old[index].digest
            }
            verifications += plan_verifications(context, assignment, computed)
        if len(assignments) == 1:
            return Candidate(record, routing, root_ids, verifications=verifications)
        results = await run_all(
            _distribute_chunks(context, a, changed, roots, routing) for a in assignments.values()
        )
        region_routings = {
            assignment.group.region: assignment.placement.routing
            for assignment, is_pinned in zip(assignments.values(), results, strict=True)
            if is_pinned and assignment.group.region and len(set(regions.values())) > 1
        }
        return Candidate(record, routing, root_ids, region_routings, verifications)

    def _plan_reduction(
        self, sealed: RoundSnapshot, regions: Mapping[str, str | None]
    ) -> tuple[dict[int, str | None], dict[Link, str]]:
        """Return each chunk's root, and the relay of each cut link that they need."""
        links, replica_regions = self._links, self._context.state_store.state.replica_regions
        round_counts = links.count_failures(sealed.round.number)
        roots = select_roots(sealed, regions, links.count_failures(), round_counts)
        return roots, select_relays(sealed, roots, regions, links.cut_links, replica_regions)

    async def _finalize_group(
        self,
        name: str,
        assignments: Assignments,
        sealed: RoundSnapshot,
        roots: Roots,
        relays: Mapping[Link, str],
    ) -> list[FinalizeReply]:
        context, assignment = self._context, assignments[name]
        placement, old_chunks = assignment.placement, sealed.index_old_chunks()
        others = [other for other in assignments.values() if other is not assignment]
        sequence_id, state = context.issue_sequence_id(), context.state_store.state
        is_retry = context.vote_monitor.has_failed and state.supports_feature(
            Feature.VERIFIED_STEPS
        )

        def build_command(worker_index: int, worker: WorkerInfo) -> Finalize:
            indexes = placement.shards[worker_index]
            root_indexes = tuple(index for index in indexes if roots.get(index) == name)
            remote_sums = (
                _locate_sums(other, sealed, root_indexes, relays.get((name, other.group.name)))
                for other in others
            )
            return Finalize(
                sequence_id=sequence_id,
                worker_id=worker.worker_id,
                assignment_id=assignment.id,
                owned_chunks={index: old_chunks[index] for index in indexes},
                optimizers=sealed.settings.optimizers,
                last_batch_ids=sealed.round.get_last_batch_ids(name),
                total_weights=dict(sealed.buffer_weights),
                parameter_weights=dict(sealed.parameter_weights),
                step_encoding=context.state_store.encodings.step_encoding,
                unmasking=sealed.unmasking,
                root_indexes=root_indexes if others else None,
                remote_sums=tuple(sums for sums in remote_sums if sums.sources),
                is_retry=is_retry,
                number=sealed.round.number if has_late_residuals(context) else None,
            )

        # The workers may all have to read the model from one replica, or over one link.
        size = context.layout.size * len(assignments)
        try:
            with assignment.group.reassign_on_error():
                return await run_until_first(
                    assignment.group.send_commands(
                        placement.workers, FINALIZE, build_command, bytes_per_worker=size
                    ),
                    *([] if others else [_start_result_copies(context, placement, sequence_id)]),
                )
        except RequestError as error:
            if isinstance(error, RemoteTransferError):
                self._links.record_failure(error, context.state_store.round)
            for worker in placement.workers if error.code is ErrorCode.NO_QUORUM else ():
                if worker.worker_id == error.node:
                    self._links.record_mask_failure(worker, sealed.round.number)
            for other in others if error.code is ErrorCode.MISSING_STATE else ():
                other.group.is_assignment_valid = False  # the missing sum may be that group's
            raise


async def _start_result_copies(
    context: LeaderContext, placement: Placement, sequence_id: SequenceId
) -> NoReturn:
    """Have the replicas read the results of a finalization as they appear. Nothing awaits that."""
    sources = tuple(
        AccumulatorSource(worker=worker, chunk_indexes=tuple(placement.shards[owner]))
        for owner, worker in enumerate(placement.workers)
        if select_verifier(context, placement, owner) is not None
    )
    number = context.state_store.round.number
    request = CopyResults(sequence_id=sequence_id, number=number, sources=sources)

    async def send_request(replica: Address) -> None:
        with contextlib.suppress(RequestError):
            await context.network.call(replica, COPY_RESULTS, request, CALL_TIMEOUT_SECONDS)

    if sources and context.state_store.state.supports_feature(Feature.STREAMED_RESULTS):
        await run_all(map(send_request, context.replicas))
    while True:
        await asyncio.Event().wait()


def _locate_sums(
    source: Assignment, sealed: RoundSnapshot, indexes: Sequence[int], relay_name: str | None
) -> RemoteSums:
    """Return the owners in `source` of those chunks of `indexes` of which that group has a sum."""
    last_batch_ids = sealed.round.get_last_batch_ids(source.group.name)
    indexes_by_owner: dict[int, list[int]] = defaultdict(list)
    for index in indexes:
        if sealed.round.layout.chunks[index].block in last_batch_ids:
            indexes_by_owner[source.placement.owners[index]].append(index)
    sources = (
        AccumulatorSource(
            worker=source.placement.workers[owner],
            chunk_indexes=tuple(owned),
            relay_name=relay_name,
        )
        for owner, owned in indexes_by_owner.items()
    )
    return RemoteSums(last_batch_ids=last_batch_ids, sources=tuple(sources))


def _build_root_routing(assignments: Assignments, roots: Roots) -> Routing:
    """Return a routing over the workers of all groups, in which each chunk's root owns it."""
    routings = {name: assignment.placement.routing for name, assignment in assignments.items()}
    offsets, worker_count, first_name = {}, 0, next(iter(routings))
    for name, routing in routings.items():
        offsets[name], worker_count = worker_count, worker_count + len(routing.addresses)
    names = (roots.get(index, first_name) for index in range(len(routings[first_name].owners)))
    return Routing(
        addresses=tuple(address for r in routings.values() for address in r.addresses),
        owners=tuple(offsets[name] + routings[name].owners[i] for i, name in enumerate(names)),
    )


async def _distribute_chunks(
    context: LeaderContext,
    assignment: Assignment,
    chunks: Mapping[int, StoredChunk],
    roots: Roots,
    root_routing: Routing,
) -> bool:
    """Return whether every worker has pinned its chunks. If not, it later asks a replica."""
    placement, sequence_id = assignment.placement, context.issue_sequence_id()

    async def send_command(worker: WorkerInfo, indexes: Sequence[int]) -> bool:
        command = Distribute(
            sequence_id=sequence_id,
            worker_id=worker.worker_id,
            assignment_id=assignment.id,
            new_chunks={
                i: chunks[i] for i in indexes if i in chunks and roots[i] != assignment.group.name
            },
            root_routing=root_routing,
        )
        try:
            await context.network.call(
                worker.address, DISTRIBUTE, command, DISTRIBUTE_TIMEOUT_SECONDS
            )
        except RequestError as error:
            logger.info("worker %s has not pinned the new chunks: %s", worker.address, error)
            return False
        return True

    return all(await asyncio.gather(*map(send_command, placement.workers, placement.shards)))
