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


def remove_overtaking_uploads(context: LeaderContext) -> None:
    """A worker may report a grant that an earlier leader withdrew for its site's other update."""
    for upload in list(context.uploads.by_site.values()):
        site = context.state_store.sites.get(upload.site)
        if site and has_earlier_update(context, site, upload.declaration):
            context.uploads.remove_upload(upload)


def _find_earlier_update(
    context: LeaderContext, site: SiteRecord, declaration: Declaration
) -> str | None:
    state_store, base_number = context.state_store, declaration.base.number
    if site.name in state_store.round.sealed_updates:
        return None
    persisted = sorted(context.persisted.list_site_updates(site.name), key=lambda u: u.persisted_id)
    acceptances = state_store.list_pending_acceptances(site.name)
    # Of one base, the accepted update counts, or else the one that was persisted first.
    precedes_same_base = any(a.update.update_id == declaration.update_id for a in acceptances)
    for update in persisted:
        precedes_same_base |= update.declaration.update_id == declaration.update_id
        max_base_number = base_number - 1 if precedes_same_base else base_number
        if (
            update.declaration.base.number <= max_base_number
            and update.credential_id == site.credential_id
            and (site.name, update.declaration.update_id) not in state_store.refusals.records
            and state_store.check_declaration(site, update.declaration) is None
        ):
            return update.declaration.update_id
    persisted_ids = {u.declaration.update_id for u in persisted}
    for acceptance in acceptances:
        update_id = acceptance.update.update_id
        if (
            acceptance.update.base_version <= base_number
            and update_id != declaration.update_id
            and (
                update_id in persisted_ids or context.dropped_update_ids.get(site.name) != update_id
            )
        ):
            return update_id
    return None
