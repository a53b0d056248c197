"""The leader's part of secure aggregation. See journal/sealed-round.md."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from dataclasses import replace
from typing import NoReturn

from blockfed.concurrency import run_all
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
from blockfed.protocol.sites import Refusal, build_refusal
from blockfed.server.coordinator.context import TICK_SECONDS, LeaderContext
from blockfed.server.coordinator.records import BatchRecord
from blockfed.server.coordinator.rules.dominant_sites import (
    describe_withholding,
    list_withheld_blocks,
)
from blockfed.server.coordinator.rules.seal import RoundSnapshot
from blockfed.server.coordinator.voiding import discard_accumulators
from blockfed.server.mask_client import TIMEOUT_SECONDS, MaskClient, compute_timeout
from blockfed.server.metadata.leadership import LeadershipLostError

MONITOR_INTERVAL_SECONDS = 2

logger = logging.getLogger(__name__)


async def find_envelope_faults(
    context: LeaderContext, envelopes_by_site: Mapping[str, Envelope | None]
) -> dict[str, Refusal]:
    """Return, by site, a refusal for each envelope that the mask service would not seal."""
    envelopes = {site: envelope for site, envelope in envelopes_by_site.items() if envelope}
    if context.masks is None or not envelopes:
        return {}
    try:
        faults = await context.masks.check_envelopes(envelopes)
        faults = await _find_withholding_sites(context, context.masks, envelopes, faults) | faults
    except RequestError as error:  # a site would take a permanent error for its own fault
        raise RequestError(ErrorCode.UNAVAILABLE, error.detail) from None
    return {
        site: build_refusal(RefusalReason.INVALID_ENVELOPE, fault) for site, fault in faults.items()
    }


async def ensure_weight_capacity(context: LeaderContext) -> None:
    """Fix the capacity for an update that was masked under a leader of release 0.3.1."""
    while context.masks and not context.state_store.weight_capacity.is_fixed:
        try:
            limits = await context.masks.fetch_limits()
        except RequestError as error:
            raise RequestError(ErrorCode.UNAVAILABLE, error.detail) from None
        await context.state_store.fix_weight_capacity(limits)


async def _find_withholding_sites(
    context: LeaderContext,
    masks: MaskClient,
    envelopes: Mapping[str, Envelope],
    invalid_sites: Container[str],
) -> dict[str, str]:
    """Return the faults by site. An accepted update has none, even after a void."""
    state_store, open_round = context.state_store, context.state_store.round
    if not list_withheld_blocks(open_round.parent.ledger):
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


async def record_seal(
    context: LeaderContext, sealed: RoundSnapshot, is_still_valid: Callable[[], bool]
) -> None:
    """Fix the round's members in etcd, unless one is refused or `is_still_valid` abandons it."""
    context.set_activity("the mask service to check the round's envelopes")
    envelopes = {site: member.envelope for site, member in context.updates.members.items()}
    # After the seal, a member that has left the service's roster would hold all of its blocks.
    if faults := await find_envelope_faults(context, envelopes):
        await discard_accumulators(
            context, faults, f"the mask service refuses {format_names(faults)}"
        )
        return
    record = BatchRecord(
        batch_id=context.issue_sequence_id(), updates=(), sealed_sections=_list_sections(sealed)
    )
    await context.state_store.record_batch(record, {}, is_still_valid)


async def release_mask_sums(
    context: LeaderContext, masks: MaskClient, sealed: RoundSnapshot
) -> RoundSnapshot:
    """Have the service seal the recorded members, and hold each block that cannot be unmasked.

    Every leader sends the same request. A later change of settings or sites can only hold blocks.
    """
    open_round = context.state_store.round
    members = context.updates.members

    def list_blocks(sites: Iterable[str]) -> list[str]:
        return [block for site in sites for block in members[site].update.example_counts]

    sealed = _restrict_to_sealed_sections(sealed)
    revoked_sites = members.keys() - context.state_store.sites.keys()
    sealed = sealed.hold_blocks(list_blocks(revoked_sites), HoldReason.SEALED_SITE_REVOKED)
    lost_sites = members.keys() - open_round.updates.keys()
    sealed = sealed.hold_blocks(list_blocks(lost_sites), HoldReason.SEALED_UPDATE_LOST)
    if not sealed.buffer_weights:
        return sealed
    context.set_activity("the mask service to seal the round")
    request = SealRequest(
        round_number=open_round.number,
        envelopes=tuple(member.envelope for member in members.values() if member.envelope),
        sections=open_round.sealed_sections,
    )
    withheld = set(_list_sections(sealed)).difference(await _send_seal(masks, request))
    return sealed.hold_blocks((section.block for section in withheld), HoldReason.MASK_SUM_WITHHELD)


async def run_mask_hints(context: LeaderContext, node: Address) -> NoReturn:
    """Have `node` add the masks of the probable members before the seal."""
    open_round, sent_digests = context.state_store.round, set[str]()
    while True:
        await asyncio.sleep(TICK_SECONDS)
        if open_round is not context.state_store.round:
            open_round, sent_digests = context.state_store.round, set()
        uploads = context.uploads.by_upload_id.values()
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


async def monitor_mask_service(context: LeaderContext, masks: MaskClient) -> NoReturn:
    """End the term if this replica cannot reach the mask service, but another one can."""

    async def has_access(replica: Address) -> bool:
        timeout = TIMEOUT_SECONDS * (len(masks.nodes) + 1)
        with contextlib.suppress(RequestError):
            await context.network.call(replica, GET_MASK_LIMITS, Empty(), timeout)
            return True
        return False

    others = [replica for replica in context.replicas if replica.node != context.leadership.replica]
    while True:
        await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
        if masks.is_unavailable and any(await run_all(map(has_access, others))):
            try:
                await masks.fetch_limits()  # the service may have returned in the meantime
            except RequestError as error:
                raise LeadershipLostError(f"{error.detail}; another replica reaches it") from None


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
