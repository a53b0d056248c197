"""Discards the open round's batches, because an accumulator cannot drop one update."""

import logging
from collections.abc import Mapping

from blockfed.concurrency import get_monotonic_time
from blockfed.model.schema import format_names
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Refusal, build_refusal
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.state.records import BatchRecord

logger = logging.getLogger(__name__)


async def discard_accumulators(
    context: LeaderContext, refusals_by_site: Mapping[str, Refusal], cause: str
) -> None:
    """Refuse the sites in `refusals_by_site`, and have every other accepted site resend."""
    if sites := list(context.state_store.round.updates):
        logger.warning("voiding round %d: %s", context.state_store.round.number, cause)
        if members := context.state_store.round.sealed_updates:
            assert not refusals_by_site, "the members of a sealed round are final"
            sequence_id = context.issue_sequence_id()
            record = BatchRecord(batch_id=sequence_id, updates=(), discards_accumulators=True)
            await context.state_store.record_batch(record, {}, lambda: True)
        else:
            await context.state_store.discard_accumulators(refusals_by_site)
        context.schedule.restart_extension()
        context.schedule.extend_for_sites(
            members or context.state_store.state.voided_sites, get_monotonic_time()
        )
        context.publish_changes(sites)


async def refuse_revoked_sites(context: LeaderContext) -> None:
    """Drop the updates that were accepted before their sites' revocation. The others are resent."""
    if context.state_store.round.is_sealed:
        return  # their blocks are held instead
    if sites := context.state_store.round.updates.keys() - context.state_store.sites.keys():
        refusal = build_refusal(RefusalReason.SITE_REVOKED, "the site was revoked in this round")
        await discard_accumulators(
            context, dict.fromkeys(sites, refusal), f"{format_names(sites)} is revoked"
        )
