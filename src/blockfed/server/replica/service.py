"""One replica: it votes, follows the committed state, repairs its disk, and may lead."""

import asyncio
import contextlib
import logging
import math
import secrets
from collections.abc import AsyncIterator, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NoReturn

from blockfed.codec.steps import recompute_step
from blockfed.concurrency import Signal, cancel_tasks, get_monotonic_time, run_until_first
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.protocol import replicas as endpoints
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import (
    AncestorList,
    Chain,
    ChainRequest,
    CopyResults,
    ReplicaStatus,
    Vote,
    VoteRequest,
)
from blockfed.protocol.rpc import Address, Empty, Frame, Network, Peer, Router
from blockfed.protocol.sites import ChunkRequest, SequenceId
from blockfed.security.chunk_reads import add_chunk_route
from blockfed.security.revocation import check_revocation
from blockfed.server.coordinator.api.named_operators import get_operator
from blockfed.server.coordinator.records import INCARNATION_PREFIX, STATE_KEY, ClusterState
from blockfed.server.coordinator.recovery.witnesses import WitnessTable
from blockfed.server.coordinator.service import Coordinator
from blockfed.server.coordinator.state.votes import compute_offer_seconds
from blockfed.server.deployment.federation import Federation
from blockfed.server.metadata.member import MemberSupervisor
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError, Transaction
from blockfed.server.replica.charges import ChargesCopy
from blockfed.server.replica.chunk_store import ChunkStore, DiskCheck
from blockfed.server.replica.extension_api import add_extension_routes
from blockfed.server.replica.frozen_base import FrozenBaseStore
from blockfed.server.replica.history import History
from blockfed.server.replica.maintenance_api import add_maintenance_routes
from blockfed.server.replica.readers import ReaderRegistry
from blockfed.server.replica.record_store import RecordStore
from blockfed.server.replica.recovery import add_recovery_routes, report_attestation
from blockfed.server.replica.relay import add_relay_routes
from blockfed.server.replica.residual_copy import ResidualCopier
from blockfed.server.replica.retained_versions import RetentionRecorder
from blockfed.server.replica.tunnel_targets import TunnelTargets
from blockfed.server.replica.version_store import VersionStore
from blockfed.storage.disk_monitor import DiskMonitor
from blockfed.transport.bulk_reader import BulkReader
from blockfed.transport.download import ChunkDownloader
from blockfed.transport.file_limit import FileLimit
from blockfed.transport.rerouting import OpenTunnel
from blockfed.transport.server_links import compute_congestion_seconds
from blockfed.transport.tunnel import add_tunnel_routes

POLL_INTERVAL_SECONDS = 0.25
VOTE_POLL_SECONDS = 2
REPAIR_INTERVAL_SECONDS = 5
SCRUB_BYTES_PER_SECOND = 8 << 20
SCRUB_PAUSE_SECONDS = 10  # between two passes
MIN_SCRUB_INTERVAL_SECONDS = 0.05  # between two files
MAX_PARALLEL_STREAMS = 64  # a vote reads from every worker at once

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _VoteJob:
    """The work for the newest vote request. It continues after the coordinator stops waiting."""

    sequence_id: SequenceId
    number: int
    task: asyncio.Task[RequestError | None]


class Replica:
    def __init__(
        self,
        name: str,
        federation: Federation,
        replicas: Sequence[Address],
        network: Network,
        store: MetadataStore,
        data_directory: Path,
        attestation_keys: Sequence[bytes],
        supervisor: MemberSupervisor | None = None,
        region: str | None = None,
        open_tunnel: OpenTunnel | None = None,
    ) -> None:
        self.name = name
        self.region = region
        self.state: ClusterState | None = None  # as last read from etcd
        self._state_read_at = get_monotonic_time()
        self.disk = DiskMonitor(data_directory)
        self.file_limit = FileLimit()
        self._supervisor = supervisor  # None with an external etcd
        self._replicas = replicas
        self._network = network
        self._store = store
        # A restart may bring an old or empty disk, so it invalidates this replica's open vote.
        self._incarnation_id = secrets.token_hex(8)
        self._is_caught_up = False
        self._alerts: dict[str, str] = {}  # by the activity that failed
        self._vote_job: _VoteJob | None = None
        self._finalization_id = SequenceId(0, 0)  # of the newest `CopyResults`
        self._checked_vote_job: _VoteJob | None = None
        self._is_registered = False
        self._is_maintenance_due = False
        self._is_verification_due = False
        self._offered_number = -1  # the last version whose snapshots have waited for its offers
        self._changed = Signal()

        peers = [address for address in replicas if address.node != name]
        self._records = records = RecordStore(data_directory)
        self._chunks = ChunkStore(data_directory / "chunks", keeps_reserve=True)
        self.history = History(records, network, peers)
        timeout = federation.cluster.worker_timeout_seconds
        if region:  # a worker of the region sends nothing until a whole chunk has reached it
            timeout += compute_congestion_seconds(federation.layout.size)
        downloader = ChunkDownloader(network, peers, timeout, MAX_PARALLEL_STREAMS)
        downloader.has_remote_replicas, self._downloader = region is not None, downloader
        self._version_store = VersionStore(
            federation.layout, self._chunks, records, self.history, downloader
        )
        self._bulk_reader = reader = BulkReader(
            network, timeout, lambda: self.coordinator.context is not None
        )
        self._residuals = ResidualCopier(
            self._chunks, reader, downloader, self._wait_for_residual_digests, self._wait_for_vote
        )
        self._frozen_base = FrozenBaseStore(federation.layout.schema, self._chunks, downloader)
        self._version_before_read = self.history.highest_version  # which `state` must include
        self._charges = ChargesCopy(data_directory, store)
        self._retention = RetentionRecorder(data_directory)
        self._witnesses = witnesses = WitnessTable(
            attestation_keys, supervisor.disk_evidence if supervisor else None
        )
        witnesses.disk_evidence.get_highest_number = self._get_highest_known_number
        self.router = router = Router(self._check_peer)
        router.study_name = federation.study_name or router.study_name
        router.get_revoked_ids = self._get_revoked_ids
        self.coordinator = Coordinator(
            name,
            federation,
            replicas,
            network,
            store,
            self.history,
            witnesses,
            router.throttle,
            self.disk,
            supervisor,
            region,
            open_tunnel,
        )

        router.record_request = self.coordinator.replica_prober.record_request
        prober = self.coordinator.connection_prober
        router.record_backlog = prober.record_backlog
        router.add_call(endpoints.VOTE, self._handle_vote_request)
        router.add_call(endpoints.COPY_RESULTS, self._start_result_copy)
        router.add_call(endpoints.STORE_RESIDUALS, self._residuals.store_residuals)
        router.add_call(endpoints.READ_CHAIN, self._read_chain)
        router.add_call(endpoints.LIST_ANCESTORS, self._list_ancestors)
        router.add_call(endpoints.GET_REPLICA_STATUS, self._get_status)
        readers = ReaderRegistry(store, self._get_state, self._get_state_age_seconds)
        add_chunk_route(router, self._read_chunks, readers.is_registered)
        self.coordinator.add_routes(router)
        add_relay_routes(router, network, replicas, self.coordinator.election, prober.record_relay)
        add_tunnel_routes(router, TunnelTargets(store, federation.mask_nodes).is_allowed)
        add_extension_routes(router, self._chunks, self._version_store)
        add_recovery_routes(router, witnesses, self.coordinator)
        add_maintenance_routes(router, data_directory, self.history, self._verify_chunk)

    async def run(self) -> NoReturn:
        try:
            await run_until_first(
                self._follow_state(),
                self._maintain_disk(),
                self._verify_bases(),
                self._copy_old_records(),
                self._scrub_disk(),
                *([self._maintain_frozen_base()] if self._frozen_base.digests else []),
                self.coordinator.run(),
            )
        finally:
            await cancel_tasks([self._vote_job.task] if self._vote_job else [])
            await self._version_store.cancel_result_copy()
            await self._residuals.cancel_jobs(math.inf)
            await self._bulk_reader.close()

    async def _follow_state(self) -> NoReturn:
        """Register this process, and only then read: every commit by an earlier vote is seen."""
        while True:
            try:
                if not self._is_registered or self._checked_vote_job is not self._vote_job:
                    vote_job = self._vote_job  # a restore of etcd may have undone the registration
                    await self._register_incarnation()
                    self._checked_vote_job = vote_job
                known_version = self.history.highest_version
                value = await self._store.get(STATE_KEY)
            except StoreUnavailableError:
                pass
            else:
                state = ClusterState.decode(value) if value else None
                self._state_read_at = get_monotonic_time()
                old_numbers, numbers = (s and s.retained_versions for s in (self.state, state))
                if numbers != old_numbers or not self._is_registered:
                    self._request_maintenance()
                self.state, self._is_registered = state, True
                self._version_before_read = known_version
                regions = state.replica_regions.items() if state else ()
                self._downloader.local_replica_names = [n for n, r in regions if r == self.region]
                if state and state.lost_versions:
                    self._witnesses.disk_evidence.record_accepted_loss(state.lost_versions[-1][1])
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _register_incarnation(self) -> None:
        # The comparison keeps an earlier process's delayed registration from replacing this one.
        key = INCARNATION_PREFIX + self.name
        while (value := await self._store.get(key)) != self._incarnation_id.encode():
            await self._store.transact(
                Transaction({key: value}, {key: self._incarnation_id.encode()})
            )

    async def _maintain_disk(self) -> NoReturn:
        await self._changed.wait_until(lambda: self._is_registered)
        while True:
            self._is_maintenance_due = False
            try:
                await self._synchronize_disk(state := self.state)
            except (RequestError, OSError) as error:
                self._raise_alert("synchronize", f"cannot catch up: {error}")
                self._changed.notify()
                if isinstance(error, OSError):
                    await self._version_store.reclaim_space()
            else:
                await self._compact_disk(state)
            await self._changed.wait_until(
                lambda: self._is_maintenance_due,
                REPAIR_INTERVAL_SECONDS if self._is_caught_up else POLL_INTERVAL_SECONDS,
            )

    async def _compact_disk(self, state: ClusterState | None) -> None:
        try:
            if state:
                if self.coordinator.context and state.latest.number != self._offered_number:
                    self._offered_number = state.latest.number
                    await asyncio.sleep(compute_offer_seconds(self.coordinator.context.layout))
                await self._version_store.compact_versions(state.latest.number)
        except (RequestError, OSError) as error:
            self._raise_alert("snapshots", f"cannot write snapshots or compact packs: {error}")
        else:
            self._alerts.pop("snapshots", None)
        self._is_verification_due = True
        self._changed.notify()

    async def _verify_bases(self) -> NoReturn:
        """Read each version from the disk while the sites train, but not while a vote runs."""
        while True:
            await self._changed.wait_until(lambda: self._is_verification_due)
            self._is_verification_due = False
            with self._repair_corruption():
                await self._version_store.verify_bases(self._wait_for_vote)

    async def _wait_for_vote(self) -> None:
        while self._vote_job and not self._vote_job.task.done():
            await asyncio.wait([self._vote_job.task])

    async def _wait_for_residual_digests(self, version: VersionId) -> frozenset[Digest]:
        get_digests = partial(self._version_store.get_residual_digests, version)
        await self._changed.wait_until(lambda: get_digests() is not None, REPAIR_INTERVAL_SECONDS)
        if (digests := get_digests()) is None:
            detail = f"{self.name} does not retain version {version.number} yet"
            raise RequestError(ErrorCode.UNAVAILABLE, detail)
        return digests

    async def _maintain_frozen_base(self) -> NoReturn:
        """Verify and repair it before a vote has to wait for that."""
        await self._changed.wait_until(lambda: self.state is not None)
        while True:
            try:
                await self._frozen_base.verify_chunks(scans_directory=True)
            except (RequestError, OSError) as error:
                self._raise_alert("constants", f"cannot vote without intact constants: {error}")
            else:
                self._alerts.pop("constants", None)
            await asyncio.sleep(REPAIR_INTERVAL_SECONDS)

    async def _copy_old_records(self) -> NoReturn:
        """No vote waits for this, but the replica is not reported as caught up before it ends."""
        await self._changed.wait_until(lambda: self._is_caught_up)
        while True:
            try:
                await self.history.save_old_records()
            except (RequestError, OSError) as error:
                self._raise_alert("records", f"cannot copy old records: {error}")
                await asyncio.sleep(REPAIR_INTERVAL_SECONDS)
            else:
                self._alerts.pop("records", None)
                await self._changed.wait_until(lambda: not self.history.has_old_records)

    def _request_maintenance(self) -> None:
        self._is_maintenance_due = True
        self._changed.notify()

    async def _synchronize_disk(self, state: ClusterState | None) -> None:
        self._alerts.pop("synchronize", None)
        if state:
            await self._check_state_not_outdated(state)
            await self._residuals.cancel_jobs(state.latest.number)
            await self._charges.copy_charges(state.latest.number)
            await self._retention.record_versions(state.retained_versions)
            vote_job = self._vote_job
            copying_number = vote_job.number if vote_job and not vote_job.task.done() else None
            incomplete_numbers, missing_numbers = await self._version_store.synchronize_versions(
                state, copying_number, copies_residuals=not self._residuals.is_copying
            )
            # During a long copy, the oldest versions expire and the peers delete them.
            retained_numbers = (self.state or state).retained_versions
            if numbers := [n for n in incomplete_numbers if n in retained_numbers]:
                self._raise_alert("synchronize", f"versions {numbers} are incomplete on this disk")
            if missing_numbers:
                detail = f"no reachable replica has the records of versions {missing_numbers}"
                self._raise_alert("recent records", detail)
            else:
                self._alerts.pop("recent records", None)
            if vote_job and vote_job.number <= (self._version_store.stored_version or -1):
                self._alerts.pop("vote", None)  # the declined version has been copied since
        self._is_caught_up = True
        self._changed.notify()

    async def _check_state_not_outdated(self, state: ClusterState) -> None:
        """Raise if this disk has versions that etcd has lost, so that they are not deleted."""
        if version := self._find_version_above(state):
            attestation = self._witnesses.issue_attestation(state, version)
            await report_attestation(self._network, self._replicas, attestation)
            detail = f"this disk has version {version.number}, etcd only {state.latest.number}"
            raise RequestError(ErrorCode.FORKED_HISTORY, detail)

    def _find_version_above(self, state: ClusterState) -> VersionId | None:
        version = self._version_before_read
        return version if version and version.number > state.latest.number else None

    def _get_highest_known_number(self) -> int:
        """Includes a commit that no read of etcd has returned yet."""
        versions = self.history.highest_version, self.state.latest if self.state else None
        return max((version.number for version in versions if version), default=0)

    async def _scrub_disk(self) -> NoReturn:
        """Reread every file at a limited rate. `_maintain_disk` repairs what is corrupt."""
        while True:
            await asyncio.sleep(SCRUB_PAUSE_SECONDS)
            try:
                await self._verify_files()
            except OSError as error:
                self._raise_alert("scrub", f"cannot verify the stored files: {error}")
            else:
                self._alerts.pop("scrub", None)

    async def _verify_files(self) -> None:
        for file_name in await asyncio.to_thread(self._chunks.list_file_names):
            with self._repair_corruption():
                size = await asyncio.to_thread(self._chunks.verify_file, file_name)
            await asyncio.sleep(max(size / SCRUB_BYTES_PER_SECOND, MIN_SCRUB_INTERVAL_SECONDS))
        for number in range(self.history.highest_number + 1):
            if self.history.get_digest(number) and await self.history.verify_record(number):
                await self.history.compress_old_record(number)
            await asyncio.sleep(MIN_SCRUB_INTERVAL_SECONDS)

    async def _start_result_copy(self, _: Peer, request: CopyResults) -> Empty:
        """From another region, one stream for each worker would be slower than the vote's."""
        vote_id = self._vote_job.sequence_id if self._vote_job else self._finalization_id
        if request.sequence_id > max(vote_id, self._finalization_id):
            self._finalization_id = request.sequence_id
            sources = tuple(s for s in request.sources if s.worker.region == self.region)
            await self._version_store.start_result_copy(
                request.replace(sources=sources), self._bulk_reader
            )
        return Empty()

    async def _handle_vote_request(self, _: Peer, request: VoteRequest) -> Vote:
        if self._vote_job and request.sequence_id < self._vote_job.sequence_id:
            raise RequestError(ErrorCode.STALE_COMMAND, f"{self.name} has a newer candidate")
        if self._vote_job is None or request.sequence_id > self._vote_job.sequence_id:
            previous_task = self._vote_job.task if self._vote_job else None
            task = asyncio.create_task(self._store_candidate(request, previous_task))
            self._vote_job = _VoteJob(request.sequence_id, request.record.manifest.number, task)
            task.add_done_callback(lambda _: self._finish_vote(request, task))
            task.add_done_callback(lambda _: self._update_throttle())
            self._update_throttle()
        task = self._vote_job.task
        await asyncio.wait([task], timeout=VOTE_POLL_SECONDS)
        if not task.done() or task.cancelled():
            return Vote(incarnation_id=None)
        if error := task.result():
            raise error
        return Vote(incarnation_id=self._incarnation_id)

    def _finish_vote(self, request: VoteRequest, task: asyncio.Task[RequestError | None]) -> None:
        """After a successful vote, maintenance would delay the commit, which then requests it."""
        is_open = self.state and self.state.latest.number < request.record.manifest.number
        if task.cancelled() or task.exception() or task.result() or request.is_early or not is_open:
            self._request_maintenance()

    def _update_throttle(self) -> None:
        """Throttle readers while this replica votes. A leader does so until the commit."""
        if self._vote_job and not self.coordinator.context:
            self.router.throttle.set_enabled(not self._vote_job.task.done())

    async def _store_candidate(
        self, request: VoteRequest, previous_task: asyncio.Task[RequestError | None] | None
    ) -> RequestError | None:
        """Sync the candidate and its recent ancestors' records. Returns the reason to decline."""
        await cancel_tasks([previous_task] if previous_task else [])
        # Without a decline, the coordinator would wait for this vote until the fault ends.
        await self._changed.wait_until(lambda: self._is_caught_up or "synchronize" in self._alerts)
        if not self._is_caught_up:
            detail = f"{self.name} declines: {self._alerts['synchronize']}"
            return RequestError(ErrorCode.UNAVAILABLE, detail)
        manifest = request.record.manifest
        try:
            if self._supervisor:  # a divergent history's versions must not enter `history`
                await self._supervisor.confirm_history()
            if manifest.number <= self.history.highest_number and (
                self.history.get_digest(manifest.number) != request.record.digest
                or manifest.number < self.history.highest_number
            ):
                detail = f"version {self.history.highest_number} is already committed"
                raise RequestError(ErrorCode.STALE_COMMAND, detail)
            if manifest.parent_id:
                await self.history.load_chain(manifest.parent_id)
                await self.history.save_records()
            await self._copy_candidate(request)
            await self._frozen_base.verify_chunks()
        except (RequestError, StoreUnavailableError) as error:
            return RequestError(ErrorCode.UNAVAILABLE, f"{self.name} declines: {error}")
        except OSError as error:
            self._raise_alert("vote", f"cannot store version {manifest.number}: {error}")
            return RequestError(ErrorCode.STORAGE_FULL, f"{self.name} declines: {error}")
        self._alerts.pop("vote", None)
        return None

    async def _copy_candidate(self, request: VoteRequest) -> None:
        """Prefer the workers of this region, so that the steps cross to it only once."""
        store = partial(
            self._version_store.store_candidate,
            request.record,
            is_early=request.is_early,
            verified_indexes=request.verified_indexes,
            late_residual_indexes=request.late_residual_indexes,
        )
        routing = request.region_routings.get(self.region or "", request.routing)
        if routing != request.routing:
            try:
                await store(routing)
                return
            except RequestError as error:
                logger.info("the workers of region %s lack the candidate: %s", self.region, error)
        await store(request.routing)

    async def _read_chain(self, _: Peer, request: ChainRequest) -> Chain:
        return Chain(records=tuple(await self.history.serve_chain(request)))

    async def _list_ancestors(self, _: Peer, request: ChainRequest) -> AncestorList:
        return self.history.list_ancestors(request.newest, request.max_count)

    async def _read_chunks(self, _: Peer, request: ChunkRequest) -> AsyncIterator[Frame]:
        for position, digest in enumerate(request.digests):
            if (payload := await self._read_chunk(digest)) is None:
                payload = await self._recompute_step(digest)
            if payload is not None:
                yield Frame(position, payload)

    async def _recompute_step(self, digest: str) -> memoryview | None:
        if not (entry := self._version_store.find_exact_step(digest)):
            return None
        step, result_digest = entry
        base = await self._read_chunk(step.base_digest)
        if base is None or (result := await self._read_chunk(result_digest)) is None:
            return None
        return await asyncio.to_thread(recompute_step, step, base, result)

    async def _verify_chunk(self, digest: str) -> memoryview | None:
        return await self._read_chunk(digest, DiskCheck())

    async def _read_chunk(self, digest: str, check: DiskCheck | None = None) -> memoryview | None:
        with self._repair_corruption():
            return await asyncio.to_thread(self._chunks.read_chunk, digest, check)

    @contextlib.contextmanager
    def _repair_corruption(self) -> Iterator[None]:
        """Request a repair if the block's reads find a fault."""
        corrupt_count = self._chunks.corrupt_count
        yield
        if self._chunks.corrupt_count > corrupt_count:
            self._request_maintenance()

    async def _get_status(self, _peer: Peer, _request: Empty) -> ReplicaStatus:
        return self.get_status()

    def has_lost_data(self) -> bool:
        """Return whether a witness has exposed this disk, or the leader's history, as outdated."""
        evidence = self._witnesses.disk_evidence
        return bool(self.coordinator.find_loss()) or evidence.blocking_witness is not None

    def get_current_number(self) -> int | None:
        """Return etcd's latest version, unless this disk or a witness contradicts its state."""
        if (state := self.state) is None or self._find_version_above(state) or self.has_lost_data():
            return None
        return state.latest.number

    def read_action_count(self) -> int | None:
        """Return the length of the audit log in the latest version, if this disk has its record."""
        record = self._records.read_record(state.latest) if (state := self.state) else None
        return record.ledger.action_count if record else None

    def get_status(self) -> ReplicaStatus:
        disk_alert = self.disk.find_alert()
        alerts = (
            *self._alerts.values(),
            disk_alert,
            self.coordinator.find_loss(),
            self.file_limit.find_alert(),
        )
        disk_usage = self._chunks.directories.read_usage()
        return ReplicaStatus(
            name=self.name,
            region=self.region,
            stored_version=self._version_store.stored_version,
            # `_is_caught_up` also holds while etcd is empty, which the first vote requires.
            is_caught_up=self._is_caught_up
            and self.state is not None
            and self._version_store.has_retained_versions(self.state)
            and self._frozen_base.is_verified
            and self.history.has_old_records,
            is_ahead_of_etcd=bool(self.state and self._find_version_above(self.state)),
            has_disk_alert=disk_alert is not None,
            is_term_starting=self.coordinator.is_term_starting,
            free_disk_bytes=disk_usage.free,
            total_disk_bytes=disk_usage.total,
            leader=self.coordinator.election.leader,
            latest_version=self.state.latest.number if self.state else None,
            etcd_state=self._supervisor.describe_state() if self._supervisor else None,
            corrupt_chunk_count=self._chunks.corrupt_count,
            alerts=tuple(str(alert) for alert in alerts if alert),
        )

    def _get_state(self) -> ClusterState | None:
        context = self.coordinator.context
        return context.state_store.state if context else self.state

    def _get_revoked_ids(self) -> tuple[str, ...] | None:
        state = self._get_state()
        return state.revoked_credentials if state else None

    def _get_state_age_seconds(self) -> float:
        return get_monotonic_time() - self._state_read_at

    def _check_peer(self, peer: Peer) -> None:
        check_revocation(peer, self._get_revoked_ids(), self._get_state_age_seconds())
        if peer.access:
            self._check_registration(peer)

    def _check_registration(self, operator: Peer) -> None:
        """Refuse a named operator whose record a restore has lost, on the replica's routes too."""
        if context := self.coordinator.context:
            get_operator(context.state_store.state, operator)
        elif self.state:
            try:
                get_operator(self.state, operator)
            except RequestError as error:  # the next read of the state may have a new record
                raise RequestError(ErrorCode.UNAVAILABLE, error.detail) from None

    def _raise_alert(self, activity: str, message: str) -> None:
        logger.error("%s", message)
        self._alerts[activity] = message
