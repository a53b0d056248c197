"""Stores a candidate's steps and optimizer state while the workers still compute other chunks.

It proves nothing by itself: the vote compares the stored payloads with the candidate's manifest,
and downloads what is missing. See journal/commit-path.md.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Sequence

from pydantic import ValidationError

from blockfed.concurrency import cancel_tasks, run_all
from blockfed.model.record import Digest, compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, FrameReader
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import READ_RESULTS, AccumulatorSource, ReadResults, ResultHeader
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.chunk_writer import ChunkWriter, open_chunk_writer
from blockfed.server.replica.packs import PackItem, StepLink
from blockfed.transport.bulk_reader import BulkReader

logger = logging.getLogger(__name__)


class ResultCopy:
    """The copy of one finalization, which starts at once and makes one attempt."""

    def __init__(
        self,
        chunks: ChunkStore,
        reader: BulkReader,
        sequence_id: SequenceId,
        sources: Sequence[AccumulatorSource],
    ) -> None:
        self.chunk_indexes = {index for source in sources for index in source.chunk_indexes}
        self.digests: set[Digest] = set()  # of the payloads and of the steps' results
        self.unreachable_sources: set[Address] = set()  # since `wait_for_files` was called
        self._chunks = chunks
        self._reader = reader
        self._sequence_id = sequence_id
        self._change_times: dict[str, int] = {}  # of the synced files, by name
        self._task = asyncio.create_task(self._copy_results(sources))

    async def wait_for_files(self) -> set[str]:
        """Return the names of the files that the copy has synced, and that are unchanged since."""
        self.unreachable_sources.clear()  # before its last chunk, a silent worker may be computing
        await asyncio.wait([self._task])
        if not (times := self._change_times):
            return set()
        current_times = await asyncio.to_thread(self._chunks.read_change_times, times)
        return {name for name, _ in times.items() & current_times.items()}

    async def cancel_copy(self) -> None:
        await cancel_tasks([self._task])

    async def _copy_results(self, sources: Sequence[AccumulatorSource]) -> None:
        try:
            async with open_chunk_writer(self._chunks) as writer:
                await run_all(self._copy_source(source, writer) for source in sources)
        except OSError as error:  # the vote reports it
            logger.info("cannot store the new steps before the vote: %s", error)
        else:
            self._change_times = writer.change_times

    async def _copy_source(self, source: AccumulatorSource, writer: ChunkWriter) -> None:
        address = source.worker.address
        request = ReadResults(
            sequence_id=self._sequence_id,
            worker_id=source.worker.worker_id,
            chunk_indexes=source.chunk_indexes,
        )

        async def store_item(item: PackItem) -> None:
            self.digests |= {item.digest, item.link.result_digest if item.link else item.digest}
            await writer.add_item(item)

        try:
            await self._reader.read_items(
                address, READ_RESULTS, request, _parse_results, store_item
            )
        except (RequestError, ValidationError) as error:
            logger.info("cannot read the new steps of %s before the vote: %s", address, error)
            if isinstance(error, RequestError) and error.code is ErrorCode.UNREACHABLE:
                self.unreachable_sources.add(address)


async def _parse_results(frames: FrameReader) -> AsyncIterator[PackItem]:
    """Yield the payloads that have the digest in their header."""
    while await frames.read_header():
        header = ResultHeader.decode(bytes(await frames.read_payload()))
        if not await frames.read_header():
            return
        item = PackItem(header.digest, await frames.read_payload())
        if step := header.step:
            link = StepLink(step.encoding, step.base_digest, header.digest)
            item = PackItem(step.digest, item.content, link)
        if compute_digest(item.content) == item.digest:
            yield item
