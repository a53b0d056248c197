"""Finds a site that alone makes the mask service withhold a block, round after round. Pure.

No server can lower a masked weight, so the leader asks a dominant site to. If that does not help,
the site sits out one round, because a void before each seal would double every upload. Both follow
from the previous ledger, before the update is accepted.
"""

import math
from collections.abc import Mapping

from blockfed.model.config import Settings
from blockfed.model.ledger import HoldReason, Ledger
from blockfed.protocol.masks import EnvelopeHeader, MaskLimits
from blockfed.server.coordinator.round import OpenRound

MIN_CONSECUTIVE_HOLDS = 2  # a single hold may be due to which sites took part
WEIGHT_MARGIN = 7 / 8  # for a round in which the other sites have less weight


def list_withheld_blocks(ledger: Ledger) -> list[str]:
    return [
        name
        for name, health in ledger.blocks.items()
        if health.hold_reason is HoldReason.MASK_SUM_WITHHELD
        and health.consecutive_holds >= MIN_CONSECUTIVE_HOLDS
    ]


def compute_weight_limits(
    ledger: Ledger,
    limits: MaskLimits,
    site: str,
    old_limits: Mapping[str, float],
    full_weights: Mapping[str, float],
) -> dict[str, float]:
    """Return, by block, a weight with which `site` does not dominate the others in `ledger`.

    A limit starts after repeated holds, and lasts while the site's entry in `full_weights` would
    dominate. It is a power of two, which conceals the other sites' counts.
    """
    own, share = ledger.updates_by_site.get(site), limits.max_weight_share
    blocks = list_withheld_blocks(ledger) if own else []
    weight_limits = {}
    for block in sorted({*blocks, *old_limits}) if share < 1 else ():
        is_buffer_only = own is not None and block in own.buffer_only_blocks
        others = [
            update.weights[block]
            for update in ledger.updates
            if update is not own
            and block in update.weights
            and (is_buffer_only or block not in update.buffer_only_blocks)
        ]
        if len(others) + 1 < max(limits.min_contributors, 2):  # the round shows nothing
            if block in old_limits:
                weight_limits[block] = old_limits[block]
            continue
        max_weight = math.fsum(others) * share / (1 - share)
        full_weight = min(full_weights.get(block, 0), limits.weight_limits.get(site, 0))
        applied_weight = own.weights.get(block, 0) if own else 0
        if full_weight > max_weight and (block in old_limits or applied_weight > max_weight):
            weight_limits[block] = 2.0 ** math.floor(math.log2(WEIGHT_MARGIN * max_weight))
    return weight_limits


def describe_withholding(
    open_round: OpenRound, settings: Settings, limits: MaskLimits, header: EnvelopeHeader
) -> str | None:
    """Return why the update would hold a block that the previous members advance without it."""
    ledger, share = open_round.parent.ledger, limits.max_weight_share
    if (previous := ledger.updates_by_site.get(header.site)) is None:
        return None
    weights = {section.block: section.weight for section in header.sections}
    for block in list_withheld_blocks(ledger):
        if block not in weights or block not in previous.weights:
            continue
        others = [
            update.weights[block]
            for update in ledger.updates
            if update is not previous and block in update.weights
        ]
        min_count = settings.get_min_contributors(open_round.layout.blocks[block].config)
        total = math.fsum(others)
        if len(others) < max(min_count, limits.min_contributors) or max(others) > share * total:
            continue
        weight = min(weights[block], previous.weights[block])
        if header.min_contributors > len(others) + 1:
            cause = f"its policy's min_contributors={header.min_contributors} is not reached"
            remedy = "lower that value, or omit the block"
        elif weight > share * (total + weight):
            cause = f"it has over {share:.0%} of the weight"
            remedy = "ask the operator for a lower weight multiplier, or omit the block"
        else:
            continue
        return (
            f"site {header.site!r} has held block {block!r} for all sites, because {cause}, so "
            f"this round runs without it; {remedy}"
        )
    return None
