"""Finds the sites that make the mask service withhold a block, round after round. Pure.

A masked weight is fixed, so they sit out until the block advances: a void before each seal would
double every upload. That follows from the previous ledger, before the update is accepted.
See journal/bug-dominant-sites.md.
"""

import math
from collections.abc import Mapping

from blockfed.model.config import Settings
from blockfed.model.ledger import HoldReason, Ledger, WithheldSum
from blockfed.model.schema import TensorKind
from blockfed.protocol.masks import EnvelopeHeader, MaskLimits
from blockfed.server.coordinator.rules.round import OpenRound

MIN_CONSECUTIVE_HOLDS = 2  # a single hold may be due to which sites took part
MAX_SKIPPED_ROUNDS = 12  # slow sites reach K only in some rounds; absent ones must not count


def record_withheld_sums(parent: Ledger, ledger: Ledger) -> Ledger:
    """Return `ledger` with `withheld_sums`. A round with too few contributors changes no count."""
    sums = {} if ledger.blocks else dict(parent.withheld_sums)
    for name, health in ledger.blocks.items():
        previous = parent.withheld_sums.get(name)
        if health.hold_reason is HoldReason.MASK_SUM_WITHHELD:
            current = _describe_sum(ledger, name, 1)
            sums[name] = _append_hold(previous, current) if previous else current
        elif (
            health.hold_reason is HoldReason.TOO_FEW_CONTRIBUTORS
            and previous
            and previous.skipped_round_count < MAX_SKIPPED_ROUNDS
        ):
            sums[name] = previous.replace(skipped_round_count=previous.skipped_round_count + 1)
    return ledger.replace(withheld_sums=sums)


def find_withheld_sums(ledger: Ledger) -> dict[str, WithheldSum]:
    """Return the sums, by block, that were withheld often enough to refuse a site."""
    sums = ledger.withheld_sums or {  # below feature level 5
        name: _describe_sum(ledger, name, health.consecutive_holds)
        for name, health in ledger.blocks.items()
        if health.hold_reason is HoldReason.MASK_SUM_WITHHELD
    }
    return {name: x for name, x in sums.items() if x.hold_count >= MIN_CONSECUTIVE_HOLDS}


def describe_withholding(
    open_round: OpenRound, settings: Settings, limits: MaskLimits, header: EnvelopeHeader
) -> str | None:
    """Return why the update would hold a block that the previous members advance without it.

    A site that was no member is judged too, or two sites would hold the block in turn. A member's
    weight counts only up to its maximum in the holds, since the others' may have grown as well.
    """
    sums, share = find_withheld_sums(open_round.parent.ledger), limits.max_weight_share
    for section in header.sections:
        if (withheld := sums.get(block := section.block)) is None:
            continue
        weights = {
            site: weight
            for site, weight in withheld.weights.items()
            if section.kind is TensorKind.BUFFER or site not in withheld.buffer_only_sites
        }
        members = _remove_dominant_sites(weights, share)
        others = _remove_dominant_sites(
            {s: w for s, w in weights.items() if s != header.site}, share
        )
        min_count = settings.get_min_contributors(open_round.layout.blocks[block].config)
        if len(others) < max(min_count, limits.min_contributors):
            continue
        total = math.fsum(weight for site, weight in members.items() if site != header.site)
        weight = section.weight
        if header.site in members:
            weight = min(weight, withheld.max_weights.get(header.site, members[header.site]))
        if header.min_contributors > len(members):
            cause = f"its policy's min_contributors={header.min_contributors} is not reached"
            remedy = "lower that value, or omit the block"
        elif weight > share * (total + weight):
            cause = f"it has over {share:.0%} of the weight"
            remedy = "ask the operator for a lower weight multiplier, or omit the block"
        else:
            continue
        return (
            f"site {header.site!r} {'has held' if header.site in weights else 'would hold'} block "
            f"{block!r} for all sites, because {cause}, so this round runs without it; {remedy}"
        )
    return None


def _describe_sum(ledger: Ledger, block: str, hold_count: int) -> WithheldSum:
    updates = [update for update in ledger.updates if block in update.weights]
    return WithheldSum(
        hold_count=hold_count,
        weights={update.site: update.weights[block] for update in updates},
        buffer_only_sites=tuple(u.site for u in updates if block in u.buffer_only_blocks),
    )


def _append_hold(previous: WithheldSum, current: WithheldSum) -> WithheldSum:
    max_weights = previous.weights | previous.max_weights
    for site, weight in current.weights.items():
        max_weights[site] = max(weight, max_weights.get(site, weight))
    return current.replace(hold_count=previous.hold_count + 1, max_weights=max_weights)


def _remove_dominant_sites(weights: Mapping[str, float], max_share: float) -> dict[str, float]:
    """Return the largest set of the lowest `weights` in which none exceeds `max_share`."""
    sites = sorted(weights, key=weights.__getitem__)
    while sites and weights[sites[-1]] > max_share * math.fsum(weights[site] for site in sites):
        sites.pop()
    return {site: weights[site] for site in sites}
