"""Receives the initial values of new blocks, which the other replicas copy when they vote."""

import asyncio

from blockfed.model.record import compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.extension import RESERVE_CHUNKS, STORE_CHUNKS, ChunkDigests
from blockfed.protocol.rpc import Empty, FrameReader, Peer, Router
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.version_store import VersionStore


def add_extension_routes(router: Router, chunks: ChunkStore, versions: VersionStore) -> None:
    def write_chunk(payload: memoryview) -> None:
        chunks.write_chunk(compute_digest(payload), payload)
        chunks.sync_chunks()  # a vote takes every listed chunk to be durable

    async def reserve_chunks(_: Peer, request: ChunkDigests) -> ChunkDigests:
        await versions.reserve_chunks(request.digests)
        missing_digests = await asyncio.to_thread(chunks.list_missing_digests, request.digests)
        return ChunkDigests(digests=tuple(missing_digests))

    async def store_chunks(_peer: Peer, _request: Empty, frames: FrameReader) -> Empty:
        while await frames.read_header():
            payload = await frames.read_payload()
            try:
                await asyncio.to_thread(write_chunk, payload)
            except OSError as error:
                raise RequestError(
                    ErrorCode.STORAGE_FULL, f"cannot store a chunk: {error}"
                ) from None
        return Empty()

    router.add_call(RESERVE_CHUNKS, reserve_chunks)
    router.add_upload(STORE_CHUNKS, store_chunks)
