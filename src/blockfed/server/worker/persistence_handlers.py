"""A worker's handlers for the updates of sites that exit."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Container
from typing import NoReturn

from blockfed.protocol import persistence
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Frame, FrameReader, Network, Peer, Role
from blockfed.protocol.sites import ChunkIndexes, Grant
from blockfed.protocol.workers import BACK_UP_ACCUMULATORS, Command
from blockfed.server.worker.persistence import PersistedChunks
from blockfed.server.worker.state import WorkerState
from blockfed.server.worker.upload_handlers import UploadHandlers

LINK_ERROR_CODES = (ErrorCode.UNREACHABLE, ErrorCode.CONNECTION_REFUSED)


class PersistenceHandlers:
    def __init__(
        self,
        state: WorkerState,
        uploads: UploadHandlers,
        persisted: PersistedChunks,
        network: Network,
        timeout: float,
    ) -> None:
        self.unreachable_mirror_id = ""  # the worker resets it with each report
        self._mirror_failed = asyncio.Event()
        self._state = state
        self._uploads = uploads
        self._persisted = persisted
        self._network = network
        self._timeout = timeout

    async def persist_chunks(self, peer: Peer, grant: Grant, frames: FrameReader) -> Empty:
        """Reply once the chunks are synced here and, if a site sent them, on the mirror."""
        self._state.check_grant(peer, grant)
        shard = self._state.shard if peer.role is Role.SITE else None

        async def read_frames() -> AsyncIterator[Frame]:
            while header := await frames.read_header():
                chunk, _ = self._uploads.validate_header(grant, header)
                # A site that cannot reach a chunk's owner sends it to another worker.
                is_assigned = peer.role is Role.WORKER or (
                    shard and (shard.chunks or self._state.mirror)
                )
                if not is_assigned or self._state.is_persisted_obsolete(grant.upload_id):
                    raise RequestError(ErrorCode.STALE_GRANT, "the plan has ended")
                yield Frame(chunk.index, await frames.read_payload(), header.encoding)

        written_frames = self._persisted.write_frames(
            grant.upload_id,
            read_frames(),
            encrypt=grant.claims.encrypt_files,
            is_wide=bool(grant.declaration.wide_chunks),
        )
        async with contextlib.aclosing(written_frames):
            if shard and self._state.mirror:
                endpoint, address = persistence.PERSIST_CHUNKS, self._state.mirror.address
                try:
                    await self._network.upload(
                        address, endpoint, grant, written_frames, persistence.SYNC_TIMEOUT_SECONDS
                    )
                except BaseException:  # also a cancellation, because the site times out first
                    self._mirror_failed.set()
                    raise
            else:
                async for _ in written_frames:
                    pass
        return Empty()

    async def monitor_mirror(self) -> NoReturn:
        """Test the link after a failed stream, which its site or a disk may have caused instead."""
        while True:
            await self._mirror_failed.wait()
            if (shard := self._state.shard) and (mirror := self._state.mirror):
                request = Command(sequence_id=shard.id, worker_id=mirror.worker_id)
                try:
                    await self._network.upload(
                        mirror.address,
                        BACK_UP_ACCUMULATORS,
                        request,
                        _generate_no_frames(),
                        shard.peer_timeout,
                    )
                except RequestError as error:
                    if error.code in LINK_ERROR_CODES:
                        self.unreachable_mirror_id = mirror.worker_id
            self._mirror_failed.clear()

    async def copy_chunks(self, _: Peer, command: persistence.CopyPersisted) -> ChunkIndexes:
        """Reply with the chunks that a source supplied, once they are synced."""
        self._state.fence_command(command)
        copied_indexes: set[int] = set()

        async def read_frames() -> AsyncGenerator[Frame, None]:
            for source in command.sources:
                if not (request := _select_missing_chunks(source, copied_indexes)):
                    continue
                with contextlib.suppress(RequestError):
                    async with self._network.download(
                        source.address, persistence.READ_PERSISTED, request, self._timeout
                    ) as frames:
                        while header := await frames.read_header():
                            payload = await frames.read_payload()
                            copied_indexes.add(header.index)
                            yield Frame(header.index, payload, header.encoding)

        async with contextlib.aclosing(read_frames()) as frames:
            async for _frame in self._persisted.write_frames(
                command.persisted_id,
                frames,
                encrypt=command.encrypt_files,
                is_wide=command.has_wide_chunks,
            ):
                pass
        return ChunkIndexes(chunk_indexes=tuple(sorted(copied_indexes)))

    async def list_persisted_chunks(
        self, _: Peer, command: persistence.ListPersisted
    ) -> persistence.PersistedListing:
        self._state.fence_command(command)
        return await self._persisted.list_chunks(
            command.persisted_id, verify_checksums=command.verify_checksums
        )

    def read_persisted_chunks(
        self, _: Peer, request: persistence.ReadPersisted
    ) -> AsyncIterator[Frame]:
        self._state.fence_command(request)
        return self._persisted.read_frames(request.persisted_id, request.chunk_indexes)

    async def restage_chunks(self, peer: Peer, command: persistence.Restage) -> Empty:
        self._state.get_shard(command)
        upload = self._uploads.open_upload(peer, command.grant)
        unreachable_sources = []
        for source in command.sources:
            if not (request := _select_missing_chunks(source, upload.chunks)):
                continue
            try:
                async with self._network.download(
                    source.address, persistence.READ_PERSISTED, request, self._timeout
                ) as frames:
                    while header := await frames.read_header():
                        await self._uploads.stage_chunk(upload, header, frames)
            except RequestError as error:  # `prepare` finds what no source supplied
                if error.code in LINK_ERROR_CODES:
                    unreachable_sources.append(source)
        for source in unreachable_sources:
            if _select_missing_chunks(source, upload.chunks):
                detail = f"cannot read persisted chunks from {source.address}"
                raise RequestError(ErrorCode.PEER_UNREACHABLE, detail, source.request.worker_id)
        return Empty()


def _select_missing_chunks(
    source: persistence.PersistedSource, present_indexes: Container[int]
) -> persistence.ReadPersisted | None:
    indexes = tuple(i for i in source.request.chunk_indexes if i not in present_indexes)
    return source.request.replace(chunk_indexes=indexes) if indexes else None


async def _generate_no_frames() -> AsyncIterator[Frame]:
    for frame in list[Frame]():
        yield frame
