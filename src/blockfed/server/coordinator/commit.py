"""Turns the open round, or a rollback, into the next committed version."""

import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Sequence

from blockfed.model.ledger import Ledger
from blockfed.model.manifest import BlockEntry
from blockfed.model.schema import TensorKind
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import VoteRequest
from blockfed.protocol.workers import FINALIZE, Finalize, FinalizeReply
from blockfed.server.coordinator.audit import append_actions
from blockfed.server.coordinator.example_threshold import (
    find_blocks_below_threshold,
    record_hold_reason,
)
from blockfed.server.coordinator.term import Assignment, Term
from blockfed.server.coordinator.votes import collect_votes

LARGE_LEDGER_BYTES = 16 << 20
logger = logging.getLogger(__name__)


async def finalize_round(term: Term, assignment: Assignment) -> VersionRecord:
    """Have the workers compute the new chunks, and return the candidate version."""
    open_round, placement = term.recorder.round, assignment.placement
    settings = term.recorder.state.settings
    total_weights = open_round.compute_total_weights(settings)
    parameter_weights = open_round.compute_total_weights(settings, TensorKind.PARAMETER)
    small_blocks = total_weights.keys() & find_blocks_below_threshold(
        term.layout.schema, settings, open_round.updates.values()
    )
    for name in small_blocks:
        del total_weights[name]
        parameter_weights.pop(name, None)
    old_chunks = open_round.parent.manifest.index_chunks(term.layout)
    stamp = term.issue_stamp()
    replies = await term.send_commands(
        placement.workers,
        FINALIZE,
        lambda worker_index, worker: Finalize(
            stamp=stamp,
            worker_id=worker.worker_id,
            assignment_id=assignment.id,
            owned_chunks={index: old_chunks[index] for index in placement.shards[worker_index]},
            heads=open_round.heads,
            total_weights=total_weights,
            parameter_weights=parameter_weights,
        ),
        bytes_per_worker=term.layout.size,  # they may all have to read it from one replica
    )
    return await _build_candidate(
        term, list(total_weights), list(parameter_weights), small_blocks, replies
    )


async def _build_candidate(
    term: Term,
    quorate_blocks: Sequence[str],
    parameter_blocks: Sequence[str],
    small_blocks: set[str],
    replies: Sequence[FinalizeReply],
) -> VersionRecord:
    open_round = term.recorder.round
    chunks = open_round.parent.manifest.index_chunks(term.layout)
    squared_norms: Counter[str] = Counter()
    non_finite_blocks: set[str] = set()
    for reply in replies:
        chunks.update(reply.new_chunks)
        squared_norms.update(reply.squared_step_norms)
        non_finite_blocks.update(reply.non_finite_blocks)
    step_norms = {
        name: math.sqrt(squared_norms[name])
        for name in quorate_blocks
        if name not in non_finite_blocks
    }
    entries = dict(open_round.parent.manifest.blocks)
    for name in step_norms:
        entries[name] = BlockEntry(
            revision=entries[name].revision + 1,
            contributor_count=open_round.contributor_counts[name],
            chunks=tuple(chunks[chunk.index] for chunk in term.layout.blocks[name].chunks),
        )
    for name in sorted(non_finite_blocks):
        logger.error("block %s is held: its result is not finite", name)
    ledger = open_round.build_ledger(step_norms, non_finite_blocks, parameter_blocks)
    return await _build_record(term, entries, record_hold_reason(ledger, small_blocks))


async def build_rollback(term: Term, number: int) -> VersionRecord:
    """Return a candidate with the content of version `number`. Revisions never repeat."""
    parent = term.recorder.round.parent
    # A commit since the operator's request may have ended the version's retention.
    restored_entries = (await term.recorder.read_retained_version(number)).manifest.blocks
    entries = dict(parent.manifest.blocks)
    for name, restored in restored_entries.items():
        if restored.chunks != entries[name].chunks:
            entries[name] = restored.replace(revision=entries[name].revision + 1)
    ledger = Ledger(
        last_counted_bases=parent.ledger.last_counted_bases,
        latest_norms=parent.ledger.latest_norms,
        latest_samples=parent.ledger.latest_samples,
    )
    return await _build_record(term, entries, ledger, rollback_of=number)


async def store_candidate(term: Term, record: VersionRecord) -> dict[str, str]:
    """Have a majority store `record`, and return the votes."""
    if len(record.ledger_json) > LARGE_LEDGER_BYTES:
        await term.confirm_leadership()  # building and sending it together may outlast the timeout
    request = VoteRequest(stamp=term.issue_stamp(), record=record, routing=term.routing)
    return await collect_votes(term.network, term.replicas, request)


async def commit_candidate(
    term: Term, record: VersionRecord, is_still_valid: Callable[[], bool] = lambda: True
) -> None:
    """Have a majority store `record`, then publish it unless `is_still_valid` abandons it.

    Until then no site may learn a chunk's digest, with which it could read the chunk: an abandoned
    candidate can differ from the committed version by one update. See journal/prefetch.md.
    """
    votes = await store_candidate(term, record)
    if not await term.recorder.commit_version(record, votes, is_still_valid):
        if is_still_valid():
            raise RequestError(ErrorCode.NO_QUORUM, "a replica restarted after its vote")
        logger.info("round %d reopens for an operator's command", record.manifest.number)
        term.schedule.clear_cutoff()
        return
    logger.info(
        "committed version %d with %d updates", record.manifest.number, len(record.ledger.updates)
    )
    term.schedule, term.last_error = term.build_schedule(), None
    term.version_signal.notify()
    term.publish_changes(list(term.site_signals))


async def _build_record(
    term: Term, entries: dict[str, BlockEntry], ledger: Ledger, rollback_of: int | None = None
) -> VersionRecord:
    parent, schema_digest = term.recorder.state.latest, term.federation.schema_digest
    evaluations = await term.recorder.evaluation_history.build_evaluations(
        term.recorder.state, term.recorder.round.parent, term.recorder.evaluations
    )
    ledger = ledger.replace(evaluations=evaluations)
    ledger = append_actions(ledger, term.recorder.round.parent, term.recorder.actions)
    return VersionRecord.build(parent, schema_digest, entries, ledger, time.time(), rollback_of)
