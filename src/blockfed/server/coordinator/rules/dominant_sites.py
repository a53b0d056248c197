"""Finds the sites that make the mask service withhold a block, round after round. Pure.

A masked weight is fixed, so they sit out until the block advances: a void before each seal would
double every upload. That follows from the previous ledger, before the update is accepted.
See journal/bugs/dominant-sites.md.
"""

import math
from collections.abc import Mapping
from itertools import accumulate

from blockfed.model.config import Settings
from blockfed.model.ledger import HoldReason, Ledger, WithheldSum
from blockfed.model.schema import TensorKind
from blockfed.protocol.masks import EnvelopeHeader, MaskLimits
from blockfed.server.coordinator.rules.round import OpenRound

MIN_CONSECUTIVE_HOLDS = 2  # a single hold may be due to which sites took part
MAX_SKIPPED_ROUNDS = 12  # slow sites reach K only in some rounds; absent ones must not count
MAX_SKIPPED_ROUNDS_FOR_ABSENT_SITES = 1  # the refusals themselves can leave a round below K


def record_withheld_sums(parent: Ledger, ledger: Ledger, min_counts: Mapping[str, int]) -> Ledger:
    """Return `ledger` with `withheld_sums`. A round with too few contributors changes no count.

    `min_counts` has the `min_contributors` of each member's policy.
    """
    sums = {} if ledger.blocks else dict(parent.withheld_sums)
    for name, health in ledger.blocks.items():
        previous = parent.withheld_sums.get(name)
        if health.hold_reason is HoldReason.MASK_SUM_WITHHELD:
            current = _describe_sum(ledger, name, 1)
            member_counts = {
                site: min_counts[site] for site in current.weights if site in min_counts
            }
            current = current.replace(min_contributors=member_counts)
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
    sums = ledger.withheld_sums or {  # in a ledger of 0.4.0 or older
        name: _describe_sum(ledger, name, health.consecutive_holds)
        for name, health in ledger.blocks.items()
        if health.hold_reason is HoldReason.MASK_SUM_WITHHELD
    }
    return {name: x for name, x in sums.items() if x.hold_count >= MIN_CONSECUTIVE_HOLDS}


def describe_withholding(
    open_round: OpenRound, settings: Settings, limits: MaskLimits, header: EnvelopeHeader
) -> str | None:
    """Return why the update would hold a block that the previous members advance without it.

    A policy is judged if its site was in one of the holds, and a weight if its site dominated one.
    Once two sites have dominated, so is the weight of each site that is absent from the last hold:
    large sites that submit in turn would otherwise each hold the block before every advance.
    That ends after `MAX_SKIPPED_ROUNDS_FOR_ABSENT_SITES`, since they may have replaced the members.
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
        others = _find_releasable_sites(
            {s: w for s, w in weights.items() if s != header.site}, share, withheld.min_contributors
        )
        min_count = settings.get_min_contributors(open_round.layout.blocks[block].config)
        if len(others) < max(min_count, limits.min_contributors):
            continue
        total = math.fsum(weight for site, weight in members.items() if site != header.site)
        dominant_sites = {site for site, value in withheld.max_shares.items() if value > share}
        is_weight_judged = header.site in dominant_sites or (
            len(dominant_sites) > 1
            and header.site not in withheld.weights
            and withheld.skipped_round_count <= MAX_SKIPPED_ROUNDS_FOR_ABSENT_SITES
        )
        has_held = header.site in withheld.max_shares
        if has_held and header.min_contributors > len(members):
            cause = f"its policy's min_contributors={header.min_contributors} is not reached"
            remedy = "lower that value, or omit the block"
        elif is_weight_judged and section.weight > share * (total + section.weight):
            cause = f"it has over {share:.0%} of the weight"
            remedy = "ask the operator for a lower weight multiplier, or omit the block"
        else:
            continue
        return (
            f"site {header.site!r} would hold block {block!r} for all sites, because {cause}, "
            f"so this round runs without it; {remedy}"
        )
    return None


def _describe_sum(ledger: Ledger, block: str, hold_count: int) -> WithheldSum:
    weights = {u.site: u.weights[block] for u in ledger.updates if block in u.weights}
    buffer_only_sites = tuple(u.site for u in ledger.updates if block in u.buffer_only_blocks)
    parameter_weights = {site: weights[site] for site in weights.keys() - buffer_only_sites}
    return WithheldSum(
        hold_count=hold_count,
        weights=weights,
        max_shares=_merge_shares(_compute_shares(weights), _compute_shares(parameter_weights)),
        buffer_only_sites=buffer_only_sites,
    )


def _append_hold(previous: WithheldSum, current: WithheldSum) -> WithheldSum:
    max_shares = _merge_shares(previous.max_shares, current.max_shares)
    return current.replace(hold_count=previous.hold_count + 1, max_shares=max_shares)


def _merge_shares(first: Mapping[str, float], second: Mapping[str, float]) -> dict[str, float]:
    return {
        site: max(first.get(site, 0), second.get(site, 0)) for site in sorted({*first, *second})
    }


def _compute_shares(weights: Mapping[str, float]) -> dict[str, float]:
    """Return, by site, the lowest share that the largest weight has in any sum with that site."""
    sites = sorted(weights, key=weights.__getitem__)
    totals = accumulate(weights[site] for site in sites)
    shares = [weights[site] / total for site, total in zip(sites, totals, strict=True)]
    return dict(zip(reversed(sites), accumulate(reversed(shares), min), strict=True))


def _find_releasable_sites(
    weights: Mapping[str, float], max_share: float, min_counts: Mapping[str, int]
) -> Mapping[str, float]:
    """Return the largest subset of `weights` that has no dominant site and meets every policy."""
    while True:
        members = _remove_dominant_sites(weights, max_share)
        weights = {s: w for s, w in members.items() if min_counts.get(s, 0) <= len(members)}
        if len(weights) == len(members):
            return weights


def _remove_dominant_sites(weights: Mapping[str, float], max_share: float) -> dict[str, float]:
    """Return the largest set of the lowest `weights` in which none exceeds `max_share`."""
    sites = sorted(weights, key=weights.__getitem__)
    while sites and weights[sites[-1]] > max_share * math.fsum(weights[site] for site in sites):
        sites.pop()
    return {site: weights[site] for site in sites}
