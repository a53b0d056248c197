"""Accepts one batch of complete uploads: prepare, validate, fold, record."""

import logging
import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from blockfed.coordinator.state import BatchRecord
from blockfed.coordinator.term import Assignment, Term
from blockfed.coordinator.uploads import PendingUpload
from blockfed.model.checksum import add_checksums
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.schema import format_names
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Completion, Refusal, Stamp, build_refusal, select_refusal
from blockfed.protocol.workers import FOLD, PREPARE, Fold, FoldMember, Prepare, StagedSummary

logger = logging.getLogger(__name__)


@dataclass
class _Validation:
    """The decision on each staged upload of a batch, by site."""

    accepted: dict[str, AcceptedUpdate] = field(default_factory=dict)
    refusals: dict[str, Refusal] = field(default_factory=dict)
    norms: dict[str, dict[str, float]] = field(default_factory=dict)


async def run_batch(term: Term, assignment: Assignment, uploads: Sequence[PendingUpload]) -> None:
    recorder = term.recorder
    completions = {upload: upload.completion for upload in uploads if upload.completion}
    staged_uploads = await _select_staged_uploads(term, assignment, completions)
    if not staged_uploads:
        return

    validation = _validate_uploads(term, staged_uploads)
    update_ids = {upload.site: upload.declaration.update_id for upload in staged_uploads}
    members = [
        FoldMember(
            upload_id=completions[upload].upload_id,
            weights=update.weights,
            buffer_only_blocks=update.buffer_only_blocks,
        )
        for upload in staged_uploads
        if (update := validation.accepted.get(upload.site))
    ]
    batch = BatchRecord(
        batch_id=term.issue_stamp(),
        updates=tuple(validation.accepted.values()),
        refused_norms={
            s: norms for s, norms in validation.norms.items() if s in validation.refusals
        },
    )
    state, sites = recorder.state, [recorder.sites[site] for site in update_ids]

    def is_still_valid() -> bool:
        """An operator or a concurrent refusal may have changed what the validation relied on."""
        return (
            recorder.state is state
            and all(recorder.sites.get(site.name) is site for site in sites)
            and not any(key in recorder.refusals.records for key in update_ids.items())
        )

    term.open_batch_id = batch.batch_id
    try:
        if members:
            await _fold_batch(term, assignment, batch.batch_id, members)
        refusals = {(site, update_ids[site]): value for site, value in validation.refusals.items()}
        if await recorder.record_batch(batch, refusals, is_still_valid):
            for upload in staged_uploads:
                term.uploads.remove_upload(upload)
                term.completion_limiter.refill_bucket(upload.site)
    finally:
        term.open_batch_id = None
    term.publish_changes(update_ids)


async def _select_staged_uploads(
    term: Term, assignment: Assignment, completions: dict[PendingUpload, Completion]
) -> dict[PendingUpload, tuple[StagedSummary, ...]]:
    """Return the undecided uploads whose every chunk is staged, with the workers' summaries."""
    upload_ids = [completion.upload_id for completion in completions.values()]
    summaries = await _prepare_uploads(term, assignment, upload_ids)
    staged_uploads = {
        upload: parts
        for (upload, completion), parts in zip(completions.items(), summaries, strict=True)
        if await _check_upload(term, upload, completion, parts)
    }
    # A site may have been revoked while another upload was checked.
    return {u: parts for u, parts in staged_uploads.items() if u.site in term.recorder.sites}


async def _prepare_uploads(
    term: Term, assignment: Assignment, upload_ids: Sequence[Stamp]
) -> list[tuple[StagedSummary, ...]]:
    """Return every worker's summary of each upload."""
    stamp = term.issue_stamp()
    replies = await term.send_commands(
        assignment.placement.workers,
        PREPARE,
        lambda _, worker: Prepare(
            stamp=stamp,
            worker_id=worker.worker_id,
            assignment_id=assignment.id,
            upload_ids=tuple(upload_ids),
        ),
    )
    return list(zip(*(reply.summaries for reply in replies), strict=True))


async def _check_upload(
    term: Term, upload: PendingUpload, completion: Completion, parts: Sequence[StagedSummary]
) -> bool:
    """Return whether the upload is fully staged and undecided. Otherwise, notify its site."""
    recorder, blocks = term.recorder, upload.declaration.example_counts
    chunk_count = len(
        term.layout.get_trainable_chunks(blocks, upload.declaration.buffer_only_blocks)
    )
    if (
        await recorder.look_up_update(upload.site, upload.declaration)
        or upload.site in recorder.round.updates
        or upload.site not in recorder.sites
    ):
        term.uploads.remove_upload(upload)
    elif sum(part.chunk_count for part in parts) < chunk_count:
        upload.completion = None
    elif add_checksums(part.checksum for part in parts) != completion.checksum:
        logger.warning("the chunks of site %s do not match its checksum", upload.site)
        term.uploads.remove_upload(upload)  # a new grant has no staged chunks
    else:
        return True
    term.publish_changes([upload.site])
    return False


def _validate_uploads(
    term: Term, uploads: dict[PendingUpload, tuple[StagedSummary, ...]]
) -> _Validation:
    recorder, validation = term.recorder, _Validation()
    for upload, parts in uploads.items():
        site = recorder.sites[upload.site]
        non_finite_fault = _find_non_finite_fault(term.layout, parts)
        faults = [recorder.check_declaration(site, upload.declaration), non_finite_fault]
        if refusal := select_refusal(faults):
            validation.refusals[site.name] = refusal
        if non_finite_fault is None:
            validation.norms[site.name] = {
                block: math.sqrt(sum(part.squared_norms.get(block, 0) for part in parts))
                for block in upload.declaration.example_counts
                if block not in upload.declaration.buffer_only_blocks
            }
    max_ratio = recorder.state.settings.rounds.max_norm_ratio
    counts = {upload.site: upload.declaration.example_counts for upload in uploads}
    validation.refusals = (
        recorder.round.find_outliers(validation.norms, counts, max_ratio) | validation.refusals
    )
    for upload in uploads:
        if upload.site not in validation.refusals:
            validation.accepted[upload.site] = recorder.round.build_accepted_update(
                recorder.sites[upload.site], upload.declaration, validation.norms[upload.site]
            )
    return validation


def _find_non_finite_fault(layout: Layout, parts: Sequence[StagedSummary]) -> Refusal | None:
    for part in parts:
        if part.non_finite_chunk_index is not None:
            chunk = layout.chunks[part.non_finite_chunk_index]
            names = format_names([piece.name for piece in chunk.slices], limit=3)
            detail = f"block {chunk.block!r} has a NaN or an infinity in the chunk of {names}"
            return build_refusal(RefusalReason.NON_FINITE_VALUE, detail)
    return None


async def _fold_batch(
    term: Term, assignment: Assignment, batch_id: Stamp, members: Sequence[FoldMember]
) -> None:
    workers = assignment.placement.workers
    await term.send_commands(
        workers,
        FOLD,
        lambda _, worker: Fold(
            stamp=batch_id,
            worker_id=worker.worker_id,
            assignment_id=assignment.id,
            parents=term.recorder.round.heads,
            members=tuple(members),
        ),
        bytes_per_worker=term.layout.size * (1 + len(members) / 10) / len(workers),
    )
