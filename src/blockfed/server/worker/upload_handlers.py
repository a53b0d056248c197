"""A worker's handlers for the chunks that sites upload."""

from blockfed.model.codec import Encoding, Payload
from blockfed.model.layout import Chunk, Layout
from blockfed.model.schema import TensorKind
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.masks import contains_chunk
from blockfed.protocol.rpc import Empty, FrameHeader, FrameReader, Peer
from blockfed.protocol.sites import ChunkIndexes, Grant, SequenceId
from blockfed.server.worker.samples import SampleStore
from blockfed.server.worker.staging import StagedUpload, Staging, check_encoding
from blockfed.server.worker.state import WorkerState

MAX_STREAMS_PER_UPLOAD = 8  # each holds one chunk outside the staging budget
MAX_RUN_BYTES = 8 << 20  # of further chunks, which a stream receives before their validation
# A partly received chunk is progress, unless its stream trickles or its upload stages nothing.
MIN_PROGRESS_BYTES = 32 << 10
MAX_DISCARDED_CHUNKS = 2 * MAX_STREAMS_PER_UPLOAD


class UploadHandlers:
    def __init__(self, layout: Layout, state: WorkerState, staging: Staging) -> None:
        # The worker resets these two with each report.
        self.active_upload_ids: set[SequenceId] = set()
        self.ingested_bytes = 0
        self.samples = SampleStore(layout, state)
        # By stream: its upload, and its `transferred_bytes` at the last progress.
        self._partial_chunks: dict[FrameReader, tuple[StagedUpload, int]] = {}
        self._layout = layout
        self._state = state
        self._staging = staging

    async def stage_chunks(self, peer: Peer, grant: Grant, frames: FrameReader) -> Empty:
        upload = self.open_upload(peer, grant)
        if upload.stream_count >= MAX_STREAMS_PER_UPLOAD:
            detail = f"an upload may use {MAX_STREAMS_PER_UPLOAD} streams for each worker"
            raise RequestError(ErrorCode.RATE_LIMITED, detail)
        upload.stream_count += 1
        try:
            for _ in range(len(self._layout.chunks) + 1):
                if not (header := await frames.read_header()):
                    return Empty()
                self._partial_chunks[frames] = upload, frames.transferred_bytes
                await self.stage_chunk(upload, header, frames)
                del self._partial_chunks[frames]
        finally:
            if self._partial_chunks.pop(frames, None):
                upload.discarded_chunk_count += 1
            upload.stream_count -= 1
        raise RequestError(ErrorCode.TOO_LARGE, "the request has more chunks than the model")

    def record_partial_progress(self) -> None:
        """Add the uploads whose chunks are still arriving to `active_upload_ids`."""
        for frames, (upload, previous_bytes) in self._partial_chunks.items():
            has_advanced = frames.transferred_bytes - previous_bytes >= MIN_PROGRESS_BYTES
            if has_advanced and upload.discarded_chunk_count < MAX_DISCARDED_CHUNKS:
                self.active_upload_ids.add(upload.grant.upload_id)
                self._partial_chunks[frames] = upload, frames.transferred_bytes

    async def list_staged_chunks(self, peer: Peer, grant: Grant) -> ChunkIndexes:
        return ChunkIndexes(chunk_indexes=tuple(self.open_upload(peer, grant).chunks))

    def open_upload(self, peer: Peer, grant: Grant) -> StagedUpload:
        self._state.check_grant(peer, grant)
        if self._state.is_upload_obsolete(grant.upload_id):
            raise RequestError(ErrorCode.STALE_GRANT, "the grant has ended")
        upload = self._staging.open_upload(grant)
        upload.is_delegated = self._state.info.address in grant.claims.delegates
        return upload

    async def stage_chunk(
        self, upload: StagedUpload, header: FrameHeader, frames: FrameReader
    ) -> None:
        chunk, encoding = self.validate_header(upload.grant, header)
        upload_id = upload.grant.upload_id

        def is_foreign() -> bool:
            shard = self._state.shard
            return not (upload.is_delegated or (shard and chunk.index in shard.chunks))

        def check_ownership() -> None:
            if self._staging.uploads.get(upload_id) is not upload:
                raise RequestError(ErrorCode.STALE_GRANT, "the grant has ended")
            if is_foreign() and not self._staging.has_foreign_space(header.size):
                detail = f"{self._state.info.address} does not own chunk {chunk.index}"
                raise RequestError(ErrorCode.STALE_GRANT, detail)

        check_ownership()
        spare_bytes = self._staging.free_memory_bytes // (1 + len(self._partial_chunks))
        content, checksum = await frames.read_checked_payload(min(spare_bytes, MAX_RUN_BYTES))
        payload = Payload(encoding, chunk.value_count, content)
        is_new = chunk.index not in upload.chunks
        upload.discarded_chunk_count = MAX_DISCARDED_CHUNKS  # stays so if refused or repeated
        await self._staging.add_chunk(
            upload, chunk, payload, checksum, check_ownership, is_foreign=is_foreign()
        )
        if is_new:  # a refused chunk is no progress, or its retries would keep the grant for ever
            self.active_upload_ids.add(upload_id)
            self.ingested_bytes += header.size
            upload.discarded_chunk_count = 0
            self.samples.record_chunk(upload.grant.claims, chunk, payload)

    def validate_header(self, grant: Grant, header: FrameHeader) -> tuple[Chunk, Encoding]:
        declaration = grant.declaration
        if header.index >= len(self._layout.chunks):
            if not declaration.example_counts.keys() <= self._layout.blocks.keys():
                detail = f"{self._state.info.address} has not learned of the model's extension yet"
                raise RequestError(ErrorCode.STALE_GRANT, detail)
            raise RequestError(ErrorCode.BAD_REQUEST, f"the model has no chunk {header.index}")
        chunk = self._layout.chunks[header.index]
        if chunk.block not in declaration.example_counts:
            detail = f"chunk {chunk.index} belongs to the undeclared block {chunk.block!r}"
        elif chunk.is_parameter_of(declaration.buffer_only_blocks):
            detail = f"chunk {chunk.index} holds parameters of a block declared with buffers only"
        elif chunk.kind is TensorKind.CONSTANT:
            detail = f"chunk {chunk.index} holds constants, which are never uploaded"
        else:
            is_wide = contains_chunk(declaration.wide_chunks, chunk.index)
            return chunk, check_encoding(chunk, declaration.encoding, header, is_wide=is_wide)
        raise RequestError(ErrorCode.BAD_REQUEST, detail)
