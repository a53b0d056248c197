"""Orders one site's updates by base: once a later base is counted, an earlier one is refused."""

from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import Declaration
from blockfed.server.coordinator.context import LeaderContext


def has_earlier_update(context: LeaderContext, site: SiteRecord, declaration: Declaration) -> bool:
    """Return whether `declaration` must wait, or else displace a voided or persisted update.

    That update may be lost for good. Unless its replay is still to be tried, the wait therefore
    ends with the round in which it began.
    """
    state_store, table, base_number = (
        context.state_store,
        context.persisted,
        declaration.base.number,
    )
    if site.name in state_store.round.sealed_updates:
        return False
    update_ids = []
    for update in table.list_site_updates(site.name):
        if (
            update.declaration.base.number < base_number
            and update.credential_id == site.credential_id
            and (site.name, update.declaration.update_id) not in state_store.refusals.records
            and state_store.check_declaration(site, update.declaration) is None
        ):
            if update.persisted_id not in table.failed_replay_ids:
                return True
            update_ids.append(update.declaration.update_id)
    acceptance = state_store.acceptances.by_site.get(site.name)
    if (
        acceptance
        and acceptance.update.base_version <= base_number
        and acceptance.update.update_id != declaration.update_id
        and state_store.is_acceptance_pending(acceptance)
    ):
        update_ids.append(acceptance.update.update_id)
    if not update_ids:
        return False
    awaited_id, round_number = context.awaited_updates.get(site.name, (None, 0))
    if awaited_id not in update_ids:
        context.awaited_updates[site.name] = update_ids[0], state_store.round.number
        return True
    return state_store.round.compute_age(round_number - 1) == 0
