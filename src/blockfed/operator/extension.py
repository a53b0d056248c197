"""The operator's side of `model extend`."""

import asyncio
import logging
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

from blockfed.client.fetch import fetch_profile
from blockfed.errors import ConfigurationError
from blockfed.model.extension import build_extension, select_new_settings
from blockfed.model.layout import Chunk
from blockfed.model.record import Digest, Record, compute_digest
from blockfed.model.schema import SchemaExtension, format_names, validate_overlaps
from blockfed.model.schema_changes import find_changed_blocks
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.extension import (
    CHECK_EXTENSION,
    EXTEND_MODEL,
    RESERVE_CHUNKS,
    STORE_CHUNKS,
    ChunkDigests,
    ExtendRequest,
)
from blockfed.protocol.operators import GET_STATUS
from blockfed.protocol.rpc import Address, Empty, Frame, Network
from blockfed.storage.checkpoint import Checkpoint
from blockfed.storage.model_inputs import read_config, read_initial_chunk
from blockfed.storage.records import read_record, write_record
from blockfed.transport.leader import Backoff, LeaderClient
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS

EXTENSIONS_FILE_NAME = "extensions.json"  # in the operator's directory, which a restore keeps

logger = logging.getLogger(__name__)


class ExtensionRefusedError(ConfigurationError, ValueError):
    """The leader has refused the blocks, values or settings of an extension."""


class _CommittedExtensions(Record):
    extensions: tuple[SchemaExtension, ...] = ()


async def extend_model(
    leader: LeaderClient, directory: Path, config_path: Path, model_path: Path
) -> int:
    """Return the number of the version that appends the new blocks, once it is committed."""
    config, model = read_config(config_path), await asyncio.to_thread(Checkpoint, model_path)
    layout, status = (await fetch_profile(leader)).layout, await leader.call(GET_STATUS, Empty())
    model.merge_ties(layout.schema.tensors)
    extension = build_extension(
        layout.schema, status.settings, config, model.headers, model.metadata
    )
    new_overlaps = [pair for pair in model.overlaps if extension.tensors.keys() & pair]
    validate_overlaps(new_overlaps, layout.schema.tensors | extension.tensors)
    new_layout = layout.select_extensions((*layout.extensions, extension))
    path = directory / EXTENSIONS_FILE_NAME
    committed = await asyncio.to_thread(_read_committed_extensions, path)
    existing_conflicts = find_changed_blocks(committed, layout.schema)
    if names := find_changed_blocks(committed, new_layout.schema) - existing_conflicts:
        raise ExtensionRefusedError(
            f"a restore has lost other blocks {format_names(names)}, and each site that fetched "
            "those would refuse the new model; use the same tensors, or new names for the blocks "
            f"and their tensors. If no site has fetched them, delete {path}"
        )
    chunks = new_layout.chunks[len(layout.chunks) :]
    digests = await asyncio.to_thread(
        lambda: tuple(compute_digest(read_initial_chunk(model, chunk)) for chunk in chunks)
    )
    request = ExtendRequest(
        index=len(layout.extensions),
        extension=extension,
        chunk_digests=digests,
        settings=select_new_settings(layout.schema, config),
    )
    try:
        number = await _commit_request(
            leader, request, model, dict(zip(digests, chunks, strict=True))
        )
    except RequestError as error:
        if error.code is not ErrorCode.BAD_REQUEST:
            raise
        raise ExtensionRefusedError(error.detail) from None
    extensions = *(e for e in committed if e not in new_layout.extensions), *new_layout.extensions
    try:
        await asyncio.to_thread(write_record, path, _CommittedExtensions(extensions=extensions))
    except OSError as error:
        logger.warning("version %d is committed, but %s lacks its blocks: %s", number, path, error)
    return number


def _read_committed_extensions(path: Path) -> tuple[SchemaExtension, ...]:
    return read_record(path, _CommittedExtensions).extensions if path.exists() else ()


async def _commit_request(
    leader: LeaderClient, request: ExtendRequest, model: Checkpoint, chunks: Mapping[Digest, Chunk]
) -> int:
    number, backoff = (await leader.call(CHECK_EXTENSION, request)).number, Backoff()
    while number is None:  # the replica that has the chunks may fail before the commit
        if await _store_on_any_replica(leader, model, chunks):
            number = (await leader.call(EXTEND_MODEL, request)).number
        else:
            await backoff.sleep()
    return number


async def _store_on_any_replica(
    leader: LeaderClient, model: Checkpoint, chunks: Mapping[Digest, Chunk]
) -> bool:
    for address in dict.fromkeys([leader.presumed_leader, *leader.replicas]):
        try:
            await _store_chunks(leader.network, address, model, chunks)
        except RequestError as error:
            if error.is_permanent:
                raise
            level = logging.WARNING if error.code is ErrorCode.STORAGE_FULL else logging.INFO
            logger.log(level, "cannot send the new blocks to %s: %s", address, error)
        else:
            return True
    return False


async def _store_chunks(
    network: Network, address: Address, model: Checkpoint, chunks: Mapping[Digest, Chunk]
) -> None:
    request = ChunkDigests(digests=tuple(chunks))
    missing = await network.call(address, RESERVE_CHUNKS, request, TRANSFER_TIMEOUT_SECONDS)

    async def read_frames() -> AsyncIterator[Frame]:
        for index, digest in enumerate(missing.digests):
            payload = await asyncio.to_thread(read_initial_chunk, model, chunks[digest])
            if compute_digest(payload) != digest:
                raise ConfigurationError("the model file has changed since this command started")
            yield Frame(index, payload)

    if missing.digests:
        await network.upload(
            address, STORE_CHUNKS, Empty(), read_frames(), TRANSFER_TIMEOUT_SECONDS
        )
