"""Leaves an update on the workers' disks, so that it counts even if its round is voided later."""

import asyncio
import itertools
import logging
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping

from blockfed.client.fetch import Profile
from blockfed.concurrency import get_monotonic_time, run_until_first
from blockfed.errors import BlockfedError
from blockfed.model.checksum import add_checksums
from blockfed.model.layout import Chunk
from blockfed.protocol.errors import RequestError
from blockfed.protocol.persistence import (
    PERSIST_CHUNKS,
    PERSIST_UPDATE,
    SYNC_TIMEOUT_SECONDS,
    PersistRequest,
)
from blockfed.protocol.rpc import Address, Frame, Network
from blockfed.protocol.sites import POLL_SECONDS, Completion, SequenceId, UploadPlan
from blockfed.site.submission.outbox import OutboxEntry
from blockfed.site.submission.upload import group_by_owner, list_unreachable_workers
from blockfed.transport.connections.stream import ConnectionLostError
from blockfed.transport.leader import CALL_TIMEOUT_FACTOR, Backoff, LeaderClient
from blockfed.transport.transfers import run_transfers

OUTAGE_TIMEOUT_SECONDS = 30.0
FIRST_CONTACT_TIMEOUT_SECONDS = 5  # for an update that the cluster has not accepted in this process
OUTAGE_CHECK_SECONDS = 0.5
MAX_RETRY_SECONDS = 5

logger = logging.getLogger(__name__)


class UpdatePersister:
    """Runs beside the update's `UpdateSender`, which sets `accepted`."""

    def __init__(
        self,
        leader: LeaderClient,
        authorize_update: Callable[[UploadPlan | None], Awaitable[Profile]],
        entry: OutboxEntry,
        accepted: asyncio.Event,
    ) -> None:
        self._leader = leader
        self._authorize_update = authorize_update
        self._entry = entry
        self._accepted = accepted
        self._synced_indexes: dict[SequenceId, set[int]] = defaultdict(set)  # by persisted ID
        self._progress_count = 0
        self._stream_start_times: dict[object, float] = {}  # transfer threads share it
        self._max_batch_sizes: dict[Address, int] = {}  # in chunks, after a failure
        self._unreachable_workers: tuple[Address, ...] = ()
        self._has_warned = False

    async def persist_update(self) -> bool:
        """Return True once the update is persisted or final, or False after an outage.

        While the workers cannot persist an accepted update, this waits for its commit.
        """
        try:
            await run_until_first(self._send_update(), self._raise_after_outage())
        except (BlockfedError, TimeoutError) as error:
            logger.warning(
                "update %s is not persisted: %s. If the cluster lacks it, the site's next client "
                "resends it from the outbox",
                self._entry.declaration.update_id,
                error,
            )
            return False
        return True

    async def _raise_after_outage(self) -> None:
        progress_count, progressed_at = 0, get_monotonic_time()
        while True:
            await asyncio.sleep(OUTAGE_CHECK_SECONDS)
            if self._progress_count != progress_count:
                progress_count, progressed_at = self._progress_count, get_monotonic_time()
            # A stream that is older than its own timeout has moved bytes within that time.
            moved_after = get_monotonic_time() - SYNC_TIMEOUT_SECONDS
            if any(start < moved_after for start in self._stream_start_times.copy().values()):
                progressed_at = max(progressed_at, moved_after)
            has_contact = progress_count or self._accepted.is_set()
            timeout = OUTAGE_TIMEOUT_SECONDS if has_contact else FIRST_CONTACT_TIMEOUT_SECONDS
            if has_contact:  # a reply may take as long as a large federation's poll
                timeout += (self._leader.poll_seconds - POLL_SECONDS) * CALL_TIMEOUT_FACTOR
            if get_monotonic_time() - progressed_at > timeout:
                cause = self._leader.describe_errors() or "no worker is reachable"
                raise TimeoutError(f"no progress for {timeout:.0f} s: {cause}")

    async def _send_update(self) -> None:
        profile = await self._authorize_update(None)
        declaration = self._entry.declaration
        if not self._entry.matches_layout(profile.layout):
            await asyncio.Event().wait()  # for the sender's outcome, or the outage's timeout
        poll_seconds = self._leader.poll_seconds
        chunks = profile.layout.get_trainable_chunks(
            declaration.example_counts, declaration.buffer_only_blocks
        )
        checksum = add_checksums(self._entry.record.checksums.values())
        backoff, completion = Backoff(max_seconds=MAX_RETRY_SECONDS), None
        while True:
            request = PersistRequest(
                declaration=declaration,
                completion=completion,
                poll_seconds=poll_seconds,
                unreachable_workers=self._unreachable_workers,
            )
            status = await self._leader.call(PERSIST_UPDATE, request, None, self._authorize_request)
            completion = None
            if status.is_durable:
                return
            if status.is_waiting:
                self._progress_count += 1
            elif status.plan and await self._send_missing_chunks(status.plan, chunks):
                completion = Completion(upload_id=status.plan.grant.upload_id, checksum=checksum)
            else:
                await backoff.sleep()

    async def _authorize_request(self, request: PersistRequest) -> PersistRequest:
        if not self._accepted.is_set():  # the policy may have changed during an outage
            await self._authorize_update(None)
        return request

    async def _send_missing_chunks(self, plan: UploadPlan, chunks: list[Chunk]) -> bool:
        self._progress_count += self._accepted.is_set()  # the cluster can still commit the update
        if plan.region or self._leader.regions.get_allowed_names() is not None:
            await self._authorize_update(plan)
        synced_indexes = self._synced_indexes[plan.grant.upload_id]

        async def generate_frames(batch: list[Chunk]) -> AsyncIterator[Frame]:
            for chunk in batch:
                yield plan.build_frame(chunk.index, await self._entry.read_payload(chunk))
                self._progress_count += 1

        async def send_batch(address: Address, items: Iterable[Chunk], network: Network) -> None:
            max_size = self._max_batch_sizes.get(address, len(chunks))
            frames = generate_frames(batch := list(itertools.islice(items, max_size)))
            self._stream_start_times[frames] = get_monotonic_time()
            try:
                await network.upload(
                    address, PERSIST_CHUNKS, plan.grant, frames, SYNC_TIMEOUT_SECONDS
                )
            except RequestError:  # a proxy may end each connection before a whole share is sent
                self._max_batch_sizes[address] = max(len(batch) // 2, 1)
                raise
            finally:
                del self._stream_start_times[frames]
            self._max_batch_sizes[address] = max_size + 1
            synced_indexes.update(chunk.index for chunk in batch)

        # Each request ends with a sync on two workers, so the batches are as large as possible.
        groups = group_by_owner(plan, (c for c in chunks if c.index not in synced_indexes))
        errors = await run_transfers(self._leader.network, groups, send_batch, streams_per_worker=1)
        self._record_unreachable_workers(plan, errors)
        if list_unreachable_workers(errors):
            await self._leader.regions.verify_region(plan.region)
        if errors and not self._has_warned:
            logger.warning(
                "waiting until the update is persisted or final; %s: %s", *errors.popitem()
            )
            self._has_warned = True
        return len(synced_indexes) == len(chunks)

    def _record_unreachable_workers(
        self, plan: UploadPlan, errors: Mapping[Address, RequestError]
    ) -> None:
        """Add the failed workers to the earlier ones, or replace those if no worker would remain.

        A proxy may end the connections to every worker. So if lost connections complete the list,
        it is sent whole once, and the leader then avoids no worker.
        """
        addresses, failed = plan.routing.addresses, list_unreachable_workers(errors)
        avoided = [a for a in addresses if a in {*self._unreachable_workers, *failed}]
        was_complete = set(addresses) <= set(self._unreachable_workers)
        are_connections_lost = all(isinstance(errors[a], ConnectionLostError) for a in failed)
        if len(avoided) == len(addresses) and (was_complete or not are_connections_lost):
            avoided = failed
        self._unreachable_workers = tuple(avoided)
