"""The coordinator of one replica: it campaigns, leads for a term, and campaigns again.

A detector ends a term with `ResignationError`, and `run` then names the best of its candidates:

- The leader is unreachable, slow or distant: `rules/leader_policy.py` decides.
- Its votes fail for 12 s, or it reaches no worker for 12 s: The next election decides.
- A site needs a relay, and no follower can open a connection to the leader for 12 s: A follower
  succeeds it, if a connected majority is healthy and reaches the workers and the mask service.
- Only followers reach the mask service, a worker group, an accumulator or a persisted chunk: Such a
  follower succeeds it, for the workers at most three times in a round.
"""

import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import NoReturn

from blockfed.concurrency import Signal, get_monotonic_time, run_until_first
from blockfed.model.record import compute_digest
from blockfed.protocol import control, evaluation, leases, membership, operators, sites, workers
from blockfed.protocol.activity import GET_AGREEMENT, GET_SITE_ACTIVITY
from blockfed.protocol.budget import MERGE_CHARGES
from blockfed.protocol.code import endpoints as code
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.extension import CHECK_EXTENSION, EXTEND_MODEL
from blockfed.protocol.home.messages import POLL_RESULTS, SEND_CALLS
from blockfed.protocol.masks import GET_MASK_LIMITS
from blockfed.protocol.persistence import PERSIST_UPDATE
from blockfed.protocol.regions import GET_REGIONS
from blockfed.protocol.replicas import PROBE_CONNECTIONS, PROBE_REPLICA, PROBE_WORKERS, VoteRequest
from blockfed.protocol.rounds import GET_ROUND
from blockfed.protocol.rpc import Address, Call, Empty, Network, Peer, Reply, Request, Role, Router
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.statistics import GET_STATISTICS, REPORT_STATISTICS
from blockfed.protocol.study import ENROLLMENT_ENDPOINTS, REPORT_ERROR, SET_FINISHED
from blockfed.protocol.throttle import ReaderThrottle
from blockfed.protocol.versioning import PROTOCOL_VERSION, check_protocol_version
from blockfed.protocol.witnesses import Attestation, WitnessReport
from blockfed.security.grants import generate_grant_key
from blockfed.server.coordinator import api
from blockfed.server.coordinator.agreement import measure_agreement
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.feature_level import maintain_feature_level, record_reissue
from blockfed.server.coordinator.home.sessions import HomeSessions
from blockfed.server.coordinator.masking.masked_round import MaskedAggregation
from blockfed.server.coordinator.records import (
    STATE_KEY,
    ClusterState,
)
from blockfed.server.coordinator.recovery.connection_probes import ConnectionProber
from blockfed.server.coordinator.recovery.replica_probes import ReplicaProber
from blockfed.server.coordinator.recovery.restore import load_restore_point
from blockfed.server.coordinator.recovery.succession import Succession
from blockfed.server.coordinator.recovery.version_loss import LossGuard, VersionLoss
from blockfed.server.coordinator.recovery.witnesses import WitnessTable
from blockfed.server.coordinator.revocations import RevokedNodeCache, send_mask_revocations
from blockfed.server.coordinator.rounds.successors import list_eligible_followers
from blockfed.server.coordinator.scheduler import RoundScheduler
from blockfed.server.coordinator.state.history import VersionHistory
from blockfed.server.coordinator.state.initial_state import write_initial_state
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.coordinator.state.votes import collect_votes
from blockfed.server.coordinator.workers.worker_probes import WorkerProber
from blockfed.server.deployment.federation import Federation
from blockfed.server.mask_client import MaskClient
from blockfed.server.metadata.leadership import (
    Election,
    Leadership,
    LeadershipLostError,
    ResignationError,
)
from blockfed.server.metadata.member import MemberSupervisor
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError
from blockfed.storage.disk_monitor import DiskMonitor
from blockfed.transport.leader import Backoff
from blockfed.transport.rerouting import OpenTunnel, ReroutingNetwork

TERM_START_TIMEOUT_SECONDS = 1
TERM_START_ATTEMPT_COUNT = 3  # that fail to read etcd, before the other replicas are preferred
BOOTSTRAP_ATTEMPT_COUNT = 10
ACCEPTANCE_SECONDS = 60  # for which a request to accept a loss applies; the command repeats it

logger = logging.getLogger(__name__)


class Coordinator:
    def __init__(
        self,
        name: str,
        federation: Federation,
        replicas: Sequence[Address],
        network: Network,
        store: MetadataStore,
        history: VersionHistory,
        witnesses: WitnessTable,
        throttle: ReaderThrottle,
        disk: DiskMonitor,
        supervisor: MemberSupervisor | None = None,  # None with an external etcd
        region: str | None = None,
        open_tunnel: OpenTunnel | None = None,
    ) -> None:
        self.context: LeaderContext | None = None
        # Each is called before a term serves, and returns a loop that runs until the term ends.
        self.term_loops: list[Callable[[LeaderContext], Awaitable[NoReturn]]] = []
        self.election = Election(store, name, federation.cluster.leader_timeout_seconds)
        self.replica_prober = prober = ReplicaProber(
            name, replicas, network, federation.cluster.leader_timeout_seconds, disk, region
        )
        self.connection_prober = ConnectionProber(name, replicas, network, self.election)
        prober.on_peer_relay = self.connection_prober.record_peer_relay
        prober.is_relaying = lambda: self.connection_prober.is_relaying
        prober.has_quorum = lambda: self.election.leader is not None
        self._succession = Succession(prober, self.election, supervisor)
        self.election.get_candidacy_delay = self._succession.compute_candidacy_delay
        self._prober = WorkerProber(name, replicas, network, self.election)
        self._name = name
        self._federation = federation
        self._replicas = replicas
        self._network = self._term_network = network
        if region and open_tunnel:  # the probes must see the direct links
            tunnels = {relay.node: open_tunnel(relay) for relay in replicas if relay.node != name}
            self._term_network = ReroutingNetwork(network, tunnels)
        self._store = store
        self._history = history
        self._witnesses = witnesses
        self._throttle = throttle
        self._remove_members = supervisor.remove_divergent_members if supervisor else None
        self._loss_guard: LossGuard | None = None  # while this replica leads
        self._acceptance: tuple[Peer, int, float] | None = None  # with its monotonic time
        self._term_started = Signal()
        self._home = HomeSessions(witnesses.keys)
        # By process: those whose region waits for the feature level, which they must help raise.
        self._revoked_nodes = RevokedNodeCache()
        self._has_term_started = True  # the last one that this replica acquired

    @property
    def is_term_starting(self) -> bool:
        """Whether this replica holds the leader key, but has not served in its term."""
        return self.election.leader == self._name and not (
            self._has_term_started or self.find_loss()
        )

    def add_routes(self, router: Router) -> None:
        if self._federation.secure_aggregation:  # for a leader that cannot reach the mask service
            masks = MaskClient(self._network, self._federation.mask_nodes)
            router.add_call(GET_MASK_LIMITS, lambda _peer, _request: masks.fetch_limits())
        router.add_call(PROBE_CONNECTIONS, self.connection_prober.probe_replicas)
        router.add_call(PROBE_REPLICA, self.replica_prober.answer_probe)
        router.add_call(PROBE_WORKERS, self._prober.list_reachable_chunks)
        self.add_route(router, SEND_CALLS, self._home.start_calls)
        self.add_route(router, POLL_RESULTS, self._home.poll_results)
        self.add_route(router, sites.GET_PROFILE, api.versions.get_profile)
        self.add_route(router, sites.GET_VERSION, _get_attested_version)
        self.add_route(router, GET_REGIONS, api.versions.get_regions)
        self.add_route(router, GET_ROUND, api.rounds.get_round)
        self.add_route(router, sites.GET_MASKING_PARAMETERS, api.masking.get_masking_parameters)
        self.add_route(router, control.SET_WEIGHT_CAPACITY, api.masking.set_weight_capacity)
        self.add_route(router, sites.SUBMIT_UPDATE, _submit_update)
        self.add_route(router, sites.FIND_UPDATE, api.updates.find_update)
        self.add_route(router, PERSIST_UPDATE, api.persistence.persist_update)
        self.add_route(router, evaluation.REPORT_EVALUATION, api.evaluation.report_evaluation)
        self.add_route(router, evaluation.GET_EVALUATION, api.evaluation.get_evaluation)
        self.add_route(router, evaluation.GET_POOLED_RESULTS, api.evaluation.get_pooled_results)
        self.add_route(router, evaluation.GET_SITE_RESULTS, api.evaluation.get_site_results)
        self.add_route(router, evaluation.GET_EVALUATION_OVERVIEW, api.evaluation.get_overview)
        self.add_route(router, evaluation.REQUEST_EVALUATION, api.evaluation.request_evaluation)
        self.add_route(router, evaluation.SET_EXCLUDED, api.evaluation.set_excluded)
        self.add_route(router, REPORT_STATISTICS, api.statistics.report_statistics)
        self.add_route(router, GET_STATISTICS, api.statistics.get_statistics)
        self.add_route(router, code.PUBLISH_BUNDLE, api.code.publish_bundle)
        self.add_route(router, code.ADD_SIGNATURES, api.code.add_signatures)
        self.add_route(router, code.LIST_BUNDLES, api.code.list_bundles)
        self.add_route(router, code.GET_ARCHIVE_PART, api.code.get_archive_part)
        self.add_route(router, code.POLL_CODE, api.code.poll_code)
        self.add_route(router, GET_AGREEMENT, api.agreement.get_agreement)
        self.add_route(router, MERGE_CHARGES, api.budget.merge_charges)
        self.add_route(router, leases.SET_LEASE, api.leases.set_lease)
        self.add_route(router, workers.REGISTER_WORKER, _register_worker)
        self.add_route(router, operators.ADD_OPERATOR, api.named_operators.add_operator)
        self.add_route(router, operators.LIST_OPERATORS, api.named_operators.list_operators)
        self.add_route(router, operators.GET_STATUS, api.status.get_status)
        self.add_route(router, operators.GET_LATEST, api.versions.get_latest)
        self.add_route(router, operators.GET_RECORD, api.versions.get_record)
        self.add_route(router, operators.CLOSE_ROUND, api.commits.close_round)
        self.add_route(router, operators.ROLL_BACK, api.commits.roll_back)
        self.add_route(router, CHECK_EXTENSION, api.commits.check_extension)
        self.add_route(router, EXTEND_MODEL, api.commits.extend_model)
        self.add_route(router, control.SET_PAUSED, api.control.set_paused)
        self.add_route(router, SET_FINISHED, api.study.set_finished)
        self.add_route(router, REPORT_ERROR, api.study.report_error)
        self.add_route(router, control.SET_PINNED, api.control.set_pinned)
        self.add_route(router, control.SET_VERSION_NAME, api.names.set_name)
        self.add_route(router, sites.GET_VERSION_NAMES, api.names.get_names)
        self.add_route(router, control.CHANGE_SETTINGS, api.control.change_settings)
        self.add_route(router, control.GET_RECENT_ACTIONS, api.control.get_recent_actions)
        self.add_route(router, control.GET_SNAPSHOT, api.control.get_snapshot)
        self.add_route(router, GET_SITE_ACTIVITY, api.activity.get_site_activity)
        self.add_route(router, membership.ADD_SITES, api.membership.add_sites)
        self.add_route(router, membership.LIST_SITES, api.membership.list_sites)
        self.add_route(router, membership.UPDATE_SITE, api.membership.update_site)
        self.add_route(router, membership.REVOKE_SITE, api.membership.revoke_site)
        self.add_route(router, membership.REVOKE_SITES, api.membership.revoke_sites)
        self.add_route(router, membership.REVOKE_CREDENTIAL, api.membership.revoke_credential)
        self.add_route(router, membership.RECORD_REISSUE, record_reissue)
        self.add_route(router, membership.REPEAT_REVOCATIONS, api.membership.repeat_revocations)
        self.add_route(router, membership.GET_REQUIREMENTS, api.membership.get_requirements)

    def add_route(
        self,
        router: Router,
        endpoint: Call[Request, Reply],
        handler: Callable[[LeaderContext, Peer, Request], Awaitable[Reply]],
    ) -> None:
        """Serve `endpoint` while this replica leads, and name the leader while it does not."""
        needs_invitation = endpoint not in ENROLLMENT_ENDPOINTS

        async def handle_request(peer: Peer, request: Request) -> Reply:
            if isinstance(request, WitnessReport):  # whether or not this replica leads
                self._record_attestation(peer, request.attestation)
            elif isinstance(request, workers.WorkerInfo):
                self._prober.record_registration(peer, request)
            try:
                context = await self._get_context(peer)
                _admit_release(context, peer)
                if peer.access and not self._federation.study_name:
                    api.named_operators.get_operator(context.state_store.state, peer)
                checks_list = needs_invitation and context.state_store.state.needs_allow_list
                if checks_list and peer.role is Role.SITE:
                    await api.membership.admit_site(context, peer)
                reply = await handler(context, peer, request)
                if isinstance(reply, sites.RoutingReply) and context.state_store.state.is_paused:
                    reply = reply.replace(is_paused=True)
                if isinstance(reply, sites.RoutingReply) and (
                    node_ids := self._revoked_nodes.list_node_ids(context.state_store)
                ):
                    return reply.replace(revoked_node_ids=node_ids)
                return reply
            except LeadershipLostError as error:
                raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None

        async def handle_direct_request(peer: Peer, request: Request) -> Reply:
            reply = await handle_request(peer, request)
            return self._home.add_key(self.context, peer, request, reply)

        router.add_call(endpoint, handle_direct_request)
        self._home.add_handler(router, endpoint, handle_request)

    def find_loss(self) -> VersionLoss | None:
        """Return the missing version for which this replica, as the leader, suspends service."""
        return self._loss_guard.find_loss() if self._loss_guard else None

    def accept_loss(self, operator: Peer, highest_number: int) -> None:
        """A term that starts soon applies it too, before it can commit a lost number again."""
        if self._loss_guard:
            self._loss_guard.accept_loss(operator, highest_number)
        self._acceptance = operator, highest_number, get_monotonic_time()

    async def run(self) -> NoReturn:
        await run_until_first(
            self._run_terms(), self.replica_prober.run_probes(), self._succession.move_raft_leader()
        )

    async def _run_terms(self) -> NoReturn:
        async def list_followers() -> list[str]:
            return await list_eligible_followers(self.context)

        candidates: Collection[str]
        prefer_others, failed_start_count = False, 0
        while True:
            await self.replica_prober.wait_until_reachable()
            leadership = await self.election.acquire_leadership(prefer_others=prefer_others)
            prefer_others, self._has_term_started, candidates = True, False, ()
            try:
                await run_until_first(
                    leadership.keep_alive(),
                    self._run_term(leadership),
                    self._succession.monitor_term(leadership, list_followers, self._is_idle),
                    self.connection_prober.transfer_unreachable_term(list_followers),
                )
            except (LeadershipLostError, StoreUnavailableError, RequestError) as error:
                logger.warning("epoch %d ended: %s", leadership.epoch, error)
                if isinstance(error, ResignationError):
                    candidates = error.candidates
                # etcd may be electing its own leader. This replica still holds the leader key, so
                # it starts the next term at once; the others would wait for the leader timeout.
                if isinstance(error, StoreUnavailableError) and not self._has_term_started:
                    failed_start_count = (failed_start_count + 1) % TERM_START_ATTEMPT_COUNT
                    prefer_others = failed_start_count == 0
                else:
                    failed_start_count = 0
                if self._has_term_started and self._loss_guard and self._loss_guard.loss:
                    prefer_others = False  # divergent etcd members vote until the next term
            finally:
                self.election.leader = self._loss_guard = None
                if context := self.context:
                    self.context = None
                    context.set_closing(False)
                    context.version_signal.notify()
                    context.publish_changes(list(context.site_signals))
            if candidates:
                await self._succession.transfer_term(candidates)

    def _is_idle(self) -> bool:
        context = self.context
        return context is not None and not (context.is_closing or context.updates.uploads_by_site)

    async def _run_term(self, leadership: Leadership) -> NoReturn:
        value = await self._store.get(STATE_KEY)
        state = ClusterState.decode(value) if value else await self._bootstrap_state(leadership)
        layout = self._federation.layout
        state_store = await StateStore.load_state(
            self._store,
            leadership,
            self._history,
            layout,
            state,
            self._federation.secure_aggregation,
        )
        placed_workers = state_store.list_placed_workers()
        await self._witnesses.wait_for_witnesses([worker.address.node for worker in placed_workers])
        self._loss_guard = guard = LossGuard(self._witnesses, state_store)
        if self._acceptance and get_monotonic_time() - self._acceptance[2] < ACCEPTANCE_SECONDS:
            with contextlib.suppress(RequestError):  # the operator's next request gets this error
                guard.accept_loss(*self._acceptance[:2])
        await guard.resolve_loss(self._network, self._replicas, self._remove_members)
        self.context = LeaderContext(
            self._federation,
            self._replicas,
            self._term_network,
            leadership,
            state_store,
            self._witnesses,
            self._throttle,
            self._prober,
        )
        if config := self._federation.secure_aggregation:
            self.context.aggregation = MaskedAggregation(self.context, config)
        self._has_term_started = True
        self._term_started.notify()
        mask_nodes = self._federation.mask_nodes
        await run_until_first(
            RoundScheduler(self.context).run(),
            guard.detect_loss(),
            self._home.run_term(),
            maintain_feature_level(self.context),
            *(send_mask_revocations(self._term_network, state_store, node) for node in mask_nodes),
            state_store.write_observations(),
            state_store.complete_comparisons(),
            measure_agreement(self.context),
            *(start_loop(self.context) for start_loop in self.term_loops),
        )

    async def _bootstrap_state(self, leadership: Leadership) -> ClusterState:
        """Commit the initial or a restored version, which one replica holds, by the usual vote."""
        backoff, settings = Backoff(), self._federation.initial_settings
        for sequence in range(-BOOTSTRAP_ATTEMPT_COUNT, 0):
            try:
                restored = await load_restore_point(self._network, self._replicas, leadership)
                version = restored.latest if restored else self._federation.initial_version
                record = await self._history.read_record(version)
                sequence_id = SequenceId(leadership.epoch, sequence)
                request = VoteRequest(sequence_id=sequence_id, record=record, routing=None)
                votes = await collect_votes(self._network, self._replicas, request)
            except RequestError as error:
                logger.info("the initial version is not stored yet: %s", error)
            else:
                state = restored or ClusterState(
                    feature_level=PROTOCOL_VERSION,
                    latest=record.id,
                    deadline=time.time() + settings.rounds.duration_seconds,
                    settings=settings,
                    started_at=time.time(),
                    grant_key=generate_grant_key(),
                    oldest_recent_version=record.manifest.number,
                    is_further_study=bool(self._federation.study_name),
                )
                is_new = bool(self._federation.secure_aggregation and not restored)
                if await write_initial_state(leadership, state, votes, needs_capacity=is_new):
                    return state
            await backoff.sleep()
        raise LeadershipLostError("no majority stored the initial version")

    def _record_attestation(self, peer: Peer, attestation: Attestation | None) -> None:
        cache = self.context.attestations if self.context and peer.role is Role.SITE else None
        if attestation and not (cache and cache.is_redundant(attestation)):
            self._witnesses.record_report(peer, attestation)

    async def _get_context(self, peer: Peer) -> LeaderContext:
        await self.election.wait_for_takeover()  # or it would refer the caller to the lost leader
        if self.election.leader == self._name and not (self.context or self.find_loss()):
            await self._term_started.wait_until(
                lambda: bool(self.context), TERM_START_TIMEOUT_SECONDS
            )
        if loss := self.find_loss():
            if peer.is_external:  # the witness may be another site
                loss = loss.replace(witness="a witness")
            raise RequestError(ErrorCode.UNAVAILABLE, str(loss))
        if self.context:
            return self.context
        leader = self.election.leader
        if leader is None:
            raise RequestError(ErrorCode.NO_QUORUM, f"{self._name} cannot reach a majority")
        if leader == self._name:
            detail = f"{leader} has not started to lead yet"
            raise RequestError(ErrorCode.UNAVAILABLE, detail, node=leader)
        raise RequestError(ErrorCode.NOT_LEADER, f"the leader is {leader}", node=leader)


async def _get_attested_version(
    context: LeaderContext, peer: Peer, request: sites.VersionRequest
) -> sites.VersionOffer:
    return _attest_offer(context, await api.versions.get_version(context, peer, request))


async def _submit_update(
    context: LeaderContext, peer: Peer, request: sites.SubmitRequest
) -> sites.UpdateStatus:
    """A shared poll delays the fetch by a round trip, so it is offered only among many sites."""
    status = await api.updates.submit_update(context, peer, request)
    poll_seconds = api.versions.choose_poll_seconds(len(context.state_store.sites))
    if status.state is sites.UpdateState.ACCEPTED and poll_seconds > sites.POLL_SECONDS:
        offer = sites.VersionOffer(poll_seconds=poll_seconds)
        return status.replace(offer=_attest_offer(context, offer))
    return status


def _attest_offer(context: LeaderContext, offer: sites.VersionOffer) -> sites.VersionOffer:
    state = context.state_store.state
    attestation = context.attestations.attest_state()
    digest = state.announcement.digest
    if digest and state.lost_versions:  # a new digest makes a site repeat its lost adoption report
        cluster_id = attestation.claims.cluster_id
        digest = compute_digest(f"{digest} {cluster_id} {state.first_valid_number}".encode())
    return offer.replace(
        attestation=attestation,
        feature_level=state.feature_level,
        announcement_digest=digest,
    )


def _admit_release(context: LeaderContext, peer: Peer) -> None:
    """Record a site's release. Workers and operators must support the feature level."""
    if peer.role is Role.SITE:
        observation = context.observations.sites[peer.name]
        observation.release = peer.release
        if observation.first_seen_number is None:
            observation.first_seen_number = context.state_store.state.latest.number
    elif not peer.is_external:
        level = context.state_store.state.feature_level
        check_protocol_version(
            f"{peer.role} {peer.name}", peer.release, peer.protocol_version, level
        )


async def _register_worker(
    context: LeaderContext,
    peer: Peer,
    worker: workers.WorkerInfo,
) -> Empty:
    if worker.address.node != peer.name:
        raise RequestError(ErrorCode.FORBIDDEN, f"{peer.name} cannot register {worker.address}")
    worker = worker.replace(
        credential_id=peer.credential_id,
        release=peer.release,
        protocol_version=peer.protocol_version,
    )
    await api.membership.revoke_previous_keys(context, peer)
    context.ensure_group(worker).pool.register_workers([worker])
    return Empty()
