"""Appends blocks as one version between two rounds. See journal/model-extension.md."""

from collections import Counter

from blockfed.concurrency import run_all
from blockfed.errors import ConfigurationError
from blockfed.model.capacity import MAX_CHUNK_COUNT, MAX_EXTENSION_BYTES, find_capacity_fault
from blockfed.model.config import MAX_BLOCK_COUNT
from blockfed.model.layout import Layout
from blockfed.model.manifest import BlockEntry, StoredChunk
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.extension import ExtendRequest
from blockfed.protocol.membership import SiteState
from blockfed.protocol.rpc import Peer
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import EXTEND_COMMAND
from blockfed.server.coordinator.rounds.assignment import assign_chunks
from blockfed.server.coordinator.rounds.commit import (
    Candidate,
    build_version_without_updates,
    commit_candidate,
)
from blockfed.server.coordinator.rules.encodings import validate_encodings
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.coordinator.state.history import read_unless_lost
from blockfed.server.coordinator.state.settings import apply_change, validate_table_statements
from blockfed.server.coordinator.updates.prepare import resume_uploads
from blockfed.server.coordinator.workers.group import WorkerGroup


async def find_committed_extension(context: LeaderContext, request: ExtendRequest) -> int | None:
    """Return the version that an earlier attempt of `request` committed, if there is one."""
    if request.index == len(extensions := context.layout.extensions):
        return None
    for extension in extensions[request.index : request.index + 1]:
        if extension == request.extension.replace(version_number=extension.version_number):
            await _validate_retry(context, request, extension.version_number)
            return extension.version_number
    detail = "the model has changed since this command started; run it again"
    raise RequestError(ErrorCode.BAD_REQUEST, detail)


async def _validate_retry(context: LeaderContext, request: ExtendRequest, number: int) -> None:
    """Raise unless version `number` has committed the chunks and the settings of `request`."""
    if (record := await read_unless_lost(context.state_store.history, number)) is None:
        fault = "but its record is lost, so its values and settings cannot be compared"
    else:
        names = {block.name for block in request.extension.blocks}  # a private one has no entry
        entries = (record.manifest.blocks[name] for name in context.layout.blocks if name in names)
        digests = tuple(chunk.digest for entry in entries for chunk in entry.chunks)
        attempts = [a.arguments for a in record.ledger.actions if a.command == EXTEND_COMMAND]
        if digests != request.chunk_digests:
            fault = (
                "with other initial values, which cannot be replaced; train from those, or freeze "
                "the blocks and append them under other block and tensor names"
            )
        elif attempts[-1]["values"] != request.settings:  # the last attempt is the committed one
            fault = "with other settings; see `config show`, and change them with `config set`"
        else:
            return
    detail = f"an earlier `model extend` has committed these blocks as version {number}, {fault}"
    raise RequestError(ErrorCode.BAD_REQUEST, detail)


def validate_extension(context: LeaderContext, request: ExtendRequest) -> Layout:
    """Return the layout that the next version would have, or raise."""
    state, old = context.state_store.state, context.layout
    extension = request.extension.replace(version_number=context.state_store.round.number)
    try:
        layout = old.select_extensions((*old.extensions, extension))
    except ConfigurationError as error:
        raise RequestError(ErrorCode.BAD_REQUEST, str(error)) from None
    if context.federation.secure_aggregation:
        fault: str | None = (
            "model extend is not available with secure aggregation, because the mask service "
            "releases sums only for the blocks that it was created with"
        )
    elif len(request.chunk_digests) != (chunk_count := len(layout.chunks) - len(old.chunks)):
        fault = f"expected {chunk_count} chunk_digests, got {len(request.chunk_digests)}"
    else:
        new_state = apply_change(layout, state, request.settings)  # raises for an invalid value
        validate_table_statements(layout, state.settings, new_state)
        fault = _check_capacity(context, layout)
    if fault:
        raise RequestError(ErrorCode.BAD_REQUEST, fault)
    validate_encodings(layout, state, (m.info for m in context.list_members() if m.report))
    return layout


async def commit_extension(context: LeaderContext, actor: Peer, request: ExtendRequest) -> None:
    """Commit the extension. The open round's updates are resent, and count in the next round."""
    if await find_committed_extension(context, request) is not None:
        return
    state_store, layout = context.state_store, validate_extension(context, request)
    entries, digests = dict(state_store.round.parent.manifest.blocks), iter(request.chunk_digests)
    for name, block in layout.blocks.items():
        if name not in entries:
            chunks = tuple(StoredChunk(digest=next(digests)) for _ in block.chunks)
            entries[name] = BlockEntry(revision=0, contributor_count=0, chunks=chunks)
    names = [block.name for block in request.extension.blocks]
    await state_store.log_request(
        build_action(actor, EXTEND_COMMAND, blocks=names, values=request.settings)
    )
    record = await build_version_without_updates(context, entries, layout)

    async def assign_group(group: WorkerGroup) -> None:
        assignment = await assign_chunks(context, group, record.manifest, None, may_copy=True)
        if assignment is None:
            raise RequestError(ErrorCode.UNAVAILABLE, "no worker is available")
        await resume_uploads(context, assignment)

    # The new chunks have owners in each group before any site can learn of them.
    await run_all(assign_group(assignment.group) for assignment in context.list_assignments())
    await commit_candidate(
        context,
        Candidate(record),  # the operator has sent the new chunks to a replica
        change_state=lambda state: apply_change(layout, state, request.settings),
    )


def _check_capacity(context: LeaderContext, layout: Layout) -> str | None:
    extension_bytes = sum(len(extension.encode()) for extension in layout.extensions)
    for description, count, limit in (
        ("blocks", len(layout.schema.blocks), MAX_BLOCK_COUNT),
        ("chunks", len(layout.chunks), MAX_CHUNK_COUNT),
        ("bytes of appended schema", extension_bytes, MAX_EXTENSION_BYTES),
    ):
        if count > limit:
            return f"the model would have {count:,} {description}, above the limit of {limit:,}"
    sites = context.state_store.registry.values()
    groups = Counter(site.modalities for site in sites if site.state is not SiteState.REVOKED)
    contribution_count = sum(n * len(layout.get_permitted_blocks(key)) for key, n in groups.items())
    return find_capacity_fault(groups.total(), contribution_count)
