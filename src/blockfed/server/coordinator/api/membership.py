"""The handlers for the registry of sites, and for revocations."""

import time
from collections import Counter
from collections.abc import Iterable, Sequence

from blockfed.model.capacity import find_capacity_fault
from blockfed.model.codec import Encoding
from blockfed.model.config import list_modalities
from blockfed.model.operator_access import DEFAULT_STUDY_NAME
from blockfed.model.schema import format_names
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import (
    Registry,
    Revocation,
    RevocationList,
    RevocationResult,
    RoundRequirements,
    SiteBatch,
    SiteChange,
    SiteName,
    SiteNames,
    SiteRecord,
    SiteState,
)
from blockfed.protocol.rpc import Empty, Peer
from blockfed.protocol.sites import POLL_SECONDS
from blockfed.security.revocation import list_previous_ids
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.audit import build_action

REVOCATION_POLL_SECONDS = 0.05
INVITATION_FIELDS = {
    *("name", "credential_id", "modalities", "weight_multiplier", "is_read_only", "state"),
    *("invitation_expires_at", "authority_generation", "replicas_digest", "is_enrollment_only"),
}


def list_visible_sites(context: LeaderContext, peer: Peer) -> tuple[SiteRecord, ...]:
    """An operator that is limited to some studies does not see the sites of the others."""
    sites = (site for _, site in sorted(context.state_store.registry.items()))
    return tuple(site for site in sites if not (site.is_enrollment_only and _is_limited(peer)))


async def list_sites(context: LeaderContext, peer: Peer, _request: Empty) -> Registry:
    await context.confirm_leadership()
    sites = list_visible_sites(context, peer)
    return Registry(sites=sites, modalities=tuple(list_modalities(context.layout.schema.blocks)))


async def add_sites(context: LeaderContext, peer: Peer, request: SiteBatch) -> Empty:
    """Register `request.sites`. Each replaces an invited or revoked site of the same name."""
    state_store = context.state_store

    def select_new_sites() -> list[SiteRecord]:
        sites_by_lowercase = {name.lower(): site for name, site in state_store.registry.items()}
        new_sites = []
        used_ids = {site.credential_id for site in state_store.registry.values()}
        used_ids.update(record.credential_id for record in state_store.state.operators.values())
        for requested_site in request.sites:
            old_site = sites_by_lowercase.get(requested_site.name.lower())
            site = _build_record(requested_site, old_site)
            _check_permissions(context, site)
            if site.is_enrollment_only and not state_store.state.studies:
                detail = f"site {site.name!r} is for a further study, and there is none"
                raise RequestError(ErrorCode.BAD_REQUEST, detail)
            if old_site is None or old_site.credential_id != site.credential_id:  # else a retry
                _check_replacement(context, old_site, site)
                if site.credential_id in used_ids:
                    detail = f"the credential ID of site {site.name!r} belongs to another party"
                    raise RequestError(ErrorCode.BAD_REQUEST, detail)
                used_ids.add(site.credential_id)
                sites_by_lowercase[site.name.lower()] = site
                new_sites.append(site)
        _check_capacity(context, new_sites)
        return new_sites

    fields = {
        "name",
        "modalities",
        "weight_multiplier",
        "state",
        "is_read_only",
        "is_enrollment_only",
    }
    action = build_action(
        peer, "site add", sites=[s.model_dump(include=fields) for s in request.sites]
    )
    await context.confirm_leadership()
    await state_store.save_sites(select_new_sites, action)
    if state_store.state.needs_allow_list:  # the workers serve only the listed credentials
        context.request_reconcile()
    return Empty()


async def admit_site(context: LeaderContext, peer: Peer) -> None:
    """Refuse a site that is not on this study's allow list."""
    state_store = context.state_store

    def is_listed() -> bool:
        site = state_store.registry.get(peer.name)
        return site is not None and site.admits_credential(peer.credential_id)

    def list_joined_sites() -> list[SiteRecord]:
        """Only the default study sees a token's use. The certificate proves it to the others."""
        site = state_store.registry[peer.name]
        is_invited = (site.credential_id, site.state) == (peer.credential_id, SiteState.INVITED)
        return [site.replace(state=SiteState.ENROLLED)] if is_invited else []

    if not is_listed():
        await context.confirm_leadership()  # a deposed leader does not know the newest sites
        name = context.federation.study_name or DEFAULT_STUDY_NAME
        detail = f"site {peer.name!r} is revoked or not enrolled, or not invited to study {name!r}"
        raise RequestError(ErrorCode.FORBIDDEN, detail)
    if context.federation.study_name and list_joined_sites():
        action = build_action(peer, "site join")
        await state_store.run_site_request(
            lambda: state_store.save_sites(list_joined_sites, action)
        )


async def update_site(context: LeaderContext, peer: Peer, request: SiteChange) -> SiteRecord:
    changes = request.model_dump(exclude_none=True)

    def change_site() -> list[SiteRecord]:
        old_site, state = _get_record(context, request.name), context.state_store.state
        if old_site.is_enrollment_only and _is_limited(peer):
            raise _create_unknown_site_error(request.name)
        site = old_site.replace(**changes)
        site = site.record_removals(old_site.modalities, state.latest.number)
        if site.state is SiteState.REVOKED:
            raise RequestError(ErrorCode.BAD_REQUEST, f"site {site.name!r} is revoked")
        if site.is_enrollment_only:
            detail = f"site {site.name!r} is not invited to the default study; give --study"
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        _check_permissions(context, site)
        _check_capacity(context, [site])
        return [site]

    await context.confirm_leadership()
    await context.state_store.save_sites(change_site, build_action(peer, "site update", **changes))
    if request.is_enrollment_only is not None:
        context.request_reconcile()
    return context.state_store.registry[request.name]


async def revoke_site(context: LeaderContext, peer: Peer, request: SiteName) -> RevocationResult:
    return await revoke_sites(context, peer, SiteNames(names=(request.name,)))


async def revoke_sites(context: LeaderContext, peer: Peer, request: SiteNames) -> RevocationResult:
    """Reply once no version that is committed later can count any of the sites."""
    state_store, names = context.state_store, sorted(set(request.names))

    def list_accepted_names() -> list[str]:
        if state_store.round.is_sealed:  # it is not rebuilt; its commit holds the sites' blocks
            return []
        return [name for name in names if name in state_store.round.updates]

    await context.confirm_leadership()
    result = _describe_rebuild(context, names)
    arguments: dict[str, object] = {"names": names} if names[1:] else {"name": names[0]}
    await state_store.save_sites(
        lambda: [_get_record(context, name).replace(state=SiteState.REVOKED) for name in names],
        build_action(peer, "site revoke", **arguments),
    )
    if list_accepted_names():  # one may have been accepted during the write
        result = _describe_rebuild(context, names)
    for name in names:
        if upload := context.updates.uploads_by_site.get(name):
            context.updates.remove_upload(upload)
    context.publish_changes(names)
    context.scheduler_signal.notify()
    for _ in range(int(POLL_SECONDS / REVOCATION_POLL_SECONDS)):
        if not (accepted_names := list_accepted_names()):
            return result
        await context.site_signals[accepted_names[0]].wait(REVOCATION_POLL_SECONDS)
    detail = f"the open round still holds an update of {format_names(accepted_names)}"
    raise RequestError(ErrorCode.UNAVAILABLE, detail)


async def revoke_credential(context: LeaderContext, peer: Peer, request: Revocation) -> Empty:
    """Revoke a node, a monitor or a named operator. A revoked worker counts as lost."""

    def add_credential(state: ClusterState) -> ClusterState:
        credential_ids = dict.fromkeys([*state.revoked_credentials, request.credential_id])
        return state.replace(revoked_credentials=tuple(credential_ids))

    await context.confirm_leadership()
    records = context.state_store.state.operators.values()
    is_operator = any(record.credential_id == request.credential_id for record in records)
    command = "operator revoke" if is_operator else "node revoke"
    action = build_action(peer, command, **request.model_dump())
    await context.state_store.change_state(add_credential, action)
    context.request_reconcile()
    return Empty()


async def revoke_previous_keys(context: LeaderContext, node: Peer) -> None:
    """Complete a `node reissue` that could not revoke the old key itself."""
    for credential_id in list_previous_ids(node.credential_id):
        if credential_id not in context.state_store.state.revoked_credentials:
            revocation = Revocation(name=node.name, credential_id=credential_id)
            await revoke_credential(context, node, revocation)


async def repeat_revocations(context: LeaderContext, peer: Peer, request: RevocationList) -> Empty:
    """Apply the revocations that a replica has stored, and that the state may have lost."""
    state_store = context.state_store
    lost_ids = set(request.revoked_credentials) - set(state_store.state.revoked_credentials)
    if lost_ids:
        action = build_action(peer, "revocations repeat", credential_ids=sorted(lost_ids))
        await state_store.change_state(lambda s: s.add_revocations(request, time.time()), action)
        context.request_reconcile()
    revoked_ids = set(state_store.state.revoked_credentials)
    for name in list(state_store.registry):
        site = state_store.registry[name]
        if site.credential_id in revoked_ids and site.state is not SiteState.REVOKED:
            await revoke_site(context, peer, SiteName(name=name))
    return Empty()


async def get_requirements(context: LeaderContext, peer: Peer, _: Empty) -> RoundRequirements:
    layout = context.layout
    block_names = layout.get_permitted_blocks((await context.get_enrolled_site(peer)).modalities)
    encodings = context.state_store.encodings
    return RoundRequirements(
        workers=tuple(member.info.address for member in context.list_members() if member.report),
        upload_bytes=layout.compute_transfer_size(block_names, encodings.upload[-1]),
        download_bytes=layout.compute_transfer_size(block_names, Encoding(encodings.download)),
        duration_seconds=context.state_store.state.settings.rounds.duration_seconds,
    )


def _describe_rebuild(context: LeaderContext, revoked_names: Sequence[str]) -> RevocationResult:
    updates = context.state_store.round.updates
    if context.state_store.round.is_sealed or updates.keys().isdisjoint(revoked_names):
        return RevocationResult()
    persisted_ids = {
        (update.site, update.declaration.update_id) for update in context.persisted.updates.values()
    }
    other_sites = sorted(updates.keys() - set(revoked_names))
    resending_sites = [s for s in other_sites if (s, updates[s].update_id) not in persisted_ids]
    return RevocationResult(
        is_update_dropped=True,
        replayed_count=len(other_sites) - len(resending_sites),
        resending_sites=tuple(resending_sites),
    )


def _build_record(requested_site: SiteRecord, old_site: SiteRecord | None) -> SiteRecord:
    """Take only an invitation's fields from the caller. A quarantine outlasts the old key."""
    if requested_site.state is SiteState.REVOKED:
        detail = f"site {requested_site.name!r} cannot be added as revoked"
        raise RequestError(ErrorCode.BAD_REQUEST, detail)
    return SiteRecord(
        **requested_site.model_dump(include=INVITATION_FIELDS),
        is_quarantined=bool(old_site and old_site.is_quarantined),
    )


def _get_record(context: LeaderContext, name: str) -> SiteRecord:
    if site := context.state_store.registry.get(name):
        return site
    raise _create_unknown_site_error(name)


def _create_unknown_site_error(name: str) -> RequestError:
    return RequestError(ErrorCode.NOT_FOUND, f"there is no site {name!r}; see `blockfed site list`")


def _is_limited(peer: Peer) -> bool:
    return bool(peer.access and peer.access.study_names)


def _check_permissions(context: LeaderContext, site: SiteRecord) -> None:
    known_names = list_modalities(context.layout.schema.blocks)
    if unknown_names := sorted(set(site.modalities).difference(known_names)):
        detail = f"site {site.name!r}: {unknown_names} are not among {known_names}"
        raise RequestError(ErrorCode.BAD_REQUEST, detail)


def _check_capacity(context: LeaderContext, changed_sites: Sequence[SiteRecord]) -> None:
    """Refuse growth beyond what one round can commit. An invitation reserves its site's share."""

    def count_load(sites: Iterable[SiteRecord]) -> tuple[int, int]:
        groups = Counter(site.modalities for site in sites if site.state is not SiteState.REVOKED)
        get_blocks = context.layout.get_permitted_blocks
        return groups.total(), sum(n * len(get_blocks(key)) for key, n in groups.items())

    registry = context.state_store.registry
    old_load = count_load(registry.values())
    new_load = count_load((registry | {site.name: site for site in changed_sites}).values())
    has_grown = any(new > old for new, old in zip(new_load, old_load, strict=True))
    if has_grown and (fault := find_capacity_fault(*new_load)):
        detail = (
            f"with {format_names([site.name for site in changed_sites])}, {fault}; revoke unused "
            "sites and invitations, or give sites fewer modalities"
        )
        raise RequestError(ErrorCode.BAD_REQUEST, detail)


def _check_replacement(
    context: LeaderContext, old_site: SiteRecord | None, site: SiteRecord
) -> None:
    if site.credential_id in context.state_store.state.revoked_credentials:
        problem = "has a revoked credential"
    elif old_site is None:
        return
    elif old_site.name != site.name:  # their files would collide on some file systems
        problem = f"differs from site {old_site.name!r} only in letter case"
    elif old_site.state is SiteState.ENROLLED:
        problem = "is already enrolled; to give it a new key, revoke it first"
    elif site.name in context.updates.members:
        detail = f"the open round still holds an update of the revoked site {site.name!r}"
        raise RequestError(ErrorCode.UNAVAILABLE, detail)
    else:
        return
    raise RequestError(ErrorCode.BAD_REQUEST, f"site {site.name!r} {problem}")
