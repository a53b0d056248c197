"""A worker's handlers for the updates of sites that exit."""

import contextlib
from collections.abc import AsyncIterator

from blockfed.protocol import persistence
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Frame, FrameReader, Network, Peer, Role
from blockfed.protocol.sites import Grant
from blockfed.server.worker.persistence import PersistedChunks
from blockfed.server.worker.state import WorkerState
from blockfed.server.worker.upload_handlers import UploadHandlers


class PersistenceHandlers:
    def __init__(
        self,
        state: WorkerState,
        uploads: UploadHandlers,
        persisted: PersistedChunks,
        network: Network,
        timeout: float,
    ) -> None:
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
                is_owned = peer.role is Role.WORKER or (shard and chunk.index in shard.chunks)
                if not is_owned or self._state.is_persisted_obsolete(grant.upload_id):
                    raise RequestError(ErrorCode.STALE_GRANT, "the plan has ended")
                yield Frame(chunk.index, await frames.read_payload(), header.encoding)

        written_frames = self._persisted.write_frames(
            grant.upload_id, read_frames(), encrypt=grant.claims.encrypt_files
        )
        async with contextlib.aclosing(written_frames):
            if shard and self._state.mirror:
                endpoint, address = persistence.PERSIST_CHUNKS, self._state.mirror.address
                await self._network.upload(
                    address, endpoint, grant, written_frames, persistence.SYNC_TIMEOUT_SECONDS
                )
            else:
                async for _ in written_frames:
                    pass
        return Empty()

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
        for source in command.sources:
            indexes = tuple(i for i in source.request.chunk_indexes if i not in upload.chunks)
            if not indexes:
                continue
            request = source.request.replace(chunk_indexes=indexes)
            with contextlib.suppress(RequestError):  # `prepare` finds what no source supplied
                async with self._network.download(
                    source.address, persistence.READ_PERSISTED, request, self._timeout
                ) as frames:
                    while header := await frames.read_header():
                        await self._uploads.stage_chunk(upload, header, frames)
        return Empty()
