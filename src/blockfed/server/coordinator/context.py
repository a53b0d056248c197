"""The state that one leader's control loops and request handlers share."""

import asyncio
import itertools
import logging
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence

from blockfed.concurrency import Signal, get_monotonic_time
from blockfed.model.layout import Layout
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.extension import ExtendRequest
from blockfed.protocol.limits import RateLimiter
from blockfed.protocol.monitoring import RoundTiming
from blockfed.protocol.operators import LostWorker
from blockfed.protocol.regions import RegionChoice
from blockfed.protocol.replicas import WorkerProbe
from blockfed.protocol.rpc import Address, Network, Peer
from blockfed.protocol.sites import Routing, SequenceId
from blockfed.protocol.throttle import ReaderThrottle
from blockfed.protocol.versioning import Feature
from blockfed.protocol.workers import Reconcile, WorkerInfo, WorkerReport
from blockfed.server.coordinator.recovery.witnesses import AttestationCache, WitnessTable
from blockfed.server.coordinator.replica_status import get_replica_statuses
from blockfed.server.coordinator.rules.aggregation import Aggregation
from blockfed.server.coordinator.rules.schedule import Schedule
from blockfed.server.coordinator.rules.uploads import CompactedUploads
from blockfed.server.coordinator.rules.worker_groups import list_recorded_groups, record_workers
from blockfed.server.coordinator.state.lease_writer import LeaseWriter
from blockfed.server.coordinator.state.masking_hints import MaskingHints
from blockfed.server.coordinator.state.persisted import HolderIds, PersistenceTracker
from blockfed.server.coordinator.state.reader_list import ReaderList
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.coordinator.state.votes import ResidualStatus, VoteMonitor
from blockfed.server.coordinator.term import LeaderTerm
from blockfed.server.coordinator.workers import group_choice
from blockfed.server.coordinator.workers.group import (
    COMMAND_TIMEOUT_SECONDS,
    MIN_COMMAND_BYTES_PER_SECOND,
    Assignment,
    WorkerGroup,
)
from blockfed.server.coordinator.workers.pool import WorkerEntry, WorkerPool
from blockfed.server.coordinator.workers.worker_probes import WorkerProber
from blockfed.server.deployment.federation import Federation
from blockfed.server.metadata.leadership import Leadership

TICK_SECONDS = 0.25  # the longest wait of a control loop for its signal
# Each completion costs a command to every worker. An acceptance restores the site's burst.
ERROR_BURST = 10
ERRORS_PER_SECOND = 0.01
LEASE_BURST = 100
LEASES_PER_SECOND = 2
COMPLETION_BURST = 16
COMPLETIONS_PER_SECOND = 0.5

logger = logging.getLogger(__name__)


class LeaderContext(LeaderTerm):
    def __init__(
        self,
        federation: Federation,
        replicas: Sequence[Address],
        network: Network,
        leadership: Leadership,
        state_store: StateStore,
        witnesses: WitnessTable,
        throttle: ReaderThrottle,
        prober: WorkerProber,
    ) -> None:
        super().__init__(leadership, state_store)
        self.federation = federation
        self.replicas = replicas
        self.network = network
        self.aggregation = Aggregation()
        self.masking_hints = MaskingHints(state_store)
        self.persisted = PersistenceTracker(state_store)
        self.attestations = AttestationCache(witnesses, state_store)
        self.prober = prober
        self._throttle = throttle
        self._sequence = itertools.count(1)
        self.catalog_signal = Signal()  # a further study is added or archived
        self._reader_list = ReaderList(state_store, self.issue_sequence_id)

        self.scheduler_signal = Signal()  # the scheduler may have something to do
        self.version_signal = Signal()  # a version committed, or the term ended
        self.site_signals: defaultdict[str, Signal] = defaultdict(Signal)  # its update changed

        self.updates = state_store.updates
        self.first_round_number = state_store.round.number  # of this term
        self.avoided_workers: dict[str, tuple[Address, ...]] = {}  # by site, in its last upload
        self.completion_limiter = RateLimiter(
            "completions", COMPLETION_BURST, COMPLETIONS_PER_SECOND
        )
        self.lease_limiter = RateLimiter("leases", LEASE_BURST, LEASES_PER_SECOND)
        self.error_limiter = RateLimiter("error reports", ERROR_BURST, ERRORS_PER_SECOND)
        self.latest_timing: RoundTiming | None = None
        self.server_limits: dict[str, bool] = {}  # by site: whether they slowed its last upload
        self.vote_monitor = VoteMonitor()
        self.residual_status = ResidualStatus()
        self.lease_writer = LeaseWriter(state_store)
        self.schedule = self.build_schedule()
        self.rollback_number: int | None = None  # a rollback that an operator requested
        self.extension_request: tuple[Peer, ExtendRequest] | None = None  # likewise
        self.last_error: RequestError | None = None  # of a step in the open round
        self.failed_at = 0.0  # the time of `last_error`
        self.activity = "the workers' reports to a new leader"  # what the scheduler waits for
        self.groups: dict[str, WorkerGroup] = {}  # by name
        self.new_groups: asyncio.Queue[WorkerGroup] = asyncio.Queue()  # without control loops yet
        for placement in state_store.placements.values():
            group = self.ensure_group(placement.workers[0])
            group.is_active = group.is_recovering = True
            for worker in placement.workers:
                group.pool.register_workers([worker], prober.measure_silence(worker))
            group.pool.set_placement(placement)
        for name, site in self.observations.sites.items():
            if site.group_name is not None and site.group_name in self.groups:
                self.groups[site.group_name].sites.add(name)

    @property
    def layout(self) -> Layout:
        return self.state_store.round.layout

    @property
    def model_transfer_timeout(self) -> float:
        return COMMAND_TIMEOUT_SECONDS + self.layout.size / MIN_COMMAND_BYTES_PER_SECOND

    @property
    def spans_regions(self) -> bool:
        """Whether a sum or a candidate can reach a worker or a replica of another region."""
        regions = {self.groups[name].region for name in self.state_store.placements}
        replica_regions = self.state_store.state.replica_regions.values()
        return any(regions) and len(regions.union(replica_regions)) > 1

    def ensure_group(self, worker: WorkerInfo) -> WorkerGroup:
        """Return the group of `worker`, which its first worker creates."""
        if (name := worker.group_name) not in self.groups:
            pool = WorkerPool(
                self.network,
                self.federation.cluster.worker_timeout_seconds,
                self._build_reconcile,
                self._handle_report,
                self.scheduler_signal.notify,
                self._record_lost_worker,
                lambda: self.state_store.state.supports_feature(Feature.PEER_PROBES),
            )
            self.groups[name] = WorkerGroup(name, worker.region, pool, self.updates.queues[name])
            self.new_groups.put_nowait(self.groups[name])
            self.refresh_update_bytes()
        return self.groups[name]

    def list_known_groups(self) -> list[WorkerGroup]:
        """Return all groups but the retired ones."""
        placements = self.state_store.placements
        return [g for g in self.groups.values() if g.pool.members or g.name in placements]

    def list_worker_regions(self) -> set[str | None]:
        """Return the regions of all groups but the retired ones. None is the default group's."""
        regions = {group.region for group in self.list_known_groups()}
        group_names = list_recorded_groups(self.state_store.state)  # a backup has no placements
        return regions.union(name.partition("/")[0] for name in group_names)

    def can_retire_group(self, name: str) -> bool:
        """Return whether the group is lost, and each of its workers is revoked or has moved."""
        group, revoked_ids = self.groups[name], self.state_store.state.revoked_credentials
        if name in list_recorded_groups(self.state_store.state):
            return False
        # Not node names, which the workers of several groups may share.
        live_workers = [member.info for member in self.list_members() if member.report]
        live_addresses = {worker.address for worker in live_workers}
        departed_ids = {*revoked_ids, *(worker.credential_id for worker in live_workers)}
        has_sums = name in self.state_store.round.last_batch_ids
        return not (group.is_active or group.pool.members or has_sums) and all(
            worker.credential_id in departed_ids or worker.address in live_addresses
            for worker in self.state_store.placements[name].workers
        )

    def list_members(self) -> list[WorkerEntry]:
        return [member for group in self.groups.values() for member in group.pool.members.values()]

    def list_assignments(self) -> list[Assignment]:
        """Return them in the order of their groups' names, in which sums are added."""
        return [group.assignment for _, group in sorted(self.groups.items()) if group.assignment]

    def has_fallback(self, group: WorkerGroup) -> bool:
        return any(other.assignment for other in self.groups.values() if other is not group)

    def select_upload_group(
        self, choice: RegionChoice | None, current_name: str | None, site: str = ""
    ) -> WorkerGroup | None:
        """Return the group for an update, which stays in group `current_name` if it can."""
        groups, choice = self.groups.values(), choice or group_choice.NO_CHOICE
        return group_choice.select_upload_group(
            groups,
            group_choice.spread_displaced_site(groups, choice, site),
            self.state_store.round.group_update_counts,
            None if current_name is None else self.groups.get(current_name),
            lambda group: group_choice.compute_penalty(group, site, get_monotonic_time()),
            is_masked=self.federation.secure_aggregation is not None,
        )

    def record_site_group(self, site: str, group: WorkerGroup) -> None:
        group.sites.add(site)
        observation = self.observations.sites[site]
        observation.group_name = group.name or None
        if group.region and group.region not in observation.used_regions:
            observation.used_regions += (group.region,)

    async def record_replica_regions(self) -> None:
        """A replica that does not answer keeps its last region."""
        statuses = await get_replica_statuses(self.network, self.replicas)
        old = self.state_store.state.replica_regions
        regions = {name: s.region if s else old.get(name) for name, s in statuses.items()}
        if (new := {name: region for name, region in regions.items() if region}) != old:
            await self.state_store.change_state(
                lambda state: state.replace(replica_regions=new), None
            )

    async def record_worker_groups(self) -> None:
        workers = [member.info for member in self.list_members() if member.report]
        state = self.state_store.state
        if record_workers(state, workers).worker_groups != state.worker_groups:
            await self.state_store.change_state(lambda old: record_workers(old, workers), None)

    def get_holder_ids(self) -> HolderIds:
        placed_ids = frozenset(
            worker.worker_id for worker in self.state_store.list_placed_workers()
        )
        staying = (m for m in self.list_members() if m.report and not m.report.is_draining)
        return placed_ids, frozenset(member.info.worker_id for member in staying)

    def refresh_update_bytes(self) -> None:
        encoding = self.state_store.encodings.upload[0]
        size = self.layout.compute_transfer_size(self.layout.blocks, encoding)
        for group in self.groups.values():
            group.pool.table.update_bytes = size

    def select_read_routing(self, group: WorkerGroup) -> Routing | None:
        """Until its first assignment, a new leader sends readers to its predecessor's workers."""
        placement = self.state_store.placements.get(group.name)
        if group.assignment or not placement or placement.worker_ids.isdisjoint(group.pool.members):
            return group.routing
        # The group may have been lost during an extension.
        return placement.routing if len(placement.owners) >= len(self.layout.chunks) else None

    def issue_sequence_id(self) -> SequenceId:
        return SequenceId(self.leadership.epoch, next(self._sequence))

    def build_worker_probe(
        self, group: WorkerGroup, persisted_id: SequenceId | None = None
    ) -> WorkerProbe:
        """Return the probe for a persisted update's chunks, or else for the accumulators."""
        state, placement = self.state_store.state, self.state_store.placements.get(group.name)
        workers = {worker.worker_id: worker for worker in (placement.workers if placement else ())}
        workers |= {worker_id: member.info for worker_id, member in group.pool.members.items()}
        revoked_credentials = set(state.revoked_credentials)
        return WorkerProbe(
            sequence_id=self.issue_sequence_id(),
            workers=tuple(
                w for w in workers.values() if w.credential_id not in revoked_credentials
            ),
            feature_level=state.feature_level,
            last_batch_ids={}
            if persisted_id
            else self.state_store.round.get_last_batch_ids(group.name),
            persisted_id=persisted_id,
        )

    def build_schedule(self) -> Schedule:
        state, now = self.state_store.state, get_monotonic_time()
        duration_seconds = state.settings.rounds.duration_seconds
        schedule = Schedule(now, state.deadline - time.time(), duration_seconds)
        schedule.extend_for_sites(self.state_store.list_voided_sites(), now)
        void_times = self.state_store.round.sealed_void_times
        schedule.resume_member_wait([now - max(0, time.time() - at) for at in void_times])
        return schedule

    def await_expiring_updates(self) -> None:
        """Extend the round for the voided updates that would be stale in the next one.

        One from an earlier round needs an upload, which shows that its site is running.
        """
        open_round, settings = self.state_store.round, self.state_store.state.settings
        for acceptance in self.state_store.list_pending_acceptances():
            site = acceptance.update.site
            upload = self.updates.get_update(site, acceptance.update.update_id).upload
            is_current = upload or acceptance.round_number == open_round.number
            if is_current and not open_round.can_wait(acceptance.update.base_version, settings):
                self.await_site(site)

    def await_site(self, site: str) -> None:
        """Extend the round for `site`, even if its group is lost."""
        for sites in self.schedule.excused_sites.values():
            sites.discard(site)
        if upload := self.updates.uploads_by_site.get(site):
            upload.may_be_deferred = False
        self.schedule.extend_for_sites([site], get_monotonic_time())

    def start_round(self) -> None:
        """Schedule the round that a commit has opened, and wake everyone who waits for that."""
        self.schedule, self.last_error = self.build_schedule(), None
        self.observations.record_version(self.state_store.round.parent)
        for group in self.groups.values():
            group.failure_count, group.sites = 0, set(group.uploads.by_site)
        self.await_expiring_updates()
        self.refresh_update_bytes()
        self.set_closing(False)
        self.version_signal.notify()
        self.publish_changes(list(self.site_signals))

    @property
    def is_closing(self) -> bool:
        return self._throttle.is_enabled

    def set_closing(self, is_closing: bool) -> None:
        """Have this replica and the workers throttle readers, or stop that."""
        if is_closing != self._throttle.is_enabled:
            self._throttle.set_enabled(is_closing)
            self.request_reconcile()

    def request_reconcile(self) -> None:
        for group in self.groups.values():
            group.pool.request_reconcile()

    def set_activity(self, description: str) -> None:
        self.activity = description

    def record_error(self, error: RequestError, group: WorkerGroup | None = None) -> None:
        """Record the failure of a step of `group`, or else of a step of all groups."""
        logger.warning("round %d: %s", self.state_store.round.number, error)
        self.last_error, self.failed_at = error, get_monotonic_time()
        # `prepare` does not compare the weights in a sum.
        if group and error.code is ErrorCode.MISSING_STATE:
            self.dissolve_compactions(group.uploads.list_compactions())
        self.schedule.clear_cutoff()

    def set_assignment(self, group: WorkerGroup, new: Assignment | None) -> None:
        old, group.assignment = group.assignment, new
        group.assignment_signal.notify()
        # These sites were on time, but may now have to resend the chunks that moved.
        uploads = {
            i: u for i, u in group.uploads.by_upload_id.items() if u.completion or u.compaction
        }
        group.uploads.record_progress(uploads, now := get_monotonic_time())
        if old and new and old.placement != new.placement:
            self.schedule.extend_for_sites((upload.site for upload in uploads.values()), now)
        if new:
            self.schedule.excused_sites.pop(group.name, None)
            # A site without an allowed, active group waits without an upload.
            sites = group.uploads.by_site if group.is_active else self.site_signals
            group.is_active = True
            self.publish_changes(list(sites), group)

    def dissolve_compactions(self, compactions: Iterable[CompactedUploads]) -> None:
        """Have the members' sites, which were on time, ask for a new grant and resend."""
        uploads = [upload for compaction in compactions for upload in compaction.members]
        for upload in uploads:  # others' faults cost each at most one resend
            self.updates.queues[upload.group_name].exclude_from_compactions([upload])
            self.updates.remove_upload(upload)  # its memory is no longer reserved
        if sites := [upload.site for upload in uploads]:
            self.schedule.extend_for_sites(sites, get_monotonic_time())
            self.publish_changes(sites)

    def set_rollback_number(self, number: int | None) -> None:
        self.rollback_number = number
        self.scheduler_signal.notify()

    def set_extension_request(self, request: tuple[Peer, ExtendRequest] | None) -> None:
        self.extension_request = request
        self.scheduler_signal.notify()

    def publish_changes(self, sites: Iterable[str], group: WorkerGroup | None = None) -> None:
        """Let workers free what is no longer needed, and wake `sites` and the waiting uploads."""
        for changed_group in [group] if group else self.groups.values():
            changed_group.pool.request_reconcile()
            changed_group.admission_signal.notify()
        for site in sites:
            self.site_signals[site].notify()

    def _build_reconcile(self, worker: WorkerInfo) -> Reconcile:
        group = self.groups[worker.group_name]
        member = group.pool.members.get(worker.worker_id)
        report = member.report if member else None
        list_id, credential_ids = self._reader_list.build_fields(report)
        return Reconcile.model_construct(  # validating every upload ID for every worker is slow
            sequence_id=self.issue_sequence_id(),
            worker_id=worker.worker_id,
            last_batch_ids=self.state_store.round.get_last_batch_ids(group.name),
            open_batch_id=group.open_batch_id,
            live_upload_ids=None if group.is_recovering else tuple(group.uploads.by_upload_id),
            persisted_ids=self.persisted.list_ids(worker.region),
            grant_key=self.state_store.state.grant_key,
            revoked_credentials=self.state_store.state.revoked_credentials,
            is_needed=self._is_worker_needed(worker) or self._are_residuals_pending(),
            attestation=self.attestations.attest_state(),
            is_closing=self.is_closing,
            reader_list_id=list_id,
            reader_credentials=credential_ids,
        )

    def _are_residuals_pending(self) -> bool:
        """Return whether the replicas may still have to read the latest residuals from workers."""
        status, latest = self.residual_status, self.state_store.round.parent
        return (
            bool(latest.residual_digests)
            and self.state_store.state.supports_feature(Feature.LATE_RESIDUALS)
            and status.stored_digest != latest.digest
        )

    def _is_worker_needed(self, worker: WorkerInfo) -> bool:
        """Return whether a drain must wait, for a new placement or for copies of its disk."""
        group = self.groups[worker.group_name]
        placement, table = self.state_store.placements.get(group.name), self.persisted
        if not group.pool.has_eligible_worker():
            return False
        if placement and worker.worker_id in placement.worker_ids:
            return True
        member = group.pool.members.get(worker.worker_id)
        if member and member.report and not member.report.is_draining:
            return True  # its drain may have begun since that report
        if not table.updates:
            return False
        is_checked = self.get_holder_ids() == table.checked_holder_ids
        return not is_checked or any(
            u.group_name == group.name for u in table.list_unchecked_updates()
        )

    def _record_lost_worker(self, worker: WorkerInfo) -> None:
        node = worker.address.node
        if all(member.info.address.node != node for member in self.list_members() if member.report):
            lost_worker = LostWorker(
                machine=worker.machine, credential_id=worker.credential_id, lost_at=time.time()
            )
            self.observations.lost_workers.setdefault(node, lost_worker)

    def _handle_report(self, worker: WorkerInfo, report: WorkerReport) -> None:
        self.observations.lost_workers.pop(worker.address.node, None)
        now, group = get_monotonic_time(), self.groups[worker.group_name]
        if group.assignment:
            group.assignment.balancer.record_served_bytes(
                worker.worker_id, report.served_bytes, now
            )
        group.uploads.record_progress(report.active_upload_ids, now)
        counted_bases = self.state_store.round.parent.ledger.last_counted_bases
        for grant in report.grants if group.is_recovering else ():
            if grant.declaration.base.number <= counted_bases.get(grant.site, -1):
                continue  # a closing batch's upload, which must not delay its site's next update
            # Whether the update is already final is checked again before it joins a batch.
            # Its blocks are unknown if the history has lost an extension.
            if grant.declaration.example_counts.keys() <= self.layout.blocks.keys():
                self.updates.adopt_grant(grant, now)
