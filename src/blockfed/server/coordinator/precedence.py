"""Orders one site's updates by base: once a later base is counted, an earlier one is refused."""

import logging

from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import Declaration
from blockfed.server.coordinator.context import LeaderContext

logger = logging.getLogger(__name__)


def has_earlier_update(context: LeaderContext, site: SiteRecord, declaration: Declaration) -> bool:
    """Return whether `declaration` must wait, or else displace a voided or persisted update.

    No server can tell a lost update from one on a machine that will return, so the wait lasts
    until that update is final or stale, or its site reports that it has dropped it.
    """
    if (update_id := _find_earlier_update(context, site, declaration)) is None:
        return False
    round_number = context.state_store.round.number
    awaited_id, awaited_number = context.awaited_updates.get(site.name, (None, 0))
    if awaited_id == update_id and awaited_number != round_number:
        logger.warning("site %s waits until its update %s is resent or stale", site.name, update_id)
    context.awaited_updates[site.name] = update_id, round_number
    return True


def _find_earlier_update(
    context: LeaderContext, site: SiteRecord, declaration: Declaration
) -> str | None:
    state_store, base_number = context.state_store, declaration.base.number
    if site.name in state_store.round.sealed_updates:
        return None
    for update in context.persisted.list_site_updates(site.name):
        if (
            update.declaration.base.number < base_number
            and update.credential_id == site.credential_id
            and (site.name, update.declaration.update_id) not in state_store.refusals.records
            and state_store.check_declaration(site, update.declaration) is None
        ):
            return update.declaration.update_id
    acceptance = state_store.acceptances.by_site.get(site.name)
    if (
        acceptance
        and acceptance.update.base_version <= base_number
        and acceptance.update.update_id != declaration.update_id
        and state_store.is_acceptance_pending(acceptance)
    ):
        update_id, persisted = (
            acceptance.update.update_id,
            context.persisted.list_site_updates(site.name),
        )
        is_persisted = any(update.declaration.update_id == update_id for update in persisted)
        if is_persisted or context.dropped_update_ids.get(site.name) != update_id:
            return update_id
    return None
