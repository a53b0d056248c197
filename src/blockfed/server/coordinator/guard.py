"""Compares each update's norms and example counts with the other sites' latest ones."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from blockfed.aggregation import norm_guard
from blockfed.aggregation.norm_guard import MIN_SAMPLE_COUNT, compute_median
from blockfed.model.config import Settings
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate, Ledger, Quantity
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import Refusal, build_refusal

Samples = dict[str, dict[str, float]]  # by block, then by site

NORM_SUBJECTS = {Quantity.NORM: "delta", Quantity.BUFFER_NORM: "buffer section"}


class _Reference(NamedTuple):
    """What one block's updates are compared with. A quantity without a median is absent."""

    medians: dict[Quantity, float]
    count_limit: norm_guard.CountLimit | None
    unreported_site_count: int  # of the sites that can still report in this round
    min_limits: tuple[float, float, float]  # of the norm, the buffer norm and the example count

    def is_within_base_limits(self, update: AcceptedUpdate, block: str) -> bool:
        """Return whether `update` is within the limits without any allowance."""
        norm_limit, buffer_norm_limit, count_limit = self.min_limits
        return (
            update.norms.get(block, 0) < norm_limit
            and update.buffer_norms.get(block, 0) < buffer_norm_limit
            and update.example_counts[block] < count_limit
        )


class Guard:
    """The samples of one round. They include refused updates, and outlive a voiding."""

    def __init__(self, layout: Layout, parent: Ledger) -> None:
        self.round_resetting_sites: set[str] = set()  # whose refusal has voided this round
        self._layout = layout
        stored = parent.latest_samples | {Quantity.NORM: parent.latest_norms}
        self._parent_samples = {q: _copy_samples(stored.get(q, {})) for q in Quantity}
        self._samples = {q: _copy_samples(stored.get(q, {})) for q in Quantity}
        self._sites: dict[str, SiteRecord] | None = None
        self._site_counts: dict[str, int] = {}  # by block: the sites that may train it
        self._reviewed_inputs: tuple[Settings, bool] | None = None

    def set_sites(self, sites: Mapping[str, SiteRecord]) -> None:
        """Drop the samples of every site that is not in `sites`, or may not train the block."""
        if sites == self._sites:
            return
        self._sites, self._reviewed_inputs = dict(sites), None
        names_by_modalities = defaultdict(list)
        for site in sites.values():
            names_by_modalities[site.modalities].append(site.name)
        for name, block in self._layout.blocks.items():
            groups = (g for key, g in names_by_modalities.items() if block.is_permitted(key))
            permitted_sites = set[str]().union(*groups)
            self._site_counts[name] = len(permitted_sites)
            for samples in (*self._parent_samples.values(), *self._samples.values()):
                for site_name in samples[name].keys() - permitted_sites:
                    del samples[name][site_name]

    def add_update(self, update: AcceptedUpdate) -> None:
        """Replace the site's samples in the blocks of `update`."""
        self._reviewed_inputs = None
        for block in update.example_counts:
            for quantity, value in update.get_samples(block).items():
                self._set_sample(quantity, block, update.site, value)

    def add_norms(self, site: str, norms: Mapping[str, float]) -> None:
        for block, norm in norms.items():
            self._set_sample(Quantity.NORM, block, site, norm)

    def get_samples(self, quantity: Quantity) -> Samples:
        return {block: dict(values) for block, values in self._samples[quantity].items() if values}

    def find_outliers(
        self, updates: Mapping[str, AcceptedUpdate], settings: Settings
    ) -> dict[str, Refusal]:
        """Return the refusals among `updates`, which were added but are not folded, by site."""
        return dict(self._check_updates(updates, settings, is_closing=False, is_review=False))

    def find_early_outliers(
        self, updates: Mapping[str, AcceptedUpdate], settings: Settings, *, is_closing: bool
    ) -> dict[str, Refusal]:
        """Return the refusals among the accepted `updates` that too few samples let pass.

        A site that has voided the round is judged before the fold only, so it cannot do so again.
        """
        if self._reviewed_inputs == (settings, is_closing):
            return {}
        updates = {
            s: update for s, update in updates.items() if s not in self.round_resetting_sites
        }
        refusals = dict(
            self._check_updates(updates, settings, is_closing=is_closing, is_review=True)
        )
        self._reviewed_inputs = None if refusals else (settings, is_closing)
        return refusals

    def _set_sample(self, quantity: Quantity, block: str, site: str, value: float) -> None:
        if value > 0:
            self._samples[quantity][block][site] = value
        else:  # frozen parameters, no buffers or no reported step count
            self._samples[quantity][block].pop(site, None)

    def _check_updates(
        self,
        updates: Mapping[str, AcceptedUpdate],
        settings: Settings,
        *,
        is_closing: bool,
        is_review: bool,
    ) -> Iterator[tuple[str, Refusal]]:
        references: dict[tuple[str, bool, bool], _Reference] = {}
        for site, update in updates.items():
            is_final = is_closing or site in self.round_resetting_sites
            for block in update.example_counts:
                key = (block, is_final, block in update.norms)
                if key in references and references[key].is_within_base_limits(update, block):
                    continue  # a full check of a large round would outlast the leader timeout
                quantities = self._list_unsettled(site, block) if is_review else list(Quantity)
                if not quantities:
                    continue
                if key not in references:
                    references[key] = self._build_reference(settings, *key)
                if refusal := self._check_block(
                    update, block, quantities, references[key], settings
                ):
                    yield site, refusal
                    break

    def _list_unsettled(self, site: str, block: str) -> list[Quantity]:
        """Return the quantities that earlier rounds gave too few samples of."""
        quantities = [
            quantity
            for quantity in (*NORM_SUBJECTS, Quantity.EXAMPLE_COUNT)
            if len(self._parent_samples[quantity][block]) < MIN_SAMPLE_COUNT
            and site in self._samples[quantity][block]
        ]
        return [*quantities, Quantity.EXAMPLE_COUNT] if self._is_new(site, block) else quantities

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
        delta_counts = {site: counts[site] for site in samples[Quantity.NORM] if site in counts}
        if has_delta and len(delta_counts) >= min_sample_count:
            # A site that sends only buffers has no weight in the parameters.
            counts = samples[Quantity.EXAMPLE_COUNT] = delta_counts
        medians = {
            quantity: median
            for quantity, values in samples.items()
            if (median := compute_median(values.values(), min_sample_count))
        }
        count_limit = None
        if median_count := medians.get(Quantity.EXAMPLE_COUNT):
            max_ratio = settings.rounds.max_count_ratio
            count_limit = norm_guard.CountLimit.from_counts(
                counts.values(), median_count, max_ratio
            )
        min_limits = (
            settings.rounds.max_norm_ratio * medians.get(Quantity.NORM, math.inf),
            settings.rounds.max_norm_ratio * medians.get(Quantity.BUFFER_NORM, math.inf),
            count_limit.ordinary_limit if count_limit else math.inf,
        )
        return _Reference(medians, count_limit, unreported_count, min_limits)

    def _check_block(
        self,
        update: AcceptedUpdate,
        block: str,
        quantities: list[Quantity],
        reference: _Reference,
        settings: Settings,
    ) -> Refusal | None:
        rounds, samples = settings.rounds, update.get_samples(block)
        count, count_limit = samples[Quantity.EXAMPLE_COUNT], math.inf
        if reference.count_limit:
            # Only a new site's limit is provisional, or one site could void every round.
            unreported_count = reference.unreported_site_count * self._is_new(update.site, block)
            count_limit = reference.count_limit.compute_limit(count, unreported_count)
        ratios = {q: samples[q] / median for q, median in reference.medians.items()}
        allowance = 1.0
        if count <= count_limit:
            allowance = norm_guard.compute_allowance(
                ratios.get(Quantity.EXAMPLE_COUNT, 1),
                ratios.get(Quantity.STEP_COUNT) or None,
                rounds.max_count_ratio,
            )
        max_ratio = rounds.max_norm_ratio * allowance
        for quantity, subject in NORM_SUBJECTS.items():
            if quantity in quantities and ratios.get(quantity, 0) > max_ratio:
                detail = (
                    f"the {subject} of block {block!r} has norm {samples[quantity]:.4g}, above the "
                    f"limit of {max_ratio * reference.medians[quantity]:.4g} from the sites' "
                    f"median and max_norm_ratio={rounds.max_norm_ratio:g}"
                )
                if Quantity.STEP_COUNT not in ratios or not update.step_count:
                    detail += "; if this site takes more steps, have every site report step_count"
                return build_refusal(RefusalReason.NORM_OUTLIER, detail)
        if Quantity.EXAMPLE_COUNT in quantities and count > count_limit:
            detail = (
                f"block {block!r} has example count {count:.0f}, above the limit of "
                f"{count_limit:.0f} from the other sites' counts and "
                f"max_count_ratio={rounds.max_count_ratio:g}; it would decide the block alone"
            )
            return build_refusal(RefusalReason.INVALID_EXAMPLE_COUNT, detail)
        return None


def _copy_samples(samples: Samples) -> Samples:
    positive_samples = {
        block: {site: value for site, value in values.items() if value > 0}
        for block, values in samples.items()
    }
    return defaultdict(dict, positive_samples)
