"""Discards the open round's batches, because an accumulator cannot drop one update."""

import logging
from collections.abc import Mapping

from blockfed.concurrency import get_monotonic_time
from blockfed.model.schema import format_names
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Refusal, build_refusal
from blockfed.server.coordinator.term import Term

logger = logging.getLogger(__name__)


async def void_round(term: Term, refusals_by_site: Mapping[str, Refusal], cause: str) -> None:
    """Refuse the sites in `refusals_by_site`, and have every other accepted site resend."""
    sites, guard = list(term.recorder.round.updates), term.recorder.round.guard
    if sites:
        logger.warning("voiding round %d: %s", term.recorder.round.number, cause)
        await term.recorder.void_round(refusals_by_site)
        term.recorder.round.guard = guard  # the resent updates are judged before their fold
        term.schedule.extend_for_sites(term.recorder.state.voided_sites, get_monotonic_time())
        term.publish_changes(sites)


async def refuse_early_outliers(term: Term, *, is_closing: bool = False) -> bool:
    """Judge the updates that were accepted with too few samples. Returns True after a voiding."""
    recorder, guard = term.recorder, term.recorder.round.guard
    guard.set_sites(recorder.sites)
    refusals = guard.find_early_outliers(
        recorder.round.updates, recorder.state.settings, is_closing=is_closing
    )
    if refusals:
        await void_round(term, refusals, f"the guard refuses {format_names(refusals)}")
        guard.restarting_sites.update(refusals)
    return bool(refusals)


async def refuse_revoked_sites(term: Term) -> None:
    """Drop the updates that were accepted before their sites' revocation. The others are resent."""
    if sites := term.recorder.round.updates.keys() - term.recorder.sites.keys():
        refusal = build_refusal(RefusalReason.SITE_REVOKED, "the site was revoked in this round")
        await void_round(term, dict.fromkeys(sites, refusal), f"{format_names(sites)} is revoked")
