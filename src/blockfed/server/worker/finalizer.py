"""Computes the next revision of a shard's chunks from their accumulators."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from blockfed.aggregation.optimizers import ChunkStep, advance_chunk
from blockfed.codec.kernels import Values, view_bytes, view_values
from blockfed.codec.steps import trim_chain
from blockfed.model.capacity import MAX_STEP_COUNT, MAX_STEPS_PER_CHUNK
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.codec import Encoding
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import StoredChunk, StoredStep
from blockfed.model.record import Digest, compute_digest
from blockfed.model.schema import TensorKind
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import Finalize, FinalizeReply, ResultHeader
from blockfed.server.worker.accumulators import Accumulators
from blockfed.server.worker.aggregators import Aggregator
from blockfed.server.worker.cache import ChunkCache, DeferredChunk
from blockfed.server.worker.reduction import reduce_sums
from blockfed.server.worker.residuals import HeldResidual, HeldResiduals
from blockfed.server.worker.result_stream import ResultStream
from blockfed.server.worker.shard import Shard


class _Result(NamedTuple):
    stored: StoredChunk
    payloads: dict[Digest, memoryview | DeferredChunk]
    squared_step_norm: float


class Finalizer:
    """Keeps the last command's results, so that a commit repeats no work of an early vote."""

    def __init__(
        self,
        layout: Layout,
        accumulators: Accumulators,
        cache: ChunkCache,
        residuals: HeldResiduals,
    ) -> None:
        self._layout = layout
        self._accumulators = accumulators
        self._cache = cache
        self._residuals = residuals
        self.stream = ResultStream()
        # By chunk index: every input, and the result, which is None if it is not finite.
        self._results: dict[int, tuple[object, _Result | None]] = {}

    async def finalize_chunks(
        self, command: Finalize, shard: Shard, aggregator: Aggregator
    ) -> FinalizeReply:
        """Compute the new chunks of the advancing blocks, and pin them beside the old ones."""
        with self.stream.open_finalization(command.sequence_id):
            return await self._finalize_chunks(command, shard, aggregator)

    async def _finalize_chunks(
        self, command: Finalize, shard: Shard, aggregator: Aggregator
    ) -> FinalizeReply:
        root_indexes = set(shard.chunks if command.root_indexes is None else command.root_indexes)
        chunks = [
            chunk
            for chunk in shard.chunks.values()
            if chunk.index in root_indexes and chunk.block in _select_weights(command, chunk)
        ]
        inputs = {chunk.index: _list_inputs(command, chunk) for chunk in chunks}
        if command.is_retry:
            self._results = {}
        results = {i: entry for i, entry in self._results.items() if entry[0] == inputs.get(i)}
        self._results = results
        self._cache.pin_chunks(self._layout, command.owned_chunks)
        for _, result in results.values():  # a replica may still be reading them
            self._cache.add_pinned_chunks(result.payloads if result else {})

        await self._cache.compute_deferred_chunks()
        if command.is_retry:
            await self._cache.discard_corrupt_chunks()
        digests = [d for chunk in chunks for d in command.owned_chunks[chunk.index].state_digests]
        payloads = await self._cache.load_chunks(digests)
        if missing := set(digests) - payloads.keys():
            raise RequestError(ErrorCode.MISSING_STATE, f"no replica has chunk {min(missing)}")

        async def compute_results(sums: dict[int, Values]) -> None:
            decode_sum = await aggregator.load_decoder(command, sums)
            for chunk in [shard.chunks[index] for index in sums]:
                total_weight = _select_weights(command, chunk)[chunk.block]
                weighted_sum = decode_sum(chunk, sums.pop(chunk.index), total_weight)
                if weighted_sum is not None:
                    result = self._compute_result(command, chunk, weighted_sum, payloads)
                    results[chunk.index] = inputs[chunk.index], result
                    if result:
                        self._stream_result(command, chunk.index, result)
                    await asyncio.sleep(0)

        missing_chunks = [chunk for chunk in chunks if chunk.index not in results]
        await reduce_sums(command, shard, self._accumulators, missing_chunks, compute_results)
        new_chunks = {}
        squared_step_norms: dict[str, float] = defaultdict(float)
        non_finite_blocks, undecodable_blocks = set(), set()
        for chunk in chunks:
            if chunk.index not in results:
                undecodable_blocks.add(chunk.block)
            elif result := results[chunk.index][1]:
                self._cache.add_pinned_chunks(result.payloads)
                self._hold_residual(command, chunk.index, result)
                new_chunks[chunk.index] = result.stored
                squared_step_norms[chunk.block] += result.squared_step_norm
            else:
                non_finite_blocks.add(chunk.block)
        return FinalizeReply(
            new_chunks=new_chunks,
            squared_step_norms=squared_step_norms,
            non_finite_blocks=tuple(sorted(non_finite_blocks)),
            undecodable_blocks=tuple(sorted(undecodable_blocks)),
        )

    def _hold_residual(self, command: Finalize, index: int, result: _Result) -> None:
        if command.number is not None and (digest := result.stored.residual_digest):
            content = result.payloads[digest]
            assert isinstance(content, memoryview)
            residual = HeldResidual(command.sequence_id, digest, content, is_copy=False)
            self._residuals.add_residual(command.number, index, residual)

    def _stream_result(self, command: Finalize, index: int, result: _Result) -> None:
        stored = result.stored
        headers = [ResultHeader(digest=digest, step=None) for digest in stored.optimizer_digests]
        if stored.digest != command.owned_chunks[index].digest and stored.steps:
            headers.append(ResultHeader(digest=stored.digest, step=stored.steps[-1]))
        for header in headers:
            content = result.payloads[header.step.digest if header.step else header.digest]
            assert isinstance(content, memoryview)
            self.stream.add_result(command.sequence_id, (index, header, content))

    def _compute_result(
        self,
        command: Finalize,
        chunk: Chunk,
        weighted_sum: Values,
        payloads: Mapping[Digest, memoryview],
    ) -> _Result | None:
        old, _, total_weight, step_encoding, optimizer = _list_inputs(command, chunk)
        step = advance_chunk(
            self._layout.blocks[chunk.block].config.replace(**optimizer),
            chunk,
            view_values(payloads[old.digest]),
            [view_values(payloads[digest]) for digest in old.optimizer_digests],
            weighted_sum,
            total_weight,
            chunk.select_encoding(step_encoding or chunk.step_encoding),
            view_values(payloads[old.residual_digest]) if old.residual_digest else None,
        )
        chain_limit = min(MAX_STEPS_PER_CHUNK, -(-MAX_STEP_COUNT // len(self._layout.chunks)))
        if step is None:
            return None
        result, payload = _build_result(chunk, old, step, chain_limit), step.encoded_step
        if payload and not payload.encoding.is_exact and result.stored.digest != old.digest:
            result.payloads[result.stored.digest] = DeferredChunk(payloads[old.digest], payload)
        return result


def _select_weights(command: Finalize, chunk: Chunk) -> Mapping[str, float]:
    return command.total_weights if chunk.kind is TensorKind.BUFFER else command.parameter_weights


def _list_inputs(
    command: Finalize, chunk: Chunk
) -> tuple[StoredChunk, list[SequenceId | None], float, Encoding | None, dict[str, object]]:
    """Return everything in `command` that the chunk's result depends on."""
    total_weight = _select_weights(command, chunk)[chunk.block]
    old = command.owned_chunks[chunk.index]
    optimizer = settings.model_dump() if (settings := command.optimizers.get(chunk.block)) else {}
    batch_ids = [sums.last_batch_ids.get(chunk.block) for sums in command.remote_sums]
    batch_ids.append(command.last_batch_ids.get(chunk.block))
    return old, batch_ids, total_weight, command.step_encoding, optimizer


def _build_result(chunk: Chunk, old: StoredChunk, step: ChunkStep, max_step_count: int) -> _Result:
    contents = [view_bytes(values) for values in (step.values, *step.optimizer_state)]
    digests = tuple(map(compute_digest, contents))
    payloads: dict[Digest, memoryview | DeferredChunk] = dict(zip(digests, contents, strict=True))
    new = StoredChunk(digest=digests[0], optimizer_digests=digests[1:])
    if step.residual is not None:
        residual_digest = compute_digest(residual := view_bytes(step.residual))
        payloads[residual_digest], new = residual, new.replace(residual_digest=residual_digest)
    if new.digest == old.digest:  # its steps still lead to it
        new = old.replace(
            optimizer_digests=new.optimizer_digests, residual_digest=new.residual_digest
        )
    elif step.encoded_step is not None:
        encoding, _, content = step.encoded_step
        digest = compute_digest(content)
        payloads[digest] = content
        last = StoredStep(
            digest=digest, base_digest=old.digest, encoding=encoding, size=len(content)
        )
        steps = (*old.list_steps(chunk), last)[-max_step_count:]
        checksum = compute_chunk_checksum(chunk.index, contents[0])
        new = new.replace(steps=tuple(trim_chain(steps, chunk.size)), checksum=checksum)
    return _Result(new, payloads, step.squared_step_norm)
