"""Discards the open round's batches, because an accumulator cannot drop one update."""

import logging
from collections.abc import Mapping

from blockfed.concurrency import get_monotonic_time
from blockfed.model.schema import format_names
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Refusal, build_refusal
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.state import BatchRecord

logger = logging.getLogger(__name__)


async def reset_round(
    context: LeaderContext, refusals_by_site: Mapping[str, Refusal], cause: str
) -> None:
    """Refuse the sites in `refusals_by_site`, and have every other accepted site resend."""
    sites, guard = list(context.state_store.round.updates), context.state_store.round.guard
    if sites:
        logger.warning("voiding round %d: %s", context.state_store.round.number, cause)
        if members := context.state_store.round.sealed_updates:
            assert not refusals_by_site, "the members of a sealed round are final"
            stamp = context.issue_stamp()
            record = BatchRecord(batch_id=stamp, updates=(), discards_accumulators=True)
            await context.state_store.record_batch(record, {}, lambda: True)
        else:
            await context.state_store.reset_round(refusals_by_site)
            context.state_store.round.guard = guard  # it judges the resent updates before the fold
        context.schedule.restart_extension()
        context.schedule.extend_for_sites(
            members or context.state_store.state.voided_sites, get_monotonic_time()
        )
        context.publish_changes(sites)


async def refuse_early_outliers(context: LeaderContext, *, is_closing: bool = False) -> bool:
    """Judge the updates that were accepted with too few samples. Returns True after a voiding."""
    state_store, guard = context.state_store, context.state_store.round.guard
    if state_store.round.is_sealed:
        return False
    guard.set_sites(state_store.sites)
    state = state_store.state
    verdicts = guard.review_updates(
        state_store.round.updates, state.settings, state.feature_level, is_closing=is_closing
    )
    if sites := verdicts.sites:  # a limited site resends too, and is then folded with its limit
        cause = f"the guard refuses or limits {format_names(sites)}"
        await reset_round(context, verdicts.refusals, cause)
        guard.round_resetting_sites.update(sites)
    return bool(sites)


async def refuse_revoked_sites(context: LeaderContext) -> None:
    """Drop the updates that were accepted before their sites' revocation. The others are resent."""
    if context.state_store.round.is_sealed:
        return  # their blocks are held instead
    if sites := context.state_store.round.updates.keys() - context.state_store.sites.keys():
        refusal = build_refusal(RefusalReason.SITE_REVOKED, "the site was revoked in this round")
        await reset_round(
            context, dict.fromkeys(sites, refusal), f"{format_names(sites)} is revoked"
        )
