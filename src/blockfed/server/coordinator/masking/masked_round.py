"""The leader's part of secure aggregation. See journal/sealed-round.md.

The steps differ from those of a plaintext round as follows:

- Declare: A plaintext update gets no grant. The envelope must match the declaration, and the mask
  service checks it now, before its batch, and before the seal.
- Fold: Workers add modulo 2^32, without weights. A sum is wide if all of its terms are.
- Record: The batch includes the envelopes.
- Seal: One more record in the round's batches makes their updates its final members. A round in
  which no block can advance is not sealed.
- Release: The mask service seals the same members.
- Finalize: Workers download each chunk's mask sum, subtract it and check the mean.

Staging, backups, compaction, work stealing and replay are shared, and there are no early votes. All
updates share one scale, which etcd stores. Before the seal, a resend needs the mask service, so
each of a round's first three outages of it restarts the voided sites' extension.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Container, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import NoReturn

from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.model.config import SecureAggregationConfig
from blockfed.model.ledger import HoldReason
from blockfed.model.schema import format_names
from blockfed.protocol.errors import ErrorCode, RefusalReason, RequestError
from blockfed.protocol.masks import (
    GET_MASK_LIMITS,
    PREPARE_MASKS,
    Envelope,
    PrepareMasks,
    SealRequest,
    SectionId,
    contains_chunk,
)
from blockfed.protocol.rpc import Address, Empty
from blockfed.protocol.sites import Declaration, Refusal, build_refusal
from blockfed.protocol.workers import LIST_ACCUMULATORS, ListAccumulators, Unmasking, WorkerInfo
from blockfed.server.coordinator.context import TICK_SECONDS, LeaderContext
from blockfed.server.coordinator.records import BatchRecord
from blockfed.server.coordinator.rules.acceptances import Acceptance
from blockfed.server.coordinator.rules.aggregation import Aggregation
from blockfed.server.coordinator.rules.dominant_sites import (
    describe_withholding,
    find_withheld_sums,
)
from blockfed.server.coordinator.rules.envelopes import compute_scales
from blockfed.server.coordinator.rules.seal import RoundSnapshot
from blockfed.server.coordinator.voiding import refuse_accepted_updates
from blockfed.server.mask_client import TIMEOUT_SECONDS, MaskClient, compute_timeout
from blockfed.server.metadata.leadership import ResignationError

MONITOR_INTERVAL_SECONDS = 2
HINT_SECONDS_PER_SITE = 2e-4  # between two searches for new envelopes

logger = logging.getLogger(__name__)


class MaskedAggregation(Aggregation):
    has_wide_sums = True
    can_finalize_early = False  # no sum can be unmasked before the seal

    def __init__(self, context: LeaderContext, config: SecureAggregationConfig) -> None:
        self.config = config
        self.masks = MaskClient(context.network, context.federation.mask_nodes, self._await_resends)
        self._context = context

    async def prepare_validation(self, declaration: Declaration) -> bool:
        """Fix the capacity for an update that was masked before release 0.4.0 stored a capacity."""
        if not declaration.envelope or self._context.state_store.weight_capacity.is_fixed:
            return False
        with _report_as_unavailable():
            await self._context.state_store.fix_weight_capacity(await self.masks.fetch_limits())
        return True

    async def validate_updates(
        self, updates: Mapping[str, Declaration | Acceptance]
    ) -> dict[str, Refusal]:
        """Refuse each envelope that the mask service would not seal."""
        envelopes = {site: update.envelope for site, update in updates.items() if update.envelope}
        with _report_as_unavailable():
            faults = await self.masks.check_envelopes(envelopes)
            faults |= await _find_withholding_sites(self._context, self.masks, envelopes, faults)
        return {
            site: build_refusal(RefusalReason.INVALID_ENVELOPE, f) for site, f in faults.items()
        }

    def has_invalid_members(self) -> bool:
        """The service has one key, so the first member is invalid if the last one has another."""
        members = self._context.updates.members.values()
        if not members or self._context.state_store.round.is_sealed:
            return False
        envelopes = next(iter(members)).envelope, next(reversed(members)).envelope
        return len({envelope.header.service_key for envelope in envelopes if envelope}) > 1

    async def refuse_invalid_members(self) -> None:
        """Their sites can then submit again in this round, instead of after its seal."""
        self._context.set_activity("the mask service to check the round's envelopes")
        if faults := await self.validate_updates(self._context.updates.members):
            await self._refuse_members(faults)

    async def seal_round(self, snapshot: RoundSnapshot, is_still_valid: Callable[[], bool]) -> bool:
        """Fix the members in etcd, unless one is refused or `is_still_valid` abandons the round."""
        context = self._context
        if snapshot.round.is_sealed:
            return True
        if not snapshot.buffer_weights:
            # No site can submit without the service, and each version would age their updates.
            if not context.schedule.is_close_requested:
                context.set_activity("the mask service, without which no site can submit")
                await self.masks.fetch_limits()
            return is_still_valid()  # the end of an outage restarts the extension
        context.set_activity("the mask service to check the round's envelopes")
        # After the seal, a member that has left the service's roster would hold all of its blocks.
        faults, _ = await run_all(
            [self.validate_updates(context.updates.members), _confirm_groups(context)]
        )
        if faults:
            await self._refuse_members(faults)
        else:
            batch_id, sections = context.issue_sequence_id(), _list_sections(snapshot)
            seal = BatchRecord(batch_id=batch_id, sealed_sections=sections)
            await context.state_store.record_batch(seal, {}, is_still_valid)
        return False  # the next step commits, like that of a new leader

    async def release_sums(self, snapshot: RoundSnapshot) -> RoundSnapshot:
        """Have the service seal the recorded members, and hold each block that cannot be unmasked.

        Every leader sends the same request. A later change of settings or sites only holds blocks.
        """
        context, members = self._context, snapshot.round.updates
        if not snapshot.round.is_sealed:
            return snapshot
        envelopes = tuple(m.envelope for m in context.updates.members.values() if m.envelope)
        scales = compute_scales(self.config, envelopes[0].header.weight_capacity)
        unmasking = Unmasking(round_number=snapshot.round.number, scales=scales)
        snapshot = _restrict_to_sealed_sections(replace(snapshot, unmasking=unmasking))
        for sites, reason in (
            (members.keys() - context.state_store.sites.keys(), HoldReason.SEALED_SITE_REVOKED),
            (members.keys() - context.updates.folded.keys(), HoldReason.SEALED_UPDATE_LOST),
        ):
            blocks = (block for site in sites for block in members[site].example_counts)
            snapshot = snapshot.hold_blocks(blocks, reason)
        # A second void that 0.4.0 stored can discard the sums of members that stay folded.
        summed_blocks = {block for ids in snapshot.round.last_batch_ids.values() for block in ids}
        lost_blocks = snapshot.buffer_weights.keys() - summed_blocks
        snapshot = snapshot.hold_blocks(lost_blocks, HoldReason.SEALED_UPDATE_LOST)
        if not snapshot.buffer_weights:
            return snapshot
        context.set_activity("the mask service to seal the round")
        number, sections = snapshot.round.number, snapshot.round.sealed_sections
        request = SealRequest(round_number=number, envelopes=envelopes, sections=sections)
        withheld = set(_list_sections(snapshot)).difference(await _send_seal(self.masks, request))
        return snapshot.hold_blocks((s.block for s in withheld), HoldReason.MASK_SUM_WITHHELD)

    async def handle_finalize_error(self, error: RequestError) -> None:
        if error.code is ErrorCode.NO_QUORUM and error.node:
            await self.masks.fetch_limits()  # raises if the service itself is down
            for group in self._context.groups.values():
                group.pool.suspend_machine(error.node, str(error))

    def list_control_loops(self) -> list[Awaitable[NoReturn]]:
        hints = (run_mask_hints(self._context, node) for node in self.masks.nodes)
        return [monitor_mask_service(self._context, self.masks), *hints]

    async def _refuse_members(self, faults: Mapping[str, Refusal]) -> None:
        cause = f"the mask service refuses {format_names(faults)}"
        await refuse_accepted_updates(self._context, faults, cause)

    def _await_resends(self) -> None:
        """Call this after an outage: before the seal, each resend needs the mask service."""
        state_store, schedule = self._context.state_store, self._context.schedule
        if not state_store.round.is_sealed and (sites := state_store.list_voided_sites()):
            schedule.restart_extension("mask_outage")
            schedule.extend_for_sites(sites, get_monotonic_time())


async def _confirm_groups(context: LeaderContext) -> None:
    """Raise if a group is silent. After a seal, the loss of its members would hold blocks."""

    def build_command(_: int, worker: WorkerInfo) -> ListAccumulators:
        return ListAccumulators(
            sequence_id=context.issue_sequence_id(), worker_id=worker.worker_id, last_batch_ids={}
        )

    if len(assignments := context.list_assignments()) > 1:
        await run_all(
            a.group.send_commands(a.placement.workers, LIST_ACCUMULATORS, build_command)
            for a in assignments
        )


@contextlib.contextmanager
def _report_as_unavailable() -> Iterator[None]:
    try:
        yield
    except RequestError as error:  # a site would take a permanent error for its own fault
        raise RequestError(ErrorCode.UNAVAILABLE, error.detail) from None


async def _find_withholding_sites(
    context: LeaderContext,
    masks: MaskClient,
    envelopes: Mapping[str, Envelope],
    invalid_sites: Container[str],
) -> dict[str, str]:
    """Return the faults by site. An accepted update has none, even after a void."""
    state_store, open_round = context.state_store, context.state_store.round
    if not find_withheld_sums(open_round.parent.ledger):
        return {}
    limits, settings = await masks.fetch_limits(), state_store.state.settings
    voided_sites = {acceptance.update.site for acceptance in state_store.list_pending_acceptances()}
    return {
        site: fault
        for site, envelope in envelopes.items()
        if site not in invalid_sites
        and site not in voided_sites
        and site not in open_round.updates
        and (fault := describe_withholding(open_round, settings, limits, envelope.header))
    }


async def run_mask_hints(context: LeaderContext, node: Address) -> NoReturn:
    """Have `node` add the masks of the probable members before the seal."""
    open_round, sent_digests = context.state_store.round, set[str]()
    while True:
        await asyncio.sleep(max(TICK_SECONDS, HINT_SECONDS_PER_SITE * len(sent_digests)))
        if open_round is not context.state_store.round:
            open_round, sent_digests = context.state_store.round, set()
        uploads = context.updates.uploads_by_site.values()
        expected = [u.declaration.envelope for u in uploads if u.completion]
        expected += (member.envelope for member in context.updates.members.values())
        envelopes = {e.digest: e for e in expected if e and e.digest not in sent_digests}
        if not envelopes or open_round.is_sealed:
            continue
        wide_chunks = context.masking_hints.wide_chunks
        request = PrepareMasks(
            envelopes=tuple(envelopes.values()),
            round_number=open_round.number,
            value_counts=tuple(
                chunk.value_count * (1 + contains_chunk(wide_chunks, chunk.index))
                for chunk in context.layout.chunks
            ),
        )
        with contextlib.suppress(RequestError):
            await context.network.call(node, PREPARE_MASKS, request, compute_timeout(request))
            sent_digests.update(envelopes)


async def can_reach_mask_service(context: LeaderContext, replica: Address, node_count: int) -> bool:
    timeout = TIMEOUT_SECONDS * (node_count + 1)
    with contextlib.suppress(RequestError):
        await context.network.call(replica, GET_MASK_LIMITS, Empty(), timeout)
        return True
    return False


async def monitor_mask_service(context: LeaderContext, masks: MaskClient) -> NoReturn:
    """End the term if this replica cannot reach the mask service, but another one can."""
    others = [replica for replica in context.replicas if replica.node != context.leadership.replica]
    while True:
        await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
        if not masks.is_unavailable:
            continue
        probes = (can_reach_mask_service(context, replica, len(masks.nodes)) for replica in others)
        results = zip(others, await run_all(probes), strict=True)
        if followers := [replica.node for replica, result in results if result]:
            try:
                await masks.fetch_limits()  # the service may have returned in the meantime
            except RequestError as error:
                message = f"{error.detail}; another replica reaches it"
                raise ResignationError(message, followers) from None


async def _send_seal(masks: MaskClient, request: SealRequest) -> Sequence[SectionId]:
    """Return the released sections: none if, as after a restore, the round has another seal."""
    try:
        reply = await masks.seal_round(request)
    except RequestError as error:
        if not error.is_permanent:
            raise
        logger.error("the mask service refuses to seal round %d: %s", request.round_number, error)
        return ()
    for (block, kind), rule in reply.held:
        logger.warning("the mask service withholds the %s sum of block %s: %s", kind, block, rule)
    for fault in reply.faults:
        logger.warning("the mask service reports: %s", fault)
    return reply.released


def _restrict_to_sealed_sections(sealed: RoundSnapshot) -> RoundSnapshot:
    """Omit the sections that only a change since the seal would advance, such as a lower K."""
    sections = sealed.round.sealed_sections
    unsealed_blocks = {section.block for section in set(_list_sections(sealed)) - set(sections)}
    weights = {b: w for b, w in sealed.parameter_weights.items() if b not in unsealed_blocks}
    held_blocks = unsealed_blocks - {section.block for section in sections}
    advancing_blocks = sealed.buffer_weights.keys() - held_blocks
    return replace(sealed, parameter_weights=weights).restrict_blocks(advancing_blocks)


def _list_sections(sealed: RoundSnapshot) -> tuple[SectionId, ...]:
    """Return the sections that advance."""
    buffer_only_blocks = sealed.buffer_weights.keys() - sealed.parameter_weights.keys()
    chunks = sealed.round.layout.get_trainable_chunks(sealed.buffer_weights, buffer_only_blocks)
    return tuple(dict.fromkeys(SectionId(chunk.block, chunk.kind) for chunk in chunks))
