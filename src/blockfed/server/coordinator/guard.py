"""Compares each update's norms and example counts with the other sites' latest ones."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cache
from typing import NamedTuple

from blockfed.aggregation import norm_guard
from blockfed.aggregation.norm_guard import MIN_SAMPLE_COUNT, compute_median
from blockfed.model.config import Settings
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate, Ledger, Quantity
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import Refusal, build_refusal
from blockfed.server.coordinator.acceptances import QUANTITY_BITS, Acceptance
from blockfed.server.coordinator.norm_drift import DriftCorrection

Samples = dict[str, dict[str, float]]  # by block, then by site
_ReferenceKey = tuple[str, bool, bool]  # a block, `is_final`, and whether the update has a delta
_Limits = tuple[float, ...]  # of the norm, the buffer norm and the example count

NORM_SUBJECTS = {Quantity.NORM: "delta", Quantity.BUFFER_NORM: "buffer section"}
LIMITED_COUNTS_FEATURE_LEVEL = 2  # below it, a ledger cannot record a limit, so the guard refuses
MAX_UNSETTLED_FRACTION = (
    0.75  # of a block's samples in the parent; more make a norm's verdict final
)
PROVISIONAL_LIMITS_FEATURE_LEVEL = 3  # an earlier release's leader would not correct them
MAX_PROVISIONAL_ERROR = 0.2  # of a pair's limited count, which leaves it 76-83% of the weight
REVIEW_LIMIT_FRACTION = 0.5  # a median must fall to this before all updates are reviewed again


@dataclass
class Verdicts:
    """The updates that cannot count as they are, by site. No site is in both fields."""

    refusals: dict[str, Refusal] = field(default_factory=dict)
    limited_updates: dict[str, AcceptedUpdate] = field(default_factory=dict)

    @property
    def sites(self) -> set[str]:
        return {*self.refusals, *self.limited_updates}


class _Reference(NamedTuple):
    """What one block's updates are compared with. A quantity without a median is absent."""

    medians: dict[Quantity, float]
    count_limit: norm_guard.CountLimit | None
    unreported_site_count: int  # of the sites that can still report in this round
    min_limits: _Limits  # without any allowance
    drift_correction: DriftCorrection | None  # of the norm's limit


class Guard:
    """The samples of one round. They include refused updates, and outlive a voiding."""

    def __init__(self, layout: Layout, parent: Ledger) -> None:
        self.round_resetting_sites: set[str] = set()  # whose refusal has voided this round
        self.reporting_sites: defaultdict[str, set[str]] = defaultdict(set)  # this round, by block
        self._layout, self._parent = layout, parent
        # The blocks and quantities that have lost their median at some time in this round.
        self._depleted: set[tuple[str, Quantity]] = set()
        stored = parent.latest_samples | {Quantity.NORM: parent.latest_norms}
        self._parent_samples = {q: _copy_samples(stored.get(q, {})) for q in Quantity}
        self._samples = {q: _copy_samples(stored.get(q, {})) for q in Quantity}
        # By block. A zero delta is no sample of the norm, but it has weight in the parameters.
        self._zero_delta_sites: defaultdict[str, set[str]] = defaultdict(set)
        for block, norms in parent.latest_norms.items():
            self._zero_delta_sites[block] = {site for site, norm in norms.items() if norm == 0}
        self._sites: dict[str, SiteRecord] | None = None
        self._site_counts: dict[str, int] = {}  # by block: the sites that may train it
        self._reviewed_inputs: tuple[Settings, bool] | None = None
        # By site: updates that pass every review while no limit is below `_review_limits`.
        self._passed_updates: dict[str, AcceptedUpdate] = {}
        self._review_limits: dict[_ReferenceKey, _Limits] = {}

    def set_sites(self, sites: Mapping[str, SiteRecord]) -> None:
        """Drop the samples of every site that is not in `sites`, or may not train the block.

        Those of this round stay until a revocation, because their updates may still count.
        """
        if sites == self._sites:
            return
        self._sites, self._reviewed_inputs = dict(sites), None
        self._passed_updates.clear()
        names_by_modalities = defaultdict(list)
        for site in sites.values():
            if not site.is_read_only:
                names_by_modalities[site.modalities].append(site.name)
        for name, block in self._layout.blocks.items():
            groups = (g for key, g in names_by_modalities.items() if block.is_permitted(key))
            permitted_sites = set[str]().union(*groups)
            self._site_counts[name] = len(permitted_sites)
            kept_sites = permitted_sites | (self.reporting_sites[name] & sites.keys())
            self._zero_delta_sites[name] &= kept_sites
            for quantity in Quantity:
                parent_samples = self._parent_samples[quantity][name]
                for site_name in parent_samples.keys() - permitted_sites:
                    del parent_samples[site_name]
                for site_name in self._samples[quantity][name].keys() - kept_sites:
                    self._remove_sample(quantity, name, site_name)

    def add_update(self, update: AcceptedUpdate) -> None:
        """Replace the site's samples in the blocks of `update`."""
        self._reviewed_inputs = None
        for block in update.example_counts:
            self.reporting_sites[block].add(update.site)
            for quantity, value in update.get_samples(block).items():
                self._set_sample(quantity, block, update.site, value)
            if update.norms.get(block) == 0:
                self._zero_delta_sites[block].add(update.site)
            else:
                self._zero_delta_sites[block].discard(update.site)

    def add_norms(self, site: str, norms: Mapping[str, float]) -> None:
        for block, norm in norms.items():
            self.reporting_sites[block].add(site)
            self._set_sample(Quantity.NORM, block, site, norm)

    def get_samples(self, quantity: Quantity) -> Samples:
        samples = {
            block: dict(values) for block, values in self._samples[quantity].items() if values
        }
        for block, sites in self._zero_delta_sites.items():
            if sites and quantity is Quantity.NORM:
                samples[block] = dict.fromkeys(sorted(sites), 0.0) | samples.get(block, {})
        return samples

    def format_unsettled_mask(self, update: AcceptedUpdate) -> str:
        """Return what a review would judge of a folded `update`, as `Acceptance.unsettled_mask`."""
        by_block = (self._list_unsettled(update.site, block) for block in update.example_counts)
        return "".join(f"{sum({QUANTITY_BITS[q] for q in unsettled}):x}" for unsettled in by_block)

    def judge_updates(
        self,
        updates: Mapping[str, AcceptedUpdate],
        settings: Settings,
        feature_level: int,
        acceptances: Mapping[str, Acceptance] | None = None,
    ) -> Verdicts:
        """Judge `updates`, which were added but are not folded.

        `acceptances` has, by site, those of the unchanged resends. They keep their final verdicts.
        """
        acceptances = acceptances or {}
        verdicts = self._check_updates(
            updates, settings, feature_level, acceptances, is_closing=False, is_review=False
        )
        for acceptance in acceptances.values():
            self._restore_final_limits(updates[acceptance.update.site], acceptance, verdicts)
        if feature_level >= PROVISIONAL_LIMITS_FEATURE_LEVEL:
            self._add_provisional_limits(updates, settings, verdicts)
        return verdicts

    def review_updates(
        self,
        updates: Mapping[str, AcceptedUpdate],
        settings: Settings,
        feature_level: int,
        *,
        is_closing: bool,
    ) -> Verdicts:
        """Judge the folded `updates` that too few samples let pass. Any verdict voids the round.

        A site that has voided the round is judged before the fold only, so it cannot do so again.
        """
        if self._reviewed_inputs == (settings, is_closing):
            return Verdicts()
        if not is_closing:
            updates = self._select_review_candidates(updates, settings)
        updates = {
            s: update for s, update in updates.items() if s not in self.round_resetting_sites
        }
        verdicts = self._check_updates(
            updates, settings, feature_level, {}, is_closing=is_closing, is_review=True
        )
        if is_closing:
            self._correct_provisional_limits(updates, settings, verdicts)
        self._reviewed_inputs = None if verdicts.sites else (settings, is_closing)
        return verdicts

    def _restore_final_limits(
        self, update: AcceptedUpdate, acceptance: Acceptance, verdicts: Verdicts
    ) -> None:
        final_counts = {
            block: count
            for block, count in acceptance.update.limited_counts.items()
            if Quantity.EXAMPLE_COUNT not in self._list_unjudged(block, acceptance)
        }
        if final_counts and update.site not in verdicts.refusals:
            limited_counts = verdicts.limited_updates.get(update.site, update).limited_counts
            update = update.replace(limited_counts=limited_counts | final_counts)
            verdicts.limited_updates[update.site] = update

    def _add_provisional_limits(
        self, updates: Mapping[str, AcceptedUpdate], settings: Settings, verdicts: Verdicts
    ) -> None:
        """Limit a site of a pair as if no third will report, or each deadline voids the round."""
        get_maxima = cache(self._compute_site_maxima)
        for site, block in self._list_sites_without_parent_median(updates):
            update = verdicts.limited_updates.get(site, updates[site])
            if (
                len(self._samples[Quantity.EXAMPLE_COUNT][block]) < MIN_SAMPLE_COUNT
                and site not in verdicts.refusals
                and not update.applied_weights
                and (limited_count := self._compute_final_count(update, block, settings))
                and not _has_implausible_count(update, get_maxima, settings)
            ):
                limited_counts = update.limited_counts | {block: limited_count}
                verdicts.limited_updates[site] = update.replace(limited_counts=limited_counts)

    def _correct_provisional_limits(
        self, updates: Mapping[str, AcceptedUpdate], settings: Settings, verdicts: Verdicts
    ) -> None:
        """Add a verdict for each limit that later reports have lifted or changed."""
        for site, block in self._list_sites_without_parent_median(updates):
            update = updates[site]
            if block not in update.limited_counts or site in verdicts.sites:
                continue
            final_count = self._compute_final_count(update, block, settings)
            max_error = MAX_PROVISIONAL_ERROR
            if len(self._samples[Quantity.EXAMPLE_COUNT][block]) >= MIN_SAMPLE_COUNT:
                max_error = 0
            elif self._site_counts[block] < MIN_SAMPLE_COUNT:  # it was judged on arrival
                max_error = math.inf
            if not final_count or abs(update.limited_counts[block] / final_count - 1) > max_error:
                verdicts.limited_updates[site] = update  # the resend gets its final weight

    def _list_sites_without_parent_median(
        self, updates: Mapping[str, AcceptedUpdate]
    ) -> list[tuple[str, str]]:
        """Return each site and block of `updates` with one of at most two counts in the parent."""
        return [
            (site, block)
            for block, counts in self._parent_samples[Quantity.EXAMPLE_COUNT].items()
            if len(counts) < MIN_SAMPLE_COUNT
            for site in counts
            if site in updates and block in updates[site].example_counts
        ]

    def _compute_final_count(
        self, update: AcceptedUpdate, block: str, settings: Settings
    ) -> int | None:
        """Return the limited count if no further site reports, or None if there is no limit."""
        rule = self._build_reference(settings, block, True, block in update.norms).count_limit
        is_excessive = rule and update.example_counts[block] > rule.compute_limit()
        return rule.limited_count if rule and is_excessive else None

    def _select_review_candidates(
        self, updates: Mapping[str, AcceptedUpdate], settings: Settings
    ) -> dict[str, AcceptedUpdate]:
        """Omit the updates far within the limits, without checking each again after every batch."""

        @cache
        def get_limits(key: _ReferenceKey) -> _Limits:
            return self._build_reference(settings, *key).min_limits

        def is_block_passing(update: AcceptedUpdate, block: str) -> bool:
            if not self._list_unsettled(update.site, block):
                return True
            key = (block, False, block in update.norms)
            if key not in self._review_limits:
                self._review_limits[key] = tuple(REVIEW_LIMIT_FRACTION * x for x in get_limits(key))
            return _is_within_limits(update, block, self._review_limits[key])

        if any(
            limit < review_limit
            for key, review_limits in self._review_limits.items()
            for limit, review_limit in zip(get_limits(key), review_limits, strict=True)
        ):
            self._passed_updates, self._review_limits = {}, {}
        candidates = {s: u for s, u in updates.items() if self._passed_updates.get(s) is not u}
        for site, update in list(candidates.items()):
            if all(is_block_passing(update, block) for block in update.example_counts):
                self._passed_updates[site] = candidates.pop(site)
        return candidates

    def _set_sample(self, quantity: Quantity, block: str, site: str, value: float) -> None:
        self._passed_updates.pop(site, None)
        if value > 0:
            self._samples[quantity][block][site] = value
        else:  # frozen parameters, no buffers or no reported step count
            self._remove_sample(quantity, block, site)

    def _remove_sample(self, quantity: Quantity, block: str, site: str) -> None:
        samples = self._samples[quantity][block]
        if samples.pop(site, None) and len(samples) == MIN_SAMPLE_COUNT - 1:
            self._depleted.add((block, quantity))
            self._passed_updates.clear()

    def _check_updates(
        self,
        updates: Mapping[str, AcceptedUpdate],
        settings: Settings,
        feature_level: int,
        acceptances: Mapping[str, Acceptance],
        *,
        is_closing: bool,
        is_review: bool,
    ) -> Verdicts:
        references: dict[_ReferenceKey, _Reference] = {}
        verdicts, get_maxima = Verdicts(), cache(self._compute_site_maxima)
        for site, update in updates.items():
            is_final = is_closing or site in self.round_resetting_sites
            limited_counts, refusal, acceptance = {}, None, acceptances.get(site)
            for block, count in update.example_counts.items():
                key = (block, is_final, block in update.norms)
                if key in references and _is_within_limits(
                    update, block, references[key].min_limits
                ):
                    continue  # a full check of a large round would outlast the leader timeout
                if is_review:
                    quantities = self._list_unsettled(site, block)
                else:
                    quantities = self._list_unjudged(block, acceptance)
                if not quantities:
                    continue
                if key not in references:
                    references[key] = self._build_reference(settings, *key)
                reference, max_count = references[key], math.inf
                if rule := reference.count_limit:
                    # Only a new site's limit is provisional, or one site could void every round.
                    is_new = self._is_new(site, block)
                    max_count = rule.compute_limit(reference.unreported_site_count * is_new)
                    # A masked update's weight may be below its count, at the site's weight limit.
                    applied_count = (
                        update.applied_weights.get(block, math.inf) / update.weight_factor
                    )
                    is_excessive = min(count, applied_count) > max_count
                    if Quantity.EXAMPLE_COUNT in quantities and is_excessive:
                        limited_counts[block] = rule.limited_count
                refusal = refusal or _check_norms(
                    update, block, quantities, reference, max_count, settings
                )
            is_limited = not limited_counts.keys() <= update.limited_counts.keys()
            accepted_counts = (acceptance.update if acceptance else update).limited_counts
            has_new_limit = not limited_counts.keys() <= accepted_counts.keys()
            if has_new_limit and (
                feature_level < LIMITED_COUNTS_FEATURE_LEVEL
                or update.applied_weights  # no server can lower a masked update's weight
                or _has_implausible_count(update, get_maxima, settings)
            ):
                refusal = refusal or _build_count_refusal(update, min(limited_counts), settings)
            if refusal:
                verdicts.refusals[site] = refusal
            elif is_limited:
                verdicts.limited_updates[site] = update.replace(limited_counts=limited_counts)
        return verdicts

    def _compute_site_maxima(self, quantity: Quantity) -> dict[str, float]:
        """Return each site's largest sample in any block."""
        maxima: dict[str, float] = {}
        for values in self._samples[quantity].values():
            maxima.update({s: value for s, value in values.items() if value > maxima.get(s, 0)})
        return maxima

    def _list_unjudged(self, block: str, acceptance: Acceptance | None) -> list[Quantity]:
        """Return the quantities without a final verdict: all, unless a void kept `acceptance`."""
        if acceptance is None:
            return list(Quantity)
        unsettled_now = self._list_unsettled(acceptance.update.site, block)
        return [*acceptance.unsettled_quantities.get(block, ()), *unsettled_now]

    def _list_unsettled(self, site: str, block: str) -> list[Quantity]:
        """Return the quantities that had too few samples in this round, or have many new ones."""
        quantities = [
            quantity
            for quantity in (*NORM_SUBJECTS, Quantity.EXAMPLE_COUNT)
            if site in self._samples[quantity][block]
            and (
                len(self._parent_samples[quantity][block]) < MIN_SAMPLE_COUNT
                or (block, quantity) in self._depleted
                or (quantity in NORM_SUBJECTS and self._has_many_new_samples(quantity, block))
            )
        ]
        return [*quantities, Quantity.EXAMPLE_COUNT] if self._is_new(site, block) else quantities

    def _has_many_new_samples(self, quantity: Quantity, block: str) -> bool:
        parent_count = len(self._parent_samples[quantity][block])
        return parent_count <= MAX_UNSETTLED_FRACTION * len(self._samples[quantity][block])

    def _is_new(self, site: str, block: str) -> bool:
        return site not in self._parent_samples[Quantity.EXAMPLE_COUNT][block]

    def _build_reference(
        self, settings: Settings, block: str, is_final: bool, has_delta: bool
    ) -> _Reference:
        samples = {quantity: values[block] for quantity, values in self._samples.items()}
        counts = samples[Quantity.EXAMPLE_COUNT]
        unreported_count = 0 if is_final else max(0, self._site_counts[block] - len(counts))
        # If no third site will report and the block can advance, two sites judge each other.
        is_eligible = len(counts) >= settings.get_min_contributors(
            self._layout.blocks[block].config
        )
        min_sample_count = 2 if is_eligible and not unreported_count else MIN_SAMPLE_COUNT
        if has_delta and not counts.keys() <= samples[Quantity.NORM].keys():
            # A site that sends only buffers has no weight in the parameters.
            delta_sites = samples[Quantity.NORM].keys() | self._zero_delta_sites[block]
            delta_counts = {site: count for site, count in counts.items() if site in delta_sites}
            if len(delta_counts) >= min_sample_count:
                counts = samples[Quantity.EXAMPLE_COUNT] = delta_counts
        medians = {
            quantity: median
            for quantity, values in samples.items()
            if (median := compute_median(values.values(), min_sample_count))
        }
        count_limit = None
        if median_count := medians.get(Quantity.EXAMPLE_COUNT):
            max_ratio = settings.rounds.max_count_ratio
            median_count = norm_guard.center_median(counts.values(), median_count, max_ratio)
            count_limit = norm_guard.CountLimit(counts.values(), median_count, max_ratio)
        correction, min_median = None, medians.get(Quantity.NORM, math.inf)
        drift = self._parent.norm_drifts.get(block)
        if drift and drift.factor != 1 and Quantity.NORM in medians:
            correction = DriftCorrection(
                self._parent, block, samples[Quantity.NORM], self.reporting_sites[block], min_median
            )
            min_median = min(min_median, correction.scaled_median)
        min_limits = (
            settings.rounds.max_norm_ratio * min_median,
            settings.rounds.max_norm_ratio * medians.get(Quantity.BUFFER_NORM, math.inf),
            count_limit.ordinary_limit if count_limit else math.inf,
        )
        return _Reference(medians, count_limit, unreported_count, min_limits, correction)


def _is_within_limits(update: AcceptedUpdate, block: str, limits: _Limits) -> bool:
    norm_limit, buffer_norm_limit, count_limit = limits
    return (
        update.norms.get(block, 0) < norm_limit
        and update.buffer_norms.get(block, 0) < buffer_norm_limit
        and update.example_counts[block] < count_limit
    )


def _check_norms(
    update: AcceptedUpdate,
    block: str,
    quantities: list[Quantity],
    reference: _Reference,
    max_count: float,
    settings: Settings,
) -> Refusal | None:
    """Return a refusal without the limit, which is a known multiple of another site's norm."""
    rounds, samples = settings.rounds, update.get_samples(block)
    ratios = {q: samples[q] / median for q, median in reference.medians.items()}
    # A site above `max_count` gets the allowance of the share of its work that is within it.
    share = min(1, max_count / samples[Quantity.EXAMPLE_COUNT])
    allowance = norm_guard.compute_allowance(
        share * ratios.get(Quantity.EXAMPLE_COUNT, 1),
        share * ratios.get(Quantity.STEP_COUNT, 0) or None,
        rounds.max_count_ratio,
    )
    for quantity, subject in NORM_SUBJECTS.items():
        is_outlier = ratios.get(quantity, 0) > rounds.max_norm_ratio * allowance
        if quantity is Quantity.NORM and (correction := reference.drift_correction):
            limit = correction.compute_limit(update.site, rounds.max_norm_ratio, allowance)
            is_outlier = samples[quantity] > limit
        if quantity in quantities and is_outlier:
            detail = (
                f"the {subject} of block {block!r} has norm {samples[quantity]:.4g}, above the "
                f"limit from the sites' median and max_norm_ratio={rounds.max_norm_ratio:g}"
            )
            if Quantity.STEP_COUNT not in ratios or not update.step_count:
                detail += "; if this site takes more steps, have every site report step_count"
            return build_refusal(RefusalReason.NORM_OUTLIER, detail)
    return None


def _has_implausible_count(
    update: AcceptedUpdate, get_maxima: Callable[[Quantity], dict[str, float]], settings: Settings
) -> bool:
    """Compare with the other sites of all blocks, after allowing for a larger number of steps."""
    other_count, other_step_count = (
        max((value for site, value in get_maxima(q).items() if site != update.site), default=0)
        for q in (Quantity.EXAMPLE_COUNT, Quantity.STEP_COUNT)
    )
    step_ratio = (update.step_count or 0) / other_step_count if other_step_count else 1
    count = max(update.example_counts.values())
    max_ratio = settings.rounds.max_count_ratio
    if norm_guard.is_count_implausible(count, other_count, step_ratio, max_ratio):
        return True
    return update.site in norm_guard.find_implausible_group(
        get_maxima(Quantity.EXAMPLE_COUNT), get_maxima(Quantity.STEP_COUNT), max_ratio
    )


def _build_count_refusal(update: AcceptedUpdate, block: str, settings: Settings) -> Refusal:
    """Return a refusal with no number that depends on another site's count."""
    detail = (
        f"block {block!r} has example count {update.example_counts[block]}, too far above the "
        f"other sites' counts for max_count_ratio={settings.rounds.max_count_ratio:g}; "
        "count examples, not tokens or pixels"
    )
    return build_refusal(RefusalReason.INVALID_EXAMPLE_COUNT, detail)


def _copy_samples(samples: Samples) -> Samples:
    positive_samples = {
        block: {site: value for site, value in values.items() if value > 0}
        for block, values in samples.items()
    }
    return defaultdict(dict, positive_samples)
