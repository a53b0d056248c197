"""Runs one replica's etcd member unattended, and never lets a member that lost data vote."""

import asyncio
import contextlib
import hashlib
import logging
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

from blockfed.concurrency import get_monotonic_time, run_until_first
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Empty, Network, Router
from blockfed.server.metadata.binary import EtcdVersion
from blockfed.server.metadata.clean_stop import read_witness_names, write_clean_stop
from blockfed.server.metadata.divergence import remove_unconfirmed_members
from blockfed.server.metadata.gateway import EtcdGateway, create_session
from blockfed.server.metadata.identity import DiskIdentity, IdentityFile
from blockfed.server.metadata.maintenance import is_higher_quota_due, reclaim_space
from blockfed.server.metadata.messages import StatusReply
from blockfed.server.metadata.output import ExitCause
from blockfed.server.metadata.peers import (
    PROBE_QUORUM,
    PROMOTE_LEARNER,
    AdmissionRequest,
    MemberSpec,
    PeerGroup,
    PromotionRequest,
)
from blockfed.server.metadata.process import EtcdLauncher, InitialCluster, format_url
from blockfed.server.metadata.startup import (
    StartupAction,
    StartupView,
    choose_startup_action,
    compute_majority,
)
from blockfed.server.metadata.store import StoreUnavailableError
from blockfed.transport.tls import CA_FILE_NAME

__all__ = ["MemberSpec", "MemberSupervisor"]

logger = logging.getLogger(__name__)

GENERATION_INTERVAL_SECONDS = 0.5
MAINTENANCE_INTERVAL_SECONDS = 2.0
POLL_INTERVAL_SECONDS = 0.025
MAX_RETRY_DELAY_SECONDS = 5.0
STABLE_RUN_SECONDS = 60.0
CORRUPT_DATA_CRASH_COUNT = 3


class MemberSupervisor:
    def __init__(
        self,
        *,
        name: str,
        members: Sequence[MemberSpec],
        data_directory: Path,
        credentials_directory: Path,
        binary: Path,
        network: Network,
        listen_host: str,
        peer_listen_port: int | None = None,
        requires_verified_disk: bool = False,
    ) -> None:
        """`peer_listen_port` is the port to bind if a relay or NAT forwards the advertised one.

        With `requires_verified_disk`, etcd starts only once a member of every other quorum has
        answered, or the witnesses of a clean stop, however long that takes.
        """
        names = [member.address.node for member in members]
        if name not in names or len(set(names)) < len(names):
            raise ValueError(f"member {names=} must be distinct and include {name=}")
        own_spec = members[names.index(name)]
        self.client_url = format_url("127.0.0.1", own_spec.etcd_client_port)
        self._name = name
        self._requires_verified_disk = requires_verified_disk
        self._peers = PeerGroup(name, members, network, can_suspend=not requires_verified_disk)
        self.disk_evidence = self._peers.evidence
        self._launcher = EtcdLauncher(
            binary=binary,
            name=name,
            directory=data_directory,
            credentials_directory=credentials_directory,
            client_url=self.client_url,
            peer_url=own_spec.peer_url,
            listen_host=listen_host,
            peer_listen_port=peer_listen_port or own_spec.etcd_peer_port,
        )
        self._state = "starting"
        self._has_run = False
        self._stop_witness_names: frozenset[str] | None = None  # read before the first start
        self._history_index = 0
        self._loaded_trust: bytes | None = None  # `ca.pem` as of etcd's last start
        self._restart_requested = asyncio.Event()
        self._unexplained_crash_count = 0

    def add_routes(self, router: Router) -> None:
        self._peers.add_routes(router)

    async def confirm_history(self) -> None:
        await self._peers.confirm_history()

    def get_history_index(self) -> int:
        """Return how often this process has left its etcd history for a divergent one."""
        return self._history_index

    async def is_raft_leader(self) -> bool:
        with contextlib.suppress(StoreUnavailableError):
            if gateway := self._peers.gateway:
                status = await gateway.get_status()
                return status.leader_id == status.header.member_id
        return False

    async def transfer_leadership(self, name: str) -> bool:
        """Return whether this member was Raft's leader, and that of replica `name` now is."""
        if not (await self.is_raft_leader() and (gateway := self._peers.gateway)):
            return False
        try:
            for member in await gateway.list_members():
                if member.name == name and not member.is_learner:
                    await gateway.transfer_leadership(member.member_id)
                    logger.info("etcd's leader has moved to %s", name)
                    return True
        except StoreUnavailableError as error:
            logger.warning("cannot move etcd's leader to %s: %s", name, error)
        return False

    def describe_state(self) -> str:
        """Return a phase such as `running` or `rejoining`, and any detail after a colon."""
        return self._state

    def has_outdated_trust(self) -> bool:
        """etcd reads `ca.pem` only at its start."""
        return self._loaded_trust not in (None, self._read_trust())

    def reload_trust(self) -> None:
        if self.has_outdated_trust():
            self._restart_requested.set()

    async def remove_divergent_members(self, highest_number: int | None) -> None:
        """Remove each member that has not read the accepted loss up to `highest_number`.

        `highest_number` is None for a loss that is not accepted yet. In both cases, a member
        must have this one's etcd state.
        """
        min_generation = 0
        if highest_number is not None:
            self.disk_evidence.record_accepted_loss(highest_number)
            min_generation = self.disk_evidence.min_generation
        await remove_unconfirmed_members(
            self._name,
            self._peers,
            min_generation,
            # The start markers keep out a divergent member that returns meanwhile.
            must_wait_for_absent=highest_number is None,
        )

    async def record_clean_stop(self) -> None:
        """Let the next start do with fewer peers. Call this only after `run` has ended."""
        if not (self._has_run and (identity_file := self._peers.identity_file)):
            return
        peers = await self._peers.exchange_identities()
        count = compute_majority(self._peers.member_count) - 1
        names = sorted(n for n, peer in peers.items() if peer.has_started and not peer.must_rejoin)
        if len(names) >= count:
            arguments = self._launcher.directory, identity_file.identity, frozenset(names[:count])
            with contextlib.suppress(OSError):  # the next start then waits for a majority of peers
                await asyncio.to_thread(write_clean_stop, *arguments)

    def _is_generation_witnessed(self) -> bool:
        """Return whether the last exchange has reached a witness of any clean stop of this disk."""
        names = self._peers.peer_urls.keys() - self._peers.absent_names - {self._name}
        return (
            not self._stop_witness_names
            or self._stop_witness_names <= names
            or len(names) >= compute_majority(self._peers.member_count)
        )

    def _read_trust(self) -> bytes:
        return (self._launcher.credentials_directory / CA_FILE_NAME).read_bytes()

    async def _wait_for_restart_request(self) -> ExitCause:
        await self._restart_requested.wait()
        logger.info("etcd member %s restarts with changed authorities", self._name)
        return ExitCause.HOST_FAULT

    async def run(self) -> NoReturn:
        """Run and restart etcd until cancelled. Raises EtcdBinaryError for an unusable binary."""
        retry_delay = 0.0
        async with create_session(self._launcher.credentials_directory) as session:
            while True:
                start_time = get_monotonic_time()
                try:
                    await self._run_member(EtcdGateway(session, self.client_url))
                except OSError as error:
                    self._set_state(f"restarting: {error}", logging.ERROR)
                if get_monotonic_time() - start_time > STABLE_RUN_SECONDS:
                    retry_delay, self._unexplained_crash_count = 0.0, 0
                retry_delay = min(2 * retry_delay + 0.1, MAX_RETRY_DELAY_SECONDS)
                await asyncio.sleep(retry_delay)

    def _set_state(self, state: str, level: int = logging.INFO) -> None:
        if state != self._state:
            logger.log(level, "etcd member %s: %s", self._name, state)
        self._state = state

    async def _run_member(self, gateway: EtcdGateway) -> None:
        """Start etcd as soon as that is safe, and return after it has stopped."""
        launcher = self._launcher
        identity_file = self._peers.identity_file or await asyncio.to_thread(
            IdentityFile, launcher.directory, launcher.has_log()
        )
        self._peers.identity_file = identity_file
        if self._stop_witness_names is None:
            self._stop_witness_names = await asyncio.to_thread(
                read_witness_names, launcher.directory, identity_file.identity
            )
        cluster = await self._wait_until_startable(identity_file)
        # From here on, the peers recognize every earlier copy of this disk as outdated.
        needs_marker = self._peers.absent_names and not self._has_run
        await identity_file.commit_change(
            DiskIdentity.mark_start if needs_marker else DiskIdentity.advance_generation
        )
        await self._publish_identity(identity_file)
        if self._must_stop(identity_file) or not (self._has_run or self._is_generation_witnessed()):
            return
        self._restart_requested.clear()
        self._loaded_trust = self._read_trust()
        async with launcher.start_process(cluster) as process:
            self._has_run, self._peers.gateway = True, gateway
            try:
                cause = await run_until_first(
                    process.wait_for_exit(),
                    self._wait_for_restart_request(),
                    self._publish_generations(identity_file),
                    self._maintain_member(gateway, process.quota_bytes),
                )
            finally:
                self._peers.gateway = None
        self._unexplained_crash_count += cause is ExitCause.UNKNOWN
        self._set_state("restarting")
        if self._unexplained_crash_count >= CORRUPT_DATA_CRASH_COUNT:
            detail = f"{launcher.binary} exits repeatedly; check its release and its log"
            self._set_state(f"restarting: {detail}", logging.ERROR)
        if cause is ExitCause.INVALID_LOG:
            await identity_file.record_observation(lambda own: own.replace(is_invalid=True))

    def _must_stop(self, identity_file: IdentityFile) -> bool:
        if self._peers.is_divergent and self._peers.divergent_names - self._peers.absent_names:
            return True
        return identity_file.identity.must_rejoin and len(self._peers.peer_urls) > 1

    async def _wait_until_startable(self, identity_file: IdentityFile) -> InitialCluster:
        is_crashing = self._unexplained_crash_count >= CORRUPT_DATA_CRASH_COUNT
        if is_crashing and (cluster := await self._replace_corrupt_data(identity_file)):
            return cluster
        member_count = len(self._peers.peer_urls)
        start_time = get_monotonic_time()
        majority_start_time: float | None = None
        first_identities: dict[str, DiskIdentity] = {}
        while True:
            peers = await self._peers.exchange_identities()
            first_identities = peers | first_identities
            now = get_monotonic_time()
            has_majority = len(peers) + 1 >= compute_majority(member_count)
            majority_start_time = (majority_start_time or now) if has_majority else None
            view = StartupView(
                name=self._name,
                member_count=member_count,
                identity=identity_file.identity,
                has_log=self._launcher.has_log(),
                peers=peers,
                majority_seconds=now - (majority_start_time or now),
                has_run=self._has_run,
                is_absence_confirmed=self._peers.is_absence_confirmed,
                witness=self.disk_evidence.find_witness(identity_file.identity),
                requires_verified_disk=self._requires_verified_disk,
                stop_witness_names=self._stop_witness_names or frozenset(),
                running_names=frozenset(
                    name
                    for name, peer in peers.items()
                    if peer.disk_id == first_identities[name].disk_id
                    and peer.generation > first_identities[name].generation
                ),
                is_divergent=self._peers.is_divergent,
            )
            if cluster := await self._perform_startup_action(view, identity_file):
                return cluster
            await asyncio.sleep(min(POLL_INTERVAL_SECONDS + (now - start_time) / 50, 0.5))

    async def _replace_corrupt_data(self, identity_file: IdentityFile) -> InitialCluster | None:
        """Rejoin if only the data can explain the crashes. None: start from it again.

        That needs a binary that runs without the data, and a quorum member with its release.
        """
        if not await self._launcher.check_binary():
            return None
        await self._peers.exchange_identities()
        return await self._rejoin_cluster(identity_file, await self._launcher.read_version())

    async def _perform_startup_action(
        self, view: StartupView, identity_file: IdentityFile
    ) -> InitialCluster | None:
        """Return the cluster to start with, or None if etcd may not start yet."""
        absent_names = ", ".join(sorted(self._peers.absent_names))
        detail = f": no answer from {absent_names}" if absent_names else ""
        action = choose_startup_action(view)
        is_waiting = action is StartupAction.WAIT_FOR_PEERS
        self.disk_evidence.blocking_witness = view.witness if is_waiting else None
        match action:
            case StartupAction.WAIT_FOR_PEERS if view.witness:
                self._set_state(
                    f"outdated disk: a worker or site has seen it newer; start {absent_names}, or "
                    "run `blockfed restore` or `blockfed version accept-loss`",
                    logging.ERROR,
                )
            case StartupAction.WAIT_FOR_BOOTSTRAP:
                self._set_state(f"bootstrapping{detail}")
            case StartupAction.WAIT_FOR_PEERS:
                self._set_state(f"waiting for peers{detail}")
            case StartupAction.RECORD_FOUNDERS:
                await identity_file.commit_change(
                    lambda own: own.found_cluster(view.peers.values())
                )
            case StartupAction.REJOIN:
                return await self._rejoin_cluster(identity_file)
            case StartupAction.START:
                self._set_state("waiting for quorum")
                if view.has_log:
                    await self._abandon_absent_disks(view, identity_file)
                    return InitialCluster(self._peers.peer_urls, None)
                await asyncio.to_thread(self._launcher.discard_data)  # of an interrupted start
                founders = ",".join(view.identity.founder_disk_ids)
                return InitialCluster(
                    self._peers.peer_urls, hashlib.sha256(founders.encode()).hexdigest()
                )
        return None

    async def _abandon_absent_disks(self, view: StartupView, identity_file: IdentityFile) -> None:
        """After an operator has accepted this outdated disk, the absent ones must rejoin.

        Their Raft logs diverge from now on, and they would expose this disk under its old ID.
        """
        if self.disk_evidence.is_accepted_as_outdated(view.identity):
            peers = (*view.peers.values(), *(self._peers.latest_identities[n] for n in view.peers))
            disk_ids = self.disk_evidence.list_disk_ids(view.identity) - {p.disk_id for p in peers}
            await identity_file.commit_change(lambda own: own.abandon_disks(disk_ids))

    async def _rejoin_cluster(
        self, identity_file: IdentityFile, required_version: EtcdVersion | None = None
    ) -> InitialCluster | None:
        """Become an empty learner. The local data stays until a peer has proven a quorum."""
        request = AdmissionRequest(
            peer_url=self._launcher.peer_url, required_version=required_version
        )
        try:
            admission, peer = await self._peers.request_admission(request)
        except RequestError as error:
            logger.debug("etcd member %s was not admitted: %s", self._name, error.detail)
            if not required_version:
                state = "rejoining: waiting for a quorum of other members"
                if self._peers.is_divergent:
                    state += "; the histories diverge, so this disk may have changes that they lack"
                self._set_state(state, logging.WARNING)
            return None
        self._set_state("rejoining: copying the data as a learner", logging.WARNING)
        is_divergent = identity_file.identity.is_divergent_from(peer)
        await asyncio.to_thread(self._launcher.discard_data)
        await identity_file.commit_change(
            lambda own: own.join_cluster(admission.founder_disk_ids, peer)
        )
        if is_divergent:
            self.disk_evidence.clear_forks()
            self._history_index += 1
        self._unexplained_crash_count = 0
        return InitialCluster(admission.peer_urls)

    async def _publish_generations(self, identity_file: IdentityFile) -> ExitCause:
        """Advance the generation for ever. Return only if the disk is outdated or divergent."""
        while not self._launcher.has_log():
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        await identity_file.record_observation(lambda own: own.replace(has_started=True))
        while not self._must_stop(identity_file):
            await asyncio.sleep(GENERATION_INTERVAL_SECONDS)
            # On a full disk etcd continues in its preallocated files, or exits by itself.
            with contextlib.suppress(OSError):
                await identity_file.commit_change(
                    lambda own: own.advance_generation(self.disk_evidence.min_generation)
                )
            await self._publish_identity(identity_file)
        # A divergent member keeps its log, because a majority with the same history may return.
        return ExitCause.INVALID_LOG if identity_file.identity.must_rejoin else ExitCause.HOST_FAULT

    async def _publish_identity(self, identity_file: IdentityFile) -> None:
        await self._peers.exchange_identities()
        await self._peers.report_forks()
        peers = self._peers.latest_identities.values()
        self.disk_evidence.update_members(identity_file.identity, peers)

    async def _maintain_member(self, gateway: EtcdGateway, quota_bytes: int) -> ExitCause:
        """Return only if etcd must restart."""
        while True:
            try:
                status = await gateway.get_status()
                if status.is_learner:
                    await self._promote_member(gateway, status.header.member_id)
                    continue
                if is_higher_quota_due(status, quota_bytes):
                    logger.warning("etcd member %s restarts with a higher quota", self._name)
                    return ExitCause.HOST_FAULT
                await self._maintain_voter(gateway, status)
                await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
            except (StoreUnavailableError, RequestError) as error:
                logger.debug("etcd member %s: %s", self._name, error)
                if not self._state.startswith("rejoining"):
                    self._set_state("waiting for quorum")
                await asyncio.sleep(0.1)

    async def _promote_member(self, gateway: EtcdGateway, member_id: int) -> None:
        """Catch up with a new write first: etcd itself requires only 90% of the log."""
        self._set_state("rejoining: copying the data as a learner")
        target = await self._peers.call_any_peer(PROBE_QUORUM, Empty())
        while (await gateway.get_status()).header.revision < target.revision:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        await self._peers.call_any_peer(PROMOTE_LEARNER, PromotionRequest(member_id=member_id))

    async def _maintain_voter(self, gateway: EtcdGateway, status: StatusReply) -> None:
        if status.has_alarm("CORRUPT"):
            self._set_state("corrupt: the members' data differ", logging.ERROR)
            return
        self._set_state("running")
        peer_url = self._launcher.peer_url
        for member in await gateway.list_members():
            if member.member_id == status.header.member_id and member.peer_urls != [peer_url]:
                await gateway.update_peer_url(member.member_id, peer_url)  # the disk has moved
        names = sorted(self._peers.peer_urls)
        directory = self._launcher.directory
        await reclaim_space(gateway, status, directory, names.index(self._name), len(names))
