"""Corrects the guard's norm limit while half of a block's samples are old. Pure.

The reporting sites' norms, each divided by its own earlier one, show how the other sites' would
have changed. No sample is modified. journal/bug-absent-site-norms.md explains the bounds.
"""

from collections.abc import Collection, Mapping

from blockfed.aggregation.norm_guard import MIN_SAMPLE_COUNT, compute_median
from blockfed.model.ledger import Ledger, NormDrift, NormHistory

MIN_DRIFT_RATIO = 2  # in either direction; a smaller change may be noise
MIN_MISSED_ROUNDS = 4  # with reports, before the limit rises: the other sites may be returning
# Factors on `max_norm_ratio`, for a norm divided by an earlier one of the same site.
MAX_GROWTH_FACTOR = 3  # by default 300, which separates honest growth from a 1,000-fold fault
RESTART_FACTOR = 0.1  # a learning rate schedule may start again


def measure_norm_drifts(
    ledger: Ledger,
    parent: Ledger,
    reporting_sites: Mapping[str, Collection[str]],
    max_ratio: float,
    sample_lifetime: int,
) -> dict[str, NormDrift]:
    """Return the drift of each block in which at most half of the sites have a recent history.

    Once more have one, the median is again that of recent norms, and a new measurement starts.
    A history outlasts its sample becoming old: after idle rounds, one report makes all others old.
    """
    drifts = {}
    for block, samples in ledger.latest_norms.items():
        norms = {site: norm for site, norm in samples.items() if norm > 0}
        missed_counts = ledger.old_sample_round_counts.get(block, {})
        old_histories = parent.norm_drifts.get(block, NormDrift()).histories
        sites = norms.keys() & {*old_histories, *reporting_sites.get(block, ())}
        if not sites or 2 * len(sites - missed_counts.keys()) > len(norms):
            continue
        histories, parent_norms = {}, parent.latest_norms.get(block, {}).values()
        max_norm = max_ratio * (compute_median([n for n in parent_norms if n > 0], 1) or 0)
        for site in sorted(sites):
            history = _get_history(parent, block, site, max_norm)
            if (update := ledger.updates_by_site.get(site)) and update.norms.get(block):
                history = history._replace(accepted_norm=update.norms[block])
            histories[site] = history
        recent = {site: history for site, history in histories.items() if site not in missed_counts}
        factor = _estimate_factor(norms, recent, missed_counts, max_ratio, sample_lifetime)
        if factor == 1 and len(recent) < MIN_SAMPLE_COUNT:  # the old sites may be returning
            factor = _estimate_factor(norms, histories, missed_counts, max_ratio, sample_lifetime)
        is_noise = 1 / MIN_DRIFT_RATIO < factor < MIN_DRIFT_RATIO
        drifts[block] = NormDrift(factor=1 if is_noise else factor, histories=histories)
    return drifts


def _estimate_factor(
    norms: Mapping[str, float],
    histories: Mapping[str, NormHistory],
    missed_counts: Mapping[str, int],
    max_ratio: float,
    sample_lifetime: int,
) -> float:
    """Return the median decay or the common growth, or 1 unless half of the samples are old."""
    measured = [(norms[s], history) for s, history in histories.items() if history.initial_norm]
    median_missed_count = sorted(missed_counts.get(site, 0) for site in norms)[len(norms) // 2]
    if not measured or not median_missed_count:
        return 1
    median_ratio = compute_median([norm / history.initial_norm for norm, history in measured], 2)
    if median_ratio and median_ratio < 1:
        return median_ratio
    if len(measured) >= MIN_SAMPLE_COUNT and median_missed_count >= MIN_MISSED_ROUNDS:
        return _compute_common_growth(measured, MAX_GROWTH_FACTOR * max_ratio)
    # The refused norms of one or two sites are no evidence against a fault.
    return _compute_common_growth(measured, 0) if median_missed_count >= sample_lifetime else 1


def _compute_common_growth(measured: list[tuple[float, NormHistory]], max_growth: float) -> float:
    """Return the growth that every site shows. A jump above `max_growth` is ignored."""
    ratios = (
        (norm if norm <= max_growth * accepted_norm else accepted_norm) / initial_norm
        for norm, (initial_norm, accepted_norm) in measured
    )
    return max(1, min(ratios))


def _get_history(parent: Ledger, block: str, site: str, max_norm: float) -> NormHistory:
    """A refused update's sample starts no history, nor does one above `max_norm`."""
    if (drift := parent.norm_drifts.get(block)) and site in drift.histories:
        return drift.histories[site]
    norm = parent.latest_norms.get(block, {}).get(site, 0)
    # Only a refused update has a later base than the site's last counted one.
    sample_base = parent.sample_bases.get(block, {}).get(site, -1)
    is_refused = sample_base > parent.last_counted_bases.get(site, -1)
    return NormHistory(0, 0) if is_refused or norm > max_norm else NormHistory(norm, norm)


class DriftCorrection:
    """The norm limits of one block whose `parent` ledger has a drift."""

    def __init__(
        self,
        parent: Ledger,
        block: str,
        norms: Mapping[str, float],
        reporting_sites: Collection[str],
        median: float,
    ) -> None:
        self._parent, self._block, self._median = parent, block, median
        drift = parent.norm_drifts[block]
        active_sites = drift.histories.keys() - parent.old_sample_round_counts.get(block, {}).keys()
        # An old sample with a history already includes a part of the drift.
        initial_norms = {site: history.initial_norm for site, history in drift.histories.items()}
        scaled_norms = [
            norm
            if site in active_sites or site in reporting_sites
            else (initial_norms.get(site) or norm) * drift.factor
            for site, norm in norms.items()
        ]
        # Sites that only return to the median show no change of the others' norms.
        parent_norms = [parent.latest_norms[block][site] for site in active_sites]
        low, high = sorted((median, compute_median(parent_norms, 1) or median))
        if len(active_sites) < MIN_SAMPLE_COUNT:  # the first site to return may be the faulty one
            history_norms = [parent.latest_norms[block][site] for site in drift.histories]
            low = min(low, compute_median(history_norms, 1) or low)
        self.scaled_median = min(max(compute_median(scaled_norms, 1) or median, low), high)

    def compute_limit(self, site: str, max_ratio: float, allowance: float) -> float:
        """Return the limit from the scaled median, as far as the site's own norms support it."""
        max_norm = max_ratio * self._median
        initial_norm, accepted_norm = _get_history(self._parent, self._block, site, max_norm)
        reference, scaled_reference = allowance * self._median, allowance * self.scaled_median
        own_reference = MAX_GROWTH_FACTOR * (accepted_norm or self._median)
        min_reference = reference
        if initial_norm:
            min_reference = min(reference, max(own_reference, RESTART_FACTOR * initial_norm))
        max_reference = max(reference, own_reference)
        return max_ratio * min(max(scaled_reference, min_reference), max_reference)
