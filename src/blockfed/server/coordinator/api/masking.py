"""The handler that tells a site how to weight and scale a masked update."""

from blockfed.codec.masked import MAX_WEIGHT_PER_CAPACITY
from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Peer
from blockfed.protocol.sites import MaskingParameters
from blockfed.server.coordinator.context import LeaderContext

MAX_SCALE_WAIT_SECONDS = 60  # a shorter wait for the next round costs less than a second masking


async def get_masking_parameters(context: LeaderContext, peer: Peer, _: Empty) -> MaskingParameters:
    site, config = await context.get_enrolled_site(peer), context.federation.secure_aggregation
    if config is None or context.masks is None:
        raise RequestError(ErrorCode.NOT_FOUND, "the federation has no secure aggregation")
    limits = await context.masks.fetch_limits()  # never cached: an old capacity is refused
    open_round, round_capacity = context.state_store.round, None
    if not open_round.is_sealed and open_round.weight_capacity != limits.weight_capacity:
        round_capacity = open_round.weight_capacity
    # An update with the new capacity waits until the round ends, and a pause has no deadline.
    wait_seconds = context.schedule.deadline - get_monotonic_time()
    may_use_round_capacity = (
        round_capacity is not None
        and site.name not in open_round.updates  # a member's next update needs a later round
        and (context.state_store.state.is_paused or wait_seconds > MAX_SCALE_WAIT_SECONDS)
        and limits.weight_limits.get(site.name, 0) <= round_capacity
        and sum(limits.weight_limits.values()) <= MAX_WEIGHT_PER_CAPACITY * round_capacity
    )
    return MaskingParameters(
        site=site.name,
        service_key=limits.service_key,
        latest_number=context.state_store.state.latest.number,
        weight_multiplier=site.weight_multiplier,
        weight_limit=limits.weight_limits.get(site.name),
        weight_capacity=limits.weight_capacity,
        round_capacity=round_capacity,
        may_use_round_capacity=may_use_round_capacity,
        max_delta=config.max_delta,
        max_buffer_value=config.max_buffer_value,
        wide_chunks=context.masking_hints.refresh_wide_chunks(config, limits.weight_capacity),
    )
