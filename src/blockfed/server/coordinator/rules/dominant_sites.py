"""Finds a site that alone makes the mask service withhold a block, round after round. Pure.

A masked weight is fixed, so the site sits out one round: a void before each seal would double every
upload. That follows from the previous ledger, before the update is accepted.
"""

import math

from blockfed.model.config import Settings
from blockfed.model.ledger import HoldReason, Ledger
from blockfed.protocol.masks import EnvelopeHeader, MaskLimits
from blockfed.server.coordinator.rules.round import OpenRound

MIN_CONSECUTIVE_HOLDS = 2  # a single hold may be due to which sites took part


def list_withheld_blocks(ledger: Ledger) -> list[str]:
    return [
        name
        for name, health in ledger.blocks.items()
        if health.hold_reason is HoldReason.MASK_SUM_WITHHELD
        and health.consecutive_holds >= MIN_CONSECUTIVE_HOLDS
    ]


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
