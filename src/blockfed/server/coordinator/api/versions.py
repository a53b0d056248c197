"""The handlers that describe the model and its versions."""

from functools import partial

from blockfed.model.manifest import VersionId
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.manifest_delta import encode_manifest_delta
from blockfed.protocol.operators import VersionNumber
from blockfed.protocol.regions import RegionInfo, RegionList
from blockfed.protocol.rpc import Address, Empty, Peer, Role
from blockfed.protocol.sites import (
    MAX_POLL_SECONDS,
    POLL_SECONDS,
    SiteProfile,
    VersionOffer,
    VersionRequest,
)
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.workers.group_choice import NO_CHOICE, select_read_group

POLLING_SITES_PER_SECOND = 200
MAX_PROBE_ADDRESSES = 3  # of one region


async def get_profile(context: LeaderContext, peer: Peer, _: Empty) -> SiteProfile:
    await context.confirm_leadership()
    modalities = await _get_modalities(context, peer)
    return SiteProfile(
        encoded_schema=context.federation.encoded_schema,
        extensions=context.layout.extensions,
        modalities=modalities,
        feature_level=context.state_store.state.feature_level,
        upload_encodings=context.state_store.encodings.upload,
        frozen_blocks=context.state_store.state.settings.frozen_blocks,
        thresholds=context.state_store.get_thresholds(),
        is_masked=context.federation.secure_aggregation is not None,
        region_names=_list_region_names(context),
    )


async def get_version(context: LeaderContext, peer: Peer, request: VersionRequest) -> VersionOffer:
    state_store = context.state_store
    if peer.role is Role.SITE:
        await context.get_enrolled_site(peer)
    await context.confirm_leadership()
    _check_ancestor(context, request.highest_seen)

    record = await _wait_for_record(context, request)
    choice = request.regions or NO_CHOICE
    select_group = partial(select_read_group, context.groups.values(), choice, peer.name)
    if request.number is not None:
        record = await state_store.read_retained_version(request.number)
    if record and (group := select_group()):
        is_stall_check = request.number is not None and record.digest == request.known_digest
        if is_stall_check or (group.is_recovering and group.pool.has_silent_member()):
            await group.wait_for_replacement()
    poll_seconds = choose_poll_seconds(len(state_store.sites))
    if record is None:
        return VersionOffer(poll_seconds=poll_seconds)
    modalities = await _get_modalities(context, peer)
    manifest_json, delta = (
        None if record.digest == request.known_digest else record.manifest_json,
        "",
    )
    if (
        record.digest == state_store.state.latest.digest
        and record.manifest.parent_digest == request.known_digest
        and (parent_json := state_store.previous_manifest_json)
    ):
        manifest_json, delta = None, encode_manifest_delta(record.manifest_json, parent_json)
    if (group := select_group()) and peer.role is Role.SITE:
        context.record_site_group(peer.name, group)
    return VersionOffer(
        digest=record.digest,
        manifest_json=manifest_json,
        manifest_delta=delta,
        routing=context.select_read_routing(group) if group else None,
        region_names=_list_region_names(context),
        modalities=modalities,
        poll_seconds=poll_seconds,
        upload_encodings=state_store.encodings.upload,
        frozen_blocks=state_store.state.settings.frozen_blocks,
        thresholds=state_store.get_thresholds(),
    )


async def get_regions(context: LeaderContext, peer: Peer, _: Empty) -> RegionList:
    if peer.role is Role.SITE:
        await context.get_enrolled_site(peer)
    worker_regions = context.list_worker_regions()
    addresses: dict[str, dict[str, Address]] = {r: {} for r in worker_regions if r}  # then by node
    for group in context.list_known_groups():
        if group.region:
            # Also before their first assignment, or a site would rank the regions without it.
            members = sorted(group.pool.members.values(), key=lambda m: m.silent_seconds)
            addresses[group.region].update((m.info.address.node, m.info.address) for m in members)
    replica_regions = context.state_store.state.replica_regions
    server_regions = worker_regions.union(replica_regions.get(r.node) for r in context.replicas)
    return RegionList(
        regions=tuple(
            RegionInfo(
                name=name,
                probe_addresses=tuple(by_node.values())[:MAX_PROBE_ADDRESSES],
                replica_names=tuple(r for r, region in replica_regions.items() if region == name),
            )
            for name, by_node in sorted(addresses.items())
        ),
        server_regions=tuple(sorted(server_regions, key=str)),
    )


async def get_latest(context: LeaderContext, _peer: Peer, _request: Empty) -> VersionId:
    await context.confirm_leadership()
    return context.state_store.state.latest


async def get_record(context: LeaderContext, _: Peer, request: VersionNumber) -> VersionRecord:
    if request.number > context.state_store.state.latest.number:
        await context.confirm_leadership()
        context.state_store.state.check_retained(request.number)
    return await context.state_store.history.read_version(request.number)


async def _wait_for_record(context: LeaderContext, request: VersionRequest) -> VersionRecord | None:
    """Return the latest version once it is above `request.after`."""

    def is_committed() -> bool:
        return request.after is None or context.state_store.state.latest.number > request.after

    # A commit during the wait is itself a write that confirms the leadership.
    await context.version_signal.wait_until(
        lambda: is_committed() or context.leadership.is_lost, request.poll_seconds
    )
    return context.state_store.round.parent if is_committed() else None


def choose_poll_seconds(site_count: int) -> float:
    """Bound the leader's load from idle sites. A longer poll notices a silent leader later."""
    return min(max(POLL_SECONDS, site_count / POLLING_SITES_PER_SECOND), MAX_POLL_SECONDS)


def _list_region_names(context: LeaderContext) -> tuple[str, ...]:
    """Omit the lost regions, so that a site measures one when it returns."""
    return tuple(sorted({g.region for g in context.groups.values() if g.region and g.pool.members}))


def _check_ancestor(context: LeaderContext, seen: VersionId | None) -> None:
    if seen and context.state_store.history.get_digest(seen.number) != seen.digest:
        if any(
            first <= seen.number <= last for first, last in context.state_store.state.lost_versions
        ):
            return
        detail = (
            f"this site saw a version {seen.number} that is not in the cluster's history, "
            f"whose latest version is {context.state_store.state.latest.number}"
        )
        raise RequestError(ErrorCode.FORKED_HISTORY, detail)


async def _get_modalities(context: LeaderContext, peer: Peer) -> tuple[str, ...]:
    """Return the caller's modalities: none for an operator. Raises for a site not enrolled."""
    return (await context.get_enrolled_site(peer)).modalities if peer.role is Role.SITE else ()
