"""Serves the payloads of a finalization to the replicas, while later chunks are computed."""

import contextlib
from collections.abc import AsyncIterator, Iterator

from blockfed.concurrency import Signal
from blockfed.protocol.rpc import DeferrableFrame, Frame
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import ReadResults, ResultHeader

START_TIMEOUT_SECONDS = 2  # for a request that arrives before its `Finalize`

Result = tuple[int, ResultHeader, memoryview]  # a chunk's index, and one of its new payloads


class ResultStream:
    def __init__(self) -> None:
        self._sequence_id = SequenceId(0, 0)  # of the newest `Finalize`
        self._results: list[Result] = []
        self._is_open = False
        self._changed = Signal()

    @contextlib.contextmanager
    def open_finalization(self, sequence_id: SequenceId) -> Iterator[None]:
        """Replace the results with those that the block adds, unless a newer command has begun."""
        if sequence_id > self._sequence_id:
            self._sequence_id, self._results, self._is_open = sequence_id, [], True
            self._changed.notify()
        try:
            yield
        finally:
            if sequence_id == self._sequence_id:
                self._is_open = False
                self._changed.notify()

    def add_result(self, sequence_id: SequenceId, result: Result) -> None:
        if sequence_id == self._sequence_id:
            self._results.append(result)
            self._changed.notify()

    async def stream_frames(self, request: ReadResults) -> AsyncIterator[Frame]:
        sequence_id, indexes, count = request.sequence_id, set(request.chunk_indexes), 0
        await self._changed.wait_until(
            lambda: self._sequence_id >= sequence_id, START_TIMEOUT_SECONDS
        )
        while self._sequence_id == sequence_id:
            if count < len(self._results):
                (index, header, content), count = self._results[count], count + 1
                if index in indexes:
                    yield DeferrableFrame(index, memoryview(header.encode()))
                    yield Frame(index, content)
            elif self._is_open:
                await self._changed.wait()
            else:
                return
