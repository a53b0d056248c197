"""Removes the guard's samples of sites that have long stopped training a block. Pure."""

from collections.abc import Callable, Collection, Mapping

from blockfed.model.config import RoundConfig
from blockfed.model.ledger import Ledger, Quantity
from blockfed.server.coordinator.guard import Samples
from blockfed.server.coordinator.norm_drift import measure_norm_drifts

MIN_SAMPLE_LIFETIME_ROUNDS = 24


def expire_samples(
    ledger: Ledger,
    parent: Ledger,
    reporting_sites: Mapping[str, Collection[str]],
    parent_number: int,
    config: RoundConfig,
    get_min_contributors: Callable[[str], int],
) -> Ledger:
    """Return `ledger` without old samples. `reporting_sites` has this round's, by block.

    A sample is old if its base is a lifetime before the block's newest one: a site that needs S
    rounds for each update has a last counted base of up to 2 S rounds ago. It expires once its
    site has missed a second lifetime of rounds with reports, so idle rounds expire nothing.
    Until then, the result's `norm_drifts` corrects the norm limit.
    """
    lifetime = max(2 * config.max_staleness, MIN_SAMPLE_LIFETIME_ROUNDS)
    default_base = parent_number - lifetime - 1  # of a sample without a recorded base
    counts = ledger.latest_samples.get(Quantity.EXAMPLE_COUNT, {})
    expired_sites: dict[str, set[str]] = {}
    sample_bases: dict[str, dict[str, int]] = {}
    round_counts: dict[str, dict[str, int]] = {}
    for block in ledger.blocks:
        reporters, old_bases = reporting_sites.get(block, ()), parent.sample_bases.get(block, {})
        sampled_sites = {*counts.get(block, ()), *ledger.latest_norms.get(block, ())}
        bases = {
            site: old_bases.get(site, parent.last_counted_bases.get(site, default_base))
            for site in sampled_sites.difference(reporters)
        }
        refused_sites = sampled_sites.intersection(reporters).difference(ledger.updates_by_site)
        bases |= dict.fromkeys(refused_sites, parent_number)
        all_bases = dict.fromkeys(reporters, parent_number) | bases
        recent_base = max(all_bases.values(), default=0) - lifetime
        old_counts = parent.old_sample_round_counts.get(block, {})
        missed_counts = {
            site: min(old_counts.get(site, 0) + bool(reporters), lifetime)
            for site, base in sorted(bases.items())
            if base < recent_base
        }
        recent_sites = all_bases.keys() - missed_counts.keys()
        may_lose_median = lifetime in missed_counts.values() and (
            len(recent_sites) < get_min_contributors(block)  # they cannot advance the block
            or _has_sample_pairs(ledger, block, recent_sites)
        )
        expired_sites[block] = expired = {
            site for site, count in missed_counts.items() if count == lifetime and may_lose_median
        }
        if kept_counts := {s: n for s, n in missed_counts.items() if n and s not in expired}:
            round_counts[block] = kept_counts
        if other_bases := {
            site: base
            for site, base in sorted(bases.items())
            if site not in expired and base != ledger.last_counted_bases.get(site)
        }:
            sample_bases[block] = other_bases

    def remove_expired(samples: Samples) -> Samples:
        remaining = dict(samples)
        for block, values in samples.items():
            if sites := expired_sites.get(block):
                remaining[block] = {s: value for s, value in values.items() if s not in sites}
        return {block: values for block, values in remaining.items() if values}

    ledger = ledger.replace(
        latest_norms=remove_expired(ledger.latest_norms),
        latest_samples={q: remove_expired(s) for q, s in ledger.latest_samples.items()},
        sample_bases=sample_bases,
        old_sample_round_counts=round_counts,
    )
    drifts = measure_norm_drifts(ledger, parent, reporting_sites, config.max_norm_ratio, lifetime)
    return ledger.replace(norm_drifts=drifts)


def _has_sample_pairs(ledger: Ledger, block: str, recent_sites: set[str]) -> bool:
    """Return whether two of `recent_sites` can judge each other in every sampled quantity."""
    return all(
        len(sites & recent_sites) >= 2 or len(sites) < 2
        for sites in _list_sampled_sites(ledger, block)
    )


def _list_sampled_sites(ledger: Ledger, block: str) -> list[set[str]]:
    """Return the sites with a positive sample, for each quantity that the guard limits."""
    return [
        {site for site, value in samples.get(block, {}).items() if value > 0}
        for samples in (
            ledger.latest_norms,
            ledger.latest_samples.get(Quantity.BUFFER_NORM, {}),
            ledger.latest_samples.get(Quantity.EXAMPLE_COUNT, {}),
        )
    ]
