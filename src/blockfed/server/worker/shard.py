"""The computations on one worker's chunks: restore, fold with backup, and finalize."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import contextmanager

import numpy as np

from blockfed.aggregation.optimizers import ChunkStep, advance_chunk
from blockfed.codec.kernels import fold_payloads, view_bytes, view_values
from blockfed.codec.steps import trim_chain
from blockfed.concurrency import run_all
from blockfed.model.capacity import MAX_STEP_COUNT, MAX_STEPS_PER_CHUNK
from blockfed.model.codec import Encoding
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import LegacyStep, StoredChunk, StoredStep
from blockfed.model.schema import TensorKind
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Frame, Network
from blockfed.protocol.workers import (
    BACK_UP_ACCUMULATORS,
    READ_ACCUMULATORS,
    AccumulatorSource,
    Assign,
    Command,
    Finalize,
    FinalizeReply,
    Fold,
    ReadAccumulators,
    WorkerInfo,
)
from blockfed.server.worker.accumulators import Accumulators
from blockfed.server.worker.cache import ChunkCache
from blockfed.server.worker.staging import Staging


class Shard:
    """The chunks of one assignment."""

    def __init__(
        self,
        assignment: Assign,
        layout: Layout,
        network: Network,
        peer_timeout: float,
        accumulators: Accumulators,
    ) -> None:
        self.id = assignment.stamp
        chunks = (layout.chunks[index] for index in assignment.owned_chunks)
        self.chunks = {c.index: c for c in chunks if c.kind is not TensorKind.CONSTANT}
        self._assignment = assignment
        self._layout = layout
        self._network = network
        self._peer_timeout = peer_timeout
        self._accumulators = accumulators

    async def restore_accumulators(self) -> None:
        await run_all(map(self._copy_accumulators, self._assignment.sources))

    async def fold_batch(self, command: Fold, staging: Staging) -> None:
        """Create the batch's accumulators, and stream each to the backup as it is computed."""
        frames = self._compute_accumulators(command, staging)
        backup = self._assignment.backup
        if backup is None:
            async for _ in frames:
                pass
            return
        request = Command(stamp=command.stamp, worker_id=backup.worker_id)
        with _convert_peer_errors(backup):
            await self._network.upload(
                backup.address, BACK_UP_ACCUMULATORS, request, frames, self._peer_timeout
            )

    async def finalize_chunks(self, command: Finalize, cache: ChunkCache) -> FinalizeReply:
        """Compute the new chunks of the advancing blocks, and pin them beside the old ones."""
        cache.pin_chunks(self._layout, command.owned_chunks)
        total_weights = {
            TensorKind.PARAMETER: command.parameter_weights,
            TensorKind.BUFFER: command.total_weights,
        }
        chunks = [c for c in self.chunks.values() if c.block in total_weights[c.kind]]
        digests = [d for chunk in chunks for d in command.owned_chunks[chunk.index].state_digests]
        payloads = await cache.load_chunks(digests)
        if missing := set(digests) - payloads.keys():
            raise RequestError(ErrorCode.MISSING_STATE, f"no replica has chunk {min(missing)}")
        max_step_count = 0  # a manifest of protocol 1 has no chains
        if command.step_encoding:
            max_step_count = min(
                MAX_STEPS_PER_CHUNK, -(-MAX_STEP_COUNT // len(self._layout.chunks))
            )
        new_chunks = {}
        squared_step_norms: dict[str, float] = defaultdict(float)
        non_finite_blocks = set()
        for chunk in chunks:
            old = command.owned_chunks[chunk.index]
            step = advance_chunk(
                self._layout.blocks[chunk.block].config,
                chunk,
                view_values(payloads[old.digest]),
                [view_values(payloads[digest]) for digest in old.optimizer_digests],
                self._accumulators.get_values(chunk, command.heads[chunk.block]),
                total_weights[chunk.kind][chunk.block],
                chunk.select_encoding(command.step_encoding or chunk.step_encoding),
            )
            if step is None:
                non_finite_blocks.add(chunk.block)
                continue
            new_chunks[chunk.index] = _pin_result(cache, chunk, old, step, max_step_count)
            squared_step_norms[chunk.block] += step.squared_step_norm
            await asyncio.sleep(0)
        return FinalizeReply(
            new_chunks=new_chunks,
            squared_step_norms=squared_step_norms,
            non_finite_blocks=tuple(sorted(non_finite_blocks)),
        )

    async def _compute_accumulators(self, command: Fold, staging: Staging) -> AsyncIterator[Frame]:
        for chunk in self.chunks.values():
            members = [member for member in command.members if chunk.block in member.weights]
            if not members:
                continue
            parent_id = command.parents.get(chunk.block)
            values = self._accumulators.get_values(chunk, parent_id) if parent_id else None
            if members := [m for m in members if not chunk.is_parameter_of(m.buffer_only_blocks)]:
                terms = [
                    (await staging.read_payload(m.upload_id, chunk), m.weights[chunk.block])
                    for m in members
                ]
                values = fold_payloads(values, terms)
            elif values is None:  # every chunk of a block has an accumulator at the block's head
                values = np.zeros(chunk.value_count, np.float32)
            self._accumulators.store_values(chunk.index, command.stamp, values)
            yield Frame(chunk.index, view_bytes(values))
            await asyncio.sleep(0)

    async def _copy_accumulators(self, source: AccumulatorSource) -> None:
        heads = self._assignment.heads
        request = ReadAccumulators(
            stamp=self.id,
            worker_id=source.worker.worker_id,
            heads=heads,
            chunk_indexes=source.chunk_indexes,
        )
        with _convert_peer_errors(source.worker):
            async with self._network.download(
                source.worker.address, READ_ACCUMULATORS, request, self._peer_timeout
            ) as frames:
                while header := await frames.read_header():
                    batch_id = heads[self._layout.chunks[header.index].block]
                    values = view_values(await frames.read_payload())
                    self._accumulators.store_values(header.index, batch_id, values)


def _pin_result(
    cache: ChunkCache, chunk: Chunk, old: StoredChunk, result: ChunkStep, max_step_count: int
) -> StoredChunk:
    digest, *optimizer_digests = (
        cache.add_pinned_chunk(view_bytes(values))
        for values in (result.values, *result.optimizer_state)
    )
    if digest == old.digest:  # its steps still lead to it
        return old.replace(optimizer_digests=tuple(optimizer_digests))
    new = StoredChunk(digest=digest, optimizer_digests=tuple(optimizer_digests))
    if result.encoded_step is None:
        return new
    encoding, _, content = result.encoded_step
    link = LegacyStep(digest=cache.add_pinned_chunk(content), base_digest=old.digest)
    steps = (*old.list_steps(chunk), StoredStep(**dict(link), encoding=encoding, size=len(content)))
    return new.replace(
        step=link if encoding is Encoding.INT8 else None,
        steps=tuple(trim_chain(steps[-max_step_count:], chunk.size)) if max_step_count else (),
    )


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
