"""Copies the chunks that another group has finalized, for this region's sites and replicas."""

import logging
from collections import defaultdict
from collections.abc import Sequence
from typing import NoReturn

from blockfed.codec.steps import rebuild_chunk, select_chain
from blockfed.concurrency import Signal, run_all, run_until_first
from blockfed.model.codec import Payload
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import StoredChunk, StoredStep
from blockfed.model.record import Digest
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address
from blockfed.protocol.workers import Distribute
from blockfed.server.worker.cache import ChunkCache
from blockfed.transport.download import ChunkDownloader
from blockfed.transport.server_links import split_into_streams

logger = logging.getLogger(__name__)

NewChunk = tuple[Chunk, StoredChunk]


class Distributor:
    """Makes one attempt for each command. After a failure, the cache reads from the replicas."""

    def __init__(self, layout: Layout, cache: ChunkCache, downloader: ChunkDownloader) -> None:
        self._layout = layout
        self._cache = cache
        self._downloader = downloader
        self._changed = Signal()
        self._command: Distribute | None = None  # the newest one

    def start_download(self, command: Distribute) -> None:
        if self._command is None or command.sequence_id > self._command.sequence_id:
            self._command = command
            self._cache.expect_chunks(self._layout, command.new_chunks)
            self._changed.notify()

    async def run(self) -> NoReturn:
        command: Distribute | None = None

        def is_superseded() -> bool:
            return self._command is not command

        while True:
            await self._changed.wait_until(is_superseded)
            command = self._command
            assert command is not None
            await run_until_first(
                self._download_candidate(command), self._changed.wait_until(is_superseded)
            )
            if not is_superseded():
                self._cache.stop_expecting()

    async def _download_candidate(self, command: Distribute) -> None:
        chunks_by_root: dict[Address, list[NewChunk]] = defaultdict(list)
        for index, stored in sorted(command.new_chunks.items()):
            if not all(map(self._cache.has_payload, stored.state_digests)):
                root = command.root_routing.get_address(index)
                chunks_by_root[root].append((self._layout.chunks[index], stored))
        await run_all(
            self._run_stream(root, part)
            for root, chunks in chunks_by_root.items()
            for part in split_into_streams(
                chunks, sum(chunk.size for chunk, _ in chunks), len(chunks_by_root)
            )
        )

    async def _run_stream(self, root: Address, chunks: Sequence[NewChunk]) -> None:
        try:
            await self._download_chunks(root, chunks)
        except RequestError as error:
            logger.info("cannot copy the new chunks from %s: %s", root, error)

    async def _download_chunks(self, root: Address, chunks: Sequence[NewChunk]) -> None:
        """Read each chunk's last step, or else its values, and its optimizer state."""
        rebuilds: dict[Digest, list[tuple[Chunk, StoredStep, Digest]]] = defaultdict(list)
        digests: list[Digest] = []
        for chunk, stored in chunks:
            steps = select_chain(stored.list_steps(chunk), chunk.size, lambda _: True)
            if not self._cache.has_payload(stored.digest):
                digests.append(steps[0].digest if steps else stored.digest)
                if steps:
                    rebuilds[steps[0].digest].append((chunk, steps[0], stored.digest))
            digests += (d for d in stored.state_digests[1:] if not self._cache.has_payload(d))

        async def store_payload(digest: Digest, content: memoryview) -> None:
            self._cache.store_payload(digest, content)
            for rebuild in rebuilds.pop(digest, ()):
                await self._apply_step(*rebuild, content)

        await self._downloader.download_chunks(
            dict.fromkeys(digests, root), store_payload, use_replicas=False
        )

    async def _apply_step(
        self, chunk: Chunk, step: StoredStep, digest: Digest, content: memoryview
    ) -> None:
        payload = Payload(step.encoding, chunk.value_count, content)
        for base in (await self._cache.load_chunks([step.base_digest])).values():
            if (values := rebuild_chunk(base.toreadonly(), [payload], digest)) is not None:
                self._cache.store_payload(digest, values)
