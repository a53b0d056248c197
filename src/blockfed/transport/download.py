"""Verified downloads of chunks, whole or as steps, for sites, workers and replicas alike."""

import math
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, Protocol

from blockfed.codec.steps import rebuild_chunk, select_chain
from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.codec import Payload
from blockfed.model.layout import Chunk
from blockfed.model.manifest import StoredStep
from blockfed.model.record import Digest, compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Network, replace_addresses
from blockfed.protocol.sites import READ_CHUNKS, ChunkRequest, Routing
from blockfed.transport.request_pipeline import Part, PipelinedBatch, RequestPipeline
from blockfed.transport.server_links import MAX_REMOTE_STREAM_COUNT
from blockfed.transport.transfers import MAX_PARALLEL_STREAMS, run_transfers
from blockfed.transport.work_queue import Batch

LOCAL_RETRY_SECONDS = 60  # after a failure, until a replica of this region is preferred again
UNKNOWN_CHUNK_BYTES = 2 << 20  # the assumed size of a revision without a `chunk`

StoreChunk = Callable[[Digest, memoryview], Awaitable[None]]


class Revision(NamedTuple):
    """The content `digest`, and the steps that lead to it from earlier revisions of `chunk`."""

    digest: Digest
    source: Address | None  # None: only the replicas are asked
    chunk: Chunk | None = None
    steps: Sequence[StoredStep] = ()
    checksum: int | None = None  # as in `StoredChunk`


class BaseReader(Protocol):
    """The earlier revisions that a downloader holds. By default, there are none."""

    def has_base(self, chunk: Chunk, digest: Digest) -> bool:
        return False

    def read_base(self, chunk: Chunk, digest: Digest) -> memoryview | None:
        """Return the content, unverified. If it is writable, the caller overwrites it."""
        return None

    def is_base_verified(self, chunk: Chunk) -> bool:
        """Return whether this process has verified the last result of `read_base` for `chunk`."""
        return False


class ChunkDownloader:
    def __init__(
        self,
        network: Network,
        replicas: Sequence[Address],
        timeout: float,
        stream_count: int = MAX_PARALLEL_STREAMS,
    ) -> None:
        """`timeout` is the time without progress after which a source counts as failed."""
        self._network = network
        self.timeout = timeout
        self.stream_count = stream_count
        self._replicas = random.sample(replicas, len(replicas))  # the last to fail is last
        self.unresponsive_replicas: set[Address] = set()  # not answering other calls; tried last
        self.local_replica_names: Collection[str] = ()  # in this region; tried first
        self.has_remote_replicas = False  # if true, the others are read over parallel streams
        self._failure_times: dict[str, float] = {}  # by replica name

    def move_replicas(self, addresses: Sequence[Address]) -> None:
        self._replicas = replace_addresses(self._replicas, addresses)

    async def download_chunks(
        self,
        sources: Mapping[Digest, Address | None],
        store: StoreChunk,
        *,
        use_replicas: bool = True,
    ) -> None:
        """Like `download_revisions`, without steps."""
        revisions = [Revision(*item) for item in sources.items()]
        await self.download_revisions(revisions, None, store, use_replicas=use_replicas)

    async def download_from_majority(self, digests: Iterable[Digest], store: StoreChunk) -> None:
        """Pass to `store` those of `digests` that the first majority of replicas to answer has.

        Unless a disk has lost data, that includes every retained chunk. So a step that no replica
        has costs neither an error nor a timeout while a minority is absent.
        """
        remaining = {digest: Revision(digest, None) for digest in digests}
        download = _Download(remaining, None, store, self.timeout)
        error = await self._read_replicas(download, len(self._replicas) // 2 + 1)
        if error and remaining:
            raise error

    async def download_revisions(
        self,
        revisions: Iterable[Revision],
        bases: BaseReader | None,
        store: StoreChunk,
        *,
        use_replicas: bool = True,
        routing: Routing | None = None,
    ) -> None:
        """Pass each revision to `store`, verified, from its own source or else from a replica.

        It travels as a chain of steps from one of `bases` if that is smaller, and whole if a step
        or the base then is missing or corrupt. Over a verified base, the digests of the steps and
        the checksum of the result replace the digest of the result.
        With `routing`, a chunk's alternates relieve a slow source.

        If some remain, raises `not_found` if every replica answered that it lacks them, else the
        last error. With a `ThreadedNetwork`, several threads call `store` at once.
        """
        remaining = {revision.digest: revision for revision in revisions}
        download = _Download(remaining, bases, store, self.timeout)
        groups: dict[Address, list[Revision]] = defaultdict(list)
        for revision in remaining.values():
            if revision.source:
                groups[revision.source].append(revision)

        def list_alternates(revision: Revision) -> list[Address]:
            return (
                routing.list_alternates(revision.chunk.index) if routing and revision.chunk else []
            )

        errors = await run_transfers(
            self._network,
            groups,
            download.read_batch,
            stream_count=self.stream_count,
            list_alternates=list_alternates if routing else None,
            # A lower count bounds the connections of many sites, whose timeouts may be an overload.
            probe_worker=download.probe_source
            if self.stream_count >= MAX_PARALLEL_STREAMS
            else None,
        )
        last_error = next(iter(errors.values()), None)
        if use_replicas:
            last_error = await self._read_replicas(download, len(self._replicas))
        if remaining:
            code = ErrorCode.NOT_FOUND if use_replicas else ErrorCode.UNAVAILABLE
            raise last_error or RequestError(code, f"no source has chunk {next(iter(remaining))}")

    async def _read_replicas(self, download: "_Download", reply_count: int) -> RequestError | None:
        """Return None once `reply_count` replicas have answered, or else the last error."""
        last_error = None
        for address in sorted(self._replicas, key=self._rank_replica):
            revisions = list(download.remaining.values())
            read = partial(download.read_revisions, address, network=self._network)
            try:
                if self.has_remote_replicas and address.node not in self.local_replica_names:
                    count = min(len(revisions), MAX_REMOTE_STREAM_COUNT)
                    await run_all(read(revisions[index::count]) for index in range(count))
                else:
                    await read(revisions)
            except RequestError as error:
                last_error = error
                self._replicas.sort(key=address.__eq__)
                self._failure_times[address.node] = get_monotonic_time()
            else:
                if not (reply_count := reply_count - 1):
                    return None
        return last_error

    def _rank_replica(self, address: Address) -> tuple[bool, bool]:
        retry_at = self._failure_times.get(address.node, -math.inf) + LOCAL_RETRY_SECONDS
        is_preferred = address.node in self.local_replica_names and get_monotonic_time() > retry_at
        return address in self.unresponsive_replicas, not is_preferred


@dataclass(frozen=True)
class _Download:
    """One call of `download_revisions`."""

    remaining: dict[Digest, Revision]
    bases: BaseReader | None
    store: StoreChunk
    timeout: float

    async def probe_source(self, address: Address, network: Network) -> None:
        request = ChunkRequest(digests=())
        async with network.download(address, READ_CHUNKS, request, self.timeout) as frames:
            await frames.read_header()

    async def read_batch(self, address: Address, batch: Batch[Revision], network: Network) -> None:
        extend = batch.take_items if isinstance(batch, PipelinedBatch) else None
        revisions = batch.list_expected_items()
        await self.read_revisions(address, revisions, network, batch.claim_item, extend)

    async def read_revisions(
        self,
        address: Address,
        revisions: Iterable[Revision],
        network: Network,
        claim: Callable[[Revision], bool] = lambda _: True,
        take_revisions: Callable[[], Iterable[Revision]] | None = None,
    ) -> None:
        """Read `revisions` from `address`, and remove the intact ones from `remaining`.

        The reply is abandoned at the first revision that `claim` refuses. Those of
        `take_revisions` follow in pipelined requests, if the server supports that.
        """
        requested: dict[Digest, Revision] = {}
        plan: list[Revision] = []
        current: Revision | None = None
        contents: list[memoryview] = []  # of `current`, whose frames are consecutive

        def plan_parts(revisions: Iterable[Revision]) -> list[Part[Revision]]:
            added = {r.digest: r for r in revisions if r.digest in self.remaining}
            requested.update(added)
            plan.extend(planned := list(map(self._select_steps, added.values())))
            return _list_parts(planned)

        def claim_planned(revision: Revision) -> bool:
            return claim(requested[revision.digest])

        async def consume_part(revision: Revision, payload: memoryview) -> None:
            nonlocal current
            if revision is not current:
                current = revision
                contents.clear()
            contents.append(payload)
            if len(contents) >= len(revision.steps):
                content = self._verify_revision(revision, contents)
                contents.clear()
                if content is not None and revision.digest in self.remaining:
                    await self.store(revision.digest, content)
                    del self.remaining[revision.digest]

        take_parts = (lambda: plan_parts(take_revisions())) if take_revisions else None
        pipeline = RequestPipeline(claim_planned, consume_part, take_parts)
        await pipeline.read_parts(network, address, plan_parts(revisions), self.timeout)
        unread = [r for r in plan if claim_planned(r) and r.digest in self.remaining]
        if unread and any(revision.steps for revision in plan):
            parts = _list_parts(revision._replace(steps=()) for revision in unread)
            pipeline = RequestPipeline(claim_planned, consume_part)
            await pipeline.read_parts(network, address, parts, self.timeout)

    def _select_steps(self, revision: Revision) -> Revision:
        digest, source, chunk, steps, checksum = revision
        if not steps:
            return revision
        if self.bases is None or chunk is None:
            return Revision(digest, source, chunk)
        steps = select_chain(steps, chunk.size, partial(self.bases.has_base, chunk))
        return Revision(digest, source, chunk, steps, checksum)

    def _verify_revision(self, revision: Revision, contents: list[memoryview]) -> memoryview | None:
        """Return the content of `revision` from its frames, or None if any input is corrupt."""
        (digest, _, chunk, steps, checksum), bases = revision, self.bases
        if not steps:
            return contents[0] if compute_digest(contents[0]) == digest else None
        assert bases is not None
        assert chunk is not None
        if (base := bases.read_base(chunk, steps[0].base_digest)) is None:
            return None
        # Verified inputs determine the result, so that its checksum only has to detect accidents.
        has_verified_inputs = checksum is not None and bases.is_base_verified(chunk)
        payloads = []
        for step, content in zip(steps, contents, strict=True):
            has_verified_inputs = has_verified_inputs and compute_digest(content) == step.digest
            payloads.append(Payload(step.encoding, chunk.value_count, content))

        def is_intact(result: memoryview) -> bool:
            return has_verified_inputs and compute_chunk_checksum(chunk.index, result) == checksum

        return rebuild_chunk(base, payloads, digest, is_intact)


def _list_parts(plan: Iterable[Revision]) -> list[Part[Revision]]:
    """Return all steps of each revision of `plan`, or the whole chunk if it has none."""
    parts: list[Part[Revision]] = []
    for revision in plan:
        size = revision.chunk.size if revision.chunk else UNKNOWN_CHUNK_BYTES
        steps = [Part(revision, step.digest, step.size) for step in revision.steps]
        parts += steps or [Part(revision, revision.digest, size)]
    return parts
