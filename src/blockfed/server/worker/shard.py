"""The computations on one worker's chunks: restore, and fold with backup."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager

import numpy as np

from blockfed.codec.kernels import Values, encode_values, view_bytes, view_values
from blockfed.codec.summation import Term, WeightedSum, add_terms, sum_terms
from blockfed.concurrency import run_all
from blockfed.model.codec import Encoding, Payload
from blockfed.model.layout import Chunk, Layout
from blockfed.model.schema import TensorKind
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Frame, FrameReader, Network
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.versioning import Feature, supports_feature
from blockfed.protocol.workers import (
    BACK_UP_ACCUMULATORS,
    READ_ACCUMULATORS,
    READ_PARTIAL_SUMS,
    AccumulatorSource,
    Assign,
    Command,
    Compact,
    Fold,
    FoldMember,
    LastBatchIds,
    ReadAccumulators,
    ReadPartialSums,
    WorkerInfo,
)
from blockfed.server.worker.accumulators import Accumulators
from blockfed.server.worker.staging import CHUNK_OVERHEAD_BYTES, TURN_BYTES, Staging
from blockfed.transport.server_links import compute_congestion_seconds

# TCP shares a link by streams. With one beside dozens of uploads, a batch would take seconds,
# during which its staging memory admits nobody. See journal/batch-latency.md.
MAX_BACKUP_STREAMS = 12
MIN_BACKUP_STREAM_BYTES = 3 << 20


class Shard:
    """The chunks of one assignment."""

    def __init__(
        self,
        assignment: Assign,
        layout: Layout,
        network: Network,
        peer_timeout: float,
        accumulators: Accumulators,
        sum_encoding: Encoding,
        tunnels: Mapping[str, Network] = {},  # by the name of the relay
    ) -> None:
        self.id = assignment.sequence_id
        chunks = (layout.chunks[index] for index in assignment.owned_chunks)
        self.chunks = {c.index: c for c in chunks if c.kind is not TensorKind.CONSTANT}
        self._assignment = assignment
        self._layout = layout
        self._network = network
        self._tunnels = tunnels
        # The uploads of a large shard can stall one connection to a healthy peer for seconds, and
        # its suspension costs far more. The leader still finds a lost worker in `peer_timeout`.
        shard_bytes = sum(chunk.size for chunk in self.chunks.values())
        self.peer_timeout = peer_timeout + compute_congestion_seconds(shard_bytes)
        self._accumulators = accumulators
        self.sum_encoding = sum_encoding

    async def restore_accumulators(self) -> None:
        await run_all(map(self._copy_accumulators, self._assignment.sources))

    async def fold_batch(self, command: Fold, staging: Staging) -> None:
        """Create the batch's accumulators, and stream each to the backup as it is computed.

        A repeated command only sends them, so that a closing batch can get its backup later.
        """
        blocks = {block for member in command.members for block in member.weights}
        chunks = [chunk for chunk in self.chunks.values() if chunk.block in blocks]
        stream_count = 1 + sum(chunk.size for chunk in chunks) // MIN_BACKUP_STREAM_BYTES
        queue, batch_id = iter(chunks), command.sequence_id
        is_folded = all(self._accumulators.has_sum(chunk, batch_id) for chunk in chunks)
        delegates = () if is_folded else command.delegates
        partial_sums = await run_all(self._read_partial_sums(command, d) for d in delegates)

        async def generate_frames() -> AsyncIterator[Frame]:
            for chunk in queue:
                if not is_folded:
                    await self._fold_chunk(command, chunk, staging, partial_sums)
                yield Frame(chunk.index, view_bytes(self._accumulators.get_values(chunk, batch_id)))
                await asyncio.sleep(0)

        await run_all(
            self._back_up(command, generate_frames())
            for _ in range(min(stream_count, MAX_BACKUP_STREAMS))
        )

    async def _back_up(self, command: Fold, frames: AsyncIterator[Frame]) -> None:
        backup = self._assignment.backup
        if backup is None or command.skips_backup:
            async for _ in frames:
                pass
            return
        request = Command(sequence_id=command.sequence_id, worker_id=backup.worker_id)
        with _convert_peer_errors(backup):
            await self._network.upload(
                backup.address, BACK_UP_ACCUMULATORS, request, frames, self.peer_timeout
            )

    async def compact_uploads(self, command: Compact, staging: Staging) -> None:
        indexes = set(self.chunks)
        if not command.keeps_payloads:  # a delegated chunk's sum could be larger than its payloads
            indexes.update(index for member in command.members for index in member.delegates)
        turn_bytes = 0
        for chunk in (self._layout.chunks[index] for index in sorted(indexes)):
            delegate_id = None if chunk.index in self.chunks else command.worker_id
            if not (members := _select_members(chunk, command.members, delegate_id)):
                continue
            if command.keeps_payloads:
                await staging.add_early_sum(chunk, members)
            else:
                await staging.sum_chunks(command.group_id, chunk, members)
            turn_bytes += len(members) * (chunk.size + CHUNK_OVERHEAD_BYTES)
            if turn_bytes >= TURN_BYTES:  # under load, each turn of the uploads takes as long
                turn_bytes = 0
                await asyncio.sleep(0)
        if not command.keeps_payloads:
            upload_ids = {member.upload_id for member in command.members}
            staging.remove_speculative_sums(upload_ids.__contains__)

    async def compute_partial_sums(
        self, request: ReadPartialSums, staging: Staging
    ) -> AsyncIterator[Frame]:
        for index in request.list_chunk_indexes():
            chunk = self._layout.chunks[index]
            members = _select_members(chunk, request.members, request.worker_id)
            terms = await staging.read_terms(chunk, members)
            if (
                request.accepts_terms
                and sum(len(payload.content) for payload, _ in terms) < chunk.size
                and [weight for _, weight in terms] == [m.weights[chunk.block] for m in members]
            ):
                for payload, _ in terms:
                    yield Frame(index, payload.content, payload.encoding)
            else:
                yield Frame(index, sum_terms(terms).content)
            await asyncio.sleep(0)

    async def _read_partial_sums(
        self, command: Fold, delegate: WorkerInfo
    ) -> dict[int, list[Term]]:
        """Return, by chunk index, the delegate's weighted sum or else the terms of that sum."""
        request = ReadPartialSums(
            sequence_id=command.sequence_id,
            worker_id=delegate.worker_id,
            assignment_id=self.id,
            members=tuple(
                m.replace(delegates={i: d for i, d in m.delegates.items() if i in self.chunks})
                for m in command.members
                if delegate.worker_id in m.delegates.values()
            ),
            accepts_terms=supports_feature(delegate.protocol_version, Feature.DELEGATED_TERMS),
        )
        terms: dict[int, list[Term]] = {}
        with _convert_peer_errors(delegate):
            async with self._network.download(
                delegate.address, READ_PARTIAL_SUMS, request, self.peer_timeout
            ) as frames:
                for index in request.list_chunk_indexes():
                    chunk = self._layout.chunks[index]
                    members = _select_members(chunk, request.members, delegate.worker_id)
                    terms[index] = await self._read_delegated_terms(frames, chunk, members)
                await frames.read_header()  # the end, after which the connection can be reused
        return terms

    async def _read_delegated_terms(
        self, frames: FrameReader, chunk: Chunk, members: Iterable[FoldMember]
    ) -> list[Term]:
        terms: list[Term] = []
        for member in members:
            header = await frames.read_header()
            if not header or header.index != chunk.index or (terms and not header.encoding):
                detail = f"a delegate did not send its partial sum of chunk {chunk.index}"
                raise RequestError(ErrorCode.MISSING_STATE, detail)
            content = await frames.read_payload()
            if header.encoding is None:
                return [(encode_values(view_values(content), self.sum_encoding), 1)]
            payload = Payload(header.encoding, chunk.value_count, content)
            terms.append((payload, member.weights[chunk.block]))
        return terms

    async def _fold_chunk(
        self,
        command: Fold,
        chunk: Chunk,
        staging: Staging,
        partial_sums: Iterable[Mapping[int, list[Term]]],
    ) -> None:
        parent_id = command.parents.get(chunk.block)
        total = self._accumulators.get_sum(chunk, parent_id) if parent_id else None
        terms = await staging.read_terms(chunk, _select_members(chunk, command.members, None))
        terms += [term for part in partial_sums for term in part.get(chunk.index, ())]
        if terms:
            total = add_terms(total, terms)
        elif total is None:  # every chunk of a block has an accumulator at the block's head
            is_wide = command.has_wide_sums and chunk.can_be_wide  # or it would narrow the sum
            total = WeightedSum(np.zeros(chunk.value_count * (1 + is_wide), np.float32), 0)
        self._accumulators.store_sum(chunk.index, command.sequence_id, total)

    async def _copy_accumulators(self, source: AccumulatorSource) -> None:
        last_batch_ids = self._assignment.last_batch_ids

        def store_values(index: int, values: Values) -> None:
            batch_id = last_batch_ids[self._layout.chunks[index].block]
            self._accumulators.store_values(index, batch_id, values)

        await self.read_accumulators(self.id, source, last_batch_ids, store_values)

    async def read_accumulators(
        self,
        sequence_id: SequenceId,
        source: AccumulatorSource,
        last_batch_ids: LastBatchIds,
        store: Callable[[int, Values], None],
    ) -> None:
        """Pass each chunk index of `source` and its accumulator to `store`, once, or raise."""
        request = ReadAccumulators(
            sequence_id=sequence_id,
            worker_id=source.worker.worker_id,
            last_batch_ids=last_batch_ids,
            chunk_indexes=source.chunk_indexes,
        )
        network = self._tunnels.get(source.relay_name or "", self._network)
        with _convert_peer_errors(source.worker):
            async with network.download(
                source.worker.address, READ_ACCUMULATORS, request, self.peer_timeout
            ) as frames:
                for index in source.chunk_indexes:
                    if not (header := await frames.read_header()) or header.index != index:
                        detail = f"{source.worker.address} sent no accumulator of chunk {index}"
                        raise RequestError(ErrorCode.MISSING_STATE, detail)
                    store(index, view_values(await frames.read_payload()))
                await frames.read_header()  # the end, after which the connection can be reused


def _select_members(
    chunk: Chunk, members: Iterable[FoldMember], delegate_id: str | None
) -> list[FoldMember]:
    """Return those whose copy of `chunk` counts at worker `delegate_id`, or else at the owner."""
    return [
        member
        for member in members
        if chunk.block in member.weights
        and member.delegates.get(chunk.index) == delegate_id
        and not chunk.is_parameter_of(member.buffer_only_blocks)
    ]


@contextmanager
def _convert_peer_errors(peer: WorkerInfo) -> Iterator[None]:
    """Tell the coordinator that a failed transfer may be the other worker's fault."""
    try:
        yield
    except RequestError as error:
        if error.code is ErrorCode.MISSING_STATE:
            raise
        detail = f"transfer with {peer.address} failed: {error}"
        raise RequestError(ErrorCode.PEER_UNREACHABLE, detail, node=peer.worker_id) from None
