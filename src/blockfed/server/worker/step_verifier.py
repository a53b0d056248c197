"""Rebuilds the digests of the chunks that other workers have finalized, from their steps.

A worker does this for the shards that it backs up, and keeps a copy of their values as the bases.
The copies are a cache: a missing one is read from its owner. It also holds the ternary residuals
that the vote omits. See journal/commit-path.md.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from blockfed.codec.steps import rebuild_chunk
from blockfed.concurrency import run_all
from blockfed.model.codec import Payload
from blockfed.model.layout import Layout
from blockfed.model.record import Digest, compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Network
from blockfed.protocol.sites import ChunkIndexes
from blockfed.protocol.workers import NewStep, ShardDigests, VerifySteps, WorkerInfo
from blockfed.server.worker.cache import CHUNKS_PER_READ, DeferredChunk
from blockfed.server.worker.residuals import HeldResidual, HeldResiduals
from blockfed.transport.download import ChunkDownloader

# Of the worker timeout, without progress. The commit waits, and the voters can take over.
TIMEOUT_FRACTION = 1 / 3


class _Copy(NamedTuple):
    digest: Digest
    content: memoryview  # read-only
    successor: tuple[Digest, Payload] | None = None  # the last verified result, and its step


class StepVerifier:
    def __init__(
        self, layout: Layout, network: Network, worker_timeout: float, residuals: HeldResiduals
    ) -> None:
        self._layout = layout
        self._downloader = ChunkDownloader(network, (), TIMEOUT_FRACTION * worker_timeout)
        self._residuals = residuals
        self._copies: dict[int, _Copy] = {}  # by chunk index
        self._unloaded: list[tuple[Address, dict[int, Digest]]] = []

    def set_shards(self, shards: Sequence[ShardDigests]) -> None:
        """Keep copies of only `shards`, which `load_next_bases` then completes."""
        self._copies = {i: self._copies[i] for s in shards for i in s.digests if i in self._copies}
        self._unloaded = []
        for shard in shards:
            items = list(shard.digests.items())
            for start in range(0, len(items), CHUNKS_PER_READ):
                self._unloaded.append((shard.owner, dict(items[start : start + CHUNKS_PER_READ])))

    async def load_next_bases(self) -> bool:
        """Load a few bases before a commit needs them. Returns False if none remained."""
        if not self._unloaded:
            return False
        with contextlib.suppress(RequestError):  # `verify_steps` asks again
            await self._load_bases(*self._unloaded.pop())
        return True

    async def verify_steps(self, command: VerifySteps) -> ChunkIndexes:
        """Return the chunks whose intact base plus their step does not have their digest."""
        self._unloaded = []  # the command names newer bases
        steps_by_owner: dict[WorkerInfo, list[NewStep]] = defaultdict(list)
        for new in command.steps:
            steps_by_owner[command.owners[new.owner_index]].append(new)
        if command.has_stored_parent:
            self._residuals.remove_versions_below(command.number)

        async def copy_shard(owner: WorkerInfo, steps: Sequence[NewStep]) -> list[int]:
            try:
                invalid_indexes = await self._verify_shard(owner.address, steps)
                await self._copy_residuals(command, owner.address, () if invalid_indexes else steps)
            except RequestError as error:
                if error.code is not ErrorCode.UNREACHABLE:
                    raise
                raise RequestError(
                    ErrorCode.PEER_UNREACHABLE, error.detail, owner.worker_id
                ) from None
            return invalid_indexes

        results = await run_all(copy_shard(*item) for item in steps_by_owner.items())
        return ChunkIndexes(chunk_indexes=tuple(sorted(i for part in results for i in part)))

    async def _copy_residuals(
        self, command: VerifySteps, owner: Address, steps: Sequence[NewStep]
    ) -> None:
        indexes_by_digest: dict[Digest, list[int]] = defaultdict(list)
        for new in steps:
            if new.residual_digest:
                indexes_by_digest[new.residual_digest].append(new.chunk_index)

        async def hold_residual(digest: Digest, content: memoryview) -> None:
            residual = HeldResidual(command.sequence_id, digest, content, is_copy=True)
            for index in indexes_by_digest[digest]:
                self._residuals.add_residual(command.number, index, residual)

        if sources := dict.fromkeys(indexes_by_digest, owner):
            await self._downloader.download_chunks(sources, hold_residual, use_replicas=False)

    async def _verify_shard(self, owner: Address, steps: Sequence[NewStep]) -> list[int]:
        bases = await self._load_bases(owner, {s.chunk_index: s.step.base_digest for s in steps})
        steps_by_digest: dict[Digest, list[NewStep]] = defaultdict(list)
        for new in steps:
            steps_by_digest[new.step.digest].append(new)
        invalid_indexes = []

        async def verify_payload(digest: Digest, content: memoryview) -> None:
            for new in steps_by_digest[digest]:
                if not self._verify_step(new, bases.pop(new.chunk_index), content):
                    invalid_indexes.append(new.chunk_index)
                await asyncio.sleep(0)

        sources = dict.fromkeys(steps_by_digest, owner)
        await self._downloader.download_chunks(sources, verify_payload, use_replicas=False)
        return invalid_indexes

    def _verify_step(self, new: NewStep, base: memoryview, content: memoryview) -> bool:
        index, base_digest = new.chunk_index, new.step.base_digest
        payload = Payload(new.step.encoding, self._layout.chunks[index].value_count, content)
        if rebuild_chunk(base, [payload], new.digest) is not None:
            self._copies[index] = _Copy(base_digest, base, (new.digest, payload))
            return True
        if compute_digest(base) != base_digest:
            self._copies.pop(index, None)
            detail = f"this worker's copy of chunk {index} was corrupt"
            raise RequestError(ErrorCode.UNAVAILABLE, detail)
        return False

    async def _load_bases(
        self, owner: Address, digests: Mapping[int, Digest]
    ) -> dict[int, memoryview]:
        """Return the content of each of `digests`, by chunk index."""
        bases: dict[int, memoryview] = {}
        missing_indexes: dict[Digest, list[int]] = defaultdict(list)

        def store_copy(index: int, content: memoryview) -> None:
            bases[index] = content.toreadonly()
            self._copies[index] = _Copy(digests[index], bases[index])

        async def store_download(digest: Digest, content: memoryview) -> None:
            for index in missing_indexes[digest]:
                store_copy(index, content)

        for index, digest in digests.items():
            copy = self._copies.get(index)
            if copy and copy.digest == digest:
                bases[index] = copy.content
            elif copy and copy.successor and copy.successor[0] == digest:
                store_copy(index, DeferredChunk(copy.content, copy.successor[1]).compute_values())
                await asyncio.sleep(0)
            else:
                missing_indexes[digest].append(index)
        if sources := dict.fromkeys(missing_indexes, owner):
            await self._downloader.download_chunks(sources, store_download, use_replicas=False)
        return bases
