"""Immutable weighted sums, named by their chunk and batch."""

from collections.abc import Iterable

from blockfed.codec.kernels import Values
from blockfed.model.layout import Chunk, Layout
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import LastBatchIds, Reconcile


class Accumulators:
    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._values: dict[tuple[int, SequenceId], Values] = {}

    def store_values(self, chunk_index: int, batch_id: SequenceId, values: Values) -> None:
        self._values[chunk_index, batch_id] = values

    def get_values(self, chunk: Chunk, batch_id: SequenceId) -> Values:
        """Return the accumulator. A missing one is lost, and never means "no contribution"."""
        values = self._values.get((chunk.index, batch_id))
        if values is None:
            detail = f"the accumulator of chunk {chunk.index} at batch {batch_id} is missing"
            raise RequestError(ErrorCode.MISSING_STATE, detail)
        return values

    def list_chunks(self, heads: LastBatchIds) -> Iterable[int]:
        return (index for index, batch_id in self._values if self._is_head(index, batch_id, heads))

    def remove_obsolete(self, command: Reconcile) -> None:
        self._values = {
            (index, batch_id): values
            for (index, batch_id), values in self._values.items()
            if batch_id > command.stamp
            or batch_id == command.open_batch_id
            or self._is_head(index, batch_id, command.heads)
        }

    def _is_head(self, chunk_index: int, batch_id: SequenceId, heads: LastBatchIds) -> bool:
        return heads.get(self._layout.chunks[chunk_index].block) == batch_id
