"""The running sums of the uploads that wait for their batch. See journal/upload-pipeline.md."""

from collections.abc import Callable, Mapping

from blockfed.protocol.sites import SequenceId
from blockfed.server.worker.speculation import StagedSum


class EarlySums:
    """A cache: the payloads stay staged, so a batch that cannot use a sum adds them again.

    A fold takes each sum as it creates the accumulator, so they add nothing to the peak memory.
    """

    def __init__(self) -> None:
        self._sums: dict[int, StagedSum] = {}  # by chunk index
        self._upload_ids: set[SequenceId] = set()

    def get_sum(self, chunk_index: int) -> StagedSum | None:
        return self._sums.get(chunk_index)

    def store_sum(self, chunk_index: int, total: StagedSum) -> None:
        self._sums[chunk_index] = total
        self._upload_ids.update(total.weights)

    def take_sum(self, chunk_index: int, weights: Mapping[SequenceId, float]) -> StagedSum | None:
        """Remove and return the chunk's sum, if all of its terms are in `weights`."""
        total = self._sums.get(chunk_index)
        is_usable = total and total.weights.items() <= weights.items()
        return self._sums.pop(chunk_index) if is_usable else None

    def remove_sums(self, is_obsolete: Callable[[SequenceId], bool]) -> None:
        if ids := set(filter(is_obsolete, self._upload_ids)):
            self._upload_ids -= ids
            self._sums = {
                i: total for i, total in self._sums.items() if ids.isdisjoint(total.weights)
            }
