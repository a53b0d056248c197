"""Sums that are computed before the leader's verdicts. See journal/one-decoding.md.

The norm of a lossless payload costs as much as its fold, so one decoding gives both. A batch uses
that sum only if it has each of its terms, with the predicted weight.
"""

from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from blockfed.model.codec import Payload
from blockfed.protocol.sites import SequenceId

MAX_SPECULATION_COUNT = 2  # a batch and a compaction; each takes at most the size of the shard


@dataclass(frozen=True, slots=True, eq=False)
class StagedSum:
    """The weighted sum of one chunk of several uploads."""

    weights: dict[SequenceId, float]  # by upload ID
    payload: Payload


class SpeculativeSums:
    """A cache: the payloads stay staged, so dropping a sum costs only another decoding."""

    def __init__(self) -> None:
        self._speculations: deque[tuple[list[SequenceId], dict[int, StagedSum]]] = deque(
            maxlen=MAX_SPECULATION_COUNT
        )

    def open_speculation(self, upload_ids: list[SequenceId]) -> dict[int, StagedSum]:
        """Return the table, by chunk index, to which the caller adds the sums of `upload_ids`."""
        self._speculations.append((upload_ids, {}))
        return self._speculations[-1][1]

    def take_sum(self, chunk_index: int, weights: Mapping[SequenceId, float]) -> StagedSum | None:
        """Remove and return a sum whose terms are all in `weights`."""
        for _, sums in self._speculations:
            if chunk_index in sums and sums[chunk_index].weights.items() <= weights.items():
                return sums.pop(chunk_index)
        return None

    def remove_sums(self, is_obsolete: Callable[[SequenceId], bool]) -> None:
        self._speculations = deque(
            (entry for entry in self._speculations if not any(map(is_obsolete, entry[0]))),
            MAX_SPECULATION_COUNT,
        )
