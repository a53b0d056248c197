"""The handler with which an exiting site persists its update on the workers."""

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.persistence import PersistRequest, PersistStatus
from blockfed.protocol.rpc import Peer
from blockfed.protocol.sites import GrantClaims, UpdateState, UploadPlan
from blockfed.security.grants import sign_grant
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.persisted import PersistedUpdate

MAX_UNACCEPTED_UPDATES_PER_SITE = 2


async def persist_update(
    context: LeaderContext, peer: Peer, request: PersistRequest
) -> PersistStatus:
    site, state_store, table = (
        await context.get_enrolled_site(peer),
        context.state_store,
        context.persisted,
    )
    declaration, completion = request.declaration, request.completion
    status = await state_store.look_up_update(site.name, declaration)
    if status and status.state is not UpdateState.ACCEPTED:
        return PersistStatus(is_durable=True)
    if status is None and state_store.check_declaration(site, declaration):
        return PersistStatus()  # the site's own request makes the refusal final

    new_update = PersistedUpdate(
        site=site.name,
        credential_id=site.credential_id,
        declaration=declaration,
        persisted_id=context.issue_stamp(),
    )
    if status is None and new_update.key not in table.updates:
        update_count = sum(other.site == site.name for other in table.updates.values())
        if update_count >= MAX_UNACCEPTED_UPDATES_PER_SITE:
            detail = f"site {site.name!r} already has {update_count} persisted updates"
            raise RequestError(ErrorCode.TOO_LARGE, detail)
    update = table.updates.setdefault(new_update.key, new_update)
    if update.checksum is None and update.declaration.encoding != declaration.encoding:
        update = table.updates[update.key] = new_update  # a retry's payloads need their own files
    if completion and completion.upload_id == update.persisted_id and update.checksum is None:
        await table.record_checksum(update, completion.checksum)
        recorded = table.updates.get(update.key)
        return PersistStatus(is_durable=recorded is not None and recorded.checksum is not None)
    if update.checksum is not None or context.routing is None:
        return PersistStatus(is_durable=update.checksum is not None)
    claims = GrantClaims(
        upload_id=update.persisted_id, site=site.name, declaration=update.declaration
    )
    grant = sign_grant(claims, state_store.state.grant_key)
    level = state_store.state.feature_level
    plan = UploadPlan(grant=grant, routing=context.routing, is_resumed=False, feature_level=level)
    return PersistStatus(plan=plan)
