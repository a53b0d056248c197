"""The handlers that tell a site how to weight and scale a masked update, and change the scales."""

from blockfed.concurrency import get_monotonic_time
from blockfed.model.schema import format_names
from blockfed.protocol.control import CapacityChange
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Peer
from blockfed.protocol.sites import MaskingParameters
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.masking.masked_round import MaskedAggregation
from blockfed.server.coordinator.records import CAPACITY_COMMAND
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.coordinator.workers.admission import find_expired_uploads


async def get_masking_parameters(context: LeaderContext, peer: Peer, _: Empty) -> MaskingParameters:
    site, aggregation = await context.get_enrolled_site(peer), _get_aggregation(context)
    state_store, config = context.state_store, aggregation.config
    limits = await aggregation.masks.fetch_limits()
    if site.name in limits.weight_limits and not state_store.weight_capacity.is_fixed:
        await state_store.fix_weight_capacity(limits)
    capacity = state_store.weight_capacity.select_value(limits)
    return MaskingParameters(
        site=site.name,
        service_key=limits.service_key,
        latest_number=state_store.state.latest.number,
        weight_multiplier=site.weight_multiplier,
        weight_limit=limits.weight_limits.get(site.name),
        weight_capacity=capacity,
        max_delta=config.max_delta,
        max_buffer_value=config.max_buffer_value,
        wide_chunks=context.masking_hints.refresh_wide_chunks(
            config, capacity, limits.weight_capacity
        ),
    )


async def set_weight_capacity(context: LeaderContext, peer: Peer, request: CapacityChange) -> Empty:
    """Change the scales, if the leader knows no pending update that has the old ones."""
    state_store, capacity = context.state_store, request.weight_capacity
    masks = _get_aggregation(context).masks
    await context.confirm_leadership()
    total_limit = (await masks.fetch_limits()).total_weight_limit

    def check_change() -> None:
        if capacity < total_limit:
            detail = (
                f"weight_capacity={capacity:.15g} is below {total_limit:.15g}, the total of the "
                "mask service's weight limits"
            )
        elif not state_store.state.is_paused:
            detail = "a change of the weight capacity needs `blockfed round pause`"
        elif sites := _list_pending_sites(context):
            detail = (
                f"the pending updates of {format_names(sites)} have the old weight capacity; "
                "commit them with `blockfed round close`, and repeat this command"
            )
        else:
            return
        raise RequestError(ErrorCode.BAD_REQUEST, detail)

    _remove_stalled_uploads(context)
    action = build_action(peer, CAPACITY_COMMAND, weight_capacity=capacity)
    await state_store.change_weight_capacity(capacity, check_change, action)
    return Empty()


def _get_aggregation(context: LeaderContext) -> MaskedAggregation:
    if not isinstance(context.aggregation, MaskedAggregation):
        raise RequestError(ErrorCode.NOT_FOUND, "the federation has no secure aggregation")
    return context.aggregation


def _remove_stalled_uploads(context: LeaderContext) -> None:
    """They are not accepted, and `round close` does not end that of a site that has crashed."""
    uploads = list(context.updates.uploads_by_site.values())
    stall_seconds = context.federation.cluster.upload_stall_seconds
    stalled_uploads = find_expired_uploads(uploads, get_monotonic_time(), stall_seconds, 0)
    for upload in stalled_uploads:
        context.updates.remove_upload(upload)
    context.publish_changes(upload.site for upload in stalled_uploads)


def _list_pending_sites(context: LeaderContext) -> set[str]:
    """Return the sites with an accepted, voided, persisted or uploading update."""
    return {
        *context.updates.members,
        *(acceptance.update.site for acceptance in context.state_store.list_pending_acceptances()),
        *(update.site for update in context.persisted.list_updates()),
        *context.updates.uploads_by_site,
    }
