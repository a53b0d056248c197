"""Turns the open round, a rollback or an extension into the next committed version."""

import asyncio
import logging
import time
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from blockfed.concurrency import cancel_tasks, run_until_first
from blockfed.model.layout import Layout
from blockfed.model.ledger import Ledger
from blockfed.model.manifest import BlockEntry
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.manifest_delta import encode_manifest_delta
from blockfed.protocol.replicas import VoteRequest
from blockfed.protocol.sites import Routing
from blockfed.protocol.workers import FinalizeReply
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.rounds.residuals import find_lost_residuals
from blockfed.server.coordinator.rounds.verification import Verification, verify_steps
from blockfed.server.coordinator.rules.dominant_sites import record_withheld_sums
from blockfed.server.coordinator.rules.lost_residuals import clear_residuals, locate_residuals
from blockfed.server.coordinator.rules.optimizer_resets import (
    clear_optimizer_state,
    list_reset_blocks,
)
from blockfed.server.coordinator.rules.seal import RoundSnapshot, compute_revision
from blockfed.server.coordinator.state.audit import append_actions
from blockfed.server.coordinator.state.stopping import select_finish_reason
from blockfed.server.coordinator.state.votes import collect_votes
from blockfed.server.coordinator.workers.group import WorkerGroup

LARGE_LEDGER_BYTES = 16 << 20
MIN_EARLY_DELTA_BYTES = 256 << 10  # of a manifest whose delta would delay the first offer

logger = logging.getLogger(__name__)


class Candidate(NamedTuple):
    """A version before its vote, and the sources of its new chunks. No routing: the replicas."""

    record: VersionRecord
    routing: Routing | None = None
    worker_ids: frozenset[str] = frozenset()  # of the workers that computed them
    region_routings: Mapping[str, Routing] = {}  # as in `VoteRequest`
    verifications: Sequence[Verification] = ()


async def build_round_version(
    context: LeaderContext, sealed: RoundSnapshot, replies: Sequence[FinalizeReply]
) -> VersionRecord:
    return await _build_record(context, *sealed.build_version(replies), context.layout)


def list_rollback_sources(context: LeaderContext, number: int) -> list[int]:
    """Return `number` and the version of each later extension, or raise if one is not retained."""
    state = context.state_store.state
    state.check_retained(number)
    numbers = [e.version_number for e in context.layout.extensions if e.version_number > number]
    if missing := sorted(set(numbers).difference(state.retained_versions)):
        detail = (
            f"version {missing[-1]}, which has the initial values of appended blocks, is no longer "
            "retained; roll back to a later version"
        )
        raise RequestError(ErrorCode.NOT_FOUND, detail)
    return [number, *numbers]


async def build_rollback(context: LeaderContext, number: int) -> VersionRecord:
    """Return a candidate with the content of version `number`. Revisions never repeat.

    A block that was appended later returns to its initial values. No residual remains.
    """
    parent = context.state_store.round.parent
    # A commit since the operator's request may have ended the version's retention.
    restored_entries: dict[str, BlockEntry] = {}
    for source in reversed(list_rollback_sources(context, number)):
        restored_entries |= (await context.state_store.history.read_version(source)).manifest.blocks
    entries = dict(parent.manifest.blocks)
    for name, restored in restored_entries.items():
        chunks = tuple(chunk.replace(residual_digest=None) for chunk in restored.chunks)
        if chunks != entries[name].chunks:
            revision = compute_revision(entries[name], chunks)
            entries[name] = restored.replace(chunks=chunks, revision=revision)
        else:
            entries[name] = entries[name].replace(round_count=restored.round_count)
    return await build_version_without_updates(context, entries, context.layout, number)


async def build_version_without_updates(
    context: LeaderContext,
    entries: dict[str, BlockEntry],
    layout: Layout,
    rollback_of: int | None = None,
) -> VersionRecord:
    parent = context.state_store.round.parent
    ledger = parent.ledger.build_successor(keep_holds=True)
    if rollback_of is None and (lost := await find_lost_residuals(context, uses_owners=False)):
        ledger = ledger.replace(lost_residuals=locate_residuals(entries, lost))
        entries = clear_residuals(entries, ledger.lost_residuals)
    entries = clear_optimizer_state(entries, list_reset_blocks(context.state_store.actions))
    return await _build_record(context, entries, ledger, layout, rollback_of)


async def store_candidate(
    context: LeaderContext, candidate: Candidate, *, is_early: bool = False
) -> dict[str, str]:
    """Have a majority store `candidate`, and return the votes."""
    if len(candidate.record.ledger_json) > LARGE_LEDGER_BYTES:
        await (
            context.confirm_leadership()
        )  # building and sending it together may outlast the timeout
    return await run_until_first(
        _request_votes(context, candidate, is_early=True)
        if is_early
        else _request_verified_votes(context, candidate),
        *(g.pool.raise_on_suspicion(candidate.worker_ids) for g in context.groups.values()),
        *(g.pool.raise_when_empty() for g in _list_root_groups(context, candidate)),
    )


async def _request_votes(
    context: LeaderContext, candidate: Candidate, *, is_early: bool = False
) -> dict[str, str]:
    steps = [new for verification in candidate.verifications for new in verification.steps]
    request = VoteRequest(
        sequence_id=context.issue_sequence_id(),
        record=candidate.record,
        routing=candidate.routing,
        is_early=is_early,
        region_routings=dict(candidate.region_routings),
        verified_indexes=tuple(new.chunk_index for new in steps),
        late_residual_indexes=tuple(new.chunk_index for new in steps if new.residual_digest),
    )
    return await collect_votes(context.network, context.replicas, request)


async def _request_verified_votes(context: LeaderContext, candidate: Candidate) -> dict[str, str]:
    """Return votes that rely only on verifications that have succeeded."""
    votes = asyncio.create_task(_request_votes(context, candidate))
    try:
        verifications = await verify_steps(context, candidate.verifications)
        if len(verifications) == len(candidate.verifications):
            return await votes
    finally:
        await cancel_tasks([votes])
    return await _request_votes(context, candidate._replace(verifications=verifications))


def _list_root_groups(context: LeaderContext, candidate: Candidate) -> list[WorkerGroup]:
    """Return the groups without which the others must compute another candidate."""
    groups = context.groups.values()
    roots = [group for group in groups if not candidate.worker_ids.isdisjoint(group.pool.members)]
    return roots if len(roots) > 1 else []


async def commit_candidate(
    context: LeaderContext,
    candidate: Candidate,
    is_still_valid: Callable[[], bool] = lambda: True,
    change_state: Callable[[ClusterState], ClusterState] = lambda state: state,
) -> None:
    """Have a majority store `candidate`, then publish it unless `is_still_valid` abandons it.

    Until then no site may learn a chunk's digest, with which it could read the chunk: an abandoned
    candidate can differ from the committed version by one update. See journal/prefetch.md.
    """
    context.set_activity("a majority of the replicas to store the new version")
    record, parent = candidate.record, context.state_store.round.parent
    if len(record.manifest_json) > MIN_EARLY_DELTA_BYTES:  # it fills the function's cache
        arguments = record.manifest_json, parent.manifest_json
        asyncio.get_running_loop().run_in_executor(None, encode_manifest_delta, *arguments)
    try:
        with context.vote_monitor.monitor_vote():
            votes = await store_candidate(context, candidate)
    except RequestError:
        context.vote_monitor.has_failed = True
        raise
    context.vote_monitor.has_failed = False
    if not await context.state_store.commit_version(record, votes, is_still_valid, change_state):
        if is_still_valid():
            detail = "a replica restarted after its vote"
            if context.state_store.commit_conditions:
                detail += ", or a revocation has yet to reach this study"
            raise RequestError(ErrorCode.NO_QUORUM, detail)
        logger.info("round %d reopens for an operator's command", record.manifest.number)
        context.schedule.clear_cutoff()
        return
    logger.info(
        "committed version %d with %d updates", record.manifest.number, len(record.ledger.updates)
    )
    context.start_round()


async def _build_record(
    context: LeaderContext,
    entries: dict[str, BlockEntry],
    ledger: Ledger,
    layout: Layout,
    rollback_of: int | None = None,
) -> VersionRecord:
    parent, schema_digest = context.state_store.state.latest, context.federation.schema_digest
    previous = context.state_store.round.parent
    finish_reason = previous.manifest.finish_reason
    if ledger.blocks:  # a round's version
        entries = _count_round(entries, previous, ledger)
        round_count = max(entry.round_count for entry in entries.values())
        finish_reason = await select_finish_reason(context.state_store, round_count)
        if bool(finish_reason) != bool(previous.manifest.finish_reason) and ledger.is_empty_round:
            # It closed early to finish or to resume the study, so no block lacked contributors.
            holds = previous.ledger.build_successor(keep_holds=True).earlier_holds
            ledger = ledger.replace(blocks={}, earlier_holds=holds)
    evaluations = await context.state_store.evaluation_history.build_evaluations(
        context.state_store.state, context.state_store.round.parent, context.state_store.evaluations
    )
    ledger = ledger.replace(evaluations=evaluations)
    members = context.state_store.round.table.members.items()
    min_counts = {site: m.envelope.header.min_contributors for site, m in members if m.envelope}
    ledger = record_withheld_sums(previous.ledger, ledger, min_counts)
    ledger = append_actions(ledger, context.state_store.round.parent, context.state_store.actions)
    return VersionRecord.build(
        parent,
        schema_digest,
        entries,
        ledger,
        time.time(),
        rollback_of,
        layout.extensions,
        context.state_store.state.settings.hyperparameters,
        finish_reason,
    )


def _count_round(
    entries: dict[str, BlockEntry], parent: VersionRecord, ledger: Ledger
) -> dict[str, BlockEntry]:
    """Return `entries` with one more round for each block that `ledger` has not held."""
    return entries | {
        name: entries[name].replace(
            round_count=parent.manifest.blocks[name].round_count + (health.hold_reason is None)
        )
        for name, health in ledger.blocks.items()
    }
