"""Immutable weighted sums, named by their chunk and batch."""

from collections.abc import Iterable

from blockfed.codec.kernels import Values
from blockfed.codec.summation import WeightedSum
from blockfed.model.layout import Chunk, Layout
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import LastBatchIds, Reconcile


class Accumulators:
    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._values: dict[tuple[int, SequenceId], WeightedSum] = {}

    def store_values(self, chunk_index: int, batch_id: SequenceId, values: Values) -> None:
        """Store another worker's accumulator, which is sent without its compensation."""
        self.store_sum(chunk_index, batch_id, WeightedSum(values))

    def store_sum(self, chunk_index: int, batch_id: SequenceId, total: WeightedSum) -> None:
        self._values[chunk_index, batch_id] = total

    def has_sum(self, chunk: Chunk, batch_id: SequenceId) -> bool:
        return (chunk.index, batch_id) in self._values

    def get_values(self, chunk: Chunk, batch_id: SequenceId) -> Values:
        return self.get_sum(chunk, batch_id).values

    def get_sum(self, chunk: Chunk, batch_id: SequenceId) -> WeightedSum:
        """Return the accumulator. A missing one is lost, and never means "no contribution"."""
        total = self._values.get((chunk.index, batch_id))
        if total is None:
            detail = f"the accumulator of chunk {chunk.index} at batch {batch_id} is missing"
            raise RequestError(ErrorCode.MISSING_STATE, detail)
        return total

    def list_chunks(self, last_batch_ids: LastBatchIds) -> Iterable[int]:
        return (
            index
            for index, batch_id in self._values
            if self._is_last_batch(index, batch_id, last_batch_ids)
        )

    def remove_obsolete(self, command: Reconcile) -> None:
        self._values = {
            (index, batch_id): total
            for (index, batch_id), total in self._values.items()
            if batch_id > command.sequence_id
            or batch_id == command.open_batch_id
            or self._is_last_batch(index, batch_id, command.last_batch_ids)
        }

    def _is_last_batch(
        self, chunk_index: int, batch_id: SequenceId, last_batch_ids: LastBatchIds
    ) -> bool:
        return last_batch_ids.get(self._layout.chunks[chunk_index].block) == batch_id
