"""Holds the residuals that a vote omits, until the replicas can have them.

The worker that computed a residual holds it, and so does the one that verified its step. Neither
drops it when the chunk moves. See journal/late-residuals.md.
"""

from collections.abc import AsyncIterator
from typing import NamedTuple

from blockfed.model.record import Digest
from blockfed.protocol.rpc import Frame
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import ReadResiduals


class HeldResidual(NamedTuple):
    sequence_id: SequenceId  # of the command that produced it
    digest: Digest
    content: memoryview
    is_copy: bool  # of another worker's


class HeldResiduals:
    def __init__(self) -> None:
        self._residuals: dict[int, dict[int, HeldResidual]] = {}  # by version number and chunk

    @property
    def is_empty(self) -> bool:
        return not self._residuals

    def add_residual(self, number: int, chunk_index: int, residual: HeldResidual) -> None:
        """Replace that of an earlier candidate for version `number`, which can no longer commit."""
        residuals = self._residuals.setdefault(number, {})
        if residual.sequence_id >= residuals.get(chunk_index, residual).sequence_id:
            residuals[chunk_index] = residual

    def remove_versions_below(self, number: int) -> None:
        self._residuals = {n: entry for n, entry in self._residuals.items() if n >= number}

    async def stream_frames(self, request: ReadResiduals) -> AsyncIterator[Frame]:
        contents = {
            residual.digest: residual.content
            for residual in self._residuals.get(request.number, {}).values()
            if request.includes_copies or not residual.is_copy
        }
        for position, digest in enumerate(request.digests):
            if (content := contents.get(digest)) is not None:
                yield Frame(position, content)
