"""Discards the open round's batches, because an accumulator cannot drop one update."""

import logging
from collections.abc import Mapping

from blockfed.concurrency import get_monotonic_time
from blockfed.model.schema import format_names
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Refusal, build_refusal
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import BatchRecord

logger = logging.getLogger(__name__)


async def discard_accumulators(
    context: LeaderContext, refusals_by_site: Mapping[str, Refusal], cause: str
) -> None:
    """Refuse the sites in `refusals_by_site`, and have every other accepted site resend."""
    state_store = context.state_store
    if updates := dict(state_store.round.updates):
        logger.warning("voiding round %d: %s", state_store.round.number, cause)
        void = BatchRecord(batch_id=context.issue_sequence_id(), discards_accumulators=True)
        refusals = {(site, updates[site].update_id): r for site, r in refusals_by_site.items()}
        await state_store.record_batch(void, refusals, lambda: True)
        context.schedule.restart_extension()
        context.schedule.extend_for_sites(state_store.list_voided_sites(), get_monotonic_time())
        context.publish_changes(updates)


async def refuse_revoked_sites(context: LeaderContext) -> None:
    """Drop the updates that were accepted before their sites' revocation. The others are resent."""
    if context.state_store.round.is_sealed:
        return  # their blocks are held instead
    if sites := context.state_store.round.updates.keys() - context.state_store.sites.keys():
        refusal = build_refusal(RefusalReason.SITE_REVOKED, "the site was revoked in this round")
        await discard_accumulators(
            context, dict.fromkeys(sites, refusal), f"{format_names(sites)} is revoked"
        )
