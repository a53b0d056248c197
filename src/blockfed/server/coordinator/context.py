"""The state that one leader's control loops and request handlers share."""

import itertools
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence

from blockfed.concurrency import Signal, get_monotonic_time
from blockfed.model.layout import Layout
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.extension import ExtendRequest
from blockfed.protocol.limits import RateLimiter
from blockfed.protocol.operators import LostWorker
from blockfed.protocol.replicas import WorkerProbe
from blockfed.protocol.rpc import Address, Network, Peer
from blockfed.protocol.sites import Routing, SequenceId
from blockfed.protocol.throttle import ReaderThrottle
from blockfed.protocol.workers import Reconcile, WorkerInfo, WorkerReport
from blockfed.server.coordinator.recovery.witnesses import AttestationCache, WitnessTable
from blockfed.server.coordinator.rules.aggregation import Aggregation
from blockfed.server.coordinator.rules.schedule import Schedule
from blockfed.server.coordinator.rules.uploads import CompactedUploads
from blockfed.server.coordinator.state.lease_writer import LeaseWriter
from blockfed.server.coordinator.state.masking_hints import MaskingHints
from blockfed.server.coordinator.state.persisted import HolderIds, PersistenceTracker
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.coordinator.state.votes import VoteMonitor
from blockfed.server.coordinator.term import LeaderTerm
from blockfed.server.coordinator.workers.group import (
    COMMAND_TIMEOUT_SECONDS,
    MIN_COMMAND_BYTES_PER_SECOND,
    Assignment,
    WorkerGroup,
)
from blockfed.server.coordinator.workers.pool import WorkerPool
from blockfed.server.coordinator.workers.worker_probes import WorkerProber
from blockfed.server.deployment.federation import Federation
from blockfed.server.metadata.leadership import Leadership

TICK_SECONDS = 0.25  # the longest wait of a control loop for its signal
REDECLARATION_SECONDS = 5  # for sites to find a new leader
# Each completion costs a command to every worker. An acceptance restores the site's burst.
ERROR_BURST = 10
ERRORS_PER_SECOND = 0.01
LEASE_BURST = 100
LEASES_PER_SECOND = 2
COMPLETION_BURST = 16
COMPLETIONS_PER_SECOND = 0.5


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

        self.scheduler_signal = Signal()  # the scheduler may have something to do
        self.version_signal = Signal()  # a version committed, or the term ended
        self.site_signals: defaultdict[str, Signal] = defaultdict(Signal)  # its update changed

        self.updates, self.uploads = state_store.updates, state_store.updates.uploads
        self.first_round_number = state_store.round.number  # of this term
        self.avoided_workers: dict[str, tuple[Address, ...]] = {}  # by site, in its last upload
        self.completion_limiter = RateLimiter(
            "completions", COMPLETION_BURST, COMPLETIONS_PER_SECOND
        )
        self.lease_limiter = RateLimiter("leases", LEASE_BURST, LEASES_PER_SECOND)
        self.error_limiter = RateLimiter("error reports", ERROR_BURST, ERRORS_PER_SECOND)
        self.vote_monitor = VoteMonitor()
        self.lease_writer = LeaseWriter(state_store)
        self.schedule = self.build_schedule()
        self.rollback_number: int | None = None  # a rollback that an operator requested
        self.extension_request: tuple[Peer, ExtendRequest] | None = None  # likewise
        self.last_error: RequestError | None = None  # of a step in the open round
        self.activity = "the workers' reports to a new leader"  # what the scheduler waits for
        self.is_recovering = True  # still collecting the grants of earlier leaders
        pool = WorkerPool(
            network,
            federation.cluster.worker_timeout_seconds,
            self._build_reconcile,
            self._handle_report,
            self.scheduler_signal.notify,
            self._record_lost_worker,
        )
        self.group = WorkerGroup(pool)
        self.refresh_update_bytes()

    @property
    def layout(self) -> Layout:
        return self.state_store.round.layout

    @property
    def model_transfer_timeout(self) -> float:
        return COMMAND_TIMEOUT_SECONDS + self.layout.size / MIN_COMMAND_BYTES_PER_SECOND

    def get_holder_ids(self) -> HolderIds:
        placement, members = self.state_store.placement, self.group.pool.members.items()
        staying_ids = frozenset(i for i, m in members if m.report and not m.report.is_draining)
        return placement.worker_ids if placement else frozenset(), staying_ids

    def refresh_update_bytes(self) -> None:
        encoding = self.state_store.encodings.upload[0]
        self.group.pool.update_bytes = self.layout.compute_transfer_size(
            self.layout.blocks, encoding
        )

    def select_read_routing(self) -> Routing | None:
        """Until its first assignment, a new leader sends readers to its predecessor's workers."""
        placement = self.state_store.placement
        if (
            self.group.assignment
            or not placement
            or placement.worker_ids.isdisjoint(self.group.pool.members)
        ):
            return self.group.routing
        return placement.routing

    def issue_sequence_id(self) -> SequenceId:
        return SequenceId(self.leadership.epoch, next(self._sequence))

    def build_worker_probe(self, persisted_id: SequenceId | None = None) -> WorkerProbe:
        """Return the probe for a persisted update's chunks, or else for the accumulators."""
        state, placement = self.state_store.state, self.state_store.placement
        workers = {worker.worker_id: worker for worker in (placement.workers if placement else ())}
        workers |= {worker_id: member.info for worker_id, member in self.group.pool.members.items()}
        revoked_credentials = set(state.revoked_credentials)
        return WorkerProbe(
            sequence_id=self.issue_sequence_id(),
            workers=tuple(
                w for w in workers.values() if w.credential_id not in revoked_credentials
            ),
            feature_level=state.feature_level,
            last_batch_ids={} if persisted_id else self.state_store.round.last_batch_ids,
            persisted_id=persisted_id,
        )

    def build_schedule(self) -> Schedule:
        state, now = self.state_store.state, get_monotonic_time()
        duration_seconds = state.settings.rounds.duration_seconds
        schedule = Schedule(now, state.deadline - time.time(), duration_seconds)
        schedule.extend_for_sites(self.state_store.list_voided_sites(), now)
        return schedule

    def start_round(self) -> None:
        """Schedule the round that a commit has opened, and wake everyone who waits for that."""
        self.schedule, self.last_error = self.build_schedule(), None
        self.observations.record_version(self.state_store.round.parent)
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
            self.group.pool.request_reconcile()

    def set_activity(self, description: str) -> None:
        self.activity = description

    def record_error(self, error: RequestError) -> None:
        self.last_error = error
        if error.code is ErrorCode.MISSING_STATE:  # `prepare` does not compare the weights in a sum
            self.dissolve_groups(self.uploads.list_groups())
        self.schedule.clear_cutoff()

    def end_recovery(self) -> None:
        self.is_recovering = False
        self.schedule.extend_for_sites(
            self.uploads.by_site, get_monotonic_time(), REDECLARATION_SECONDS
        )

    def set_assignment(self, new: Assignment | None) -> None:
        old, self.group.assignment = self.group.assignment, new
        self.group.assignment_signal.notify()
        # These sites were on time, but may now have to resend the chunks that moved.
        uploads = {i: u for i, u in self.uploads.by_upload_id.items() if u.completion or u.group}
        self.uploads.record_progress(uploads, now := get_monotonic_time())
        if old and new and old.placement != new.placement:
            self.schedule.extend_for_sites((upload.site for upload in uploads.values()), now)
        if new:
            self.publish_changes(self.uploads.by_site)

    def dissolve_groups(self, groups: Iterable[CompactedUploads]) -> None:
        """Have the members' sites, which were on time, ask for a new grant and resend."""
        uploads = [upload for group in groups for upload in group.members]
        self.uploads.exclude_from_groups(uploads)  # others' faults cost each at most one resend
        for upload in uploads:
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

    def publish_changes(self, sites: Iterable[str]) -> None:
        """Let workers free what is no longer needed, and wake `sites` and the waiting uploads."""
        self.group.pool.request_reconcile()
        self.group.admission_signal.notify()
        for site in sites:
            self.site_signals[site].notify()

    def _build_reconcile(self, worker: WorkerInfo) -> Reconcile:
        return Reconcile.model_construct(  # validating every upload ID for every worker is slow
            sequence_id=self.issue_sequence_id(),
            worker_id=worker.worker_id,
            last_batch_ids=self.state_store.round.last_batch_ids,
            open_batch_id=self.group.open_batch_id,
            live_upload_ids=None if self.is_recovering else tuple(self.uploads.by_upload_id),
            persisted_ids=self.persisted.list_ids(),
            grant_key=self.state_store.state.grant_key,
            revoked_credentials=self.state_store.state.revoked_credentials,
            is_needed=self._is_worker_needed(worker),
            attestation=self.attestations.attest_state(),
            is_closing=self.is_closing,
        )

    def _is_worker_needed(self, worker: WorkerInfo) -> bool:
        """Return whether a drain must wait, for a new placement or for copies of its disk."""
        placement, table = self.state_store.placement, self.persisted
        if not self.group.pool.has_eligible_worker():
            return False
        if placement and worker.worker_id in placement.worker_ids:
            return True
        member = self.group.pool.members.get(worker.worker_id)
        if member and member.report and not member.report.is_draining:
            return True  # its drain may have begun since that report
        if not table.updates:
            return False
        is_checked = self.get_holder_ids() == table.checked_holder_ids
        return not is_checked or bool(table.list_unchecked_updates())

    def _record_lost_worker(self, worker: WorkerInfo) -> None:
        node = worker.address.node
        if all(
            member.info.address.node != node for member in self.group.pool.list_responsive_members()
        ):
            lost_worker = LostWorker(
                machine=worker.machine, credential_id=worker.credential_id, lost_at=time.time()
            )
            self.observations.lost_workers.setdefault(node, lost_worker)

    def _handle_report(self, worker: WorkerInfo, report: WorkerReport) -> None:
        self.observations.lost_workers.pop(worker.address.node, None)
        now = get_monotonic_time()
        if self.group.assignment:
            self.group.assignment.balancer.record_served_bytes(
                worker.worker_id, report.served_bytes, now
            )
        self.uploads.record_progress(report.active_upload_ids, now)
        for grant in report.grants if self.is_recovering else ():
            # Whether the update is already final is checked again before it joins a batch.
            # Its blocks are unknown if the history has lost an extension.
            if grant.declaration.example_counts.keys() <= self.layout.blocks.keys():
                self.updates.adopt_grant(grant, now)
