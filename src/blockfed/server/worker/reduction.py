"""Adds other groups' accumulators to a root's own. The result is never the parent of a batch."""

from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from blockfed.codec.kernels import Values, encode_values, view_values
from blockfed.codec.summation import sum_terms
from blockfed.concurrency import Signal, run_all
from blockfed.model.layout import Chunk
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.workers import AccumulatorSource, Finalize, RemoteSums
from blockfed.server.worker.accumulators import Accumulators
from blockfed.server.worker.shard import Shard
from blockfed.transport.server_links import split_into_streams

ConsumeSums = Callable[[dict[int, Values]], Awaitable[None]]  # by chunk index


async def reduce_sums(
    command: Finalize,
    shard: Shard,
    accumulators: Accumulators,
    chunks: Sequence[Chunk],
    consume: ConsumeSums,
) -> None:
    """Pass the sum over all groups of each of `chunks` to `consume`, while others still arrive."""
    if not command.remote_sums:
        batch_ids = command.last_batch_ids
        await consume({c.index: accumulators.get_values(c, batch_ids[c.block]) for c in chunks})
        return
    # The terms that wait for the slowest group then take at most the size of `chunks`.
    pass_count = max(len(command.remote_sums) - 1, 1)
    for index in range(pass_count):
        await _Reduction(command, shard, accumulators, chunks[index::pass_count]).run(consume)


class _Reduction:
    def __init__(
        self, command: Finalize, shard: Shard, accumulators: Accumulators, chunks: Sequence[Chunk]
    ) -> None:
        self._command = command
        self._shard = shard
        self._chunks = chunks
        # By chunk index, and then by the position in `remote_sums`. The worker's own term is last.
        self._terms: dict[int, dict[int, Values]] = {chunk.index: {} for chunk in chunks}
        self._missing_counts: Counter[int] = Counter()  # of terms, by chunk index
        self._changed = Signal()
        for chunk in chunks:
            if batch_id := command.last_batch_ids.get(chunk.block):
                values = accumulators.get_values(chunk, batch_id)
                self._terms[chunk.index][len(command.remote_sums)] = values

    async def run(self, consume: ConsumeSums) -> None:
        streams = [
            (source, sums.last_batch_ids, partial(self._store_term, position))
            for position, sums in enumerate(self._command.remote_sums)
            for source in self._plan_streams(sums)
        ]
        self._missing_counts.update(i for source, *_ in streams for i in source.chunk_indexes)
        read = partial(self._shard.read_accumulators, self._command.sequence_id)
        await run_all([*(read(*stream) for stream in streams), self._consume_sums(consume)])

    def _plan_streams(self, sums: RemoteSums) -> list[AccumulatorSource]:
        """Return one source for each stream. Together they name each contributed chunk once."""
        sizes = {c.index: c.size for c in self._chunks if c.block in sums.last_batch_ids}
        streams = []
        for source in sums.sources:
            indexes = sorted(sizes.keys() & source.chunk_indexes)
            total_bytes = sum(map(sizes.pop, indexes))
            parts = split_into_streams(indexes, total_bytes, len(sums.sources))
            streams += [source.replace(chunk_indexes=tuple(part)) for part in parts]
        if sizes:
            detail = f"remote_sums names no source for chunk {min(sizes)}"
            raise RequestError(ErrorCode.MISSING_STATE, detail)
        return streams

    def _store_term(self, position: int, chunk_index: int, values: Values) -> None:
        self._terms[chunk_index][position] = values
        self._missing_counts[chunk_index] -= 1
        if not self._missing_counts[chunk_index]:
            self._changed.notify()

    async def _consume_sums(self, consume: ConsumeSums) -> None:
        while self._terms:
            if indexes := [index for index in self._terms if not self._missing_counts[index]]:
                await consume({index: self._pop_sum(index) for index in indexes})
            else:
                await self._changed.wait()

    def _pop_sum(self, chunk_index: int) -> Values:
        terms = self._terms.pop(chunk_index)
        payloads = (encode_values(terms[i], self._shard.sum_encoding) for i in sorted(terms))
        return view_values(sum_terms([(payload, 1) for payload in payloads]).content)
