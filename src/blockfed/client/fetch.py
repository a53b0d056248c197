"""Fetches whole versions, in increasing order, into any kind of storage.

1. Request `/v1/version`, with `after` to wait for a newer one. A reply without `digest` means: ask
   again.
2. Check that the BLAKE3 digest of `manifest_json` continues the history that the site has seen.
   A `known_digest` of the parent may yield a `manifest_delta` instead
   (`protocol/manifest_delta.py`).
3. Read the missing chunks or their steps from their owners, and check each chunk's digest. Replicas
   are the last resort.
4. After a failure, go to step 1, with this version's digest as `known_digest`: the reply then omits
   an equal manifest. If a later version is offered although chunks of this one have arrived, lease
   this one and request it by `number`. Take the later one only if that fails or gives another
   digest.

After `prefetch_offer`, step 3 starts with that earlier offer, while step 1 runs. The fetch ends
only if both name the same version.
"""

import asyncio
import contextlib
import functools
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any, NoReturn, Protocol

from blockfed.client.early_connections import EarlyConnector
from blockfed.client.leases import VersionLease
from blockfed.client.progress import Progress, ProgressCallback
from blockfed.client.threads import short_switch_interval
from blockfed.concurrency import cancel_tasks, get_monotonic_time, run_all, run_until_first
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import Manifest, ReceivedManifest, VersionId
from blockfed.model.record import Digest, compute_digest
from blockfed.model.schema import Schema
from blockfed.model.thresholds import PublishedThresholds
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.manifest_delta import apply_manifest_delta
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_PROFILE, GET_VERSION, Routing, VersionOffer, VersionRequest
from blockfed.protocol.versioning import MIN_PROTOCOL_VERSION, RELEASE
from blockfed.transport.download import BaseReader, ChunkDownloader, Revision
from blockfed.transport.leader import CONNECTION_ERROR_CODES, Backoff, LeaderClient
from blockfed.transport.threaded import wait_for_abandoned_transfers
from blockfed.transport.transfers import (
    STALL_CHECK_SECONDS,
    TRANSFER_TIMEOUT_SECONDS,
    choose_stream_count,
)

# Replicas have a fraction of the workers' bandwidth, so a site first waits for a new placement.
FAILURES_BEFORE_REPLICA_FALLBACK = 5
MIN_PREFETCH_BYTES = 64 << 20  # of the model; for a smaller one, the further poll costs more
MAX_EARLY_OFFER_SECONDS = 2  # after which a later version is too likely

# The names of blocks, or a function that selects them from the fetched version's layout.
BlockSelection = Sequence[str] | Callable[[Layout], Iterable[str]]

logger = logging.getLogger(__name__)


class VersionUnavailableError(BlockfedError):
    """The requested version does not exist, is no longer retained, or is below one seen before."""


@dataclass(frozen=True)
class Profile:
    """What the coordinator knows about this site and its federation."""

    layout: Layout
    schema_digest: Digest
    modalities: tuple[str, ...]
    feature_level: int = MIN_PROTOCOL_VERSION  # as of the last fetch
    upload_encodings: tuple[str, ...] = ()  # likewise
    frozen_blocks: tuple[str, ...] = ()  # likewise
    is_masked: bool = False
    thresholds: PublishedThresholds | None = None  # as of the last fetch


async def fetch_profile(leader: LeaderClient) -> Profile:
    reply = await leader.call(GET_PROFILE, Empty())
    layout = Layout(Schema.decode_tolerantly(reply.encoded_schema), reply.extensions)
    if reply.feature_level < MIN_PROTOCOL_VERSION:
        raise ConfigurationError(
            f"the servers are at feature level {reply.feature_level}, but blockfed {RELEASE} needs "
            f"level {MIN_PROTOCOL_VERSION}; upgrade every server first"
        )
    schema_digest = compute_digest(reply.encoded_schema.encode())
    return Profile(
        layout,
        schema_digest,
        reply.modalities,
        reply.feature_level,
        reply.upload_encodings,
        reply.frozen_blocks,
        reply.is_masked,
        reply.thresholds,
    )


class ChunkSink(BaseReader, Protocol):
    """Receives a version's chunks. A fetch may move on to another version before it ends."""

    async def begin_version(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> Iterable[Chunk]:
        """Select the version that `store_chunk` belongs to, and return the missing `chunks`."""

    async def store_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        """Keep a chunk whose content has been verified."""


@dataclass(frozen=True)
class _Offer:
    version: VersionId
    manifest: Manifest
    manifest_json: str
    routing: Routing | None


@dataclass(frozen=True)
class _Sources:
    routing: Routing | None  # None: no worker is asked
    use_replicas: bool  # for what the workers do not supply


class _SourcePolicy:
    """Selects where one fetch reads from, given its failures so far."""

    def __init__(self) -> None:
        self._failure_count = 0
        self._stalled_routing: Routing | None = None

    def select_sources(self, offer: _Offer) -> _Sources:
        # The same routing after a timeout: the coordinator reaches a worker that this site cannot.
        routing = None if offer.routing == self._stalled_routing else offer.routing
        needs_replicas = routing is None or self._failure_count >= FAILURES_BEFORE_REPLICA_FALLBACK
        return _Sources(routing, needs_replicas)

    def record_failure(self, offer: _Offer, error: RequestError) -> None:
        self._failure_count += 1
        is_stalled = isinstance(error, RequestTimeoutError)
        self._stalled_routing = offer.routing if is_stalled else None


@functools.lru_cache(maxsize=1)  # one process may host many sites
def _parse_manifest(manifest_json: str) -> tuple[VersionId, Manifest]:
    manifest = ReceivedManifest.decode(manifest_json)
    digest = compute_digest(manifest_json.encode())
    return VersionId(number=manifest.number, digest=digest), manifest


async def _confirm_offer(offer: _Offer, request: Awaitable[_Offer]) -> None:
    if (latest := await request).version != offer.version:
        detail = f"version {latest.version.number} has replaced an early offer"
        raise RequestError(ErrorCode.UNAVAILABLE, detail)


def _has_result(request: asyncio.Task[_Offer], version: VersionId) -> bool:
    has_succeeded = request.done() and not (request.cancelled() or request.exception())
    return has_succeeded and request.result().version == version


class VersionFetcher:
    def __init__(
        self,
        leader: LeaderClient,
        profile: Profile,
        highest_seen: VersionId | None = None,
        *,
        allows_older: bool = False,
    ) -> None:
        """With `allows_older`, one fetch may return any version of `highest_seen`'s history."""
        self.highest_seen = highest_seen
        self._allows_older = allows_older
        self.modalities = profile.modalities  # the site's, as of the last offer
        self.feature_level = profile.feature_level
        self.upload_encodings = profile.upload_encodings  # as of the highest offered version
        self.frozen_blocks = profile.frozen_blocks  # likewise
        self.thresholds = profile.thresholds  # likewise
        self._highest_offered_number = 0
        self._highest_offer: _Offer | None = None
        self._prefetch: asyncio.Task[tuple[_Offer, float] | None] | None = None  # with its time
        self.last_error: RequestError | None = None
        self.connector = EarlyConnector(leader)
        self._leader = leader
        self._profile = profile
        self._downloader = ChunkDownloader(
            leader.network, leader.replicas, TRANSFER_TIMEOUT_SECONDS
        )

    def prefetch_offer(self) -> None:
        """Wait for the next offer in the background, for a fetch that follows the commit."""
        is_large = self._profile.layout.size >= MIN_PREFETCH_BYTES
        is_running = self._prefetch and not self._prefetch.done()
        if self.highest_seen and is_large and self._leader.can_add_poll() and not is_running:
            self._prefetch = asyncio.create_task(self._wait_for_offer(self.highest_seen.number))

    async def fetch_version(
        self,
        sink: ChunkSink,
        blocks: BlockSelection,
        *,
        number: int | None = None,
        after: int | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> tuple[VersionId, Manifest]:
        """Put `blocks` of version `number`, or of the latest above `after`, into `sink`.

        Once it holds a chunk of a version, the fetch completes that version while it is retained.
        """
        async with contextlib.aclosing(VersionLease(self._leader)) as lease:
            if number is not None:
                await lease.select_version(number)
            prefetch = self._prefetch if number is None else None
            tasks: list[asyncio.Task[Any]] = [prefetch] if prefetch else []
            early = None
            try:
                if prefetch:
                    self._prefetch = None
                    tasks.append(
                        request := asyncio.create_task(self._request_version(None, after, None))
                    )
                    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                    early = self._select_early_offer(prefetch, after) or await request, request
                return await self._fetch_version(
                    sink, blocks, number, after, on_progress, lease, early
                )
            finally:
                await cancel_tasks(tasks)

    async def _wait_for_offer(self, after: int) -> tuple[_Offer, float] | None:
        with contextlib.suppress(BlockfedError, ValueError):  # the fetch's own request reports it
            return await self._request_version(None, after, None), get_monotonic_time()
        return None

    def _select_early_offer(
        self, prefetch: asyncio.Task[tuple[_Offer, float] | None], after: int | None
    ) -> _Offer | None:
        if not (prefetch.done() and (result := prefetch.result())):
            prefetch.cancel()
            return None
        offer, received_at = result
        is_recent = get_monotonic_time() < received_at + MAX_EARLY_OFFER_SECONDS
        return offer if is_recent and (after is None or offer.version.number > after) else None

    async def _fetch_version(
        self,
        sink: ChunkSink,
        blocks: BlockSelection,
        number: int | None,
        after: int | None,
        on_progress: ProgressCallback | None,
        lease: VersionLease,
        early: tuple[_Offer, asyncio.Task[_Offer]] | None,  # with the request that confirms it
    ) -> tuple[VersionId, Manifest]:
        backoff, policy = Backoff(), _SourcePolicy()
        offer: _Offer | None = None
        started_offer: _Offer | None = None  # the last one of which a chunk was downloaded
        while True:
            offer, request = early or (await self._request_version(number, after, offer), None)
            early = None
            if started_offer and offer.version.number > started_offer.version.number:
                started_offer = await self._resume_version(started_offer, lease)
                offer = started_offer or offer
                await lease.select_version(offer.version.number)
            layout = self._profile.layout.select_extensions(offer.manifest.extensions)
            block_names = blocks(layout) if callable(blocks) else blocks
            chunks = [chunk for name in block_names for chunk in layout.blocks[name].chunks]
            total_bytes = sum(chunk.size for chunk in chunks)
            missing_chunks = list(await sink.begin_version(offer.version, offer.manifest, chunks))
            progress = Progress(total_bytes, on_progress)
            progress.add_bytes(total_bytes - sum(chunk.size for chunk in missing_chunks))
            cached_bytes = progress.completed_bytes
            steps = [_confirm_offer(offer, request)] if request else []
            if missing_chunks:
                sources = policy.select_sources(offer)
                steps.append(self._download_offer(offer, missing_chunks, sources, sink, progress))
            try:
                await (run_all(steps) if request or not steps else steps[0])
            except RequestError as error:
                self.last_error = error
                logger.info("download of version %d failed: %s", offer.version.number, error)
                policy.record_failure(offer, error)
                if error.code in CONNECTION_ERROR_CODES:
                    await self._leader.regions.verify_region()
                await backoff.sleep()
                # Such a thread still writes to `sink`, and to the tensors that it will expose.
                await wait_for_abandoned_transfers(self._leader.network)
                continue
            finally:
                is_confirmed = not request or _has_result(request, offer.version)
                if progress.completed_bytes > cached_bytes and is_confirmed:
                    started_offer = offer
            self.last_error = None
            self.highest_seen = offer.version
            return offer.version, offer.manifest

    async def _download_offer(
        self,
        offer: _Offer,
        chunks: Sequence[Chunk],
        sources: _Sources,
        sink: ChunkSink,
        progress: Progress,
    ) -> None:
        await run_until_first(
            self._download_chunks(offer, chunks, sources, sink, progress),
            self._detect_lost_worker(offer.version, sources.routing, progress),
        )

    async def _detect_lost_worker(
        self, version: VersionId, routing: Routing | None, progress: Progress
    ) -> NoReturn:
        """Ask the leader while no chunk arrives, and raise once a worker has left `routing`."""
        request = VersionRequest(number=version.number, known_digest=version.digest)
        while True:
            new_routing = None
            await progress.wait_for_stall(STALL_CHECK_SECONDS * self._leader.load_factor)
            if routing:
                with contextlib.suppress(RequestError):  # the version may no longer be retained
                    new_routing = (await self._leader.call(GET_VERSION, request)).routing
                if new_routing and not set(routing.addresses).issubset(new_routing.addresses):
                    raise RequestError(ErrorCode.UNREACHABLE, "the leader has replaced a worker")

    async def _resume_version(self, started_offer: _Offer, lease: VersionLease) -> _Offer | None:
        """Return a new offer of a superseded version, unless it is deleted or was lost.

        A download that lasts longer than a round would never end if it followed the latest version.
        """
        version = started_offer.version
        await lease.select_version(version.number)
        try:
            offer = await self._request_version(version.number, None, started_offer)
        except VersionUnavailableError as error:
            logger.info("the fetch continues with the latest version: %s", error)
            return None
        return offer if offer.version == version else None

    async def _request_version(
        self, number: int | None, after: int | None, previous: _Offer | None
    ) -> _Offer:
        previous = previous or self._highest_offer
        request = VersionRequest(
            number=number,
            after=after,
            highest_seen=self.highest_seen,
            known_digest=previous.version.digest if previous else None,
        )
        if after is not None and after >= self._highest_offered_number:
            self.connector.start_waiting()
        try:
            while (reply := await self._poll_version(request)).digest is None:
                pass
        except RequestError as error:
            if error.code is ErrorCode.NOT_FOUND:
                raise VersionUnavailableError(error.detail) from None
            raise
        finally:
            self.connector.stop_waiting()
        if reply.routing:
            self.connector.worker_addresses = reply.routing.addresses
        self.modalities, self.feature_level = reply.modalities, reply.feature_level
        if previous and reply.digest == previous.version.digest:
            offer = replace(previous, routing=reply.routing)
        else:
            content = reply.manifest_json or ""
            if previous and reply.manifest_delta:
                content = apply_manifest_delta(reply.manifest_delta, previous.manifest_json)
            offer = _Offer(*_parse_manifest(content), content, reply.routing)
        version, manifest = offer.version, offer.manifest
        if reply.manifest_delta and version.digest != reply.digest:
            detail = f"the manifest_delta of version {version.number} does not match its digest"
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        # Not `self.highest_seen`, which a concurrent fetch may have raised since the request.
        self._check_history(version, manifest, request.highest_seen)
        if version.number >= self._highest_offered_number:  # concurrent replies may be reordered
            self._highest_offered_number, self._highest_offer = version.number, offer
            self.upload_encodings, self.frozen_blocks = reply.upload_encodings, reply.frozen_blocks
            self.thresholds = reply.thresholds
        return offer

    async def _poll_version(self, request: VersionRequest) -> VersionOffer:
        leader = self._leader
        request = request.replace(poll_seconds=leader.poll_seconds)
        reply = await leader.call(GET_VERSION, request)
        leader.poll_seconds = reply.poll_seconds
        self._downloader.move_replicas(leader.replicas)
        self._downloader.local_replica_names = leader.regions.list_local_replica_names()
        self._downloader.timeout = TRANSFER_TIMEOUT_SECONDS * leader.load_factor
        self._downloader.stream_count = choose_stream_count(leader.load_factor)
        if reply.attestation and reply.attestation.supersedes(leader.attestation):
            leader.attestation = reply.attestation
        return reply

    def _check_history(
        self, version: VersionId, manifest: Manifest, seen: VersionId | None
    ) -> None:
        """Refuse a version below the highest one seen, or one that does not descend from it."""
        is_forked = manifest.schema_digest != self._profile.schema_digest
        if seen:
            if version.number < seen.number and not self._allows_older:
                raise VersionUnavailableError(
                    f"version {version.number} is below version {seen.number}, which this site "
                    "has seen; an operator can export it with `blockfed version export`"
                )
            ancestors = {version.number: version.digest, version.number - 1: manifest.parent_digest}
            is_forked |= ancestors.get(seen.number, seen.digest) != seen.digest
        if is_forked:
            detail = f"version {version.number} does not continue the history that this site saw"
            raise RequestError(ErrorCode.FORKED_HISTORY, detail)

    async def _download_chunks(
        self,
        offer: _Offer,
        chunks: Sequence[Chunk],
        sources: _Sources,
        sink: ChunkSink,
        progress: Progress,
    ) -> None:
        stored_chunks, routing = offer.manifest.index_chunks(self._profile.layout), sources.routing
        chunks_by_digest: dict[Digest, list[Chunk]] = defaultdict(list)
        revisions = []
        for chunk in chunks:
            stored = stored_chunks[chunk.index]
            if stored.digest not in chunks_by_digest:
                source = routing.get_address(chunk.index) if routing else None
                steps = stored.list_steps(chunk)
                revisions.append(Revision(stored.digest, source, chunk, steps, stored.checksum))
            chunks_by_digest[stored.digest].append(chunk)

        has_ended = False  # afterwards, an abandoned thread neither stores nor reports progress

        async def store_chunks(digest: Digest, payload: memoryview) -> None:
            for chunk in chunks_by_digest[digest]:
                if not has_ended:
                    await sink.store_chunk(chunk, payload)
                if not has_ended:
                    progress.add_bytes(chunk.size)

        try:
            with short_switch_interval:
                await self._downloader.download_revisions(
                    revisions,
                    sink,
                    store_chunks,
                    use_replicas=sources.use_replicas,
                    routing=routing,
                )
        finally:
            has_ended = True
