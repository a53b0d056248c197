"""One node of the mask service. It trusts no caller: only the seal decides what it releases."""

import asyncio
import contextlib
import logging
from collections import Counter, deque
from collections.abc import AsyncIterator, Iterator
from typing import NoReturn

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from blockfed.concurrency import Signal, cancel_tasks, run_until_first
from blockfed.protocol import masks
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.mask_administration import ReleaseRules
from blockfed.protocol.masks import (
    EnvelopeFaults,
    Envelopes,
    MaskLimits,
    PrepareMasks,
    ReadMaskSums,
    SealReply,
    SealRequest,
)
from blockfed.protocol.membership import RevocationList
from blockfed.protocol.rpc import Empty, Frame, Peer, Router
from blockfed.protocol.versioning import RELEASE
from blockfed.security.revocation import check_revocation
from blockfed.server.masks.rules import (
    Roster,
    Seal,
    build_seal,
    compute_weight_capacity,
    find_envelope_fault,
)
from blockfed.server.masks.seeds import SeedDecryptor
from blockfed.server.masks.store import MaskStore
from blockfed.server.masks.sums import RoundSums, index_seeds
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError

CACHED_ROUND_COUNT = 2  # the sealed round and the open one

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def require_quorum() -> Iterator[None]:
    try:
        yield
    except StoreUnavailableError as error:
        raise RequestError(ErrorCode.NO_QUORUM, f"the mask service's etcd: {error}") from None


class MaskService:
    def __init__(
        self,
        node_index: int,
        node_count: int,
        private_key: X25519PrivateKey,
        store: MetadataStore,
        rules: ReleaseRules,
        thread_count: int = 1,
    ) -> None:
        self.store = MaskStore(store)
        self.router = Router(self._check_peer)  # for the federation's servers
        self._node_index, self._node_count = node_index, node_count
        self._decryptor = SeedDecryptor(private_key)
        self._rules = rules
        self._thread_count = thread_count
        self._thread_slots = asyncio.Semaphore(thread_count)
        self._rounds: dict[int, RoundSums] = {}
        self._load_lock = asyncio.Lock()
        # The value count of each sum to prepare, by round number and chunk index, oldest first.
        self._pending_sums: dict[tuple[int, int], int] = {}
        self._pending_changed = Signal()
        self.router.add_call(masks.GET_MASK_LIMITS, self._get_limits)
        self.router.add_call(masks.CHECK_ENVELOPES, self._check_envelopes)
        self.router.add_call(masks.PREPARE_MASKS, self._record_hint)
        self.router.add_call(masks.SEAL_ROUND, self._seal_round)
        self.router.add_call(masks.STORE_REVOCATIONS, self._store_revocations)
        self.router.add_download(masks.READ_MASK_SUMS, self._read_sums)

    async def run(self) -> None:
        await run_until_first(*(self._prepare_sums() for _ in range(self._thread_count)))

    def _check_peer(self, peer: Peer) -> None:
        check_revocation(peer, self.store.revoked_credentials, age_seconds=0)

    async def _confirm_peer(self, peer: Peer) -> None:
        """Check `peer` against the revocations of all nodes, which this one may have missed."""
        with require_quorum():
            await self.store.read_revocations()
        self._check_peer(peer)

    async def _store_revocations(self, peer: Peer, request: RevocationList) -> Empty:
        await self._confirm_peer(peer)
        with require_quorum():
            await self.store.add_revocations(request)
        return Empty()

    async def _get_limits(self, peer: Peer, request: Empty) -> MaskLimits:
        await self._confirm_peer(peer)
        with require_quorum():
            sites = (await self.store.read_roster()).sites
        return MaskLimits(
            service_key=self._decryptor.public_key,
            min_contributors=self._rules.min_contributors,
            max_weight_share=self._rules.max_weight_share,
            weight_limits={name: site.weight_limit for name, site in sites.items()},
            weight_capacity=compute_weight_capacity(sites),
            release=RELEASE,
        )

    async def _check_envelopes(self, peer: Peer, request: Envelopes) -> EnvelopeFaults:
        await self._confirm_peer(peer)
        with require_quorum():
            while True:
                roster, seal = await self.store.read_roster(), await self.store.read_seal()
                faults = await asyncio.to_thread(self._find_faults, request, roster, seal)
                pairs = zip(request.envelopes, faults, strict=True)
                base = max((e.header.base_number for e, fault in pairs if not fault), default=0)
                # A rollback may have discarded round `base`, whose seal can still arrive.
                if base <= seal.round_number or await self.store.raise_highest_base(roster, base):
                    return EnvelopeFaults(faults=faults)

    def _find_faults(
        self, request: Envelopes, roster: Roster, seal: Seal
    ) -> tuple[str | None, ...]:
        return tuple(
            find_envelope_fault(e, roster, seal, self._decryptor) for e in request.envelopes
        )

    async def _record_hint(self, peer: Peer, request: PrepareMasks) -> Empty:
        seeds = await asyncio.to_thread(index_seeds, request.envelopes, self._decryptor)
        sums = self._open_round(request.round_number)
        for index in range(self._node_index, len(request.value_counts), self._node_count):
            if index in seeds and not sums.is_sealed:
                sums.add_seeds(index, seeds[index])
                self._pending_sums[request.round_number, index] = request.value_counts[index]
        self._pending_changed.notify()
        return Empty()

    async def _prepare_sums(self) -> NoReturn:
        while True:
            await self._pending_changed.wait_until(lambda: bool(self._pending_sums))
            round_number, index = key = next(iter(self._pending_sums))
            value_count = self._pending_sums.pop(key)
            if sums := self._rounds.get(round_number):
                await sums.compute_sum(index, value_count)

    async def _seal_round(self, peer: Peer, request: SealRequest) -> SealReply:
        await self._confirm_peer(peer)
        with require_quorum():
            while True:
                # In this order, every change of `roster` precedes the round's seal.
                roster, seal = await self.store.read_roster(), await self.store.read_seal()
                if seal.round_number >= request.round_number:
                    break
                arguments = request, self._rules, roster, seal, self._decryptor
                new_seal = await asyncio.to_thread(build_seal, *arguments)
                limits = roster.previous_limits.apply_seal(
                    request.round_number, seal.last_bases, roster.highest_base
                )
                if not await self.store.replace_previous_limits(roster, limits):
                    continue
                if await self.store.replace_seal(seal, new_seal):
                    _log_seal(new_seal)
                    return new_seal.reply
        if seal.round_number > request.round_number:
            raise _build_superseded_error(request.round_number, seal)
        if not seal.has_members(request.envelopes):
            detail = f"round {request.round_number} is sealed with other envelopes"
            logger.warning("refused a seal from %s: %s", peer.name, detail)
            raise RequestError(ErrorCode.FORBIDDEN, detail)
        return seal.reply

    async def _read_sums(self, peer: Peer, request: ReadMaskSums) -> AsyncIterator[Frame]:
        sums = await self._load_sealed_round(request.round_number)
        self._check_peer(peer)
        if indexes := request.value_counts.keys() - sums.seeds.keys():
            detail = f"round {request.round_number} does not release chunk {min(indexes)}"
            raise RequestError(ErrorCode.FORBIDDEN, detail)

        async def build_frame(index: int, value_count: int) -> Frame:
            return Frame(index, (await sums.compute_sum(index, value_count)).view("u1").data)

        tasks: deque[asyncio.Task[Frame]] = deque()
        try:
            for index, value_count in request.value_counts.items():
                tasks.append(asyncio.create_task(build_frame(index, value_count)))
                if len(tasks) > self._thread_count:
                    yield await tasks.popleft()
            while tasks:
                yield await tasks.popleft()
        finally:
            await cancel_tasks(tasks)

    async def _load_sealed_round(self, round_number: int) -> RoundSums:
        """A seal never changes, so a node that has loaded it serves its sums without a quorum."""
        async with self._load_lock:
            if (sums := self._rounds.get(round_number)) and sums.is_sealed:
                return sums
            with require_quorum():
                await self.store.read_revocations()
                seal = await self.store.read_seal()
            if seal.round_number > round_number:
                raise _build_superseded_error(round_number, seal)
            if seal.round_number < round_number:
                raise RequestError(ErrorCode.FORBIDDEN, f"round {round_number} is not sealed")
            arguments = seal.envelopes, self._decryptor, set(seal.reply.released)
            seeds = await asyncio.to_thread(index_seeds, *arguments)
            self._rounds = {n: sums for n, sums in self._rounds.items() if n >= round_number}
            sums = self._open_round(round_number)
            sums.seal_seeds(seeds)
            return sums

    def _open_round(self, round_number: int) -> RoundSums:
        if round_number not in self._rounds:
            if len(self._rounds) == CACHED_ROUND_COUNT:
                del self._rounds[min(self._rounds)]
            self._rounds[round_number] = RoundSums(self._thread_slots)
        return self._rounds[round_number]


def _build_superseded_error(round_number: int, seal: Seal) -> RequestError:
    detail = f"round {round_number} precedes the sealed round {seal.round_number}"
    return RequestError(ErrorCode.FORBIDDEN, detail)


def _log_seal(seal: Seal) -> None:
    logger.info(
        "sealed round %d with %d updates: %d sections released, held %s",
        seal.round_number,
        len(seal.envelopes),
        len(seal.reply.released),
        dict(Counter(rule.value for _, rule in seal.reply.held)),
    )
    for fault in seal.reply.faults:
        logger.warning("round %d: %s", seal.round_number, fault)
