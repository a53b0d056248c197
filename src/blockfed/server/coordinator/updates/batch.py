"""Accepts one batch of complete uploads: prepare, validate, fold, record."""

import logging
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.schema import format_names
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Completion, Refusal, build_refusal, select_refusal
from blockfed.protocol.workers import (
    FOLD,
    Fold,
    FoldMember,
    LastBatchIds,
    StagedSummary,
    WorkerInfo,
)
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import BatchRecord
from blockfed.server.coordinator.rules.uploads import FoldTerm, PendingUpload, PreparedUpload
from blockfed.server.coordinator.updates.prepare import prepare_uploads
from blockfed.server.coordinator.workers.group import Assignment

logger = logging.getLogger(__name__)


class Validation(NamedTuple):
    """Each field is keyed by site."""

    updates: dict[str, AcceptedUpdate]  # those with valid values, even if refused
    faults: dict[str, Refusal]


class ValidatedBatch(NamedTuple):
    assignment: Assignment
    record: BatchRecord
    members: dict[PendingUpload, FoldTerm]
    parents: LastBatchIds
    refusals: dict[tuple[str, str], Refusal]  # by site and update ID
    sites: tuple[str, ...]  # of the members and the refusals
    is_still_valid: Callable[[], bool]  # false once it is recorded


async def run_batch(
    context: LeaderContext,
    assignment: Assignment,
    uploads: Sequence[PendingUpload],
    envelope_faults: Mapping[str, Refusal],
) -> None:
    if batch := await validate_batch(context, assignment, uploads, envelope_faults):
        await accept_batch(context, batch)


async def validate_batch(
    context: LeaderContext,
    assignment: Assignment,
    uploads: Sequence[PendingUpload],
    envelope_faults: Mapping[str, Refusal],
) -> ValidatedBatch | None:
    state_store, table = context.state_store, context.updates
    staged_uploads = await select_staged_uploads(context, assignment, uploads)
    if not staged_uploads:
        return None

    updates, faults = validate_uploads(context, staged_uploads)
    faults = {site: fault for site, fault in envelope_faults.items() if site in updates} | faults
    accepted = {site: update for site, update in updates.items() if site not in faults}
    update_ids = {upload.site: upload.declaration.update_id for upload in staged_uploads}
    members = build_members(staged_uploads, accepted)
    if dissolve_mismatched_compactions(context, staged_uploads, members):
        return None
    batch = BatchRecord(
        batch_id=context.issue_sequence_id(),
        updates=tuple(accepted.values()),
        refused_updates=tuple(update for site, update in updates.items() if site in faults),
        checksums={upload.site: staged_uploads[upload].checksum for upload in members},
        credential_ids={site: state_store.sites[site].credential_id for site in accepted},
        group_name=assignment.group.name,
        allowed_regions={u.site: u.allowed_regions for u in members if u.allowed_regions},
        envelopes={
            upload.site: upload.declaration.envelope
            for upload in members
            if upload.declaration.envelope and not state_store.round.is_sealed
        },
    )
    settings, sites = state_store.state.settings, [state_store.sites[site] for site in update_ids]
    open_round, parents = state_store.round, state_store.round.get_last_batch_ids(batch.group_name)

    def is_still_valid() -> bool:
        """An operator or a concurrent refusal may have changed what the validation relied on."""
        return (
            state_store.round is open_round
            and open_round.get_last_batch_ids(batch.group_name) == parents
            and state_store.state.settings == settings
            and all(state_store.sites.get(site.name) is site for site in sites)
            and table.folded.keys().isdisjoint(update_ids)  # by another group's batch
            and not any(table.get_update(*key) in table.refusals for key in update_ids.items())
        )

    refusals = {(site, update_ids[site]): value for site, value in faults.items()}
    return ValidatedBatch(
        assignment, batch, members, parents, refusals, tuple(update_ids), is_still_valid
    )


async def accept_batch(context: LeaderContext, batch: ValidatedBatch) -> None:
    """Fold, back up and record `batch`."""
    with batch.assignment.group.open_batch(batch.record.batch_id):
        if batch.members:
            await fold_batch(context, batch)
        await record_batch(context, batch)
    context.publish_changes(batch.sites, batch.assignment.group)


async def record_batch(context: LeaderContext, batch: ValidatedBatch) -> None:
    if await context.state_store.record_batch(batch.record, batch.refusals, batch.is_still_valid):
        for site in batch.sites:
            context.completion_limiter.refill_bucket(site)


def build_members(
    uploads: Mapping[PendingUpload, PreparedUpload], updates: Mapping[str, AcceptedUpdate]
) -> dict[PendingUpload, FoldTerm]:
    """Return those of `uploads` that count, with the weights of their sites' `updates`."""
    members = {}
    for upload, prepared in uploads.items():
        if upload.grant and (update := updates.get(upload.site)):
            term = FoldMember(
                upload_id=upload.grant.upload_id,
                weights=update.weights,
                buffer_only_blocks=update.buffer_only_blocks,
            )
            members[upload] = FoldTerm(term, prepared)
    return members


def dissolve_mismatched_compactions(
    context: LeaderContext,
    uploads: Iterable[PendingUpload],
    members: Mapping[PendingUpload, FoldTerm],
) -> bool:
    """Dissolve the compactions whose sums hold a void update or weight. True if any did."""
    compactions = dict.fromkeys(upload.compaction for upload in uploads if upload.compaction)
    mismatched_compactions = [
        compaction for compaction in compactions if not compaction.matches_members(members)
    ]
    context.dissolve_compactions(mismatched_compactions)
    return bool(mismatched_compactions)


async def select_staged_uploads(
    context: LeaderContext, assignment: Assignment, uploads: Sequence[PendingUpload]
) -> dict[PendingUpload, PreparedUpload]:
    """Return the undecided uploads that are fully staged, with their whole compactions."""
    completions = {upload: upload.completion for upload in uploads if upload.completion}
    results = {u: prepared for u in completions if (prepared := u.get_prepared(assignment.id))}
    results |= await prepare_uploads(
        context, assignment, (u for u in completions if u not in results)
    )
    checked_uploads = [
        upload
        for upload, completion in completions.items()
        if await _check_upload(context, upload, completion, results[upload])
    ]
    # A site may have been revoked while another upload was checked.
    staged = {u: results[u] for u in checked_uploads if u.site in context.state_store.sites}
    return {
        u: p
        for u, p in staged.items()
        if not u.compaction or u.compaction.members.keys() <= staged.keys()
    }


async def _check_upload(
    context: LeaderContext,
    upload: PendingUpload,
    completion: Completion,
    prepared: PreparedUpload,
) -> bool:
    """Return whether the upload is fully staged and undecided. Otherwise, notify its site."""
    state_store = context.state_store
    if (
        await state_store.look_up_update(upload.site, upload.declaration)
        or upload.site in state_store.round.updates
        or upload.site not in state_store.sites
        or upload.state is None
    ):
        context.updates.remove_upload(upload)
    elif prepared.has_missing_chunks:
        context.updates.reopen_upload(upload)
    elif prepared.checksum != completion.checksum:
        logger.warning("the chunks of site %s do not match its checksum", upload.site)
        context.updates.remove_upload(upload)  # a new grant has no staged chunks
    else:
        return True
    context.publish_changes([upload.site])
    return False


def validate_uploads(
    context: LeaderContext, uploads: dict[PendingUpload, PreparedUpload]
) -> Validation:
    if (open_round := context.state_store.round).is_sealed:  # any other upload waits for the commit
        sites = (u.site for u in uploads if open_round.has_sealed_update(u.site, u.declaration))
        return Validation({site: context.updates.members[site].update for site in sites}, {})
    updates, faults = _measure_uploads(context, uploads)
    state_store = context.state_store
    for upload, prepared in uploads.items():
        if upload.site in faults:
            continue
        update = updates[upload.site]
        acceptance = state_store.find_acceptance(upload.site, upload.declaration)
        if acceptance and acceptance.matches_content(update, prepared.checksum):
            updates[upload.site] = update.replace(limited_counts=acceptance.update.limited_counts)
            continue
        verdict = open_round.guard.judge_update(
            update, state_store.state.settings, state_store.sites
        )
        if isinstance(verdict, Refusal):
            faults[upload.site] = verdict
        else:
            updates[upload.site] = verdict
    return Validation(updates, faults)


def _measure_uploads(
    context: LeaderContext, uploads: dict[PendingUpload, PreparedUpload]
) -> tuple[dict[str, AcceptedUpdate], dict[str, Refusal]]:
    """Return the updates with valid values, and the faults."""
    state_store, updates, faults = context.state_store, {}, {}
    for upload, (parts, _, _) in uploads.items():
        site, declaration = state_store.sites[upload.site], upload.declaration
        value_fault = _find_value_fault(context.layout, parts)
        if fault := select_refusal([state_store.check_declaration(site, declaration), value_fault]):
            faults[site.name] = fault
        if value_fault is None:
            norms = _combine_norms(part.squared_norms for part in parts)
            buffer_norms = _combine_norms(part.squared_buffer_norms for part in parts)
            if declaration.envelope:  # no worker can measure a masked update
                norms = declaration.norms
                buffer_norms = {block: declaration.buffer_norms[block] for block in buffer_norms}
            blocks = (
                b for b in declaration.example_counts if b not in declaration.buffer_only_blocks
            )
            update = state_store.round.build_accepted_update(
                site,
                declaration,
                {block: norms.get(block, 0) for block in blocks},
                buffer_norms,
            )
            if acceptance := state_store.find_acceptance(site.name, declaration):
                weight_factor = acceptance.compute_weight_factor(state_store.round.number)
                update = update.replace(weight_factor=weight_factor)
            updates[site.name] = update
    return updates, faults


def _combine_norms(squared_norms: Iterable[Mapping[str, float]]) -> dict[str, float]:
    totals: dict[str, float] = defaultdict(float)
    for part in squared_norms:
        for block, squared_norm in part.items():
            totals[block] += squared_norm
    return {block: math.sqrt(total) for block, total in totals.items()}


def _find_value_fault(layout: Layout, parts: Sequence[StagedSummary]) -> Refusal | None:
    for part in parts:
        if part.non_finite_chunk_index is not None:
            chunk = layout.chunks[part.non_finite_chunk_index]
            names = format_names([piece.name for piece in chunk.slices], limit=3)
            detail = f"block {chunk.block!r} has a NaN or an infinity in the chunk of {names}"
            return build_refusal(RefusalReason.NON_FINITE_VALUE, detail)
    for part in parts:
        if part.range_fault:
            return build_refusal(RefusalReason.VALUE_OUT_OF_RANGE, part.range_fault)
    return None


async def fold_batch(
    context: LeaderContext, batch: ValidatedBatch, *, skips_backup: bool = False
) -> None:
    assignment, members = batch.assignment, batch.members.values()
    workers = assignment.placement.workers

    def build_command(worker_index: int, worker: WorkerInfo) -> Fold:
        own_members = tuple(member.build_term(worker_index) for member in members)
        delegate_ids = {i for member in own_members for i in member.delegates.values()}
        delegate_ids.discard(worker.worker_id)
        return Fold(
            sequence_id=batch.record.batch_id,
            worker_id=worker.worker_id,
            assignment_id=assignment.id,
            parents=batch.parents,
            members=own_members,
            delegates=tuple(other for other in workers if other.worker_id in delegate_ids),
            has_wide_sums=context.aggregation.has_wide_sums,
            skips_backup=skips_backup,
        )

    await assignment.group.send_commands(
        workers,
        FOLD,
        build_command,
        bytes_per_worker=context.layout.size * (1 + len(members) / 10) / len(workers),
    )
