"""What the member supervisors ask of each other. The identity exchange works without etcd."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Annotated

from pydantic import Field

from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.model.record import Record
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Call, Empty, Network, Peer, Reply, Request, Role, Router
from blockfed.server.metadata.binary import EtcdVersion, parse_version
from blockfed.server.metadata.cpu_wait import scale_timeout
from blockfed.server.metadata.evidence import DiskEvidence
from blockfed.server.metadata.gateway import REQUEST_TIMEOUT_SECONDS, EtcdGateway
from blockfed.server.metadata.identity import DiskIdentity, IdentityFile
from blockfed.server.metadata.messages import EtcdMember, build_transaction_request
from blockfed.server.metadata.process import format_url
from blockfed.server.metadata.startup import compute_majority
from blockfed.server.metadata.store import StoreUnavailableError, Transaction
from blockfed.server.metadata.threaded_store import run_on_loop
from blockfed.server.metadata.voters import remove_member

logger = logging.getLogger(__name__)

EXCHANGE_TIMEOUT_SECONDS = 1.0
# For which a majority's agreement holds. It is well below the grace period that precedes a fork.
AGREEMENT_SECONDS = 10
MEMBERSHIP_TIMEOUT_SECONDS = 6 * REQUEST_TIMEOUT_SECONDS
# For which a learner may block another rejoin. It doubles, so that slow ones finish too.
LEARNER_TIMEOUT_SECONDS = 20
QUORUM_PROBE_KEY = "blockfed-membership/quorum-probe"

Port = Annotated[int, Field(ge=1, le=65535)]


class MemberSpec(Record):
    address: Address  # of the replica's own API; `address.node` is the member's name
    etcd_peer_port: Port
    etcd_client_port: Port

    @property
    def peer_url(self) -> str:
        return format_url(self.address.host, self.etcd_peer_port)


class ExchangeReply(Record):
    identity: DiskIdentity
    # The members that have not answered since before the caller's last new generation.
    earlier_absent_names: frozenset[str]


class AdmissionRequest(Record):
    peer_url: str
    # Only a member of this release admits the caller. None: any member does.
    required_version: EtcdVersion | None = None


class Admission(Record):
    founder_disk_ids: tuple[str, ...]
    peer_urls: dict[str, str]  # of all members, by name


class PromotionRequest(Record):
    member_id: int


class Revision(Record):
    revision: int


class StateHash(Record):
    revision: int  # of a write for this reply
    digest: str


class ForkReport(Record):
    identities: dict[str, DiskIdentity]  # of the members that diverge from the callee, by name
    highest_numbers: dict[str, int]  # that an accepted loss must include, by name


REPORT_FORK = Call("/v1/etcd/fork", {Role.REPLICA}, ForkReport, Empty)
EXCHANGE_IDENTITY = Call("/v1/etcd/identity", {Role.REPLICA}, DiskIdentity, ExchangeReply)
ADMIT_LEARNER = Call("/v1/etcd/admit", {Role.REPLICA}, AdmissionRequest, Admission)
PROBE_QUORUM = Call("/v1/etcd/probe", {Role.REPLICA}, Empty, Revision)
HASH_STATE = Call("/v1/etcd/hash", {Role.REPLICA}, Empty, StateHash)
PROMOTE_LEARNER = Call("/v1/etcd/promote", {Role.REPLICA}, PromotionRequest, Empty)


class PeerGroup:
    """Both sides of the calls between this supervisor and the others."""

    def __init__(
        self, name: str, members: Sequence[MemberSpec], network: Network, can_suspend: bool = True
    ) -> None:
        """Without `can_suspend`, no leader reads `evidence`, so an outdated disk stops instead."""
        self.evidence = DiskEvidence()
        self._name = name
        self._can_suspend = can_suspend
        self.peer_urls = {member.address.node: member.peer_url for member in members}
        self._addresses = {m.address.node: m.address for m in members if m.address.node != name}
        self._network = network
        self._admission_lock = asyncio.Lock()
        self.identity_file: IdentityFile | None = None
        self.gateway: EtcdGateway | None = None  # of the local member, while it runs
        self.absent_names = set(self._addresses)  # no answer to the latest exchange
        self.is_absence_confirmed = False  # each of those is in a reply's `earlier_absent_names`
        self.latest_identities: dict[str, DiskIdentity] = {}  # by name
        self.divergent_names: set[str] = set()  # as of each peer's latest contact
        self._earlier_absent_names: dict[str, set[str]] = {name: set() for name in self._addresses}
        self._learner_deadlines: dict[int, float] = {}  # by member ID
        self._error_codes: dict[str, ErrorCode] = {}
        self._loop = asyncio.get_running_loop()  # `confirm_history` may be called on another one
        self._agreement_expires_at = -math.inf

    @property
    def member_count(self) -> int:
        return len(self.peer_urls)

    @property
    def is_divergent(self) -> bool:
        """Whether a peer has another history, and no majority that answers has this member's."""
        return bool(self.divergent_names) and not self._has_agreeing_majority()

    def _has_agreeing_majority(self) -> bool:
        agreeing_names = self._addresses.keys() - self.absent_names - self.divergent_names
        return len(agreeing_names) + 1 >= compute_majority(self.member_count)

    async def confirm_history(self) -> None:
        """Raise if a reply that the local member has just given may be from a divergent history.

        A member that was paused or cut off can reach the others' etcd before their supervisors.
        Peers that do not answer only delay the reply, because a slow disk has the same effect.
        """
        if get_monotonic_time() < self._agreement_expires_at:
            return
        await run_on_loop(self._loop, self._renew_agreement())

    async def _renew_agreement(self) -> None:
        identity_file = self._get_identity_file()
        disk_id = identity_file.identity.disk_id
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(EXCHANGE_TIMEOUT_SECONDS):
                await self.exchange_identities()
                while get_monotonic_time() >= self._agreement_expires_at:
                    await asyncio.sleep(EXCHANGE_TIMEOUT_SECONDS / 10)
                    await self.exchange_identities()
        is_expired = get_monotonic_time() >= self._agreement_expires_at
        if (is_expired and self.divergent_names) or identity_file.identity.disk_id != disk_id:
            raise StoreUnavailableError("no majority of the replicas has this member's history")

    def add_routes(self, router: Router) -> None:
        router.add_call(EXCHANGE_IDENTITY, self._handle_exchange)
        router.add_call(REPORT_FORK, self._handle_fork_report)
        router.add_call(ADMIT_LEARNER, self._handle_admission)
        router.add_call(PROBE_QUORUM, self._handle_probe)
        router.add_call(HASH_STATE, self._handle_hash_request)
        router.add_call(PROMOTE_LEARNER, self._handle_promotion)

    async def exchange_identities(self) -> dict[str, DiskIdentity]:
        """Send our identity to every peer, merge the answers into it, and return them by name."""
        expires_at = get_monotonic_time() + AGREEMENT_SECONDS
        results = await run_all(map(self._exchange_identity, self._addresses))
        replies = {name: r for name, r in zip(self._addresses, results, strict=True) if r}
        self.absent_names = self._addresses.keys() - replies
        confirmed_names = {name for r in replies.values() for name in r.earlier_absent_names}
        self.is_absence_confirmed = self.absent_names <= confirmed_names
        if self._has_agreeing_majority():
            self._agreement_expires_at = max(self._agreement_expires_at, expires_at)
        return {name: reply.identity for name, reply in replies.items()}

    async def _exchange_identity(self, name: str) -> ExchangeReply | None:
        address, identity = self._addresses[name], self._get_identity_file().identity
        try:
            reply = await self._network.call(
                address, EXCHANGE_IDENTITY, identity, scale_timeout(EXCHANGE_TIMEOUT_SECONDS)
            )
        except RequestError as error:
            if self._error_codes.get(name) != error.code:
                logger.info("no answer from the etcd supervisor of %s: %s", address, error)
            self._error_codes[name] = error.code
            return None
        self._error_codes.pop(name, None)
        await self._record_contact(name, reply.identity)
        return reply

    async def _record_contact(self, name: str, peer: DiskIdentity) -> None:
        previous = self.latest_identities.get(name, peer)
        self.latest_identities[name] = peer
        if (peer.disk_id, peer.generation) != (previous.disk_id, previous.generation):
            # After a gap in contact, the peer may have run together with the absent members.
            has_gap = name in self.absent_names or peer.generation != previous.generation + 1
            self._earlier_absent_names[name] = set() if has_gap else set(self.absent_names)
        for absent_names in self._earlier_absent_names.values():
            absent_names.discard(name)
        identity_file = self._get_identity_file()
        await identity_file.record_observation(lambda own: own.merge_peer(peer))
        if not identity_file.identity.is_divergent_from(peer):
            self.divergent_names.discard(name)
            return
        self.evidence.record_fork(identity_file.identity, name, peer)
        if name not in self.divergent_names:
            self.divergent_names.add(name)
            logger.error("the etcd history of %s diverges: a disk has run from an old copy", name)
        if not self._can_suspend:
            await identity_file.record_observation(lambda own: own.merge_own_generation(peer))

    async def report_forks(self) -> None:
        """Pass on each fork that is not accepted: its member may be unable to reach the leader."""
        numbers = self.evidence.find_forks()
        names = self.divergent_names & numbers.keys()
        if not names:
            return
        identities = {name: self.latest_identities[name] for name in names}
        report = ForkReport(identities=identities, highest_numbers=numbers)
        await self._send_fork_report(self._addresses.keys() - names, report)

    async def _send_fork_report(self, names: set[str], report: ForkReport) -> set[str]:
        """Return those of `names` that have recorded `report`."""
        confirmed_names = set[str]()

        async def send_report(name: str) -> None:
            with contextlib.suppress(RequestError):
                address = self._addresses[name]
                await self._network.call(address, REPORT_FORK, report, EXCHANGE_TIMEOUT_SECONDS)
                confirmed_names.add(name)

        await run_all(map(send_report, names - self.absent_names))
        return confirmed_names

    async def _handle_fork_report(self, caller: Peer, report: ForkReport) -> Empty:
        self._check_caller(caller)
        own = self._get_identity_file().identity
        for name, peer in report.identities.items():
            if own.is_divergent_from(peer):
                self.evidence.record_fork(own, name, peer, report.highest_numbers.get(name, 0))
        return Empty()

    async def request_admission(self, request: AdmissionRequest) -> tuple[Admission, DiskIdentity]:
        """Return the admission, and the identity of the peer that has proven a quorum.

        A divergent member asks only the peers that have recorded its fork and its highest version.
        """
        names = self._addresses.keys() - self.divergent_names
        if self.is_divergent:
            report = ForkReport(
                identities={self._name: self._get_identity_file().identity},
                highest_numbers={self._name: self.evidence.get_highest_number()},
            )
            names = await self._send_fork_report(self.divergent_names, report)
        name, admission = await self._call_in_order(names, ADMIT_LEARNER, request)
        return admission, self.latest_identities[name]

    async def call_any_peer(self, endpoint: Call[Request, Reply], request: Request) -> Reply:
        """Return the first successful reply of the peers that are not divergent."""
        names = self._addresses.keys() - self.divergent_names
        return (await self._call_in_order(names, endpoint, request))[1]

    async def _call_in_order(
        self, names: Iterable[str], endpoint: Call[Request, Reply], request: Request
    ) -> tuple[str, Reply]:
        """Return the first success among the `names` that answered the latest exchange."""
        errors = []
        for name in sorted(set(names) - self.absent_names):
            try:
                return name, await self._network.call(
                    self._addresses[name], endpoint, request, MEMBERSHIP_TIMEOUT_SECONDS
                )
            except RequestError as error:
                errors.append(f"{name}: {error.detail}")
        raise RequestError(ErrorCode.NO_QUORUM, "; ".join(errors) or "no peer answers")

    async def can_commit(self, name: str) -> bool:
        """Return whether the member `name` commits a write, which only a running voter can."""
        try:
            await self._call_in_order([name], PROBE_QUORUM, Empty())
        except RequestError:
            return False
        return True

    async def compare_state(self, name: str, gateway: EtcdGateway) -> bool | None:
        """Return whether the member `name` has the state of `gateway`, or None if undecided."""
        try:
            peer = await self._network.call(
                self._addresses[name], HASH_STATE, Empty(), MEMBERSHIP_TIMEOUT_SECONDS
            )
            if await _probe_quorum(gateway) <= peer.revision:
                return False  # in one history, the later write has the higher revision
            return await gateway.hash_keys(peer.revision) == peer.digest
        except (RequestError, StoreUnavailableError) as error:
            logger.debug("etcd member %s was not compared: %s", name, error)
            return None

    async def _handle_exchange(self, caller: Peer, peer: DiskIdentity) -> ExchangeReply:
        self._check_caller(caller)
        await self._record_contact(caller.name, peer)
        return ExchangeReply(
            identity=self._get_identity_file().identity,
            earlier_absent_names=frozenset(self._earlier_absent_names[caller.name]),
        )

    async def _handle_admission(self, caller: Peer, request: AdmissionRequest) -> Admission:
        """Replace the caller's member, which is stopped, with a learner that has a new ID."""
        async with self._admission_lock:
            with self._use_gateway(caller) as gateway:
                await _probe_quorum(gateway)
                if self.is_divergent:
                    detail = f"no majority has its history; {sorted(self.divergent_names)} diverge"
                    raise RequestError(ErrorCode.NO_QUORUM, detail)
                if caller.name in self.divergent_names & self.evidence.find_forks().keys():
                    detail = f"{caller.name} may have lost changes, and no loss is accepted"
                    raise RequestError(ErrorCode.UNAVAILABLE, detail)
                if request.required_version:
                    await _check_release(gateway, request.required_version)
                old_members = await gateway.list_members()
                for member in sorted(old_members, key=lambda member: not member.is_learner):
                    is_obsolete = self._is_obsolete(member, caller.name, request.peer_url)
                    if is_obsolete or (member.is_learner and self._is_overdue(member)):
                        await remove_member(gateway, member, self.peer_urls)
                    elif member.is_learner:
                        break  # etcd refuses a second learner, so the caller's member stays
                members = await gateway.add_learner(request.peer_url)
                if not any(member.is_learner for member in old_members):
                    self._learner_deadlines.clear()
        logger.info("admitted etcd member %s as a learner", caller.name)
        peer_urls = {m.name or f"{m.member_id:x}": m.peer_urls[0] for m in members}
        peer_urls = {name: url for name, url in peer_urls.items() if url != request.peer_url}
        return Admission(
            founder_disk_ids=self._get_identity_file().identity.founder_disk_ids,
            peer_urls=peer_urls | {caller.name: request.peer_url},
        )

    def _is_obsolete(self, member: EtcdMember, joining_name: str, joining_url: str) -> bool:
        names_by_url = {url: name for name, url in self.peer_urls.items()}
        name = member.name or names_by_url.get(member.peer_urls[0])
        if name in (joining_name, None) or joining_url in member.peer_urls:
            return True
        # etcd allows one learner, so one whose machine is gone would block every other rejoin.
        return member.is_learner and name in self.absent_names

    def _is_overdue(self, learner: EtcdMember) -> bool:
        """Return whether `learner` has blocked another rejoin for too long."""
        now = get_monotonic_time()
        timeout = LEARNER_TIMEOUT_SECONDS * 2 ** len(self._learner_deadlines)
        if now < self._learner_deadlines.setdefault(learner.member_id, now + timeout):
            return False
        logger.warning(
            "the etcd learner at %s is removed: it blocks a rejoin", learner.peer_urls[0]
        )
        return True

    async def _handle_probe(self, caller: Peer, request: Empty) -> Revision:
        with self._use_gateway(caller) as gateway:
            return Revision(revision=await _probe_quorum(gateway))

    async def _handle_hash_request(self, caller: Peer, request: Empty) -> StateHash:
        with self._use_gateway(caller) as gateway:
            revision = await _probe_quorum(gateway)
            return StateHash(revision=revision, digest=await gateway.hash_keys(revision))

    async def _handle_promotion(self, caller: Peer, request: PromotionRequest) -> Empty:
        with self._use_gateway(caller) as gateway:
            await gateway.promote_learner(request.member_id)
        return Empty()

    @contextlib.contextmanager
    def _use_gateway(self, caller: Peer) -> Iterator[EtcdGateway]:
        self._check_caller(caller)
        if self.gateway is None:
            raise RequestError(ErrorCode.UNAVAILABLE, "its etcd member is stopped")
        try:
            yield self.gateway
        except StoreUnavailableError as error:
            raise RequestError(ErrorCode.UNAVAILABLE, str(error)) from error

    def _check_caller(self, caller: Peer) -> None:
        if caller.name not in self._addresses:
            detail = f"{caller.name} is not one of the peers {sorted(self._addresses)}"
            raise RequestError(ErrorCode.FORBIDDEN, detail)

    def _get_identity_file(self) -> IdentityFile:
        if self.identity_file is None:
            raise RequestError(ErrorCode.UNAVAILABLE, "the identity file is not loaded yet")
        return self.identity_file


async def _check_release(gateway: EtcdGateway, expected: EtcdVersion) -> None:
    actual = (await gateway.get_status()).version
    if parse_version(actual) != expected:
        detail = f"it runs etcd {actual}, and the caller {'.'.join(map(str, expected))}"
        raise RequestError(ErrorCode.BAD_REQUEST, detail)


async def _probe_quorum(gateway: EtcdGateway) -> int:
    """Commit a write, which proves a quorum, and return its revision."""
    request = build_transaction_request(Transaction(puts={QUORUM_PROBE_KEY: b""}))
    return (await gateway.transact(request)).header.revision
