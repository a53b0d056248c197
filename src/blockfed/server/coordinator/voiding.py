"""Discards a group's batches, because an accumulator cannot drop one update.

One more record in the round's batches discards one group's accumulators, and its sites resend.
Machines back each other up in pairs, so this takes the loss of both machines of a pair, or the
refusal of an accepted update.
"""

import logging
import time
from collections.abc import Collection, Mapping

from blockfed.concurrency import get_monotonic_time
from blockfed.model.schema import format_names
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Refusal, build_refusal
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import BatchRecord

logger = logging.getLogger(__name__)


async def discard_accumulators(
    context: LeaderContext,
    group_names: Collection[str],
    cause: str,
    refusals_by_site: Mapping[str, Refusal] = {},
) -> None:
    """Refuse the sites in `refusals_by_site`, and have the groups' other accepted sites resend."""
    state_store, updates = context.state_store, dict(context.updates.folded)
    if state_store.round.last_batch_ids.keys().isdisjoint(group_names):
        return
    is_partial = any(context.groups)
    scope = f" in group {format_names(group_names)}" if is_partial else ""
    logger.warning("voiding round %d%s: %s", state_store.round.number, scope, cause)
    void = BatchRecord(
        batch_id=context.issue_sequence_id(),
        discards_accumulators=True,
        voided_at=time.time() if state_store.round.is_sealed else None,
        voided_groups=tuple(sorted(group_names)) if is_partial else (),
    )
    refusals = {(site, updates[site].update_id): r for site, r in refusals_by_site.items()}
    await state_store.record_batch(void, refusals, lambda: True)
    context.schedule.restart_extension()
    context.schedule.extend_for_sites(state_store.list_voided_sites(), get_monotonic_time())
    context.publish_changes([site for site in updates if site not in context.updates.folded])


async def refuse_accepted_updates(
    context: LeaderContext, refusals_by_site: Mapping[str, Refusal], cause: str
) -> None:
    group_names = {context.updates.members[site].group_name for site in refusals_by_site}
    await discard_accumulators(context, group_names, cause, refusals_by_site)


def list_revoked_sites(context: LeaderContext) -> list[str]:
    """Return the accepted sites that must be refused. After a seal, their blocks are held."""
    open_round, sites = context.state_store.round, context.state_store.sites
    return [] if open_round.is_sealed else sorted(open_round.updates.keys() - sites.keys())


async def refuse_revoked_sites(context: LeaderContext) -> None:
    """Drop the updates that were accepted before their sites' revocation. The others are resent."""
    if sites := list_revoked_sites(context):
        refusal = build_refusal(RefusalReason.SITE_REVOKED, "the site was revoked in this round")
        await refuse_accepted_updates(
            context, dict.fromkeys(sites, refusal), f"{format_names(sites)} is revoked"
        )
