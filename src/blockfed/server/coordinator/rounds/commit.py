"""Turns the open round, a rollback or an extension into the next committed version."""

import logging
import time
from collections.abc import Callable

from blockfed.model.layout import Layout
from blockfed.model.ledger import HoldReason, Ledger
from blockfed.model.manifest import BlockEntry
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import VoteRequest
from blockfed.protocol.workers import FINALIZE, Finalize, FinalizeReply
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.rules.optimizer_resets import (
    clear_optimizer_state,
    list_reset_blocks,
)
from blockfed.server.coordinator.rules.seal import RoundSnapshot, compute_revision
from blockfed.server.coordinator.state.audit import append_actions
from blockfed.server.coordinator.state.stopping import select_finish_reason
from blockfed.server.coordinator.state.votes import collect_votes
from blockfed.server.coordinator.workers.group import Assignment

LARGE_LEDGER_BYTES = 16 << 20
logger = logging.getLogger(__name__)


async def finalize_round(
    context: LeaderContext, assignment: Assignment, sealed: RoundSnapshot
) -> VersionRecord:
    """Have the workers compute the new chunks, and return the candidate version."""
    placement = assignment.placement
    old_chunks = sealed.index_old_chunks()
    step_encoding = context.state_store.encodings.step_encoding
    sequence_id = context.issue_sequence_id()
    context.set_activity("the workers to compute the new version")
    replies = await context.group.send_commands(
        placement.workers,
        FINALIZE,
        lambda worker_index, worker: Finalize(
            sequence_id=sequence_id,
            worker_id=worker.worker_id,
            assignment_id=assignment.id,
            owned_chunks={index: old_chunks[index] for index in placement.shards[worker_index]},
            optimizers=sealed.settings.optimizers,
            last_batch_ids=sealed.round.last_batch_ids,
            total_weights=dict(sealed.buffer_weights),
            parameter_weights=dict(sealed.parameter_weights),
            step_encoding=step_encoding,
            unmasking=sealed.unmasking,
        ),
        bytes_per_worker=context.layout.size,  # they may all have to read it from one replica
    )
    if context.state_store.state.feature_level < 4:
        replies = list(map(_remove_checksums, replies))
    return await _build_record(context, *sealed.build_version(replies), context.layout)


def _remove_checksums(reply: FinalizeReply) -> FinalizeReply:
    chunks = {index: stored.replace(checksum=None) for index, stored in reply.new_chunks.items()}
    return reply.replace(new_chunks=chunks)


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
    entries = clear_optimizer_state(entries, list_reset_blocks(context.state_store.actions))
    return await _build_record(context, entries, ledger, layout, rollback_of)


async def store_candidate(
    context: LeaderContext, record: VersionRecord, *, is_early: bool = False
) -> dict[str, str]:
    """Have a majority store `record`, and return the votes."""
    if len(record.ledger_json) > LARGE_LEDGER_BYTES:
        await (
            context.confirm_leadership()
        )  # building and sending it together may outlast the timeout
    request = VoteRequest(
        sequence_id=context.issue_sequence_id(),
        record=record,
        # The operator has sent an extension's chunks to a replica.
        routing=None if record.manifest.new_extension else context.group.routing,
        is_early=is_early,
    )
    assignment = context.group.assignment if record.ledger.blocks else None  # made the new chunks
    return await context.group.pool.abort_on_suspicion(
        assignment.placement.worker_ids if assignment else (),
        collect_votes(context.network, context.replicas, request),
    )


async def commit_candidate(
    context: LeaderContext,
    record: VersionRecord,
    is_still_valid: Callable[[], bool] = lambda: True,
    change_state: Callable[[ClusterState], ClusterState] = lambda state: state,
) -> None:
    """Have a majority store `record`, then publish it unless `is_still_valid` abandons it.

    Until then no site may learn a chunk's digest, with which it could read the chunk: an abandoned
    candidate can differ from the committed version by one update. See journal/prefetch.md.
    """
    context.set_activity("a majority of the replicas to store the new version")
    with context.vote_monitor.monitor_vote():
        votes = await store_candidate(context, record)
    if not await context.state_store.commit_version(record, votes, is_still_valid, change_state):
        if is_still_valid():
            raise RequestError(ErrorCode.NO_QUORUM, "a replica restarted after its vote")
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
    if ledger.blocks and context.state_store.state.feature_level >= 4:  # a round's version
        entries = _count_round(entries, previous, ledger)
        round_count = max(entry.round_count for entry in entries.values())
        finish_reason = await select_finish_reason(context.state_store, round_count)
    evaluations = await context.state_store.evaluation_history.build_evaluations(
        context.state_store.state, context.state_store.round.parent, context.state_store.evaluations
    )
    ledger = ledger.replace(evaluations=evaluations)
    if context.state_store.state.feature_level < 4:
        held_blocks = {
            name: health.replace(hold_reason=HoldReason.TOO_FEW_CONTRIBUTORS, outlier_sites=())
            for name, health in ledger.blocks.items()
            if health.hold_reason is HoldReason.OUTLIER
        }
        ledger = ledger.replace(blocks=ledger.blocks | held_blocks)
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
